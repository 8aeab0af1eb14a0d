//! An honest Gatehouse in one thread, which records itself as the driver would.
//!
//! It is deliberately naive, and takes only the record's types from the checker.

use std::collections::{BTreeMap, HashMap};

use gatehouse_checker::record::*;

use crate::papers::Papers;

pub(crate) const ANN: u32 = 0;
pub(crate) const BOB: u32 = 1;
pub(crate) const SECOND: u64 = 1_000_000;
const BLOCK_US: u64 = 10_000;
const START: u64 = 1_800_000_000 * SECOND;
const LAID_OUT_SEQ: u64 = 2;

/// The section of the stories. It is on subnet 1, and Ann's wallet is on subnet 0.
pub(crate) const STALLS: u32 = 1;

pub(crate) fn hold(seats: &[Seat]) -> Op {
    Op::Hold { section: STALLS, seats: seats.to_vec() }
}

pub(crate) fn buy(seats: &[Seat]) -> Op {
    Op::Buy { section: STALLS, seats: seats.to_vec() }
}

pub(crate) fn give(seat: Seat, to: u32) -> Op {
    Op::Give { section: STALLS, seat, to }
}

pub(crate) fn topup(amount: u64) -> Op {
    Op::Topup { amount }
}

/// Money for three seats, and a limit of four.
pub(crate) const SMALL: World = World {
    subnets: 3,
    nodes: 13,
    users: 300,
    wallets: 7,
    sections: 12,
    rows: 10,
    letters: 10,
    price: 50,
    balance: 150,
    limit: 4,
    hold_ms: 3000,
};

pub(crate) struct Shop {
    pub(crate) world: World,
    papers: Papers,
    now_us: u64,
    asked: Vec<Entry>,
    seqs: HashMap<Cell, u64>,
    nonces: HashMap<(u32, Cell), u64>,
    seen: HashMap<(u32, u16), u64>,
    latest_call: HashMap<u32, usize>,
    sections: Vec<BTreeMap<Seat, Taken>>,
    accounts: Vec<Account>,
    being_bought: Vec<usize>,
    /// The steps that unfinished calls have run, and their verdicts so far.
    under_way: HashMap<usize, (Vec<Step>, Verdict)>,
    /// While set, wallets refuse the buys and gives that they would otherwise begin.
    pub(crate) busy: bool,
}

impl Shop {
    pub(crate) fn new(world: World) -> Self {
        let run = Run {
            version: 1,
            world: world.clone(),
            live_rows: 0,
            start_unix_us: START,
            end_us: 0,
            events: 0,
            section_seq: vec![LAID_OUT_SEQ; world.sections as usize],
            wallet_seq: vec![LAID_OUT_SEQ; world.wallets as usize],
            faults: Vec::new(),
        };
        Self {
            papers: Papers { run, entries: Vec::new() },
            now_us: 0,
            asked: Vec::new(),
            seqs: HashMap::new(),
            nonces: HashMap::new(),
            seen: HashMap::new(),
            latest_call: HashMap::new(),
            sections: vec![BTreeMap::new(); world.sections as usize],
            accounts: vec![Account { balance: world.balance.into(), tickets: vec![] }; world.users as usize],
            being_bought: vec![0; world.users as usize],
            under_way: HashMap::new(),
            busy: false,
            world,
        }
    }

    /// Ends the block, on every subnet. Reads are made at such an end.
    pub(crate) fn next_block(&mut self) {
        if self.now_us.is_multiple_of(SECOND) {
            let (now, nodes) = (self.now_us, self.world.nodes);
            for (subnet, node) in (0..self.world.subnets).flat_map(|s| (0..nodes).map(move |n| (s, n))) {
                let (height, hash) = (self.height(subnet), [(now / SECOND) as u8; 32]);
                let reply = Reply::Certified { height, time: START + now, block: hash, root: hash };
                let asked = Asked { subnet, node, height: None, asked_us: now, answered_us: now, reply };
                self.asked.push(Entry::Certificate(asked));
            }
        }
        self.now_us += BLOCK_US;
    }

    pub(crate) fn wait(&mut self, us: u64) {
        (0..us / BLOCK_US).for_each(|_| self.next_block());
    }

    /// Sends a call and runs all of it, a block to each step.
    pub(crate) fn call(&mut self, user: u32, op: Op) -> usize {
        let event = self.send(Sender::Person, user, op);
        self.finish(event);
        event
    }

    pub(crate) fn finish(&mut self, event: usize) {
        while self.papers.call(event).outcome.is_none() {
            self.step(event);
            self.next_block();
        }
    }

