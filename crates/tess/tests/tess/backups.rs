//! A backup is what its last success reported.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tess_cluster::{Fault, Options};
use tess_node::DataFolder;
use tess_protocol::{PROTOCOL_VERSION, decode, encode};
use tess_replica::PeerMessage;
use tess_state::State;

use crate::net::TESS;
use crate::repairs::flip_a_bit;
use crate::site::{Site, options};

/// Bug 729.
#[tokio::test]
async fn a_refreshed_backup_that_loses_any_file_never_passes_for_the_earlier_one() {
    let site = Site::with_counter(options()).await;
    site.back_up("safe");
    let earlier = manifest(&site.path("safe"));
    let kept = fs::read(&earlier).unwrap();
    site.add(500);
    site.back_up("safe");
    let (refreshed, newer) = (site.json("verify safe")["certificate"].take(), manifest(&site.path("safe")));
    let assert_no_earlier_one_passes = |harm: &dyn Fn(&Path)| {
        for file in Vec::from_iter(fs::read_dir(site.path("safe")).unwrap().map(|it| it.unwrap().path())) {
            let sound = fs::read(&file).unwrap();
            harm(&file);
            let (code, said) = site.run("verify safe");
            let height = format!("at height {}", refreshed["header"]["height"]);
            assert!(code == 1 || said.contains(&height), "without {file:?}: {said}");
            fs::write(file, sound).unwrap();
        }
    };
    assert_no_earlier_one_passes(&|file| fs::remove_file(file).unwrap());

    // Version 13 left the earlier manifest, and kept no tip.
    fs::write(earlier, kept).and_then(|()| fs::remove_file(site.path("safe/state-chain-tip"))).unwrap();
    assert_no_earlier_one_passes(&|file| fs::remove_file(file).unwrap());
    assert_no_earlier_one_passes(&|file| fs::write(file, "").unwrap());

    // A refresh would clear away what the lost manifest names.
    fs::rename(&newer, site.path("away")).unwrap();
    site.expect(&format!("backup safe --from {}", site.admin(0)), 1, "It is left as it is");
    let unfinished = site.path("safe/state-refresh-unfinished");
    site.expect("verify safe", 1, "to use that, create the empty file");
    fs::write(&unfinished, "").unwrap();
    assert_ne!(site.json("verify safe")["certificate"], refreshed);
    fs::remove_file(unfinished).and_then(|()| fs::rename(site.path("away"), newer)).unwrap();
    assert_eq!(site.json("verify safe")["certificate"], refreshed);
}

/// Bug 730.
#[tokio::test]
async fn a_refresh_keeps_a_backup_of_another_chain() {
    let site = Site::with_counter(options()).await;
    site.back_up("weekly");
    site.add(500);
    site.back_up("nightly");
    let nightly = site.json("verify nightly")["certificate"].take();
    site.restore(&[0, 1, 2, 3], "weekly");
    site.suffer(&[0, 1, 2, 3], Fault::Start);
    while site.json("call counter add 0 --key other.key")["height"].as_u64()
        <= nightly["header"]["height"].as_u64()
    {}

    site.expect(&format!("backup nightly --from {}", site.admin(0)), 1, "on another chain");

    assert_eq!(site.json("verify nightly")["certificate"], nightly);

    // No damage makes it give way, and a backup of the source's own chain is mended of the same.
    let refresh = |name| format!("backup {name} --from {}", site.admin(0));
    let flip_last_bit = |file: &Path| flip_a_bit(file, |length| length - 1);
    let harms: [&dyn Fn(&Path); 3] =
        [&flip_last_bit, &|file| fs::write(file, "").unwrap(), &|file| fs::remove_file(file).unwrap()];
    for harm in harms {
        let file = manifest(&site.path("nightly"));
        let sound = fs::read(&file).unwrap();
        harm(&file);
        site.expect(&refresh("nightly"), 1, "on another chain");
        fs::write(file, sound).unwrap();
        assert_eq!(site.json("verify nightly")["certificate"], nightly);

        harm(&manifest(&site.path("weekly")));
        site.back_up("weekly");
        site.json("verify weekly");
    }

    // Version 13 kept no tip.
    fs::remove_file(site.path("weekly/state-chain-tip")).unwrap();
    let file = manifest(&site.path("weekly"));
    let sound = fs::read(&file).unwrap();
    for harm in harms {
        harm(&file);
        site.expect(&refresh("weekly"), 1, "It is left as it is");
        fs::write(&file, &sound).unwrap();
        site.json("verify weekly");
    }
    site.back_up("weekly");
}

