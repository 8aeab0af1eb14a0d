//! Bugs 144 and 186. A cell that an older release deployed can be upgraded, and nothing that it has is then misread.

use tess_client::{Client, ConnectionPool};
use tess_cluster::{Binary, Cluster, Options};
use tess_old_data::{ORDINARY, OWNER, USER, cell, key};
use tess_protocol::manager::{Upgrade, UpgradeFrom};
use tess_protocol::{Failure, SubnetId, TypeDigest, Verdict, encode};

use crate::unpacked::{TIMEOUT, Unpacked};

/// The module with a handler's export and descriptions under another name of the same length.
fn renamed(wasm: &[u8], kind: &str, old: &str, new: &str) -> Vec<u8> {
    let mut wasm = wasm.to_vec();
    for text in [format!("{kind}:{old}"), format!(r#""{kind}","name":"{old}"#)] {
        while let Some(at) = wasm.windows(text.len()).position(|it| it == text.as_bytes()) {
            wasm[at + text.len() - old.len()..][..old.len()].copy_from_slice(new.as_bytes());
        }
    }
    wasm
}

/// The probe has a timer that is never due.
async fn upgrade_a_probe_of(version: u16) {
    let probe = tess_build::build_cell_once(concat!(env!("CARGO_MANIFEST_DIR"), "/../cells/probe")).unwrap();
    let files = Unpacked::new(&format!("network-{version}"));
    let cluster = Cluster::open(files.folder.path(), Options::new(Binary::Tess.build().unwrap())).unwrap();
    cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
    let pool =
        ConnectionPool::new(cluster.network().clone(), Default::default()).unwrap().with_timeout(TIMEOUT);
    let manager = pool.manager(&Client::new(key(OWNER)), SubnetId(1), ORDINARY);
    let from = manager.summary(1).await.unwrap().unwrap().module;
    let upgrade = async |wasm: &[u8]| {
        let upgrade = Upgrade { number: 1, module: manager.deploy(wasm).await.unwrap(), args: Vec::new() };
        manager
            .upgrade(&UpgradeFrom { from, reserved: [0; 2], upgrade, kept: Default::default() })
            .await
            .map(drop)
            .map_err(|why| why.to_string())
    };
    let section = format!("\x0btess.schema{{\"kind\":\"replaces\",\"name\":\"{from}\"}}");
    let successor = [&probe[..], &[0, section.len() as u8], section.as_bytes()].concat();

    assert!(upgrade(&probe).await.unwrap_err().contains(&format!("replaces!(\"{from}\")")));
    let without_its_timer = upgrade(&renamed(&successor, "timer", "wake", "woke")).await;
    assert!(without_its_timer.unwrap_err().contains("the timer `wake` is gone"));
    upgrade(&renamed(&successor, "call", "note", "mark")).await.unwrap();

    // For all that the state says, the cell once had a `mark` that took something else.
    let (user, cell, zero) = (Client::new(key(USER)), cell(1, ORDINARY, 1), encode(&0u64));
    assert!(matches!(pool.call(&user, cell, "add", &zero).await.unwrap().verdict, Verdict::Replied(_)));
    let untyped = pool.call(&user, cell, "mark", &zero).await.unwrap();
    assert_eq!(untyped.verdict, Verdict::Failed(Failure::needs_types()));
    let args_type = Some(TypeDigest::of_json(r#"{"struct":[["tag","u64"]]}"#));
    let typed = user.sign_typed(pool.network().id, cell, "mark", &zero, args_type).unwrap();
    assert!(matches!(pool.send(&user, typed).await.unwrap().verdict, Verdict::Replied(_)));
}

#[tokio::test]
async fn a_cell_of_version_9_takes_a_module_that_names_its_own_and_keeps_its_timers() {
    upgrade_a_probe_of(9).await;
}

#[tokio::test]
async fn a_cell_of_version_5_takes_a_module_that_names_its_own_and_keeps_its_timers() {
    upgrade_a_probe_of(5).await;
}
