mod accounts;
mod festival;
mod gates;
mod open_bugs;
mod payments;
mod queue;
mod terms;