fn manifest(backup: &Path) -> PathBuf {
    let mut files = (0..2).map(|number| backup.join(format!("state-manifest-{number}")));
    files.find(|file| fs::metadata(file).is_ok_and(|it| it.len() > 0)).unwrap()
}

/// Bug 731.
#[tokio::test]
async fn a_refresh_leaves_the_operators_own_files_alone_but_refuses_a_nodes_folder() {
    let site = Site::with_counter(options()).await;
    site.back_up("safe");
    let names = [
        "state-2027-01-08.tar.gz",
        "state-segment-7",
        "state-manifest-0.bak",
        "SHA256SUMS",
        "log-of-backups",
    ];
    let files = names.map(|name| site.path("safe").join(name));
    files.iter().for_each(|file| fs::write(file, "mine").unwrap());
    site.add(1);

    site.back_up("safe");

    site.json("verify safe");
    assert!(files.iter().all(|file| fs::read(file).is_ok_and(|bytes| bytes == b"mine")));
    site.suffer(&[0], Fault::Kill);
    site.expect(
        &format!("backup .tess/nodes/0.0/data --from {}", site.admin(1)),
        1,
        "a node's own data folder",
    );
}

/// Bug 742.
#[tokio::test]
async fn a_backup_outlasts_any_damage_to_its_owner_file_and_a_refresh_mends_that() {
    let site = Site::with_counter(options()).await;
    site.back_up("safe");
    let file = site.path("safe/owner.json");
    let sound = fs::read_to_string(&file).unwrap();
    for rotten in [Some(sound.replace("format", "fnrmat")), Some(sound.replace('0', "1")), None] {
        rotten.map_or_else(|| fs::remove_file(&file), |text| fs::write(&file, text)).unwrap();
        site.restore(&[3], "safe");
        site.back_up("safe");
        assert_eq!(fs::read_to_string(&file).unwrap(), sound);
    }
}

/// Bug 1110.
#[tokio::test]
async fn a_nodes_data_folder_does_not_pass_for_a_backup() {
    let site = Site::with_counter(options()).await;
    site.back_up("safe");
    site.restore(&[0], "safe");
    site.suffer(&[0], Fault::Start);
    site.suffer(&[1], Fault::Kill);
    site.cluster.wait_ready(crate::net::TIMEOUT, |_, _| {}).unwrap();
    site.add(500);
    site.suffer(&[0], Fault::Kill);
    site.expect("verify .tess/nodes/0.0/data", 1, "lacks the calls in its log");
}

/// Bug 4061. An interrupted refresh leaves its mark, and bytes past the end of a segment that the manifest names. Version 17 then
/// removed the mark, and left the bytes.
#[tokio::test]
async fn a_refresh_that_succeeds_leaves_nothing_of_an_interrupted_one() {
    let site = Site::with_counter(options()).await;
    site.back_up("safe");
    for is_marked in [true, false] {
        for entry in fs::read_dir(site.path("safe")).unwrap().map(Result::unwrap) {
            if entry.file_name().to_string_lossy().starts_with("state-segment") {
                File::options().append(true).open(entry.path()).unwrap().write_all(b"torn").unwrap();
            }
        }
        if is_marked {
            fs::write(site.path("safe/state-refresh-unfinished"), "").unwrap();
        }
        site.add(1);

        site.back_up("safe");

        site.json("verify safe");
        site.restore(&[3], "safe");
    }
}

