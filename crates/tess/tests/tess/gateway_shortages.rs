//! A gateway whose machine refuses it something for a while.

use std::fs;
use std::num::NonZeroU16;
use std::process::Command;
use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::Signal;
use tempfile::TempDir;
use tess_crypto::Hash;
use tess_protocol::Height;
use tess_protocol::api::{Request, Response};

use crate::gateway::{Front, Socket, read_row};
use crate::gateway_edge::{one_node, signal};
use crate::hoards::FILES;
use crate::net::*;

/// While the file `no-passing` exists, two of three messages with files are refused. While `no-processes` does, none starts.
const SHORTAGES: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/socket.h>
#include <unistd.h>
ssize_t sendmsg(int socket, const struct msghdr *message, int flags) {
    static int count, errors[] = {ETOOMANYREFS, ENOBUFS, ENOMEM};
    ssize_t (*real)(int, const struct msghdr *, int) = dlsym(RTLD_NEXT, "sendmsg");
    if (!message->msg_controllen || access(HERE "/no-passing", F_OK) || ++count % 3 == 0) return real(socket, message, flags);
    errno = errors[count / 3 % 3];
    return -1;
}
__attribute__((constructor)) static void start(void) {
    if (!access(HERE "/no-processes", F_OK)) _exit(1);
}"#;

/// It has two workers, with 300 places each.
fn start(net: &Net) -> (Front, TempDir) {
    tess_cluster::raise_open_files();
    let dir = tempfile::tempdir().unwrap();
    // Another process writes the launcher, so that no child of ours can be holding it open when it is run.
    let install = r#"printf %s "$2" | cc -w -shared -fPIC -x c -DHERE="\"$PWD\"" -o short.so - -ldl &&
        printf '#!/bin/sh\nulimit -n %s\nLD_PRELOAD="%s" exec "%s" "$@"\n' "$3" "$PWD/short.so" "$1" >tess && chmod +x tess"#;
    let words = ["-c", install, "sh", TESS, SHORTAGES, &FILES.to_string()];
    assert!(Command::new("sh").current_dir(&dir).args(words).status().unwrap().success());
    let front = Front::start_as(&dir.path().join("tess"), net, |it| {
        (it.threads, it.limits.connections) = (NonZeroU16::new(2), Some(600))
    });
    (front, dir)
}

async fn visit(net: &Net, front: &Front, host: u8) -> Socket {
    let mut socket = Socket::from_host(host, front.upgrade(), &front.address).await;
    socket.send(&[read_row(net, 0, Height::GENESIS)]).await;
    assert!(matches!(socket.receive(1).await[..], [Response::Read(0, Ok(_))]));
    socket
}

/// Bug 4034.
#[tokio::test]
async fn dials_that_the_kernel_refuses_to_pass_are_passed_later_and_cost_no_worker() {
    let net = one_node().await;
    let (front, dir) = start(&net);

    fs::write(dir.path().join("no-passing"), "").unwrap();
    let mut sockets = Vec::new();
    for _ in 0..10 {
        sockets.extend(join_all((10..60).map(|host| visit(&net, &front, host))).await);
    }

    assert_eq!([front.metric("connections"), front.metric("lost_workers_total")], [500, 0]);
}

/// Bug 4042. The gateway used to end at the tenth try.
#[tokio::test]
async fn a_worker_that_cannot_be_replaced_for_a_while_leaves_the_others_serving() {
    let net = one_node().await;
    let (front, dir) = start(&net);
    eventually("both workers", async || (front.metric("threads") == 2).then_some(())).await;
    let _spread = join_all((0..400).map(|_| visit(&net, &front, 9))).await;

    fs::write(dir.path().join("no-processes"), "").unwrap();
    signal(front.process.worker_pids()[0], Signal::KILL);

    eventually("many tries", async || (front.metric("lost_workers_total") > 12).then_some(())).await;
    visit(&net, &front, 10).await;
    fs::remove_file(dir.path().join("no-processes")).unwrap();
    eventually("a replacement", async || (front.metric("threads") == 2).then_some(())).await;
}

/// Bug 4083.
#[tokio::test]
async fn a_stopping_gateway_answers_a_request_for_the_time() {
    let net = one_node().await;
    let mut front = Front::start(&net, |config| (config.notice_s, config.drain_s) = (0, 3600));
    let mut socket = visit(&net, &front, 9).await;
    net.kill(0..1);
    socket.send(&[Request::Time(1, SUBNET, Hash::of(b"salt"))]).await;
    tokio::time::sleep(Duration::from_millis(300)).await;

    front.process.terminate().unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;
    net.start(0..1);

    assert!(matches!(socket.receive(1).await[..], [Response::Time(1, _)]));
    eventually("its exit", async || front.process.exit()).await;
}
