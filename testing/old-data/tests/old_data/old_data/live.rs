//! Real nodes are brought to a stop as the next version's `tess up` will bring them, by the copy of this release that it finds.

use std::fs;
use std::time::UNIX_EPOCH;

use tess_client::ConnectionPool;
use tess_cluster::{Cluster, Folder, Options};
use tess_old_data::Up;
use tess_protocol::{PROTOCOL_VERSION, SubnetId};

use super::local::with_older_program;
use crate::rows::assert_streams_carry_calls;
use crate::unpacked::{TIMEOUT, Unpacked};

/// The next version does not exist yet. So the stopped folders get the last one's mark, and this release takes them over.
async fn upgrade_and_count(files: &Unpacked, count: u64) {
    let folder = Folder::open(files.folder.path()).unwrap();
    folder.prepare_for(PROTOCOL_VERSION + 1, |_| ()).unwrap();
    for node in folder.members().filter(|node| folder.data(*node).exists()) {
        folder.relabel_data(node, PROTOCOL_VERSION - 1).unwrap();
    }
    fs::remove_dir_all(folder.releases()).unwrap();
    let _up = Up::start(&mut files.tess("up")).unwrap();
    files.assert_count_becomes(count);
    assert_streams_carry_calls(&ConnectionPool::new(folder.network().clone(), Default::default()).unwrap())
        .await;
}

async fn kill(up: Up, files: &Unpacked) {
    up.kill().unwrap();
    files.await_unlocked().await;
}

/// Bug 741.
#[tokio::test]
async fn a_network_that_has_reshared_and_was_killed_is_upgraded() {
    let files = with_older_program("local", 12);
    let (up, tess) = (Up::start(&mut files.tess("up")).unwrap(), &files.operators);
    tess.order("members --subnet 0", &["network/operator.key"]).unwrap();
    tess.run(&format!("govern activate {}", tess.reshare(SubnetId(0)).unwrap())).unwrap();
    files.assert_count_becomes(42);
    kill(up, &files).await;
    upgrade_and_count(&files, 43).await;
}

/// Bugs 270 and 1243.
#[tokio::test]
async fn the_older_release_runs_on_the_copies_and_what_it_saves_there_is_upgraded_too() {
    let files = with_older_program("local", 12);
    drop(Up::start(&mut files.tess("up")).unwrap());
    files.folder.prepare_for(PROTOCOL_VERSION + 1, |_| ()).unwrap();
    files.go_back_to_before(PROTOCOL_VERSION + 1);
    let up = Up::start(&mut files.tess("up")).unwrap();
    files.assert_count_becomes(42);
    drop(up);
    upgrade_and_count(&files, 43).await;
    assert!(files.path(&format!("network/nodes/0.0/data.before-{}.1", PROTOCOL_VERSION + 1)).exists());
}

/// Bugs 727 and 728.
#[tokio::test]
async fn one_damaged_folder_and_one_lost_folder_are_mended_from_their_peers() {
    let files = with_older_program("local", 12);
    let up = Up::start(&mut files.tess("up")).unwrap();
    files.assert_count_becomes(42);
    kill(up, &files).await;
    for file in fs::read_dir(files.path("network/nodes/0.0/data")).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("state-segment-") {
            let mut bytes = fs::read(file.path()).unwrap();
            let middle = bytes.len() / 2;
            bytes.iter_mut().skip(middle).take(1).for_each(|byte| *byte ^= 1);
            fs::write(file.path(), bytes).unwrap();
        }
    }
    fs::remove_dir_all(files.path("network/nodes/1.0/data")).unwrap();
    upgrade_and_count(&files, 43).await;
}

#[tokio::test]
async fn an_upgrade_that_was_interrupted_before_its_stop_sets_another() {
    let files = with_older_program("local", 12);
    drop(Up::start(&mut files.tess("up")).unwrap());
    let stop_at = Some(UNIX_EPOCH.elapsed().unwrap().as_secs() + 3_600);
    let options = Options { stop_at, ..Options::new(&files.operators.tess) };
    let interrupted = Cluster::open(files.folder.path(), options).unwrap();
    interrupted.wait_ready(TIMEOUT, |_, _| ()).unwrap();
    files.assert_count_becomes(42);
    drop(interrupted);
    upgrade_and_count(&files, 43).await;
}
