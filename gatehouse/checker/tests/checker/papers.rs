//! A record in memory, where a test can get at it.

use std::fs;

use gatehouse_checker::record::*;
use gatehouse_checker::{Promise, Violation, check};
use tempfile::TempDir;

#[derive(Clone)]
pub(crate) struct Papers {
    pub(crate) run: Run,
    /// An event's entry is at its number. The rest follow.
    pub(crate) entries: Vec<Entry>,
}

impl Papers {
    pub(crate) fn call(&mut self, event: usize) -> &mut Call {
        let Entry::Call(call) = &mut self.entries[event] else { panic!("event {event} is no call") };
        call
    }

    pub(crate) fn outcome(&mut self, event: usize) -> &mut Outcome {
        self.call(event).outcome.as_mut().unwrap()
    }

    pub(crate) fn resend(&mut self, event: usize) -> &mut Resend {
        let Entry::Resend(resend) = &mut self.entries[event] else { panic!("event {event} is no resend") };
        resend
    }

    pub(crate) fn read(&mut self, event: usize) -> &mut Read {
        let Entry::Read(read) = &mut self.entries[event] else { panic!("event {event} is no read") };
        read
    }

    pub(crate) fn answer(&mut self, event: usize) -> &mut Answer {
        self.read(event).answer.as_mut().unwrap()
    }

    pub(crate) fn asked(&mut self) -> impl Iterator<Item = &mut Asked> {
        self.entries.iter_mut().filter_map(|entry| match entry {
            Entry::Certificate(asked) => Some(asked),
            _ => None,
        })
    }

    pub(crate) fn final_section(&mut self, wanted: u32) -> (&mut At, &mut Vec<(Seat, Taken)>) {
        let found = self.entries.iter_mut().find_map(|entry| match entry {
            Entry::Final(Final::Section { section, at, seats }) if *section == wanted => Some((at, seats)),
            _ => None,
        });
        found.unwrap()
    }

    pub(crate) fn final_account(&mut self, wanted: u32) -> &mut Account {
        let found = self.entries.iter_mut().find_map(|entry| match entry {
            Entry::Final(Final::User { user, account, .. }) if *user == wanted => Some(account),
            _ => None,
        });
        found.unwrap()
    }

    /// Adds a fault on the first `count` nodes of a subnet.
    pub(crate) fn fault(&mut self, at_s: u64, fault: FaultKind, subnet: u16, count: u8) -> &mut Self {
        let (began_us, nodes) = (at_s * 1_000_000, (0..count).collect());
        self.run.faults.push(Fault { began_us, applied_us: began_us + 500, fault, ms: 0, subnet, nodes });
        self
    }

    pub(crate) fn delay(&mut self, at_s: u64, ms: u64, subnet: u16, count: u8) -> &mut Self {
        self.fault(at_s, FaultKind::Delay, subnet, count).run.faults.last_mut().unwrap().ms = ms;
        self
    }

    /// The entries go backwards, into three files, since their order is to mean nothing.
    pub(crate) fn save(&self) -> TempDir {
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join("run.json"), serde_json::to_vec(&self.run).unwrap()).unwrap();
        for file in 0..3 {
            let entries = self.entries.iter().rev().skip(file).step_by(3);
            let bytes: Vec<u8> = entries.flat_map(|entry| postcard::to_stdvec(entry).unwrap()).collect();
            fs::write(dir.path().join(format!("{file}.rec")), bytes).unwrap();
        }
        dir
    }

    pub(crate) fn violations(&self) -> Vec<Violation> {
        check(self.save().path()).unwrap()
    }

    #[track_caller]
    pub(crate) fn passes(&self) {
        assert_eq!(self.violations(), []);
    }

    #[track_caller]
    pub(crate) fn breaks(&self, promise: Promise) {
        let violations = self.violations();
        assert!(
            violations.iter().any(|v| v.promise == promise.to_string()),
            "not {promise}: {violations:#?}"
        );
    }
}
