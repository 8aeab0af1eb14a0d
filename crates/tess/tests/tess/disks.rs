//! Disks that are empty, old, full or unreadable.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::process::Command;

use futures_util::future::join_all;
use tess_client::{Error, Trouble};
use tess_cluster::Fault;
use tess_protocol::Height;
use tess_protocol::api::{Phase, Rejection};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::ARGS_BYTES_MAX;

use crate::net::*;

#[tokio::test]
async fn a_node_on_an_empty_or_old_disk_answers_nothing_until_it_has_caught_up() {
    let (net, alice) = (Net::of_13().await, user(1));
    net.suffer(1..2, Fault::SaveDisk);
    let saved = net.add(&alice, 5).await;

    net.suffer(0..2, Fault::Partition);
    net.suffer(0..1, Fault::Wipe);
    net.suffer(1..2, Fault::Rewind);
    // A client that has seen nothing would accept any old state.
    let read = async |index| {
        net.pool.read_from(node(index), Height::GENESIS, vec![KeyRange::only(keys::last_block())]).await
    };
    for index in 0..2 {
        // Only a link that is not up yet earns another try. The first thing that the node says is judged.
        let is_reply = |read: &Result<_, _>| {
            !matches!(read, Err(Error::ReadTimedOut { trouble: Trouble::Unreachable(..), .. }))
        };
        let reply = eventually("a reply", async || Some(read(index).await).filter(is_reply)).await;
        assert!(matches!(reply, Err(Error::Declined(_, Rejection::Unavailable))), "{reply:?}");
    }

    net.suffer(0..2, Fault::Heal);
    for index in 0..2 {
        let first = eventually("its first answer", async || read(index).await.ok()).await;
        assert!(first.certificate.header.height >= saved.height);
    }
}

#[tokio::test]
async fn a_saved_call_survives_when_only_one_node_of_the_next_quorum_remembers_it() {
    let (net, alice) = (Net::of_13().await, user(1));
    net.suffer(2..4, Fault::SaveDisk);
    net.kill(9..13);
    net.add(&alice, 5).await;

    net.kill(0..9);
    net.suffer(0..2, Fault::Wipe);
    net.suffer(2..4, Fault::Rewind);
    net.start(8..13);

    assert_eq!(sum(&net.add(&alice, 10).await), 15);
    net.start(4..8);
    net.expect_unharmed(15).await;
}

#[tokio::test]
async fn a_node_whose_disk_fills_stops_and_says_why_and_mends_once_there_is_room() {
    let mut net = Net::of_13().await;
    // Every write to this device fails as on a full disk, and the node comes to it when its first log file closes.
    let next_file = net.cluster.folder().data(node(0)).join("log-000000000001");
    symlink("/dev/full", &next_file).unwrap();

    let (alice, padding) = (user(1), vec![0; ARGS_BYTES_MAX]);
    let exit = eventually("the node to stop", async || {
        join_all((0..64).map(|_| net.pool.call(&alice, net.counter, "absent", &padding))).await;
        net.cluster.unexpected_exits().pop()
    })
    .await;
    net.exits_expected = 1;
    assert!(exit.node == node(0) && exit.log_tail.contains("No space left on device"), "{exit}");

    std::fs::remove_file(next_file).unwrap();
    net.start(0..1);
    net.expect_unharmed(0).await;
}

/// Fails every read of the byte whose offset is the size of the file in `BAD` that is named after the inode.
const BAD_SECTORS: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread64(int file, void *buffer, size_t bytes, off64_t offset) {
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    struct stat found;
    char mark[4096];
    fstat(file, &found);
    snprintf(mark, sizeof mark, BAD "/%llu", (unsigned long long)found.st_ino);
    if (!stat(mark, &found) && offset <= found.st_size && found.st_size < offset + bytes) return errno = EIO, -1;
    return real(file, buffer, bytes, offset);
}"#;

/// Bug 201.
#[tokio::test]
async fn nodes_lose_nothing_to_sectors_that_cannot_be_read_at_a_start() {
    let dir = tempfile::tempdir().unwrap();
    // Another process writes the launcher, so that no child of ours can be holding it open when it is run.
    let install = r#"printf %s "$2" | cc -shared -fPIC -x c -DBAD="\"$PWD/bad\"" -o sectors.so - -ldl &&
        printf '#!/bin/sh\nLD_PRELOAD="%s" exec "%s" "$@"\n' "$PWD/sectors.so" "$1" >tess && chmod +x tess"#;
    let installed =
        Command::new("sh").current_dir(&dir).args(["-c", install, "sh", TESS, BAD_SECTORS]).status();
    assert!(installed.unwrap().success());
    let net = Net::launched_with(tess_cluster::Options::new(dir.path().join("tess"))).await;
    let (bad, folder) = (dir.path().join("bad"), net.cluster.folder().clone());
    let spoil_ends = |index, prefix| {
        fs::create_dir_all(&bad).unwrap();
        let files = fs::read_dir(folder.data(node(index))).unwrap().map(Result::unwrap);
        for file in files.filter(|file| file.file_name().to_string_lossy().starts_with(prefix)) {
            let found = file.metadata().unwrap();
            let mark = bad.join(found.ino().to_string());
            // The second name keeps the inode from going to another file.
            fs::hard_link(file.path(), mark.with_extension("kept")).unwrap();
            fs::File::create(mark).unwrap().set_len(found.len().saturating_sub(1)).unwrap();
        }
    };
    net.add(&user(1), 5).await;

    // For a while, no node can read the end of its log, which has the saved call.
    net.kill(ALL);
    ALL.for_each(|index| spoil_ends(index, "log-"));
    net.start(ALL);
    for index in ALL {
        let status = eventually("a start", async || net.cluster.status(node(index)).ok()).await;
        assert_eq!(status.phase, Phase::Behind);
    }
    fs::remove_dir_all(&bad).unwrap();
    net.expect_unharmed(5).await;

    // Four nodes have bad sectors for good.
    net.kill(0..4);
    (0..3).for_each(|index| spoil_ends(index, "log-"));
    (2..4).for_each(|index| spoil_ends(index, "state-manifest"));
    net.start(0..4);
    for index in 0..4 {
        let serves = async || net.cluster.status(node(index)).ok().filter(|it| it.phase == Phase::Serving);
        eventually("a repair", serves).await;
    }
    net.kill(9..13);
    assert_eq!(sum(&net.add(&user(2), 10).await), 15);

    // Those sectors no longer count, so the bare quorum can start again by itself.
    net.kill(0..9);
    net.start(0..9);
    assert_eq!(sum(&net.add(&user(3), 1).await), 16);
}
