//! An event with 20 seats and 1,000 standing places, which opens in an hour.

use std::time::Duration;

use gatehouse_event::Refusal;
use gatehouse_event::accounts::{ACCOUNTS, HELD_SINCE, HOLDERS};
use gatehouse_event::cards::{Fingerprint, enrol, set_details};
use gatehouse_event::gates::{Code, CodeHash, set_gate};
use gatehouse_event::orders::{CHARGES, charged, order};
use gatehouse_event::payment_ids::Salt;
use gatehouse_event::refunds::{REFUNDS, refunded};
use gatehouse_event::terms::Terms;
use gatehouse_event::venue::{Layout, Seat, Section};
use sha2::{Digest, Sha256};
use tess_cell::passkey::Site;
use tess_cell::{CellId, Sealed};
use tess_kit::{Module, Net, No, Outcome, User};

pub(crate) const HOUR: Duration = Duration::from_secs(3_600);
pub(crate) const STALLS: u16 = 0;
pub(crate) const FIELD: u16 = 1;

pub(crate) struct Festival {
    pub(crate) net: Net,
    pub(crate) cell: CellId,
    pub(crate) terms: Terms,
    pub(crate) sections: Vec<Section>,
    /// The id of the key under which cards are sealed.
    pub(crate) sealing_key: u8,
}

pub(crate) fn office() -> User {
    User::named("office")
}

pub(crate) fn buyer(number: u32) -> User {
    User::named(&format!("buyer {number}"))
}

pub(crate) fn refused<T, E>(why: E) -> Outcome<T, E> {
    Err(No::Refused(why))
}

/// Of a buyer's first order.
pub(crate) fn code(buyer: u32, ticket: u8) -> Code {
    Code { buyer, number: 0, ticket, secret: [ticket; 16] }
}

pub(crate) fn fingerprint(card: u32) -> Fingerprint {
    (!u128::from(card)).to_be_bytes()
}

impl Festival {
    pub(crate) fn announced(seed: u64, buyers: u32) -> Self {
        let mut net = Net::new().seeded(seed);
        let in_hours = |hours: u32| net.time_us() + (hours * HOUR).as_micros() as u64;
        let terms = Terms {
            id: "fest".into(),
            title: "Festival".into(),
            venue: "The park".into(),
            time_zone: "Europe/London".into(),
            currency: "GBP".into(),
            decimals: 2,
            closes_us: in_hours(48),
            starts_us: in_hours(48),
            opens_us: in_hours(1),
            refunds_until_us: in_hours(24),
            tickets_per_buyer: 4,
            buyers_per_minute: 60,
            site: Site { network: [0; 8], origin: "https://tickets.example".into() },
            office: office().key(),
        };
        let sections = vec![
            Section {
                name: "Stalls".into(),
                price: 4_550,
                layout: Layout::Seated { rows: 2, seats_per_row: 10 },
            },
            Section { name: "Field".into(), price: 1_999, layout: Layout::Standing { capacity: 1_000 } },
        ];
        let cell = net.create(&Module::this_crate(), &(&terms, &sections));
        let mut festival = Self { net, cell, terms, sections, sealing_key: 0 };
        for number in 0..buyers {
            assert_eq!(festival.enrol(&buyer(number), number), Ok(number));
        }
        festival
    }

    /// Every buyer's turn has come.
    pub(crate) fn on_sale(buyers: u32) -> Self {
        let mut festival = Self::announced(0, buyers);
        festival.net.advance(2 * HOUR);
        festival
    }

    pub(crate) fn enrol(&mut self, user: &User, card: u32) -> Outcome<u32, Refusal> {
        let enrolled =
            self.net.call(&office(), enrol::call(self.cell, &user.key(), &fingerprint(card), &None))?;
        assert!(self.set_details(user, card, 0)?);
        Ok(enrolled.buyer)
    }

    pub(crate) fn set_details(&mut self, user: &User, card: u32, given_ms: u64) -> Outcome<bool, Refusal> {
        let buyer = self.net.entry(self.cell, &HOLDERS, &user.key()).unwrap_or_default();
        self.seal_for(buyer, user, card, given_ms)
    }

    /// The details are sealed under `buyer`'s key.
    pub(crate) fn seal_for(
        &mut self,
        buyer: u32,
        user: &User,
        card: u32,
        given_ms: u64,
    ) -> Outcome<bool, Refusal> {
        let (key_id, nonce_and_tag) = ([self.sealing_key; 16], [0; 40]);
        let token = Sealed::from_bytes([&key_id[..], &nonce_and_tag, &card.to_le_bytes()].concat());
        let (holder, contact) = (user.key(), Sealed::from_bytes(vec![]));
        self.net.call(
            &office(),
            set_details::call(self.cell, &holder, &buyer, &given_ms, &fingerprint(card), &token, &contact),
        )
    }

    pub(crate) fn hash(&mut self, holder: &User, code: Code) -> CodeHash {
        let since = self.net.entry(self.cell, &HELD_SINCE, &holder.key()).unwrap_or_default();
        Sha256::new().chain_update(code.secret).chain_update(since.to_le_bytes()).finalize().into()
    }

    pub(crate) fn order(&mut self, who: u32, section: u16, seats: &[Seat]) -> Outcome<(), Refusal> {
        let number = self.net.entry(self.cell, &ACCOUNTS, &who).unwrap_or_default().orders;
        let tickets = (0..)
            .zip(seats)
            .map(|(ticket, seat)| (*seat, self.hash(&buyer(who), code(who, ticket))))
            .collect();
        let price = self.sections[usize::from(section)].price;
        self.net
            .call(&buyer(who), order::call(self.cell, &number, &section, &price, &tickets, &Salt::default()))
    }

    /// Gives the provider's answer to each waiting charge, twice as a bridge may, and returns their sum.
    pub(crate) fn answer_charges(&mut self, status: u16) -> u64 {
        let waiting = self.net.entries(self.cell, CHARGES.waiting());
        for (id, _) in waiting.iter().chain(&waiting) {
            self.net.call(&office(), charged::call(self.cell, id, &status)).unwrap();
        }
        waiting.iter().map(|(_, charge)| charge.amount).sum()
    }

    pub(crate) fn answer_refunds(&mut self, status: u16) -> u64 {
        let waiting = self.net.entries(self.cell, REFUNDS.waiting());
        for (id, _) in waiting.iter().chain(&waiting) {
            self.net.call(&office(), refunded::call(self.cell, id, &status)).unwrap();
        }
        waiting.iter().map(|(_, refund)| refund.amount).sum()
    }
}

/// Buyer 0 has paid for a ticket. Returns a gate too.
pub(crate) fn with_a_ticket() -> (Festival, User) {
    let (mut festival, gate) = (Festival::on_sale(1), User::named("north"));
    festival.order(0, FIELD, &[None]).unwrap();
    festival.answer_charges(200);
    let call = set_gate::call(festival.cell, &gate.key(), &Some("north".into()));
    festival.net.call(&User::owner(), call).unwrap();
    (festival, gate)
}
