//! This release's `tess up` resumes the folders that older ones left at a Ctrl-C.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Instant;

use tess_client::ConnectionPool;
use tess_old_data::{Up, run};
use tess_protocol::PROTOCOL_VERSION;

use crate::rows::{assert_every_node_serves_the_old_rows, assert_streams_carry_calls};
use crate::unpacked::{TIMEOUT, Unpacked};

fn remove_from_every_node(files: &Unpacked, prefix: &str) {
    for node in files.folder.network().nodes() {
        for file in fs::read_dir(files.folder.data(node)).unwrap().map(Result::unwrap) {
            if file.file_name().to_string_lossy().starts_with(prefix) {
                fs::remove_file(file.path()).unwrap();
            }
        }
    }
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
async fn tess_up_resumes_a_folder_of_version_12_with_every_saved_call() {
    resume(&Unpacked::new("local-12")).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_11_with_every_saved_call() {
    resume(&Unpacked::new("local-11")).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_10_with_every_saved_call() {
    resume(&Unpacked::new("local-10")).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_9_with_every_saved_call() {
    resume(&Unpacked::new("local-9")).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_5_with_every_saved_call() {
    resume(&Unpacked::new("local-5")).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_3_with_every_saved_call() {
    resume(&Unpacked::new("local-3")).await;
}

#[tokio::test]
async fn tess_up_resumes_a_folder_of_version_1_with_every_saved_call() {
    resume(&Unpacked::new("local-1")).await;
}

#[test]
fn a_cell_of_any_older_version_is_listed_by_its_name_and_deleted_with_its_module() {
    for version in [1, 3, 5, 9, 10, 11, 12] {
        let files = Unpacked::new(&format!("local-{version}"));
        let _up = Up::start(&mut files.tess("up")).unwrap();
        let tess = |words: &str| run(&mut files.tess(words)).unwrap();
        files.assert_count_becomes(42);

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

#[test]
fn each_recorded_folder_has_saved_calls_that_no_checkpoint_holds() {
    // From version 9, `tess deploy` makes one more call, a barrier.
    for (version, calls) in [(1, 5), (3, 5), (5, 5), (9, 6), (10, 6), (11, 6), (12, 6)] {
        let upgraded = Unpacked::new(&format!("local-{version}")).folder.upgrade().unwrap().unwrap();
        assert_eq!((upgraded.from, upgraded.calls), (version, calls));
    }
}

#[tokio::test]
async fn tess_up_resumes_a_folder_that_was_left_before_its_first_checkpoint() {
    let files = Unpacked::new("local-9");
    remove_from_every_node(&files, "state-");
    resume(&files).await;
}

#[tokio::test]
async fn an_upgrade_that_is_killed_while_it_writes_begins_again() {
    let files = Unpacked::new("local-9");
    for reached in ["0.0", "0.3", "1.2"].map(|node| files.path("network/upgrade.draft").join(node)) {
        let (mut up, began) = (files.tess("up").stderr(Stdio::null()).spawn().unwrap(), Instant::now());
        let is_over = || files.path(&format!("network/nodes/0.0/data.before-{PROTOCOL_VERSION}")).exists();
        while !reached.exists() && !is_over() && up.try_wait().unwrap().is_none() && began.elapsed() < TIMEOUT
        {
            std::thread::yield_now();
        }
        up.kill().unwrap();
        up.wait().unwrap();
    }
    resume(&files).await;
}

#[tokio::test]
async fn an_upgrade_that_was_cut_off_between_two_renames_is_finished() {
    let files = Unpacked::new("local-9");
    files.folder.upgrade().unwrap();
    let ready = files.path("network/upgrade.ready");
    fs::create_dir(&ready).unwrap();
    for (later, node) in files.folder.network().nodes().skip(2).enumerate() {
        let data = files.folder.data(node);
        fs::rename(&data, ready.join(node.to_string())).unwrap();
        if later > 0 {
            fs::rename(data.with_extension(format!("before-{PROTOCOL_VERSION}")), data).unwrap();
        }
    }
    resume(&files).await;
}

/// Bug 270.
#[tokio::test]
async fn a_folder_that_went_back_to_copies_of_its_old_data_is_upgraded_again() {
    let files = Unpacked::new("local-9");
    files.folder.upgrade().unwrap();
    for data in files.folder.network().nodes().map(|node| files.folder.data(node)) {
        fs::remove_dir_all(&data).unwrap();
        let old = data.with_extension(format!("before-{PROTOCOL_VERSION}"));
        run(Command::new("cp").arg("-a").arg(old).arg(data)).unwrap();
    }
    resume(&files).await;
}

/// Bug 270. The upgrade was cut off before it moved a folder, and the older release has saved the calls in the logs since.
#[tokio::test]
async fn an_upgrade_that_moved_no_folder_is_made_anew() {
    let (files, earlier) = (Unpacked::new("local-9"), Unpacked::new("local-9"));
    remove_from_every_node(&earlier, "log-");
    earlier.folder.upgrade().unwrap();
    let ready = files.path("network/upgrade.ready");
    fs::create_dir(&ready).unwrap();
    for node in files.folder.network().nodes() {
        fs::rename(earlier.folder.data(node), ready.join(node.to_string())).unwrap();
    }
    resume(&files).await;
}

/// Bug 270. An older release would take a folder without that mark for a restored one, and run on it.
#[test]
fn upgraded_folders_bear_the_new_version_before_any_node_starts() {
    let files = Unpacked::new("local-9");
    files.folder.upgrade().unwrap();
    let mark = format!("protocol-{PROTOCOL_VERSION}");
    assert!(files.folder.network().nodes().all(|node| files.folder.data(node).join(&mark).exists()));
}

#[test]
fn tess_up_leaves_a_folder_alone_if_its_last_blocks_might_run_differently() {
    for (archive, why) in [
        ("network-10", "more work than gas"),
        ("network-9", "in another order"),
        ("local-5", "messages to another subnet"),
    ] {
        let files = Unpacked::new(archive);
        remove_from_every_node(&files, "state-");
        remove_from_every_node(&files, "stop-at-");
        run(Command::new("cp").arg("-a").arg(files.folder.path()).arg(files.path("copy"))).unwrap();

        let error = Up::start(&mut files.tess("up")).err().unwrap().to_string();

        assert!(error.contains(why) && error.contains("Run the older `tess up`"), "{error}");
        run(Command::new("diff").arg("-r").arg(files.folder.path()).arg(files.path("copy"))).unwrap();
    }
}
