//! Bug 217. Each subnet keeps its own names, so one name can stand for two cells.

use std::fs;

use tess_cluster::{Fault, Options};
use tess_crypto::Hash;
use tess_protocol::manager::Create;
use tess_protocol::{SubnetId, encode};

use crate::net::PROBE;
use crate::site::{Site, options};

pub(crate) async fn two_subnets() -> Site {
    Site::with_counter(Options { subnets: 2, nodes: 1, ..options() }).await
}

fn create_a_namesake(site: &Site) {
    let create =
        Create { number: 7, name: Some("counter".into()), module: Hash::of(&PROBE), args: Vec::new() };
    site.json("deploy probe.wasm --name other --subnet 1");
    site.json(&format!("call 1.1.0 create --hex {}", hex::encode(encode(&create))));
}

pub(crate) fn kill_the_second_subnet(site: &Site) {
    site.cluster.apply(SubnetId(1), site.cluster.network().subnets[1].everyone(), Fault::Kill).unwrap();
    site.cluster.settle();
}

#[tokio::test]
async fn a_name_of_two_cells_is_refused_even_while_one_of_them_is_out_of_reach() {
    let site = two_subnets().await;
    create_a_namesake(&site);

    for line in ["call counter add 1", "read counter", "logs counter", "deploy probe.wasm --name counter"] {
        site.expect(line, 1, "cells 0.1.1 and 1.1.7 are each named `counter`");
    }
    kill_the_second_subnet(&site);
    site.expect("call counter add 1 --timeout 5", 1, "subnet 1 may have another of that name");

    assert_eq!(site.json("call 0.1.1 add 0")["value"], 0);
}

#[tokio::test]
async fn while_a_subnet_is_down_a_name_works_only_where_it_has_been_seen_to_be_unique() {
    let site = two_subnets().await;
    kill_the_second_subnet(&site);

    site.expect("call counter add 1", 0, "The name stands for cell 0.1.1, as before");

    fs::remove_dir_all(site.path(".tess/client")).unwrap();
    site.expect("call counter add 1 --timeout 5", 1, "Give the id instead");
    assert_eq!(site.json("call 0.1.1 add 0")["value"], 1);
}

#[tokio::test]
async fn a_deploy_does_not_ignore_a_subnet_other_than_the_named_cells() {
    let site = two_subnets().await;

    site.expect("deploy probe.wasm --name counter --subnet 1", 1, "is cell 0.1.1, on subnet 0");

    assert_eq!(site.json("deploy probe.wasm --name counter --subnet 0")["action"], "unchanged");
}

/// Bug 4031.
#[tokio::test]
async fn a_name_that_looks_like_another_creates_no_cell_and_no_family() {
    let site = Site::with_counter(Options { nodes: 1, ..options() }).await;
    for name in [
        "counter\r",
        " counter",
        "counter ",
        "\u{feff}counter",
        "counter\u{a0}",
        "counter\u{200b}",
        "coun\nter",
    ] {
        for line in
            ["deploy probe.wasm", "govern propose deploy probe.wasm", "family probe.wasm --creator counter"]
        {
            let output = site.command(line).args(["--name", name]).output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(
                output.status.code() == Some(1) && said.contains("cannot be seen"),
                "{line} {name:?}: {said}"
            );
        }
    }

    for name in ["cafe\u{301}", "{a}", "'été'"] {
        site.json(&format!("deploy probe.wasm --name {name}"));
    }
}
