//! What the shell costs for each message, and how true its delay is. Thirteen nodes on threads of this process
//! broadcast at random moments, with nothing inside them: `cargo run --release -p tess-node --example links`.

use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};
use tess_crypto::{Hash, SecretKey};
use tess_disk::Disk;
use tess_node::{Build, Conditions, Config, ControlMessage, Opened};
use tess_protocol::api::Status;
use tess_protocol::{Addresses, Height, Network, NodeId, NodeSet, Time, decode, encode};
use tess_replica::{Core, Effect, Input, PeerMessage};

const WATCHED: Duration = Duration::from_secs(3);

#[derive(Clone)]
struct Chatter {
    bytes: usize,
    mean_gap: Duration,
    received: Arc<AtomicU64>,
    delays: Arc<Mutex<Vec<Duration>>>,
}

struct Speaker {
    chatter: Chatter,
    me: NodeId,
    others: NodeSet,
    filler: PeerMessage,
    next: Time,
}

impl Build for Chatter {
    fn open(&self, config: tess_replica::Config, _: Arc<dyn Disk>, next: Time) -> Result<Opened> {
        let me = config.identity.node;
        let others = config.network.subnets[0].everyone().without(me.index);
        let pieces = vec![(Vec::<u8>::new(), vec![7u8; self.bytes])];
        let filler = PeerMessage::Piece(decode(&encode(&(Hash::default(), 0u64, pieces)))?);
        Ok((Box::new(Speaker { chatter: self.clone(), me, others, filler, next }), Vec::new()))
    }
}

impl Core for Speaker {
    fn handle(&mut self, now: Time, input: Input) {
        match input {
            Input::Peer(_, PeerMessage::FetchBlocks(Height(sent))) => {
                self.chatter.delays.lock().unwrap().push(now.since(Time(sent)));
            }
            _ => _ = self.chatter.received.fetch_add(1, Relaxed),
        }
    }

    fn poll(&mut self, now: Time) -> Vec<Effect> {
        if now < self.next {
            return Vec::new();
        }
        self.next = now + self.chatter.mean_gap * u32::from(Hash::of(&encode(&(now, self.me))).0[0]) / 128;
        let send = |message| Effect::Send { subnet: self.me.subnet, to: self.others, message };
        vec![send(PeerMessage::FetchBlocks(Height(now.0))), send(self.filler.clone())]
    }

    fn deadline(&self) -> Time {
        self.next
    }

    fn ready_for(&self, _: NodeId) -> Time {
        Time(0)
    }

    fn status(&self, _: Time) -> Status {
        unreachable!("nobody asks")
    }
}

fn measure(bytes: usize, mean_gap_ms: u64, rtt_us: u32) -> Result<()> {
    let dir = tempfile::tempdir()?;
    let seed = Hash::of(dir.path().as_os_str().as_encoded_bytes()).0;
    let address = |port: u16| format!("127.200.{}.{}:{port}", seed[0], 1 + seed[1] % 254);
    let (network, identities) =
        Network::deal(seed, SecretKey::from_seed(seed).public(), 1, 13, |node| Addresses {
            peer: address(7100 + u16::from(node.index.0)),
            api: address(7200 + u16::from(node.index.0)),
        });
    let network_file = dir.path().join("network.json");
    fs::write(&network_file, serde_json::to_vec(&network)?)?;

    let mean_gap = Duration::from_millis(mean_gap_ms);
    let chatter = Chatter { bytes, mean_gap, received: Arc::default(), delays: Arc::default() };
    let orders = ControlMessage {
        conditions: Conditions { rtt_us, ..Conditions::default() },
        ..ControlMessage::default()
    };
    let mut nodes = Vec::new();
    for identity in identities {
        let path = |name| dir.path().join(format!("{name}-{}", identity.node));
        fs::write(path("identity"), serde_json::to_vec(&identity)?)?;
        fs::set_permissions(path("identity"), fs::Permissions::from_mode(0o600))?;
        let (config, chatter) = (Config::new(&network_file, path("identity"), path("data")), chatter.clone());
        let (pipe, mut launcher) = io::pipe()?;
        writeln!(launcher, "{}", serde_json::to_string(&orders)?)?;
        nodes.push((launcher, thread::spawn(move || tess_node::serve(&config, &chatter, pipe.into()))));
    }

    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    thread::sleep(Duration::from_secs(1));
    chatter.delays.lock().unwrap().clear();
    chatter.received.store(0, Relaxed);
    let before = cpu()?;
    thread::sleep(WATCHED);
    let each = (cpu()? - before) / u32::try_from(chatter.received.load(Relaxed))?;
    let mut delays = chatter.delays.lock().unwrap().clone();
    delays.sort();
    let [p1, p50, p99] = [1, 50, 99].map(|percent| delays[delays.len() * percent / 100]);
    println!(
        "{bytes:>7} {mean_gap_ms:>6} {:>6} {each:>9.1?} {p1:>9.2?} {p50:>9.2?} {p99:>9.2?}",
        rtt_us / 1000
    );

    nodes.into_iter().try_for_each(|(launcher, node)| {
        drop(launcher);
        node.join().expect("the node panicked")
    })
}

fn main() -> Result<()> {
    println!("  bytes gap ms rtt ms  CPU each  delay p1       p50       p99");
    let cases =
        [(200, 20, 0), (200, 20, 30_000), (200, 2, 30_000), (16_000, 20, 30_000), (1_000_000, 200, 30_000)];
    cases.into_iter().try_for_each(|(bytes, mean_gap_ms, rtt_us)| measure(bytes, mean_gap_ms, rtt_us))
}
