//! What the key folder keeps, and what it erases.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::{io, thread};

use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
use tess_node::{Config, FoundingPermit, KeyFolder};
use tess_protocol::SubnetId;
use tess_protocol::epoch::Membership;
use tess_replica::KeyStore;

use crate::rig::{Net, id};

/// Has node 0.0 move its founding shares to its key folder, and returns their file.
fn reshare(net: &Net, keys: &KeyFolder) -> PathBuf {
    keys.take_over_founding_shares(&net.network.subnets[0]).unwrap();
    fs::read_dir(net.dir.path().join("keys")).unwrap().next().unwrap().unwrap().path()
}

fn is_zeroed(held: File) -> bool {
    io::read_to_string(held).unwrap().bytes().all(|byte| byte == 0)
}

/// Bug 758.
#[test]
fn a_hard_linked_copy_outlasts_the_erasure_of_its_original() {
    let net = Net::new();
    let (config, copy) = (net.config(id(0, 0)), |name| net.dir.path().join(name));
    let (keys, identity) = (KeyFolder::new(&config), fs::read(&config.identity).unwrap());
    fs::hard_link(&config.identity, copy("identity")).unwrap();

    let file = reshare(&net, &keys);
    let shares = fs::read(&file).unwrap();
    fs::hard_link(&file, copy("shares")).unwrap();
    keys.erase_shares_before(&net.network.subnets[1]).unwrap();

    assert!(keys.identity_in(&net.network.subnets[0]).unwrap().is_none());
    assert_eq!(["identity", "shares"].map(|name| fs::read(copy(name)).unwrap()), [identity, shares]);
}

/// Bug 763.
#[test]
fn a_read_only_file_of_old_shares_is_overwritten() {
    let net = Net::new();
    let keys = KeyFolder::new(&net.config(id(0, 0)));
    let file = reshare(&net, &keys);
    fs::set_permissions(&file, Permissions::from_mode(0o400)).unwrap();
    let held = File::open(&file).unwrap();

    // Without its capabilities, which are each thread's own, root obeys a file's mode too.
    let erase = || {
        let none = CapabilitySet::empty();
        set_capabilities(None, CapabilitySets { effective: none, permitted: none, inheritable: none })
            .unwrap();
        keys.erase_shares_before(&net.network.subnets[1]).unwrap();
    };
    thread::scope(|scope| _ = scope.spawn(erase));

    assert!(!file.exists() && is_zeroed(held));
}

#[test]
fn shares_behind_a_symbolic_link_are_overwritten() {
    let net = Net::new();
    let keys = KeyFolder::new(&net.config(id(0, 0)));
    let (link, file) = (reshare(&net, &keys), net.dir.path().join("elsewhere"));
    fs::rename(&link, &file).unwrap();
    symlink(&file, &link).unwrap();
    let held = File::open(&file).unwrap();

    keys.erase_shares_before(&net.network.subnets[1]).unwrap();

    assert!(!link.is_symlink() && !file.exists() && is_zeroed(held));
}

/// Bug 766.
#[test]
fn a_founder_that_gets_another_seat_keeps_no_share_of_its_first() {
    for has_reshared in [false, true] {
        let net = Net::new();
        let keys = KeyFolder::new(&net.config(id(0, 0)));
        has_reshared.then(|| reshare(&net, &keys));

        keys.renumber(id(0, 2)).unwrap();

        let identity = keys.identity_file().unwrap();
        assert_eq!(identity.node, id(0, 2));
        assert!(identity.certifying.is_none() && keys.shares().unwrap().is_empty());
    }
}

/// Bug 765.
#[test]
fn founding_replaces_the_keys_of_an_abandoned_ceremony() {
    let net = Net::new();
    let config = Config { keys: Some(net.dir.path().join("elsewhere")), ..net.config(id(0, 0)) };
    let [abandoned, last] = [0, 1].map(|subnet| Membership::of(&net.network.subnets[subnet]));
    KeyFolder::new(&config).keep_subnet(SubnetId(2), &abandoned).unwrap();
    KeyFolder::new(&net.config(id(0, 0))).keep_subnet(SubnetId(2), &last).unwrap();
    let permit = serde_json::to_vec(&FoundingPermit::issue(&net.identities[0])).unwrap();
    fs::write(net.dir.path().join(FoundingPermit::FILE), permit).unwrap();

    tess_node::found(&config).unwrap();

    assert_eq!(Membership::of(&config.replica().unwrap().network.subnets[2]), last);
}