/// An admin port that offers the state in that backup, and says that it runs this protocol version.
fn false_source(site: &Site, backup: &str, version: u16) -> String {
    let (address, folder) = (site.free_address(), DataFolder::read_only(&site.path(backup)).unwrap());
    let listener = TcpListener::bind(&address).unwrap();
    std::thread::spawn(move || {
        let (mut state, saved) = State::open(Arc::new(folder), 1 << 24).unwrap();
        let offer = PeerMessage::Snapshots(vec![decode(&saved.unwrap().note).unwrap()]);
        for mut client in listener.incoming().flatten().map(BufReader::new) {
            let head =
                Vec::from_iter(client.by_ref().lines().map(Result::unwrap).take_while(|it| !it.is_empty()));
            let length = head.iter().find_map(|it| it.strip_prefix("Content-Length: ")).unwrap();
            let mut question = vec![0; length.parse().unwrap()];
            client.read_exact(&mut question).unwrap();
            let answer = match (head[0].split(' ').nth(1).unwrap(), decode(&question)) {
                ("/metrics", _) => format!("tess_protocol_version {version}\n").into(),
                ("/epochs", _) => encode(&0_u32),
                (_, Ok(PeerMessage::FetchPiece(request))) => {
                    encode(&PeerMessage::Piece(state.serve(&request)))
                }
                _ => encode(&offer),
            };
            client.get_mut().write_all(&[b"HTTP/1.0 200 OK\r\n\r\n", &answer[..]].concat()).unwrap();
        }
    });
    address
}

/// Bug 4240. The lost chain is higher than the present one.
#[tokio::test]
async fn a_backup_of_a_chain_that_a_restore_has_left_is_no_success() {
    let site = Site::with_counter(Options { nodes: 1, admin: true, ..Options::new(TESS) }).await;
    site.back_up("weekly");
    (0..60).for_each(|_| _ = site.add(0));
    site.back_up("lost");
    site.restore(&[0], "weekly");
    site.suffer(&[0], Fault::Start);
    site.forget_heights();
    site.add(1000);

    let source = false_source(&site, "lost", PROTOCOL_VERSION);
    site.expect(&format!("backup new --from {source}"), 1, "which a restore may have changed");

    site.back_up("sound");
}

/// Bug 4063.
#[tokio::test]
async fn a_backup_of_a_node_that_runs_an_older_release_is_refused_before_anything_is_written() {
    let site = Site::with_counter(options()).await;
    site.back_up("safe");
    site.add(1);
    site.back_up("later");
    let files = || {
        let paths = fs::read_dir(site.path("safe")).unwrap().map(|it| it.unwrap().path());
        BTreeMap::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
    };
    let (before, older) = (files(), false_source(&site, "later", PROTOCOL_VERSION - 1));

    for folder in ["safe", "new"] {
        site.expect(&format!("backup {folder} --from {older}"), 1, "Use that release's `tess`");
    }

    assert!(files() == before && !site.path("new").exists());
}

/// Bug 4245.
#[tokio::test]
async fn a_check_that_is_interrupted_leaves_no_copy() {
    let site = Site::with_counter(Options { nodes: 1, ..options() }).await;
    crate::migrations::deploy_orders(&site, 300_000).await;
    site.back_up("safe");
    fs::create_dir(site.path("scratch")).unwrap();
    let copies = || Vec::from_iter(fs::read_dir(site.path("scratch")).unwrap().map(|it| it.unwrap().path()));

    let mut check = site.command("verify safe --scratch scratch").spawn().unwrap();
    while !copies().iter().any(|it| it.join("owner.json").exists()) && check.try_wait().unwrap().is_none() {}
    if check.try_wait().unwrap().is_none() {
        crate::desk::signal(&check, "TERM");
    }

    assert!(check.wait().unwrap().code().is_some() && copies().is_empty());
}

/// Bug 4247. Like squashfs, `/proc` refuses to sync.
#[test]
fn a_folder_can_be_read_on_a_file_system_that_cannot_sync() {
    use tess_disk::Disk;

    DataFolder::read_only(Path::new("/proc/self")).unwrap().open("cmdline").unwrap().settle().unwrap();
}
