//! A source replays all that it once heard, to readers whose machine's date is an hour behind. None takes that for the present.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Mutex};

use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tess_cluster::{Gateway, private_host};
use tess_protocol::api::{Query, ReadAt, Request, Response, Subscription};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{CellId, Height, decode, encode};
use tokio::net::{TcpListener, TcpStream};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{accept_async, connect_async};

use crate::desk::Desk;
use crate::net::{SUBNET, TESS, TIMEOUT, eventually};
use crate::site::{Site, options};

/// Adds `SHIFT` seconds to the date.
const SHIFTER: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += SHIFT;
    return result;
}"#;

#[derive(Clone, Copy, Default, PartialEq)]
enum Mode {
    #[default]
    Record,
    /// It never asks the node, and answers a request for the time with an answer that it once heard.
    Replay,
    /// It replays whatever a reader's heights allow, and passes all else on.
    ReplayWhatIsAllowed,
}

/// By what was asked for, oldest first.
type Answers = HashMap<Vec<u8>, Vec<Response>>;

/// A gateway in front of one node, which remembers every answer.
#[derive(Clone)]
struct Tape {
    address: String,
    state: Arc<Mutex<(Mode, Answers)>>,
}

/// The request's tag, the least height that it allows, and what it asks for but for those and its salt.
fn parts(request: &Request) -> Option<(u32, Option<Height>, Vec<u8>)> {
    Some(match request {
        Request::Query(tag, Query { at, ranges, .. }) => match *at {
            ReadAt::Exactly(height) => (*tag, Some(Height::GENESIS), encode(&(0u8, height, ranges))),
            ReadAt::Retained { min } => (*tag, Some(min), encode(&(1u8, ranges))),
            ReadAt::Newest { min } | ReadAt::AnyAge { min } => (*tag, Some(min), encode(&(2u8, ranges))),
        },
        Request::Subscribe(tag, it) => (*tag, Some(it.height_min), encode(&(3u8, &it.ranges))),
        Request::Certificate(tag, height) => (*tag, Some(Height::GENESIS), encode(&(4u8, height))),
        Request::Time(tag, ..) => (*tag, None, vec![5]),
        _ => return None,
    })
}

fn tag_of(response: &mut Response) -> Option<&mut u32> {
    match response {
        Response::Read(tag, Ok(_))
        | Response::Update(tag, Ok(_))
        | Response::Certificate(tag, Some(_))
        | Response::Time(tag, Ok(_)) => Some(tag),
        _ => None,
    }
}

impl Tape {
    async fn before(site: &Site) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let tape = Self { address: listener.local_addr().unwrap().to_string(), state: Arc::default() };
        let (served, node) = (tape.clone(), format!("ws://{}/v1/socket", site.addresses(0).api));
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(served.clone().serve(stream, node.clone()));
            }
        });
        tape
    }

    fn set(&self, mode: Mode) {
        self.state.lock().unwrap().0 = mode;
    }

    async fn serve(self, stream: TcpStream, node: String) -> Option<()> {
        let (mut client, mut node) = (accept_async(stream).await.ok()?, connect_async(node).await.ok()?.0);
        let mut asked = HashMap::new();
        loop {
            tokio::select! {
                message = node.next() => {
                    let message = message?.ok()?;
                    for mut response in decode::<Vec<Response>>(&message.clone().into_data()).ok()? {
                        if let (Mode::Record, heard) = &mut *self.state.lock().unwrap()
                            && let Some(subject) = tag_of(&mut response).and_then(|tag| asked.get(tag))
                        {
                            heard.entry(Vec::clone(subject)).or_default().push(response);
                        }
                    }
                    client.send(message).await.ok()?;
                }
                message = client.next() => for request in decode::<Vec<Request>>(&message?.ok()?.into_data()).ok()? {
                    asked.extend(parts(&request).map(|(tag, _, subject)| (tag, subject)));
                    match self.replay(&request) {
                        Some(old) => client.send(Message::Binary(encode(&old).into())).await.ok()?,
                        None => node.send(Message::Binary(encode(&vec![request]).into())).await.ok()?,
                    }
                },
            }
        }
    }

    /// `None` if the request is to be passed on.
    fn replay(&self, request: &Request) -> Option<Vec<Response>> {
        let (mode, heard) = &*self.state.lock().unwrap();
        let old = parts(request).filter(|_| *mode != Mode::Record).and_then(|(tag, min, subject)| {
            let is_allowed = |old: &&Response| match old {
                Response::Read(_, Ok(proof)) | Response::Update(_, Ok(proof)) => {
                    Some(proof.certificate.header.height) >= min
                }
                _ => min.is_some() || *mode == Mode::Replay,
            };
            let mut old = heard.get(&subject)?.iter().find(is_allowed)?.clone();
            *tag_of(&mut old)? = tag;
            Some(old)
        });
        (old.is_some() || *mode == Mode::Replay).then(|| Vec::from_iter(old))
    }

    /// Runs a command on a new machine, which has no key and knows only this gateway. Returns its exit code and its output.
    async fn run(&self, site: &Site, shifter: &PathBuf, line: &str) -> (i32, String) {
        let (desk, mut network) = (Desk::new(), json!(**site.cluster.network()));
        network["gateways"] = json!([self.address]);
        fs::write(desk.path(".tess/network.json"), network.to_string()).unwrap();
        let mut command = desk.command(&format!("{line} --via-gateways --json"));
        command.env("LD_PRELOAD", shifter);
        let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
    }
}

