//! Commands that ask every subnet, while one that the tenant does not use is down.

use crate::names::{kill_the_second_subnet, two_subnets};

#[tokio::test]
async fn a_call_is_traced_on_the_subnets_that_are_up() {
    let site = two_subnets().await;
    kill_the_second_subnet(&site);

    site.expect("call 0.1.1 add 1 --trace", 0, "subnet 1 is silent, so the trace will lack any steps there");

    site.expect("call 0.1.1 add 1 --trace", 0, "gas  0.1.1");
}

#[tokio::test]
async fn a_new_name_is_deployed_only_on_the_word_that_the_silent_subnet_has_no_cell() {
    let site = two_subnets().await;
    site.json("deploy probe.wasm --name far --subnet 1");
    kill_the_second_subnet(&site);

    site.expect("deploy probe.wasm --name new --timeout 5", 1, "add `--without-subnet N`");
    site.expect("deploy probe.wasm --name far --without-subnet 1", 1, "`far` was last seen as cell 1.1.1");

    assert_eq!(site.json("deploy probe.wasm --name new --without-subnet 1")["action"], "created");
    site.expect("call new run []", 0, "The name stands for cell 0.1.2");
}

#[tokio::test]
async fn an_export_does_without_a_subnet_only_while_that_is_down() {
    let site = two_subnets().await;
    let whole = site.json("export whole.tess --without-subnet 1");
    assert!(whole["heights"]["1"].is_u64() && whole["left_out"][0].is_null(), "{whole}");
    kill_the_second_subnet(&site);

    site.expect("export none.tess --timeout 5", 1, "add `--without-subnet N`");
    let without = site.json("export without.tess --without-subnet 1");

    assert_eq!((&without["digest"], &without["left_out"][0]), (&whole["digest"], &1.into()));
    assert!(!site.path("none.tess").exists());
}
