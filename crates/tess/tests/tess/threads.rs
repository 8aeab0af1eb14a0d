//! Nodes that can start no more threads, as in a container that has reached `pids.max`, or can open no more files.

use std::fs;
use std::process::Command;

use futures_util::future::join_all;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tess_client::Client;
use tess_protocol::manager::Width;
use tess_protocol::{TenantId, encode};

use crate::net::*;

/// Refuses every new thread while the file `full` exists, and then makes the file `refused`.
const NO_THREADS: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <unistd.h>
int pthread_create(void *thread, const void *with, void *work, void *on) {
    int (*real)(void *, const void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
    if (access(HERE "/full", F_OK)) return real(thread, with, work, on);
    close(creat(HERE "/refused", 0600));
    return EAGAIN;
}"#;

async fn start(dir: &tempfile::TempDir) -> Net {
    // Another process writes the launcher, so that no child of ours can be holding it open when it is run.
    let install = r#"printf %s "$2" | cc -w -shared -fPIC -x c -DHERE="\"$PWD\"" -o threads.so - -ldl &&
        printf '#!/bin/sh\nLD_PRELOAD="%s" exec "%s" "$@"\n' "$PWD/threads.so" "$1" >tess && chmod +x tess"#;
    let installed =
        Command::new("sh").current_dir(dir).args(["-c", install, "sh", TESS, NO_THREADS]).status();
    assert!(installed.unwrap().success());
    let options = tess_cluster::Options {
        nodes: 4,
        admin: true,
        ..tess_cluster::Options::new(dir.path().join("tess"))
    };
    Net::of_any_size(options).await
}

#[tokio::test]
async fn a_subnet_that_is_widened_goes_on_with_the_threads_that_its_nodes_have() {
    let dir = tempfile::tempdir().unwrap();
    let net = start(&dir).await;
    let operator = Client::new(net.cluster.folder().operator().unwrap());

    fs::write(dir.path().join("full"), "").unwrap();
    net.pool.manager(&operator, SUBNET, TenantId::OPERATOR).set_width(Width { cores: 2 }).await.unwrap();
    let cells = [net.counter, net.install(2, &PROBE).await];
    let add = async |number: u32| {
        let client = user(number);
        let call = client.sign(net.id(), cells[number as usize % 2], "add", &encode(&1u64)).unwrap();
        sum(&net.pool.send(&client, call).await.unwrap())
    };
    let sums = join_all((0..256).map(add)).await;

    assert_eq!(sums.iter().filter(|sum| **sum == 128).count(), 2);
    assert!(dir.path().join("refused").exists() && net.cluster.unexpected_exits().is_empty());
}

/// Bug 4040. A node with three cores or more would like to encode such a checkpoint on several threads.
#[tokio::test]
async fn a_large_checkpoint_is_written_with_the_threads_that_a_node_has() {
    let dir = tempfile::tempdir().unwrap();
    let net = start(&dir).await;
    let cell = net.install(2, &wat::parse_str(crate::large_states::CELL).unwrap()).await;

    fs::write(dir.path().join("full"), "").unwrap();
    let write = async |number: u32| {
        let rows = encode(&[number * 1_000, 1_000, 900, 0, 0]);
        net.pool.call(&user(number), cell, "write", &rows).await.unwrap().height
    };
    let last = join_all((0..30).map(write)).await.into_iter().max().unwrap();

    eventually("a checkpoint", async || {
        assert!(net.cluster.unexpected_exits().is_empty());
        (net.cluster.metrics(node(0)).ok()?["tess_checkpoint_height"] >= last.0).then_some(())
    })
    .await;
}

/// Bug 4361. The calls are enough for a checkpoint, which begins new files.
#[tokio::test]
async fn a_node_that_can_open_no_file_for_a_while_waits_and_goes_on() {
    let options = tess_cluster::Options {
        nodes: 1,
        admin: true,
        memory_budget_mib: Some(16),
        ..tess_cluster::Options::new(TESS)
    };
    let net = Net::of_any_size(options).await;
    let cell = net.install(2, &wat::parse_str(crate::large_states::CELL).unwrap()).await;
    let write = async |number: u32| {
        let rows = encode(&[number * 1_000, 1_000, 900, 0, 0]);
        net.pool.call(&user(number), cell, "write", &rows).await.unwrap().height
    };
    write(0).await;
    let (pid, usual) = (Pid::from_raw(net.cluster.pid(node(0)).unwrap() as i32), getrlimit(Resource::Nofile));

    prlimit(pid, Resource::Nofile, Rlimit { current: Some(3), ..usual }).unwrap();
    let shortage = eventually("a wait", async || {
        assert!(net.cluster.unexpected_exits().is_empty());
        let log = fs::read_to_string(net.cluster.folder().log(node(0))).unwrap();
        log.contains("waiting to open a file").then(|| prlimit(pid, Resource::Nofile, usual).unwrap())
    });
    let (heights, _) = tokio::join!(join_all((1..30).map(write)), shortage);

    eventually("a checkpoint", async || {
        (net.cluster.metrics(node(0)).ok()?["tess_checkpoint_height"] >= heights.iter().min()?.0)
            .then_some(())
    })
    .await;
    assert!(net.cluster.unexpected_exits().is_empty());
}
