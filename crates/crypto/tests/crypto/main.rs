mod batch;
mod encoding;
mod memo;
mod threshold;
mod zip215;
