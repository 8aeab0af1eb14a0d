//! How old a state already is when its proof comes. The machine's date may be wrong, so the subnet's other proofs tell that.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use tess_protocol::{Header, SubnetId, Time};

/// A proof is a measure for this long, so that block time which was once ahead does not make every later state old.
const WINDOW: Duration = Duration::from_secs(60);

/// For each subnet, when recent proofs came and their block times. Each was younger when it came than all that follow it.
#[derive(Default)]
pub(crate) struct Ages(HashMap<SubnetId, VecDeque<(Instant, Time)>>);

impl Ages {
    /// Notes a verified header, and returns the least age that its state can have. A certified time had passed when it came.
    pub(crate) fn observe(&mut self, now: Instant, &Header { subnet, time, .. }: &Header) -> Duration {
        let recent = self.0.entry(subnet).or_default();
        let present = |&(came, time): &(Instant, Time)| time + (now - came);
        while recent.pop_front_if(|(came, _)| now - *came > WINDOW).is_some() {}
        while recent.pop_back_if(|last| present(last) <= time).is_some() {}
        if recent.back().is_none_or(|(_, newest)| *newest < time) {
            recent.push_back((now, time));
        }
        present(&recent[0]).since(time)
    }
}
