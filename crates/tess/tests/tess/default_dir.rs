//! Bug 64. The `.tess` that a run has checked is the one that it uses.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::{Command, Stdio};

use tess_cluster::Folder;

use crate::desk::Desk;
use crate::net::{PROBE, TESS};
use crate::site::options;

/// The network file is a pipe, so the run waits there, between its check of the folder and its use of the key.
#[test]
fn a_folder_that_is_swapped_in_during_a_run_is_not_used() {
    let desk = Desk::new();
    let network = fs::read(Folder::create(desk.path("dealt"), &options()).unwrap().network_file()).unwrap();
    desk.json("whoami --dir open/project/.tess");
    fs::set_permissions(desk.path("open"), Permissions::from_mode(0o777)).unwrap();
    let pipe = desk.path("open/project/.tess/network.json");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    let caller = tess_crypto::SecretKey::from_seed([7; 32]).public();
    let mut issue = desk.command(&format!("passes issue {caller}"));
    issue.current_dir(desk.path("open/project")).stdout(Stdio::piped()).stderr(Stdio::piped());
    let run = issue.spawn().unwrap();

    let mut pipe = File::create(pipe).unwrap();
    fs::rename(desk.path("open/project/.tess"), desk.path("open/moved")).unwrap();
    fs::create_dir(desk.path("open/project/.tess")).unwrap();
    pipe.write_all(&network).unwrap();
    drop(pipe);

    let output = run.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_new_folder_is_checked_before_a_key_goes_into_it() {
    for (mode, umask, is_safe) in [(0o775, "002", true), (0o1777, "000", true), (0o777, "022", false)] {
        let desk = Desk::new();
        fs::remove_dir(desk.path(".tess")).unwrap();
        fs::set_permissions(desk.path(""), Permissions::from_mode(mode)).unwrap();

        let line = format!("umask {umask} && exec '{TESS}' keygen --operator");
        let output = Command::new("sh").args(["-c", &line]).current_dir(desk.path("")).output().unwrap();

        assert_eq!(
            [output.status.success(), desk.path(".tess/operator.key").exists()],
            [is_safe; 2],
            "{output:?}"
        );
        assert_eq!(desk.path(".tess").metadata().unwrap().mode() & 0o022, 0);
    }
}

#[test]
fn a_network_runs_and_resumes_below_a_folder_that_others_may_change() {
    let open = tempfile::TempDir::new().unwrap();
    fs::set_permissions(&open, Permissions::from_mode(0o777)).unwrap();
    let desk = Desk::within(open.path());
    fs::remove_dir(desk.path(".tess")).unwrap();
    fs::write(desk.path("probe.wasm"), &PROBE[..]).unwrap();

    for action in ["created", "unchanged"] {
        let up = desk.start("up --nodes 1");
        assert_eq!(desk.json("deploy probe.wasm")["action"], action);
        desk.expect("up --nodes 4", 1, "/.tess holds 1 subnet");
        up.interrupt();
    }
}