    /// Sends a call, which goes nowhere unless it is stepped.
    pub(crate) fn send(&mut self, sender: Sender, user: u32, op: Op) -> usize {
        let (event, now) = (self.papers.entries.len(), self.now_us);
        let cell = self.cell_of(user, &op, 0);
        let next_nonce = self.nonces.entry((user, cell)).or_default();
        let nonce = *next_nonce;
        if sender != Sender::Forger {
            *next_nonce += 1;
            self.latest_call.insert(user, event);
        }
        self.papers.entries.push(Entry::Call(Call {
            event: event as u64,
            user,
            key: key_of(user),
            sender,
            op,
            nonce,
            due_us: now,
            sent_us: now,
            accepted: false,
            outcome: None,
        }));
        event
    }

    /// Runs a call's next step. If there is another, returns the cells that its message goes from and to.
    pub(crate) fn step(&mut self, event: usize) -> Option<(Cell, Cell)> {
        let Call { user, op, sender, .. } = self.papers.call(event).clone();
        let (mut steps, mut verdict) = self.under_way.remove(&event).unwrap_or((vec![], Verdict::Done));
        let cell = self.cell_of(user, &op, steps.len());
        let goes_on = self.run(user, &op, steps.len(), &mut verdict);
        *self.seqs.entry(cell).or_insert(LAID_OUT_SEQ) += 1;
        let At { subnet, height, time, seq } = self.at(cell);
        steps.push(Step { cell, seq, height, time });
        if goes_on {
            let next = self.cell_of(user, &op, steps.len());
            self.under_way.insert(event, (steps, verdict));
            return Some((cell, next));
        }
        if sender == Sender::Person {
            self.seen.insert((user, subnet), height);
        }
        let outcome = Outcome { verified_us: self.now_us, subnet, certified_height: height, verdict, steps };
        self.papers.call(event).outcome = Some(outcome);
        None
    }

    /// A look, or with no section a read of tickets. No step may follow it in the same block.
    pub(crate) fn read_now(&mut self, user: u32, section: Option<u32>) -> usize {
        let (event, now) = (self.papers.entries.len(), self.now_us);
        let at = self.at(section.map_or(self.wallet(user), Cell::Section));
        let view = match section {
            Some(section) => View::Seats { digest: digest(&self.seats(section)) },
            None => View::Account(self.accounts[user as usize].clone()),
        };
        self.papers.entries.push(Entry::Read(Read {
            event: event as u64,
            user,
            sender: Sender::Person,
            section,
            due_us: now,
            sent_us: now,
            seen_height: self.seen.insert((user, at.subnet), at.height).unwrap_or(0),
            answer: Some(Answer { verified_us: now, at, view }),
        }));
        event
    }

    pub(crate) fn read(&mut self, user: u32, section: Option<u32>) -> usize {
        let event = self.read_now(user, section);
        self.next_block();
        event
    }

    /// Resends the user's latest call, if there is one and it has finished.
    pub(crate) fn resend(&mut self, user: u32) -> Option<usize> {
        let (event, now, of) = (self.papers.entries.len(), self.now_us, *self.latest_call.get(&user)?);
        let call = self.papers.call(of);
        let outcome = Some(Outcome { verified_us: now, ..call.outcome.clone()? });
        let (sender, kind) = (call.sender, call.op.kind());
        self.papers.entries.push(Entry::Resend(Resend {
            event: event as u64,
            user,
            sender,
            of: of as u64,
            kind,
            due_us: now,
            sent_us: now,
            outcome,
        }));
        Some(event)
    }

    pub(crate) fn tickets_of(&self, user: u32) -> &[(u32, Seat)] {
        &self.accounts[user as usize].tickets
    }

    /// Makes the final reads.
    pub(crate) fn close(mut self) -> Papers {
        let sections = (0..self.world.sections).map(|section| Final::Section {
            section,
            at: self.at(Cell::Section(section)),
            seats: self.seats(section),
        });
        let users = (0..).zip(&self.accounts).map(|(user, account)| Final::User {
            user,
            at: self.at(self.wallet(user)),
            account: account.clone(),
        });
        let finals: Vec<Entry> = sections.chain(users).map(Entry::Final).collect();
        (self.papers.run.end_us, self.papers.run.events) = (self.now_us, self.papers.entries.len() as u64);
        self.papers.entries.extend(self.asked.into_iter().chain(finals));
        self.papers
    }

    /// Closes, and sees that the record is a good one before anybody doctors it.
    #[track_caller]
    pub(crate) fn good_record(self) -> Papers {
        let papers = self.close();
        papers.passes();
        papers
    }

