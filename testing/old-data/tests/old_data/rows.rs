//! What holds of any old network that this release runs.

use std::collections::BTreeMap;

use anyhow::ensure;
use tess_client::{Client, ConnectionPool, Keys};
use tess_old_data::{AT_REST, Expected, ORDINARY, Row, USER, cell, key, whole_state};
use tess_protocol::{NodeId, encode, keys};

use crate::unpacked::eventually;

/// The part of a row that docs/reference/api.md describes, and that the work under way leaves as it is.
fn lasting_part<'a>(key: &[u8], value: &'a [u8]) -> Option<&'a [u8]> {
    let is_at_rest = key.starts_with(&keys::cells_of(AT_REST));
    match key {
        [1, 5 | 0x20, ..] => Some(&[]),
        // A recovery falls due later by as long as the subnet has stood still.
        [6, 1, ..] => Some(&value[..value.len() - 8]),
        [2, _, _, _, _, _, _, 0] => Some(&value[if is_at_rest { 0 } else { 8 }..40]),
        [2, ..] if key.ends_with(b"record_count") && !is_at_rest => Some(&[]),
        [1 | 2 | 4 | 6, ..] | [5, 19, ..] => Some(value),
        _ => None,
    }
}

fn assert_kept(old: &[Row], new: Vec<Row>, node: NodeId) {
    let new = BTreeMap::from_iter(new);
    let lasting =
        Vec::from_iter(old.iter().filter_map(|(key, value)| Some((key, lasting_part(key, value)?))));
    assert!(lasting.len() > 10);
    for (key, old) in lasting {
        let new = new.get(key).and_then(|value| lasting_part(key, value));
        assert!(new == Some(old), "on node {node}, row {key:02x?} was {old:02x?}, and is {new:02x?}");
    }
}

/// At a height that this release has certified.
pub(crate) async fn assert_every_node_serves_the_old_rows(pool: &ConnectionPool, expected: &Expected) {
    for node in pool.network().nodes() {
        let (stop, old) = &expected.states[usize::from(node.subnet.0)];
        let (_, new) = eventually(async || whole_state(pool, node, stop.next()).await).await;
        assert_kept(old, new, node);
    }
}

pub(crate) async fn assert_streams_carry_calls(pool: &ConnectionPool) {
    let user = Client::new(key(USER));
    let (here, there) = (cell(0, ORDINARY, 1), cell(1, ORDINARY, 1));
    pool.call(&user, here, "ping", &encode(&(there, 2u64))).await.unwrap();
    eventually(async || {
        let reading = pool.read_cell(&user, here, &[Keys::One(b"count")]).await?;
        ensure!(reading.get(b"count").is_some_and(|it| *it == encode(&2u64)), "the ping is not back");
        Ok(())
    })
    .await;
}
