//! Gatehouse requires passes and has no allowance for guests. New keys, forgeries and false passes come at twice the
//! call rate each. The holders must meet the second row, and no stranger may leave anything in the state.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use futures_util::future::try_join_all;
use gatehouse_onsale::shop::TENANT;
use gatehouse_onsale::trace::Cell;
use gatehouse_onsale::{Shop, Stage};
use rayon::prelude::*;
use tess_client::ConnectionPool;
use tess_crypto::{PublicKey, SecretKey};
use tess_protocol::api::Request;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Call, CellId, NetworkId, Nonce, Pass, PassPolicy, PassSubject, Time};

use crate::flood::{Flood, Heard, Load};
use crate::forgery::{self, forge, key};
use crate::nodes::SUBNET;
use crate::{Drill, Figures};

fn issuer() -> SecretKey {
    key("the issuer", 0)
}

fn pass(issuer: &SecretKey, network: NetworkId, client: PublicKey) -> Pass {
    Pass::issue(issuer, PassSubject { network, tenant: TENANT, client }, Time::default(), Time::NEVER)
}

/// Each flood's name and requests. All are first calls to `cell`, each of which would leave a nonce.
fn floods(shop: &Shop, cell: CellId) -> [(&'static str, Load); 3] {
    let network = shop.network().id;
    let call = Call { network, cell, nonce: Nonce(0), method: "x", args: &[] };
    let (holder, impostor) = (shop.user(0).public(), key("an impostor", 0));
    let holders_pass = pass(&issuer(), network, holder).to_bytes();
    let stolen = holders_pass.clone();

    let new_key = move |number| Ok(Request::Call(call.sign(&key("new keys", number))?));
    // A pass is no secret, so a forger can have a true one.
    let forgery = move |number| {
        Ok(Request::CallWithPass(forge(Call { nonce: Nonce(number), ..call }, holder)?, holders_pass.clone()))
    };
    let false_pass = move |number: u64| {
        let key = key("false passes", number);
        let pass = if number.is_multiple_of(2) {
            stolen.clone()
        } else {
            pass(&impostor, network, key.public()).to_bytes()
        };
        Ok(Request::CallWithPass(call.sign(&key)?, pass))
    };
    [
        ("new keys", Load::Made(Arc::new(new_key))),
        ("forgeries", Load::Made(Arc::new(forgery))),
        ("false passes", Load::Made(Arc::new(false_pass))),
    ]
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let standard = drill.standard(1, drill.pick(60, 3));
    let (during, per_s) = (0.0..standard.seconds as f64, 2.0 * standard.calls_per_s());
    // These have no pass and share the holders' sockets.
    let trace =
        standard.trace()?.with(forgery::on_shared_sockets(standard.world(), during.clone(), per_s / 4.0));
    let (script, stage) = drill.stage(trace, |_| {})?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?;
    let pool =
        runtime.block_on(async { ConnectionPool::sharing(stage.shop.verifier.clone(), Default::default()) });
    runtime.block_on(require_passes(&stage, &pool))?;

    let cell = stage.shop.cell(Cell::Section(0));
    let mut heard: Vec<(&str, Heard)> = Vec::new();
    stage.play(&script, &drill.sale_options(), |clock| {
        let floods = floods(&stage.shop, cell).map(async |(name, load)| {
            let flood = Flood { patience_s: 5.0, ..Flood::new(name, load, during.clone(), per_s) };
            anyhow::Ok((name, tokio::spawn(flood.pour(pool.verifier().clone(), clock)).await??))
        });
        runtime.block_on(try_join_all(floods)).map(|floods| heard = floods)
    })?;
    let callers = runtime.block_on(callers_of(&pool, cell))?;
    let users: BTreeSet<_> = (0..stage.shop.world.users).map(|user| stage.shop.user(user).public()).collect();
    let is_known = |key: &&PublicKey| users.contains(key) || **key == stage.shop.owner().public();
    let holders = callers.iter().filter(is_known).count();

    let mut figures = drill.figures();
    let report = drill.conclude(stage, &mut figures)?;
    figures.waits(&report, 2);
    figures.add("nonces of holders in the cell attacked", holders as f64, "").at_least(1.0);
    figures.add("nonces of strangers there", (callers.len() - holders) as f64, "").at_most(0.0);
    for (name, heard) in heard {
        figures
            .add(format!("{name}: offered"), heard.sent as f64 / during.end, "calls/s")
            .in_full()
            .at_least(0.99 * per_s);
        figures.add(format!("{name}: rejected"), heard.rejected as f64, "").at_least(1.0);
        figures
            .add(format!("{name}: ran"), (heard.replies.len() as u64 + heard.failures) as f64, "")
            .at_most(0.0);
    }
    Ok(figures)
}

/// The cap on guests' nonces is generous, so that only admission keeps the strangers out.
async fn require_passes(Stage { shop, .. }: &Stage, pool: &ConnectionPool) -> Result<()> {
    let (issuer, network) = (issuer(), shop.network().id);
    (0..shop.world.users).into_par_iter().map(|user| shop.user(user)).for_each(|user| {
        user.set_pass(TENANT, pass(&issuer, network, user.public()).to_bytes());
    });
    let policy = PassPolicy { issuer: issuer.public(), guest_calls_per_s: 0, guest_nonce_bytes: u64::MAX };
    pool.manager(shop.owner(), SUBNET, TENANT).set_pass_policy(Some(policy)).await?;
    Ok(())
}

/// Every key that has a nonce for the cell, by certified reads.
async fn callers_of(pool: &ConnectionPool, cell: CellId) -> Result<Vec<PublicKey>> {
    let [start, end] = [0, 0xff].map(|byte| keys::nonce(cell, &PublicKey([byte; 32])).to_vec());
    let (mut callers, mut unread) = (Vec::new(), Some(KeyRange::new(start, end)));
    while let Some(range) = unread {
        let page = pool.read(None, SUBNET, vec![range]).await?.pages.remove(0);
        callers.extend(page.entries.iter().filter_map(|(key, _)| key.last_chunk().copied().map(PublicKey)));
        unread = page.rest;
    }
    Ok(callers)
}
