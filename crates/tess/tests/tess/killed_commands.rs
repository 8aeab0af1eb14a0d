//! Each command that changes something is killed at each of its writes and calls in turn, and then run again.
//!
//! What the kill leaves must not pass for more than it is, and the second run must finish the job.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::Mutex;
use std::{fs, thread};

use probe::{Op, script};
use serde_json::{Value, json};
use tess_cluster::{Fault, Options};

use crate::exports::{destination, two_subnets};
use crate::net::{TIMEOUT, module, node};
use crate::repairs::flip_a_bit;
use crate::site::{Site, options};
use crate::stored_types::build;

/// Kills the process at step `KILL_AT`. A data folder's files are created, renamed and removed without the C library, but a sync
/// or a write follows each of those. A large write is no step, or a large state would take hundreds.
const KILLER: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
static long steps;
static int is_due(void) { return __sync_add_and_fetch(&steps, 1) == atol(getenv("KILL_AT")); }
static long die(void) { kill(getpid(), SIGKILL); for (;;) pause(); }
static int is_kind(int file, unsigned kind) { struct stat it; return !fstat(file, &it) && (it.st_mode & S_IFMT) == kind; }
/* A masked WebSocket frame whose first request is a call. */
static int is_call(const unsigned char *frame, long bytes) {
    if (bytes < 20 || frame[0] != 0x82) return 0;
    const unsigned char *mask = frame + (frame[1] == 0xff ? 10 : frame[1] == 0xfe ? 4 : 2);
    return mask[8] == mask[0];
}
#define REAL(name) ((long (*)(long, long, long, long))dlsym(RTLD_NEXT, #name))
#define BEFORE(name, type) type killer_##name(long a, long b, long c, long d) __asm__(#name); \
    type killer_##name(long a, long b, long c, long d) { return is_due() ? die() : REAL(name)(a, b, c, d); }
#define WRITING(name) long killer_##name(long a, long b, long c, long d) __asm__(#name); \
    long killer_##name(long a, long b, long c, long d) { \
        int is_step = is_kind(a, S_IFREG) && c < 65536; \
        if (is_step && is_due()) die(); \
        if (is_step && is_due()) REAL(name)(a, b, c / 2, d), die(); \
        long written = REAL(name)(a, b, c, d); \
        return is_kind(a, S_IFSOCK) && is_call((void *)b, c) && is_due() ? die() : written; \
    }
BEFORE(fsync, int) BEFORE(fdatasync, int) BEFORE(ftruncate64, int) BEFORE(rename, int) BEFORE(unlink, int) BEFORE(linkat, int)
WRITING(write) WRITING(pwrite64) WRITING(send)
"#;