    /// Returns whether the call has a further step.
    fn run(&mut self, user: u32, op: &Op, step: usize, verdict: &mut Verdict) -> bool {
        let (me, limit, price) = (user as usize, self.world.limit as usize, u128::from(self.world.price));
        let until = START + self.now_us + 1000 * self.world.hold_ms;
        let is_mine = |taken: &Taken| matches!(taken, Taken::Held { key, .. } if *key == key_of(user));
        match (op, step) {
            (Op::Hold { section, seats }, _) | (Op::Buy { section, seats }, 1) => {
                let mut map: BTreeMap<Seat, Taken> = self.seats(*section).into_iter().collect();
                let is_hold = step == 0;
                if seats.iter().any(|seat| map.get(seat).is_some_and(|taken| !is_mine(taken))) {
                    *verdict = Verdict::Taken;
                    return !is_hold;
                }
                for &seat in seats {
                    if is_hold {
                        map.entry(seat).or_insert(Taken::Held { key: key_of(user), until });
                    } else {
                        map.insert(seat, Taken::Sold { user });
                    }
                }
                if map.values().filter(|taken| is_mine(taken)).count() > limit {
                    *verdict = Verdict::Limit;
                } else {
                    self.sections[*section as usize] = map;
                }
                return !is_hold;
            }
            (Op::Release { section, seats }, _) => {
                self.sections[*section as usize].retain(|seat, t| !(seats.contains(seat) && is_mine(t)));
            }
            (Op::Topup { amount }, _) => {
                self.accounts[me].balance += u128::from(*amount);
                *verdict = Verdict::Balance(self.accounts[me].balance);
            }
            (Op::Buy { seats, .. }, 0) => {
                let (account, cost) = (&mut self.accounts[me], price * seats.len() as u128);
                if account.tickets.len() + self.being_bought[me] + seats.len() > limit {
                    *verdict = Verdict::Limit;
                } else if account.balance < cost {
                    *verdict = Verdict::Funds;
                } else if self.busy {
                    *verdict = Verdict::Busy;
                } else {
                    account.balance -= cost;
                    self.being_bought[me] += seats.len();
                    return true;
                }
            }
            (Op::Buy { section, seats }, _) => {
                self.being_bought[me] -= seats.len();
                if *verdict == Verdict::Done {
                    seats.iter().for_each(|seat| self.add_ticket(user, (*section, *seat)));
                } else {
                    self.accounts[me].balance += price * seats.len() as u128;
                }
            }
            (&Op::Give { section, seat, to }, _) => {
                match step {
                    0 if !self.tickets_of(user).contains(&(section, seat)) => *verdict = Verdict::NotOwner,
                    0 if self.busy => *verdict = Verdict::Busy,
                    0 => self.accounts[me].tickets.retain(|ticket| *ticket != (section, seat)),
                    1 => _ = self.sections[section as usize].insert(seat, Taken::Sold { user: to }),
                    3 => self.add_ticket(to, (section, seat)),
                    _ => {}
                }
                return *verdict == Verdict::Done && step < 4;
            }
        }
        false
    }

    fn add_ticket(&mut self, user: u32, ticket: (u32, Seat)) {
        self.accounts[user as usize].tickets.push(ticket);
        self.accounts[user as usize].tickets.sort_unstable();
    }

    fn seats(&self, section: u32) -> Vec<(Seat, Taken)> {
        let seats = self.sections[section as usize].iter().map(|(seat, taken)| (*seat, *taken));
        seats
            .filter(|(_, t)| !matches!(t, Taken::Held { until, .. } if START + self.now_us >= *until))
            .collect()
    }

    fn cell_of(&self, user: u32, op: &Op, step: usize) -> Cell {
        match (op, step) {
            (Op::Hold { section, .. } | Op::Release { section, .. }, _)
            | (Op::Buy { section, .. } | Op::Give { section, .. }, 1) => Cell::Section(*section),
            (Op::Give { to, .. }, 3) => self.wallet(*to),
            _ => self.wallet(user),
        }
    }

    fn wallet(&self, user: u32) -> Cell {
        Cell::Wallet(user % self.world.wallets)
    }

    fn at(&self, cell: Cell) -> At {
        let (Cell::Section(number) | Cell::Wallet(number)) = cell;
        let subnet = (number % u32::from(self.world.subnets)) as u16;
        let seq = *self.seqs.get(&cell).unwrap_or(&LAID_OUT_SEQ);
        At { subnet, height: self.height(subnet), time: START + self.now_us, seq }
    }

    /// Subnets are at different heights, so that a check which mixes them up shows.
    fn height(&self, subnet: u16) -> u64 {
        1000 * (u64::from(subnet) + 1) + self.now_us / BLOCK_US
    }
}

fn key_of(user: u32) -> u64 {
    !u64::from(user)
}

fn digest(seats: &[(Seat, Taken)]) -> u64 {
    use std::num::Wrapping as W;
    fn mix(x: W<u64>) -> W<u64> {
        let x = x + W(0x9e3779b97f4a7c15);
        let x = (x ^ (x >> 30)) * W(0xbf58476d1ce4e5b9);
        let x = (x ^ (x >> 27)) * W(0x94d049bb133111eb);
        x ^ (x >> 31)
    }
    let terms = seats.iter().map(|&(seat, taken)| match taken {
        Taken::Sold { user } => mix(mix(W(user.into())) + W(seat.into())),
        Taken::Held { key, until } => mix(mix(mix(W(key)) + W(until)) + W(seat.into())),
    });
    terms.sum::<W<u64>>().0
}
