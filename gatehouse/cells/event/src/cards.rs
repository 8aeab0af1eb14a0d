//! Buyers' cards and personal details. Keys are free and cards are not, so each account needs a card that no other has used.

use tess_cell::prelude::*;

use crate::accounts::{self, ACCOUNTS, Account, BUYERS, HOLDERS};
use crate::orders::ORDERS;
use crate::refunds::CANCELLED;
use crate::terms::Terms;
use crate::{Refusal, is_organiser, require, require_office, reserve};

/// Every keyed fingerprint begins with this, so it sorts after the plain hashes that earlier releases stored.
pub const KEYED: [u8; 4] = [0xff; 4];
/// This many pairs fit in one call's arguments and gas.
const REKEYED_AT_ONCE: usize = 400;
/// A sealed field begins with the id of its key.
const SEALING_KEY_ID_BYTES: usize = 16;
/// What a row of [`CARDS`] stores beside its sealed bytes.
const CARD_ROW_BYTES: u32 = 38;
const ERASED_ROW_BYTES: u32 = 35;

/// By [`Fingerprint`], the buyer who first used each card. Stored types write aliases out, so that upgrades need no `replaces!`.
#[stored]
pub const FINGERPRINTS: Map<[u8; 16], u32> = Map::new("fingerprints");

/// By buyer and order number, the card that pays from that order on. A card from before protocol version 14 has no entry.
#[stored]
pub const CARDS_USED: Map<(u32, u32), [u8; 16]> = Map::new("cards_used");

#[stored]
pub const DECLINES: Map<[u8; 16], u32> = Map::new("declines");

/// By buyer, the provider's token for the card to charge.
#[stored]
pub const CARDS: Map<u32, Sealed<String>> = Map::new("cards");

#[stored]
pub const CONTACTS: Map<u32, Sealed<Contact>> = Map::new("contacts");

/// By buyer, when the card and the contact were given, by the organiser's clock. Those from before protocol version 15 have no entry.
#[stored]
pub const GIVEN_MS: Map<u32, u64> = Map::new("given_ms");

/// The buyers whose details the organiser has erased, and who have given none since. Their pages could not tell otherwise.
#[stored]
pub const ERASED: Map<u32, ()> = Map::new("erased");

/// [`KEYED`], and then a MAC of the provider's id for a card. Only the organiser has its key, so nobody else can test a guess.
pub type Fingerprint = [u8; 16];

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contact {
    pub name: String,
    pub email: String,
}

/// The arguments of [`enrol`].
#[data]
pub struct Enrolment {
    pub holder: PublicKey,
    pub fingerprint: Fingerprint,
    pub signed_in_to: Option<u32>,
}

/// The reply of [`enrol`].
#[data]
#[derive(Debug, PartialEq, Eq)]
pub struct Enrolled {
    pub buyer: u32,
    /// Whether this call has opened the account, which then has no details, and so no sealing key.
    pub is_new: bool,
}

/// The arguments of [`set_details`].
#[data]
pub struct Details {
    pub holder: PublicKey,
    pub buyer: u32,
    pub given_ms: u64,
    pub fingerprint: Fingerprint,
    pub card: Sealed<String>,
    pub contact: Sealed<Contact>,
}

/// The office has seen the provider verify this card for this key. Replies with the buyer's number, after opening an account if the key has none.
/// A passkey can sign in any key, so an account that came that way gets the card only if the device names it as `signed_in_to`.
///
/// The details follow in [`set_details`], so that they are only ever sealed under the one key of a buyer who exists.
#[call]
pub fn enrol(
    holder: PublicKey,
    fingerprint: Fingerprint,
    signed_in_to: Option<u32>,
) -> Result<Enrolled, Refusal> {
    enrol_each(vec![Enrolment { holder, fingerprint, signed_in_to }])?.remove(0)
}

/// [`enrol`] for each in turn, with `None` for a refusal. One key's calls pass through one node, which takes too few for a crowd.
#[call]
pub fn enrol_all(items: Vec<Enrolment>) -> Result<Vec<Option<Enrolled>>, Refusal> {
    Ok(enrol_each(items)?.into_iter().map(Result::ok).collect())
}

/// What all items share is done once, since that node's share of a block's gas is what limits the rate of joins.
#[inline(never)]
fn enrol_each(items: Vec<Enrolment>) -> Result<Vec<Result<Enrolled, Refusal>>, Refusal> {
    require_office()?;
    Terms::get().require_not_over()?;
    require(unkeyed().next().is_none(), Refusal::Rekeying)?;
    let before = BUYERS.get().unwrap_or(0);
    let mut buyers = before;
    let numbers = items.into_iter().map(|item| item.enrol(&mut buyers)).collect();
    if buyers > before {
        BUYERS.set(&buyers);
    }
    reserve::refill();
    Ok(numbers)
}

impl Enrolment {
    /// A new account gets the number `buyers`, which then rises. Nothing undoes an item, so it must refuse before it writes.
    fn enrol(self, buyers: &mut u32) -> Result<Enrolled, Refusal> {
        let Self { holder, fingerprint, signed_in_to } = self;
        require(fingerprint.starts_with(&KEYED), Refusal::Invalid)?;
        let (known, first_user) = (HOLDERS.get(&holder), FINGERPRINTS.get(&fingerprint));
        if let Some(buyer) = known {
            require(signed_in_to == known || !Account::get(buyer)?.came_by_sign_in(), Refusal::KeyUsed)?;
        }
        require(first_user.is_none() || first_user == known, Refusal::CardUsed)?;
        let buyer = known.unwrap_or(*buyers);
        if known.is_none() {
            accounts::give(buyer, Account::default(), holder);
            *buyers += 1;
        }
        if first_user.is_none() {
            FINGERPRINTS.insert(&fingerprint, &buyer);
        }
        Ok(Enrolled { buyer, is_new: known.is_none() })
    }
}