impl Site {
    /// Returns whether the command came as far as that step. If not, it has succeeded.
    fn kill_at(&self, step: u16, line: &str) -> bool {
        static COMPILING: Mutex<()> = Mutex::new(());
        if let Ok(_turn) = COMPILING.lock()
            && !self.path("killer.so").exists()
        {
            fs::write(self.path("killer.c"), KILLER).unwrap();
            self.shell("cc -shared -fPIC -o killer.so killer.c -ldl");
        }
        let mut command = self.command(line);
        command.env("LD_PRELOAD", self.path("killer.so")).env("KILL_AT", step.to_string());
        let output = command.output().unwrap();
        let is_killed = output.status.signal() == Some(9);
        println!("`tess {line}`, to be killed at step {step}: {}", output.status);
        assert!(is_killed || output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        is_killed
    }

    fn shell(&self, line: &str) {
        assert!(Command::new("sh").current_dir(self.path("")).args(["-c", line]).status().unwrap().success());
    }

    /// `None` if the folder does not pass for a backup.
    fn verified_height(&self, folder: &str) -> Option<u64> {
        let output = self.command(&format!("verify {folder} --json")).output().unwrap();
        let report = || serde_json::from_slice::<Value>(&output.stdout).unwrap();
        output.status.success().then(|| report()["certificate"]["header"]["height"].as_u64().unwrap())
    }

    fn height_of_a_new_call(&self) -> u64 {
        self.json("call counter add 1")["height"].as_u64().unwrap()
    }
}

/// Counts up until `play` says that the command was not killed.
fn at_each_step(mut play: impl FnMut(u16) -> bool) {
    let last = (1..).find(|step| !play(*step));
    assert!(last > Some(3), "too few of the command's steps were seen");
}

/// The same, with a folder and a command for each step. A backup mostly waits for its node, so three steps are played at once.
fn at_each_step_of_a_backup(site: &Site, play: impl Fn(u16, &str, &str) -> bool + Sync) {
    let play = |step| {
        let folder = format!("safe{step}");
        let is_killed = play(step, &folder, &format!("backup {folder} --from {}", site.admin(0)));
        fs::remove_dir_all(site.path(&folder)).unwrap();
        is_killed
    };
    thread::scope(|scope| {
        for lane in 0..3 {
            scope.spawn(move || at_each_step(|turn| play(3 * turn - lane)));
        }
    });
}

fn one_node() -> Options {
    Options { nodes: 1, ..options() }
}

#[tokio::test]
async fn a_first_backup() {
    let site = Site::with_counter(one_node()).await;
    let saved = site.height_of_a_new_call();
    at_each_step_of_a_backup(&site, |step, safe, line| {
        let is_killed = site.kill_at(step, line);
        assert!(site.verified_height(safe).is_none_or(|height| height >= saved));

        site.json(line);

        assert!(site.verified_height(safe) >= Some(saved));
        is_killed
    });
}

#[tokio::test]
async fn a_refresh_of_a_backup() {
    let site = Site::with_counter(one_node()).await;
    site.back_up("earlier");
    let earlier = site.verified_height("earlier");
    let saved = site.height_of_a_new_call();
    at_each_step_of_a_backup(&site, |step, safe, line| {
        site.shell(&format!("cp -r earlier {safe}"));
        let is_killed = site.kill_at(step, line);
        assert!(site.verified_height(safe) >= earlier);
        // The run that clears up after a kill may be killed too.
        site.kill_at(step, line);
        assert!(site.verified_height(safe) >= earlier);

        site.json(line);

        assert!(site.verified_height(safe) >= Some(saved));
        is_killed
    });
}

/// Bug 4061. A download saves its progress every 32 MiB, and goes on in the same segment. Only every third step is played.
#[tokio::test]
async fn a_refresh_that_saves_its_progress() {
    let site = Site::with_counter(one_node()).await;
    site.back_up("earlier");
    let earlier = site.verified_height("earlier");
    let fill = hex::encode(script(&[Op::Fill { values: 70, bytes: 15_000 }]));
    (0..36).for_each(|_| _ = site.json(&format!("call counter run --hex {fill}")));
    at_each_step_of_a_backup(&site, |step, safe, line| {
        site.shell(&format!("cp -r earlier {safe}"));
        let is_killed = site.kill_at(3 * step, line);
        assert!(site.verified_height(safe) >= earlier);

        site.json(line);

        assert!(site.verified_height(safe) > earlier);
        is_killed
    });
}

/// It must never come to pass for the backup before the damaged one, nor forget its chain.
#[tokio::test]
async fn a_refresh_of_a_damaged_backup() {
    let site = Site::with_counter(one_node()).await;
    site.back_up("sound");
    let saved = site.height_of_a_new_call();
    site.back_up("sound");
    for prefix in ["state-manifest", "state-segment"] {
        at_each_step_of_a_backup(&site, |step, safe, line| {
            site.shell(&format!("cp -r sound {safe}"));
            for file in fs::read_dir(site.path(safe)).unwrap().map(Result::unwrap) {
                if file.file_name().to_string_lossy().starts_with(prefix)
                    && file.metadata().unwrap().len() > 0
                {
                    flip_a_bit(&file.path(), |length| length - 1);
                }
            }
            let is_killed = site.kill_at(step, line);
            assert!(site.verified_height(safe).is_none_or(|height| height >= saved));

            site.json(line);

            assert!(site.verified_height(safe) >= Some(saved));
            is_killed
        });
    }
}

#[tokio::test]
async fn a_check_of_a_backup() {
    let site = Site::with_counter(one_node()).await;
    site.back_up("safe");
    site.shell("cp -r safe untouched && mkdir scratch");
    at_each_step(|step| {
        let is_killed = site.kill_at(step, "verify safe --scratch scratch");
        site.shell("diff -r safe untouched");

        site.json("verify safe --scratch scratch");
        is_killed
    });
}

#[tokio::test]
async fn a_restore() {
    let site = Site::with_counter(one_node()).await;
    site.add(5);
    site.back_up("safe");
    let line = "restore safe --config .tess/nodes/0.0/node.toml";
    at_each_step(|step| {
        site.suffer(&[0], Fault::Kill);
        fs::remove_dir_all(site.cluster.folder().data(node(0))).unwrap();
        let is_killed = site.kill_at(step, line);

        site.json(line);

        site.suffer(&[0], Fault::Start);
        site.forget_heights();
        site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
        assert_eq!(site.add(1), 6);
        is_killed
    });
}

/// Subnet 0 has a counter, and subnet 1 a house, whose family has two lots.
async fn auction() -> Site {
    let site = Site::with_counter(two_subnets()).await;
    fs::write(site.path("house.wasm"), module("testing/cells/lots")).unwrap();
    fs::write(site.path("lot.wasm"), module("testing/cells/lot")).unwrap();
    site.json("deploy house.wasm --subnet 1");
    site.json("family lot.wasm --creator house");
    ["clock", "vase"].iter().for_each(|name| _ = site.json(&format!("call house open {name}")));
    site
}

#[tokio::test]
async fn an_export() {
    let site = auction().await;
    site.json("export whole.export");
    let whole = fs::metadata(site.path("whole.export")).unwrap().len();
    at_each_step(|step| {
        let is_killed = site.kill_at(step, "export all.export");

        if !site.path("all.export").exists() {
            site.json("export all.export");
        }

        assert_eq!(fs::metadata(site.path("all.export")).unwrap().len(), whole);
        fs::remove_file(site.path("all.export")).unwrap();
        is_killed
    });
}

/// A tenant takes only one import, so each step has a network of its own.
#[tokio::test]
async fn an_import() {
    let old = auction().await;
    let (digest, file) = (old.json("export all.export")["digest"].take(), crate::exports::leave(old));
    for step in 1.. {
        let new = destination(two_subnets(), &file).await;
        let is_killed = new.kill_at(step, "import all.export");

        new.json("import all.export");

        assert_eq!(new.json("export again.export")["digest"], digest);
        new.json("call lot/vase bid 5");
        new.expect("call house open clock", 3, "Taken");
        if !is_killed {
            return assert!(step > 3);
        }
    }
}

#[tokio::test]
async fn an_admission() {
    let site = Site::new(two_subnets()).await;
    let owner = site.whoami();
    at_each_step(|step| {
        let line = format!("admit {step} --name t{step} --owner {owner} --cells 7 --modules 3");
        let is_killed = site.kill_at(step, &line);

        let mut admitted = site.lines(&line);

        assert_eq!(admitted.len(), 2);
        for (subnet, admitted) in admitted.iter_mut().enumerate() {
            assert_eq!(admitted["tenant"]["quotas"]["cells"], 7);
            site.json(&format!("deploy probe.wasm --name on{subnet} --subnet {subnet} --tenant {step}"));
        }
        is_killed
    });
}

#[tokio::test]
async fn a_change_of_a_familys_subnets() {
    let site = auction().await;
    at_each_step(|step| {
        let family = format!("family lot.wasm --name lot{step} --creator house");
        site.json(&format!("{family} --subnets 0"));
        let is_killed = site.kill_at(step, &format!("{family} --subnets 1"));

        site.json(&format!("{family} --subnets 1"));

        let copies = site.lines("families").into_iter().filter(|it| it["family"] == format!("lot{step}"));
        let lists = Vec::from_iter(copies.map(|it| json!([it["earlier"], it["subnets"]])));
        assert_eq!(lists, vec![json!([[[0]], [1]]); 2]);
        is_killed
    });
}

/// Each step takes the house, its family and their members on both subnets to the other of two modules.
#[tokio::test]
async fn an_upgrade_of_all() {
    const HOUSE: &str = r#"#[call] fn release() -> u8 { RELEASE } #[answer] fn opened(_answer: Answer<Created, Raw>) {}
        #[call] fn open(name: String) -> Step<()> { Family::new("lot").create(&name, &()).forward(opened::with()) }"#;
    let site = Site::with_counter(two_subnets()).await;
    (0..2).for_each(|it| build(&site, &format!("r{it}"), &HOUSE.replace("RELEASE", &it.to_string())));
    site.json("deploy r0.wasm --name house");
    site.json("deploy r0.wasm --name branch --subnet 1");
    site.json("family r0.wasm --name lot --creator house");
    at_each_step(|step| {
        let line = format!("deploy r{}.wasm --name house --all", step % 2);
        let is_killed = site.kill_at(step, &line);

        let module = site.json(&line)["module"].take();

        site.json(&format!("call house open n{step}"));
        let mut cells = [site.lines("cells"), site.lines("cells --family lot")].concat();
        cells.retain(|it| it["name"] != "counter");
        assert!(
            cells.len() >= 2 + usize::from(step) && cells.iter().all(|it| it["module"] == module),
            "{cells:?}"
        );
        is_killed
    });
}
