mod hostile;
mod random_modules;
mod rig;
mod sdk;
mod validation;
