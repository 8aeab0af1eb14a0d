mod accounts;
mod cancelling;
mod festival;
mod gates;
mod payments;
mod queue;
mod quota;
mod terms;
