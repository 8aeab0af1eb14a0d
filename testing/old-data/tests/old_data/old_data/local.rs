//! This release's `tess up` resumes the folders that older ones left at a Ctrl-C or a kill.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Instant;

use tess_client::ConnectionPool;
use tess_node::DataFolder;
use tess_old_data::{AT_REST, ORDINARY, Up, archive, remove_checkpoints, run};
use tess_protocol::{PROTOCOL_VERSION, encode, keys};
use tess_state::State;

use crate::rows::{assert_every_node_serves_the_old_rows, assert_streams_carry_calls};
use crate::unpacked::{TIMEOUT, Unpacked};

/// Names a folder of real older programs, each as `tess-protocol-N`, to run instead of their recordings.
const OLD_RELEASES: &str = "TESS_OLD_RELEASES";
const LAST_RECORDED: u16 = 19;

/// Unpacks an archive, and takes the manual's step for it. The older program is too large to keep, so a script stands in for it. Asked
/// to run a node to a stop, that leaves the folder which the real one left. `live.rs` has real nodes stop.
pub(super) fn with_older_program(kind: &str, version: u16) -> Unpacked {
    add_older_program(Unpacked::new(&format!("{kind}-{version}")), kind, version)
}

/// While the archive's root has a file `slow`, the script only promises a stop, and waits for the launcher's end.
fn add_older_program(files: Unpacked, kind: &str, version: u16) -> Unpacked {
    let (program, stopped) = (files.folder.program(version), files.path("stopped"));
    [&files.folder.releases(), &stopped].iter().for_each(|folder| fs::create_dir(folder).unwrap());
    let recording = archive(&format!("stopped-{kind}-{version}"));
    run(Command::new("tar").arg("-xoJf").arg(recording).arg("-C").arg(&stopped)).unwrap();
    if version == 1 {
        for node in files.folder.members() {
            fs::remove_dir_all(files.folder.data(node)).unwrap();
            files
                .operators
                .run(&format!("restore stopped/{node} --config network/nodes/{node}/node.toml"))
                .unwrap();
        }
        return files;
    }
    if let Some(real) = std::env::var_os(OLD_RELEASES) {
        symlink(Path::new(&real).join(program.file_name().unwrap()), program).unwrap();
        return files;
    }
    let script = format!(
        r#"#!/bin/sh
[ "$1" = --version ] && exec echo "tess (protocol {version})"
cd "${{4%/*}}" && grep -q ^stop_at "$4" || exit
[ -e ../../../slow ] && touch data/stop-at-9000000000000000000 && exec cat >/dev/null
rm -rf data && cp -a "../../../stopped/${{PWD##*/}}" data
"#
    );
    fs::write(&program, script).unwrap();
    fs::set_permissions(program, Permissions::from_mode(0o755)).unwrap();
    files
}

fn assert_refused_unchanged(files: &Unpacked, why: &str) {
    let copy = files.path("copy");
    run(Command::new("cp").arg("-a").arg(files.folder.path()).arg(&copy)).unwrap();
    let error = Up::start(&mut files.tess("up")).err().expect("it was not refused").to_string();
    assert!(error.contains(why), "{error}");
    run(Command::new("diff").arg("-r").arg(files.folder.path()).arg(&copy)).unwrap();
    fs::remove_dir_all(copy).unwrap();
}

fn call_off_the_stop(files: &Unpacked) {
    run(Command::new("find").arg(files.folder.path()).args(["-name", "stop-at-*", "-delete"])).unwrap();
}

async fn resume(files: &Unpacked) {
    let up = Up::start(&mut files.tess("up")).unwrap();
    let pool = ConnectionPool::new(files.folder.network().clone(), Default::default()).unwrap();
    assert_every_node_serves_the_old_rows(&pool, &files.expected()).await;
    assert_streams_carry_calls(&pool).await;
    files.assert_count_becomes(42);
    drop(up);

    let _up = Up::start(&mut files.tess("up")).unwrap();
    files.assert_count_becomes(43);
}

