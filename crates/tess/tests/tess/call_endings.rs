//! What `tess` says of a call when the trouble is on its own machine.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use crate::net::eventually;
use crate::site::{Leashed, Site, options};

fn in_home(site: &Site, name: &str) -> PathBuf {
    site.path(&format!(".tess/client/{}/{name}", site.cluster.network().id))
}

/// Bug 854.
#[tokio::test]
async fn a_closed_standard_error_changes_no_exit_code() {
    let site = Site::with_counter(options()).await;
    for (words, code) in [("call counter add 1", 0), ("call nothing add 1", 1)] {
        let (_, closed) = io::pipe().unwrap();
        assert_eq!(site.command(words).stderr(closed).output().unwrap().status.code(), Some(code));
    }
}

/// Bug 825.
#[tokio::test]
async fn a_resend_that_fails_early_leaves_the_call_unknown() {
    let site = Site::with_counter(options()).await;
    fs::write(in_home(&site, "calls/0123456789abcdef"), "cut short").unwrap();

    site.expect("resend 0123456789abcdef", 4, "may have run");
}

/// Bug 856.
#[tokio::test]
async fn a_run_waits_for_a_paused_one_only_until_its_timeout() {
    let site = Site::with_counter(options()).await;
    let paused = File::create(in_home(&site, &format!("{}.lock", site.whoami()))).unwrap();
    paused.lock().unwrap();

    let mut second = Leashed::spawn(&mut site.command("call counter add 5 --timeout 1"));

    eventually("the run ends", async || second.0.try_wait().unwrap()).await;
    assert_eq!(second.0.wait().unwrap().code(), Some(1));
    paused.unlock().unwrap();
    assert_eq!(site.add(1), 1);
}

/// Bug 1027.
#[tokio::test]
async fn a_run_keeps_the_heights_of_subnets_that_it_does_not_know() {
    let site = Site::with_counter(options()).await;
    fs::write(in_home(&site, "seen.json"), "[0,0,0,17]").unwrap();

    site.add(1);

    let seen: Vec<u64> = serde_json::from_slice(&fs::read(in_home(&site, "seen.json")).unwrap()).unwrap();
    assert!(matches!(seen[..], [own, _, _, 17] if own > 0), "{seen:?}");
}
