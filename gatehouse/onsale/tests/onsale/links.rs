//! `--link-mbit`. Without root, each test sees only that the option is refused for that reason.

use std::process::Command;
use std::time::Duration;

use gatehouse_onsale::Standard;
use gatehouse_onsale::links::Calibration;
use gatehouse_onsale::trace::{self, Line};
use tess_cluster::{Fault, Scheduled};
use tess_protocol::SubnetId;

use crate::conditions::{SMALL, assert_refused, folder};
use crate::sites::sell_at_five_sites;

fn is_refused_without_root() -> bool {
    let capabilities = rustix::thread::capabilities(None).unwrap().effective;
    let is_refused = !capabilities.contains(rustix::thread::CapabilitySet::SYS_ADMIN);
    if is_refused {
        assert_refused(
            folder().path(),
            &format!("onsale {SMALL} --link-mbit 10"),
            "`--link-mbit` needs root",
        );
        eprintln!("links were not tested, because that needs root");
    }
    is_refused
}

#[test]
fn a_link_has_the_rate_the_loss_and_the_round_trip_that_were_asked_for() {
    if is_refused_without_root() {
        return;
    }
    let link = Calibration::of(20, Duration::from_millis(40), Duration::from_secs(4)).unwrap();

    assert!((40..45).contains(&link.least_rtt.as_millis()), "{link:?}");
    assert!((0.07..0.13).contains(&link.loss_percent), "{link:?}");
    assert!(
        [link.uplink_mbit, link.downlink_mbit].iter().all(|mbit| (15.0..23.0).contains(mbit)),
        "{link:?}"
    );
}

#[test]
fn all_conditions_hold_together_through_a_partition_and_a_wipe() {
    if is_refused_without_root() {
        return;
    }
    let standard = Standard { scale: 0.002, subnets: 2, nodes: 4, seconds: 6, ..Standard::default() };
    let faults = [(1, 0, Fault::Partition), (2, 1, Fault::Wipe), (3, 0, Fault::Heal)].map(
        |(second, subnet, fault)| {
            Line::Fault(Scheduled {
                at_us: second * 1_000_000,
                subnet: SubnetId(subnet),
                nodes: vec![1],
                fault,
            })
        },
    );
    let dir = folder();
    trace::write(
        standard.trace().unwrap().with(faults),
        std::fs::File::create(dir.path().join("trace.jsonl")).unwrap(),
    )
    .unwrap();
    let report =
        sell_at_five_sites(dir.path(), "--trace trace.jsonl --link-mbit 10 --live --cold --memory-mib 1");

    assert_eq!([&report["world"]["link_mbit"], &report["links"]["mtu"]], [10, 1_500]);
    assert!(report["links"]["lost_packets"].as_u64() > Some(0), "{}", report["links"]);
    assert!(
        report["sent"]["copied_bytes"].as_u64() > Some(0),
        "the long links had no copies: {}",
        report["sent"]
    );
    // The wiped node fetched its 40 cells of 50 KiB, and no faster than its link allows.
    let wipe = &report["catch_ups"][0];
    let [seconds, percent] = ["seconds", "link_percent"].map(|name| wipe[name].as_f64().unwrap());
    assert!(percent <= 100.0 && seconds * percent / 100.0 * 10e6 / 8.0 > 2e6, "{wipe}");
}

#[test]
fn a_missing_tool_is_named_with_its_package() {
    if is_refused_without_root() {
        return;
    }
    let (dir, mut command) = (folder(), Command::new(env!("CARGO_BIN_EXE_gatehouse-onsale")));
    command.args(format!("onsale {SMALL} --link-mbit 10 --out").split(' ')).arg(dir.path());
    let said = command.env("PATH", dir.path()).env("TESS_BINARIES", dir.path()).output().unwrap().stderr;

    assert!(String::from_utf8(said).unwrap().contains("needs `ip`, from the package iproute2"));
}

#[test]
fn limited_links_are_refused_with_separate_buyers_or_machines() {
    let dir = folder();
    assert_refused(dir.path(), "onsale --link-mbit 10 --buyers", "cannot be used with '--buyers'");
    assert_refused(dir.path(), "plan --link-mbit 10 --hosts h1 --drivers d1", "works on one machine only");
}