#[tokio::test]
async fn tess_up_resumes_a_killed_folder_of_version_17_with_every_saved_call() {
    resume(&with_older_program("killed", 17)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_17_with_every_saved_call() {
    resume(&with_older_program("local", 17)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_killed_folder_of_version_18_with_every_saved_call() {
    resume(&with_older_program("killed", 18)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_18_with_every_saved_call() {
    resume(&with_older_program("local", 18)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_killed_folder_of_version_19_with_every_saved_call() {
    resume(&with_older_program("killed", 19)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_19_with_every_saved_call() {
    resume(&with_older_program("local", 19)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_killed_folder_of_version_16_with_every_saved_call() {
    resume(&with_older_program("killed", 16)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_16_with_every_saved_call() {
    resume(&with_older_program("local", 16)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_killed_folder_of_version_15_with_every_saved_call() {
    resume(&with_older_program("killed", 15)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_15_with_every_saved_call() {
    resume(&with_older_program("local", 15)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_killed_folder_of_version_14_with_every_saved_call() {
    resume(&with_older_program("killed", 14)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_14_with_every_saved_call() {
    resume(&with_older_program("local", 14)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_killed_folder_of_version_13_with_every_saved_call() {
    resume(&with_older_program("killed", 13)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_13_with_every_saved_call() {
    resume(&with_older_program("local", 13)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_12_with_every_saved_call() {
    resume(&with_older_program("local", 12)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_11_with_every_saved_call() {
    resume(&with_older_program("local", 11)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_9_with_every_saved_call() {
    resume(&with_older_program("local", 9)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_10_with_every_saved_call() {
    resume(&with_older_program("local", 10)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_5_with_every_saved_call() {
    resume(&with_older_program("local", 5)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_3_with_every_saved_call() {
    resume(&with_older_program("local", 3)).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_1_with_every_saved_call() {
    resume(&with_older_program("local", 1)).await;
}

#[test]
fn a_cell_of_any_older_version_is_listed_by_its_name_and_deleted_with_its_module() {
    for version in [1, 3, 5].into_iter().chain(9..=LAST_RECORDED) {
        let files = with_older_program("local", version);
        let _up = Up::start(&mut files.tess("up")).unwrap();
        let tess = |words: &str| run(&mut files.tess(words)).unwrap();
        files.assert_count_becomes(42);
        // Version 1's folders are taken over by a restore.
        if version == 1 {
            tess("realign 0 --accept 1");
        }

        let cells = tess("cells");
        let line = cells.lines().find(|line| line.ends_with("  counter")).expect(&cells);
        let [id, module, _] = Vec::from_iter(line.split_whitespace())[..] else { panic!("{line}") };
        assert!(!tess("delete --unused-modules").contains(module));

        let runners = cells.lines().filter(|line| line.contains(module));
        for id in runners.filter_map(|line| line.split(' ').next()) {
            tess(&format!("delete {id} --confirm {id}"));
        }
        assert!(tess("delete --unused-modules").contains(module));
        assert!(!tess("cells").contains(&format!("{id} ")));
        assert!(files.tess("call counter add 1").output().is_ok_and(|it| it.status.code() == Some(1)));
    }
}

/// Otherwise the tests above would pass even if an upgrade dropped the logs.
#[test]
fn each_recorded_folder_has_saved_calls_that_no_checkpoint_holds() {
    let local = [1, 3, 5].into_iter().chain(9..=LAST_RECORDED).map(|version| format!("local-{version}"));
    for name in local.chain((13..=LAST_RECORDED).map(|version| format!("killed-{version}"))) {
        let files = Unpacked::new(&name);
        for node in files.folder.members() {
            let disk = Arc::new(DataFolder::read_only(&files.folder.data(node)).unwrap());
            let (mut checkpoint, _) = State::open(disk, 16 << 20).unwrap();
            let (_, mut missing) = files.expected().states.swap_remove(node.subnet.0.into());
            missing.retain(|(key, value)| checkpoint.get(key) != Some(value));
            checkpoint.health().unwrap();
            let lacks = |tenant, is_it: &dyn Fn(&[u8], &[u8]) -> bool| {
                missing
                    .iter()
                    .any(|(key, value)| key.starts_with(&keys::cells_of(tenant)) && is_it(key, value))
            };
            assert!(lacks(ORDINARY, &|key, _| key.ends_with(b"record_count")), "{name}, {node}");
            assert!(
                node.subnet.0 == 1 || lacks(AT_REST, &|_, value| value == encode(&41u64)),
                "{name}, {node}"
            );
        }
    }
}

#[tokio::test]
async fn tess_up_resumes_a_folder_that_was_left_before_its_first_checkpoint() {
    for version in [9, 13] {
        let files = Unpacked::new(&format!("local-{version}"));
        remove_checkpoints(&files.folder).unwrap();
        resume(&add_older_program(files, "unsaved", version)).await;
    }
}

#[tokio::test]
async fn an_upgrade_that_is_killed_while_it_writes_begins_again() {
    let files = with_older_program("local", 9);
    let kill_when = async |is_reached: &dyn Fn() -> bool| {
        let (mut up, began) = (files.tess("up").stderr(Stdio::null()).spawn().unwrap(), Instant::now());
        while !is_reached() && up.try_wait().unwrap().is_none() && began.elapsed() < TIMEOUT {
            std::thread::yield_now();
        }
        up.kill().unwrap();
        up.wait().unwrap();
        assert!(is_reached());
        files.await_unlocked().await;
    };
    let has_stop = |node| {
        let mut names = fs::read_dir(files.folder.data(node)).unwrap().flatten();
        names.any(|file| file.file_name().to_string_lossy().starts_with("stop-at-"))
    };
    let has = |node: &str, name: &str| files.path(&format!("network/nodes/{node}/{name}")).exists();
    let copy = format!("data.before-{PROTOCOL_VERSION}");

    fs::write(files.path("slow"), "").unwrap();
    kill_when(&|| files.folder.members().all(has_stop)).await;
    fs::remove_file(files.path("slow")).unwrap();
    for node in ["0.0", "0.3", "1.2"] {
        kill_when(&|| has(node, "data.draft") || has(node, &copy)).await;
    }

    resume(&files).await;
    for node in files.folder.members().map(|node| node.to_string()) {
        assert!(has(&node, &format!("{copy}/protocol-9")));
        assert!(!has(&node, &format!("{copy}.1")) && !has(&node, "data.draft"));
    }
}

/// Bugs 270 and 1243.
#[tokio::test]
async fn a_folder_that_went_back_to_copies_of_its_old_data_is_upgraded_again() {
    let files = with_older_program("local", 9);
    drop(Up::start(&mut files.tess("up")).unwrap());
    files.go_back_to_before(PROTOCOL_VERSION);

    fs::rename(files.folder.program(9), files.path("older")).unwrap();
    let error = Up::start(&mut files.tess("up")).err().expect("the old stop still counts").to_string();
    assert!(error.contains("releases/tess-protocol-9`"), "{error}");

    fs::rename(files.path("older"), files.folder.program(9)).unwrap();
    resume(&files).await;
}

/// Bugs 725 and 726.
#[test]
fn without_the_older_program_no_block_is_replayed_and_nothing_changes() {
    assert_refused_unchanged(&Unpacked::new("local-1"), "Upgrading by hand");
    for version in [3, 5].into_iter().chain(9..PROTOCOL_VERSION) {
        let files = Unpacked::new(&format!("local-{version}"));
        assert_refused_unchanged(&files, &format!("releases/tess-protocol-{version}`"));
    }
}

#[test]
fn a_program_of_another_version_is_not_taken_for_the_older_one() {
    let files = Unpacked::new("local-12");
    fs::create_dir(files.folder.releases()).unwrap();
    symlink(&files.operators.tess, files.folder.program(12)).unwrap();
    assert_refused_unchanged(&files, &format!("(protocol {PROTOCOL_VERSION})"));
}

/// Bug 727.
#[tokio::test]
async fn a_subnet_whose_folders_are_away_is_not_founded_again() {
    let files = with_older_program("local", 12);
    let folders = Vec::from_iter(files.folder.members().skip(4).map(|node| files.folder.data(node)));
    for (count, data) in (1..).zip(&folders) {
        fs::rename(data, data.with_extension("away")).unwrap();
        if count >= 3 {
            assert_refused_unchanged(&files, "too many nodes of subnet 1 have lost their data folders");
        }
    }
    folders.iter().for_each(|data| fs::rename(data.with_extension("away"), data).unwrap());
    resume(&files).await;
}

#[tokio::test]
async fn a_node_that_missed_the_stop_fetches_the_state_and_its_folder_is_kept() {
    let files = with_older_program("local", 12);
    fs::remove_file(files.folder.program(12)).unwrap();
    for node in files.folder.members().skip(1) {
        fs::remove_dir_all(files.folder.data(node)).unwrap();
        fs::rename(files.path(&format!("stopped/{node}")), files.folder.data(node)).unwrap();
    }
    resume(&files).await;
    assert!(files.path(&format!("network/nodes/0.0/data.before-{PROTOCOL_VERSION}/protocol-12")).exists());
}

#[tokio::test]
async fn an_older_upgrade_that_was_cut_off_between_two_renames_is_finished() {
    let files = with_older_program("local", 12);
    fs::remove_file(files.folder.program(12)).unwrap();
    fs::rename(files.path("stopped"), files.path("network/upgrade.ready")).unwrap();
    for (index, node) in files.folder.members().take(3).enumerate() {
        let data = files.folder.data(node);
        fs::rename(&data, data.with_extension("before-13")).unwrap();
        if index < 2 {
            fs::rename(files.path(&format!("network/upgrade.ready/{node}")), data).unwrap();
        }
    }
    resume(&files).await;
}

/// Bug 270. The upgrade was cut off before it moved a folder, and the older release has saved the calls in the logs since.
#[tokio::test]
async fn an_older_upgrade_that_moved_no_folder_is_discarded() {
    let files = with_older_program("local", 9);
    for node in files.folder.members() {
        fs::create_dir_all(files.path(&format!("network/upgrade.ready/{node}"))).unwrap();
    }
    resume(&files).await;
}

/// Bug 1112.
#[test]
fn restored_folders_beside_an_older_survivor_are_refused_with_the_way_to_keep_its_calls() {
    let files = Unpacked::new("network-13");
    for node in ["0.1", "0.2", "0.3"] {
        fs::remove_dir_all(files.path(&format!("network/nodes/{node}/data"))).unwrap();
        files.operators.run(&format!("restore backups/0 --config network/nodes/{node}/node.toml")).unwrap();
    }
    call_off_the_stop(&files);
    assert_refused_unchanged(&files, "0.0/data may hold later calls");
}

/// Bug 1113.
#[test]
fn the_founding_subnets_are_not_stopped_and_upgraded_without_an_added_one() {
    let files = add_older_program(Unpacked::at_recorded_address("changed-13"), "local", 13);
    call_off_the_stop(&files);
    assert_refused_unchanged(&files, "has an added subnet");
}

/// Bug 739.
#[test]
fn folders_that_were_handed_over_are_left_to_the_version_that_they_were_handed_to() {
    let files = Unpacked::at_recorded_address(&format!("handed-{}", PROTOCOL_VERSION - 1));
    let _up = Up::start(&mut files.tess("up")).unwrap();
    files.assert_count_becomes(42);

    assert_refused_unchanged(&Unpacked::at_recorded_address("handed-11"), "releases/tess-protocol-12`");
}

/// Bug 740. Seat 0.3 has gone to a newcomer. Its folder now has another identity, as a leaver's would, and later none.
#[test]
fn a_node_that_has_lost_its_seat_is_neither_started_nor_waited_for() {
    let files = Unpacked::at_recorded_address("changed-12");
    let home = files.path("network/nodes/0.3");
    fs::copy(files.path("network/nodes/0.2/identity.json"), home.join("identity.json")).unwrap();
    let up = Up::start(&mut files.tess("up")).unwrap();
    files.assert_count_becomes(42);
    drop(up);

    fs::remove_dir_all(home).unwrap();
    let _up = Up::start(&mut files.tess("up")).unwrap();
    files.assert_count_becomes(43);
}
