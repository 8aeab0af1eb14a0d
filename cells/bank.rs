//! Accounts whose every state has its own checksum, an outbox, and a family. `tenant.py` makes the editions: a line that ends in a
//! mark such as `//[12]` is kept only in those. Edition 0 is built with version 16's SDK.
#![no_std]
use tess_cell::prelude::*;

pub const BRANCHES: Family = Family::new("branch");
const COUNT: u32 = 240;

#[stored] //[01]
#[stored(index(BY_BALANCE, balance: i64))] //[23]
pub const ACCOUNTS: Map<u32, Account> = Map::new("accounts");
#[stored]
pub const CHECKSUM: Value<i64> = Value::new("checksum");
#[stored]
pub const STEPS: Value<u32> = Value::new("steps");
/// The step at which each transfer or order ran.
#[stored]
pub const DONE: Map<u32, u32> = Map::new("done");
#[stored]
pub const PAID: Map<u32, String> = Map::new("paid");
#[stored]
pub const CHARGES: Outbox<Charge> = Outbox::new("charges");

#[data]
pub struct Account {
    pub balance: i64,
    pub padding: Vec<u8>,
}

#[data]
pub struct Charge {
    pub order: u32,
}

#[data]
pub struct Audit {
    pub steps: u32,
    pub is_sound: bool,
    pub is_indexed: bool,
}

fn step(id: u32) -> Result<u32, String> {
    if DONE.get(&id).is_some() {
        return Err("twice".into());
    }
    let step = STEPS.get().unwrap_or(0) + 1;
    STEPS.set(&step);
    DONE.insert(&id, &step);
    Ok(step)
}

#[call]
pub fn transfer(id: u32) -> Result<u32, String> {
    let step = step(id)?;
    for (number, change) in [(id.wrapping_mul(2_654_435_761) % COUNT, i64::from(step)), (step % COUNT, -i64::from(step))] {
        let balance = ACCOUNTS.get(&number).map_or(0, |it| it.balance) + change;
        ACCOUNTS.insert(&number, &Account { balance, padding: vec![step as u8; 900] });
        CHECKSUM.set(&(CHECKSUM.get().unwrap_or(0) + change * i64::from(number)));
    }
    Ok(step)
}

#[call]
pub fn order(id: u32) -> Result<u32, String> {
    let name = cell::new_id(&id);
    let step = step(id)?;
    CHARGES.push(&name, &Charge { order: id });
    Ok(step)
}

#[call]
pub fn charged(id: u128, status: u16, body: String) {
    if let Some(Charge { order }) = CHARGES.take(id) {
        assert!(status == 200);
        PAID.insert(&order, &body);
    }
}

#[query] //[123]
pub fn audit() -> Audit {
    let rows: Vec<(i64, u32)> = ACCOUNTS.iter().map(|(number, it)| (it.balance, number)).collect();
    let weighed: i64 = rows.iter().map(|(balance, number)| balance * i64::from(*number)).sum();
    #[allow(unused_mut)]
    let mut is_sound = weighed == CHECKSUM.get().unwrap_or(0) && rows.iter().map(|it| it.0).sum::<i64>() == 0;
    let is_indexed = false; //[01]
    let is_indexed = BY_BALANCE.is_ready(); //[23]
    let mut sorted = rows.clone(); //[23]
    sorted.sort(); //[23]
    is_sound &= !is_indexed || BY_BALANCE.iter().rev().map(|(it, ())| (it.balance, it.key)).eq(sorted.into_iter().rev()); //[23]
    Audit { steps: STEPS.get().unwrap_or(0), is_sound, is_indexed }
}

#[call]
pub fn open(name: String) -> Step<(CellId, bool), String> {
    BRANCHES.create(&name, &()).forward(opened::with(&0)) //[012]
    BRANCHES.create(&name, &()).forward(opened::with(&0, &0)) //[3]
}

#[answer]
fn opened(_unused: u8, answer: Answer<Created, Raw>) -> Result<(CellId, bool), String> { //[012]
fn opened(_unused: u8, _more: u64, answer: Answer<Created, Raw>) -> Result<(CellId, bool), String> { //[3]
    match answer {
        Answer::Reply(Created { cell, is_new, .. }) => Ok((cell, is_new)),
        _ => Err("failed".into()),
    }
}