/// It counts against the order's own card, which the buyer may have changed since.
pub(crate) fn count_decline((buyer, number): (u32, u32), token: &Sealed<String>, account: &mut Account) {
    if has_other_sealing_key(buyer, token) {
        return;
    }
    let card_of = |number| CARDS_USED.range((buyer, 0)..=(buyer, number)).last().map(|(_, card)| card);
    let declined = card_of(number);
    if let Some(card) = declined {
        DECLINES.insert(&card, &(DECLINES.get(&card).unwrap_or(0) + 1));
    }
    account.declines += u32::from(declined == card_of(account.orders));
}

/// Makes the card the one that pays. Requests can overtake each other, so it changes nothing and replies `false` if the buyer has given one later.
///
/// `buyer` is whose key seals the details. A restore can give the holder another number before this call runs, which is then refused.
#[call]
pub fn set_details(
    holder: PublicKey,
    buyer: u32,
    given_ms: u64,
    fingerprint: Fingerprint,
    card: Sealed<String>,
    contact: Sealed<Contact>,
) -> Result<bool, Refusal> {
    require_cards_are_taken()?;
    Details { holder, buyer, given_ms, fingerprint, card, contact }.set()
}

/// [`set_details`] for each in turn, with `None` for a refusal.
#[call]
pub fn set_details_all(items: Vec<Details>) -> Result<Vec<Option<bool>>, Refusal> {
    require_cards_are_taken()?;
    Ok(items.into_iter().map(|item| item.set().ok()).collect())
}

/// A card that came behind a cancellation's sweep would stay for good.
fn require_cards_are_taken() -> Result<(), Refusal> {
    require_office()?;
    require(CANCELLED.get().is_none(), Refusal::Cancelled)
}

impl Details {
    /// Nothing undoes an item, so it must refuse before it writes.
    #[inline(never)]
    fn set(self) -> Result<bool, Refusal> {
        let Self { holder, buyer, given_ms, fingerprint, card, contact } = self;
        require(HOLDERS.get(&holder) == Some(buyer), Refusal::Forbidden)?;
        require(FINGERPRINTS.get(&fingerprint) == Some(buyer), Refusal::Forbidden)?;
        if GIVEN_MS.get(&buyer) > Some(given_ms) {
            return Ok(false);
        }
        let account = Account::get(buyer)?;
        if has_other_sealing_key(buyer, &card) {
            ERASED.remove(&buyer);
            CARDS_USED.range((buyer, 0)..=(buyer, u32::MAX)).for_each(|(_, used)| DECLINES.remove(&used));
        }
        CARDS_USED.insert(&(buyer, account.orders), &fingerprint);
        let declines = DECLINES.get(&fingerprint).unwrap_or(0);
        if declines != account.declines {
            ACCOUNTS.insert(&buyer, &Account { declines, ..account });
        }
        GIVEN_MS.insert(&buyer, &given_ms);
        CARDS.insert(&buyer, &card);
        CONTACTS.insert(&buyer, &contact);
        Ok(true)
    }
}

/// The organiser is about to destroy the buyer's sealing key.
#[call]
pub fn note_erasure(buyer: u32) -> Result<(), Refusal> {
    require(is_organiser(), Refusal::Forbidden)?;
    if CARDS.get(&buyer).is_some() && ERASED.get(&buyer).is_none() {
        reserve::take_out(reserve::NONCE_BYTES + ERASED_ROW_BYTES);
        ERASED.insert(&buyer, &());
    }
    Ok(())
}

/// Returns how much storage that frees.
pub(crate) fn remove(buyer: u32) -> u32 {
    let card = CARDS.get(&buyer).inspect(|_| CARDS.remove(&buyer));
    card.map_or(0, |card| CARD_ROW_BYTES + card.bytes().len() as u32)
}

/// A buyer gets another key only when the first is erased or lost. Charges under that one were posted without a card, so their declines do not count.
fn has_other_sealing_key(buyer: u32, token: &Sealed<String>) -> bool {
    CARDS
        .get(&buyer)
        .is_some_and(|it| it.bytes().get(..SEALING_KEY_ID_BYTES) != token.bytes().get(..SEALING_KEY_ID_BYTES))
}

/// Replaces plain hashes with their keyed fingerprints, and replies with some of those that are left. Nobody can join until none is.
/// Every upgrade ends with it, so it also makes the reserve of an event that has had no order since protocol version 13.
#[call]
pub fn rekey(pairs: Vec<(Fingerprint, Fingerprint)>) -> Result<Vec<Fingerprint>, Refusal> {
    require(is_organiser(), Refusal::Forbidden)?;
    for (plain, keyed) in pairs {
        require(!plain.starts_with(&KEYED) && keyed.starts_with(&KEYED), Refusal::Invalid)?;
        if let Some(buyer) = FINGERPRINTS.get(&plain) {
            FINGERPRINTS.remove(&plain);
            FINGERPRINTS.insert(&keyed, &buyer);
        }
    }
    if ORDERS.range((0, 0)..).next().is_some() && reserve::RESERVE.get().is_none() {
        reserve::keep_for(0, 0);
    }
    Ok(unkeyed().take(REKEYED_AT_ONCE).collect())
}

fn unkeyed() -> impl Iterator<Item = Fingerprint> {
    let mut first_keyed = [0; 16];
    first_keyed[..KEYED.len()].copy_from_slice(&KEYED);
    FINGERPRINTS.range(..first_keyed).map(|(fingerprint, _)| fingerprint)
}