fn shifter(site: &Site, seconds: i32) -> PathBuf {
    let (source, library) = (site.path("shifter.c"), site.path(&format!("shifter{seconds}.so")));
    fs::write(&source, SHIFTER).unwrap();
    let mut compile = Command::new("cc");
    compile
        .args(["-shared", "-fPIC", &format!("-DSHIFT={seconds}"), "-o"])
        .args([&library, &source])
        .arg("-ldl");
    assert!(compile.status().unwrap().success());
    library
}

/// Bugs 463 and 810. Each command's answer changes after the recording.
#[tokio::test(flavor = "multi_thread")]
async fn no_command_shows_a_replayed_state_though_the_date_is_set_back() {
    let site = Site::with_counter(options()).await;
    let behind = shifter(&site, -3600);
    let commands = [
        ("read counter count", r#""value":7"#),
        ("read 0.1.1 count --any-age", r#""value":7"#),
        ("read other count", r#""cell":"0.1.2""#),
        ("cells", "other"),
        ("usage", r#""used":2}"#),
        ("export all.export", r#""cells":2"#),
    ];
    // A tape for each, since another command's later answers would give the replay away.
    let mut tapes = Vec::new();
    for (line, _) in commands {
        let tape = Tape::before(&site).await;
        tape.run(&site, &behind, line).await;
        tapes.push(tape);
    }
    site.add(7);
    site.json("deploy probe.wasm --name other");

    let replay = async |(tape, (line, present)): (&Tape, (&str, &str))| {
        tape.set(Mode::Replay);
        let (code, said) = tape.run(&site, &behind, &format!("{line} --timeout 2")).await;
        let is_refused = code == 1 && said.contains("nothing was read");
        tape.set(Mode::ReplayWhatIsAllowed);
        let (code, said) = tape.run(&site, &behind, line).await;
        (!is_refused || code != 0 || !said.contains(present)).then(|| format!("{line}, {is_refused}: {said}"))
    };
    let wrong = futures_util::future::join_all(tapes.iter().zip(commands).map(replay)).await;
    assert_eq!(Vec::from_iter(wrong.into_iter().flatten()), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_date_that_is_an_hour_ahead_neither_marks_a_read_nor_stops_an_export() {
    let site = Site::with_counter(options()).await;
    let (tape, ahead) = (Tape::before(&site).await, shifter(&site, 3600));

    assert_eq!(tape.run(&site, &ahead, "export all.export").await.0, 0);
    eventually("a fresh read", async || {
        let said = tape.run(&site, &ahead, "read counter count").await.1;
        (serde_json::from_str::<Value>(&said).unwrap()["is_stale"] == false).then_some(())
    })
    .await;
}

/// Bug 27. The second gateway has had no other proof of the subnet.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_gateway_serves_no_state_whose_age_it_cannot_tell() {
    let site = Site::with_counter(options()).await;
    let (tape, folder) = (Tape::before(&site).await, site.cluster.folder());
    let ranges = vec![KeyRange::only(keys::cell("0.1.1".parse::<CellId>().unwrap()))];
    let (subnet, min) = (SUBNET, Height::GENESIS);
    let requests = encode(&vec![
        Request::Query(0, Query { subnet, at: ReadAt::Newest { min }, ranges: ranges.clone() }),
        Request::Subscribe(1, Subscription { subnet, height_min: min, interval_ms: 0, ranges }),
    ]);
    let start = || {
        let address = format!("{}:7200", private_host().unwrap());
        let mut config = Gateway::config(folder, &address).unwrap();
        config.upstream.gateways = vec![tape.address.clone()];
        (Gateway::start(TESS.as_ref(), folder, &address, &config).unwrap(), address)
    };
    let states_served_at = async |address: &str| {
        let url = format!("ws://{address}/v1/socket");
        let mut socket = eventually("it listens", async || connect_async(&url).await.ok()).await.0;
        socket.send(Message::Binary(requests.clone().into())).await.unwrap();
        let mut responses: Vec<Response> = Vec::new();
        while responses.len() < 2 {
            let message = tokio::time::timeout(TIMEOUT, socket.next()).await.unwrap().unwrap().unwrap();
            responses.extend(decode::<Vec<_>>(&message.into_data()).unwrap());
        }
        responses.iter_mut().filter_map(tag_of).count()
    };
    let (_first, address) = start();
    eventually("both are served", async || (states_served_at(&address).await >= 2).then_some(())).await;

    tape.set(Mode::Replay);
    let (_second, address) = start();

    assert_eq!(states_served_at(&address).await, 0);
}
