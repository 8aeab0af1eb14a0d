//! The shop's visitors: their invitations, which key opens which account, and their passes and sealing keys.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use gatehouse_house::Holder;
use gatehouse_wallet::Newcomers;
use gatehouse_wallet::login::LoginRefusal;
use serde_json::{Value, json};
use tess_cell::passkey::{Approval, Site};
use tess_client::{ConnectionPool, Keyring};
use tess_crypto::PublicKey;
use tess_protocol::{Height, Verdict, decode, encode};
use tokio::sync::{Mutex, OnceCell};

use super::GUESTS;
use crate::shop::Shop;

/// Play money cannot tell visitors apart, so accounts are made scarce by invitations. One is enough for a few browsers, and far too few
/// to hold a section.
const ACCOUNTS_PER_INVITATION: u32 = 8;

pub(super) struct Guests {
    shop: Arc<Shop>,
    pool: ConnectionPool,
    origin: String,
    keyring: Keyring,
    book: Mutex<Book>,
}

#[derive(Default)]
struct Book {
    accounts: u32,
    /// How many more accounts each invitation opens.
    invitations: HashMap<String, u32>,
    by_key: HashMap<[u8; 32], Guest>,
}

#[derive(Clone)]
struct Guest {
    user: u32,
    /// The height at which the key got its account. Each guest has its own, so that a subnet that is down holds up only the
    /// guests whose wallets it has.
    since: Arc<OnceCell<Height>>,
}

impl Guests {
    /// Tells every wallet on which site its buyers sign in.
    pub(super) async fn expect(
        shop: Arc<Shop>,
        pool: ConnectionPool,
        origin: &str,
        keyring: Keyring,
    ) -> Result<Self> {
        let site = encode(&Site { network: shop.network().id.0, origin: origin.into() });
        let guests = Self { shop, pool, origin: origin.into(), keyring, book: Mutex::default() };
        try_join_all((0..guests.shop.world.wallets).map(|user| guests.call_wallet(user, "set_site", &site)))
            .await?;
        Ok(guests)
    }

    /// Returns a link to the storefront with a new invitation.
    pub(super) async fn invite(&self) -> Result<String> {
        let invitation = format!("{:016x}", getrandom::u64()?);
        let link = format!("{}/?invitation={invitation}", self.origin);
        self.book.lock().await.invitations.insert(invitation, ACCOUNTS_PER_INVITATION);
        Ok(link)
    }

    /// Opens an account for an invited key that has none, says which user it is, and gives it a pass. The secret key stays in the browser.
    /// It also tells the time, by which the page judges whether a proof is fresh, since a device's date may be wrong.
    pub(super) async fn enrol(&self, key: [u8; 32], invitation: &str) -> Result<Value> {
        let mut book = self.book.lock().await;
        if !book.by_key.contains_key(&key) {
            ensure!(book.accounts < GUESTS, "the shop has no room for another buyer");
            let Some(left @ 1..) = book.invitations.get_mut(invitation) else {
                bail!(
                    "a new buyer needs an invitation that is not used up. Type `invite` at the shop's terminal, and open the link that it prints"
                );
            };
            *left -= 1;
            let user = self.shop.world.users + book.accounts;
            book.by_key.insert(key, Guest { user, since: Arc::default() });
            book.accounts += 1;
        }
        let Guest { user, since } = book.by_key[&key].clone();
        drop(book);
        // If the outcome was unknown the call is made again, which leaves an account that exists as it is.
        let args = encode(&Newcomers { first: user, holders: vec![Holder::of(&key)] });
        let height = since.get_or_try_init(|| self.call_wallet(user, "enrol", &args)).await?;
        let pass = hex::encode(self.shop.issue_pass(PublicKey(key))?.to_bytes());
        Ok(
            json!({ "user": user, "pass": pass, "height": height, "time_ms": UNIX_EPOCH.elapsed()?.as_millis() as u64 }),
        )
    }

    /// Carries the arguments of `sign_in` to the wallet, since a new key has no pass. The shop cannot change whom they sign in.
    pub(super) async fn sign_in(&self, args: &[u8]) -> Result<Value> {
        let (user, session, _): (u32, [u8; 32], Approval) = decode(args)?;
        let wallet = self.shop.cell(self.shop.world.wallet_of(user));
        let receipt = self.pool.call(self.shop.owner(), wallet, "sign_in", args).await?;
        match receipt.verdict {
            Verdict::Replied(_) => {}
            Verdict::Refused(why) => {
                bail!("the wallet refused this passkey: {:?}", decode::<LoginRefusal>(&why)?)
            }
            other => bail!("the wallet answered with {other:?}"),
        }
        // A buyer can approve any key, so one that is known keeps the account that it has.
        let guest = Guest { user, since: Arc::new(receipt.height.into()) };
        Ok(json!({ "user": self.book.lock().await.by_key.entry(session).or_insert(guest).user }))
    }

    /// It is no secret, so anyone may ask.
    pub(super) async fn sealing_key(&self, user: u32) -> Result<Value> {
        ensure!(user < self.shop.world.users + self.book.lock().await.accounts, "there is no buyer {user}");
        let keyring = self.keyring.clone();
        let key = tokio::task::spawn_blocking(move || keyring.key_of(&user.to_string())).await??;
        Ok(json!({ "key": hex::encode(encode(&key)) }))
    }

    async fn call_wallet(&self, user: u32, method: &str, args: &[u8]) -> Result<Height> {
        let wallet = self.shop.cell(self.shop.world.wallet_of(user));
        let receipt = self.pool.call(self.shop.owner(), wallet, method, args).await?;
        ensure!(
            matches!(receipt.verdict, Verdict::Replied(_)),
            "the wallet answered with {:?}",
            receipt.verdict
        );
        Ok(receipt.height)
    }
}
