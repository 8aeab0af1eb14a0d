//! Debian's Prometheus, the alert rules, and what an operator learns of a liar.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tess_cluster::{Binary, Fault, Lie, Options};
use tess_protocol::keys::KeyRange;
use tess_protocol::{Height, api, encode};

use crate::net::{eventually, node};
use crate::site::{Leashed, Site, options};

const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/prometheus");

/// One of the programs in Debian's package, which is unpacked into the target folder when first needed.
fn prometheus(program: &str) -> Command {
    let tools = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let (unpacked, lock) = (tools.join("prometheus"), File::create(tools.join("prometheus.lock")).unwrap());
    lock.lock().unwrap();
    if !unpacked.exists() {
        tess_build::unpack_debian(&["prometheus"], &unpacked).unwrap();
    }
    Command::new(unpacked.join("usr/bin").join(program))
}

#[track_caller]
fn succeed(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}

/// How many series match.
fn count(server: &str, query: &str) -> Option<usize> {
    let query: String = query.bytes().map(|byte| format!("%{byte:02x}")).collect();
    let (mut socket, mut reply) = (TcpStream::connect(server).ok()?, String::new());
    write!(socket, "GET /api/v1/query?query={query} HTTP/1.0\r\n\r\n").ok()?;
    socket.read_to_string(&mut reply).ok()?;
    let reply: Value = serde_json::from_str(reply.split_once("\r\n\r\n")?.1).ok()?;
    Some(reply["data"]["result"].as_array()?.len())
}

fn post_read(api: &str) {
    let ranges = vec![KeyRange::only(b"any key".to_vec())];
    let body = encode(&api::Read { height_min: Height::GENESIS, ranges });
    let head = format!("POST /v1/read HTTP/1.0\r\nContent-Length: {}\r\n\r\n", body.len());
    let mut socket = TcpStream::connect(api).unwrap();
    socket.write_all(&[head.as_bytes(), &body].concat()).unwrap();
    _ = socket.read_to_end(&mut Vec::new());
}

#[test]
fn each_alert_fires_when_it_should_and_not_before() {
    succeed(prometheus("promtool").current_dir(RULES).args(["check", "config", "prometheus.yml"]));
    succeed(prometheus("promtool").current_dir(RULES).args(["test", "rules", "alerts.test.yml"]));
}

#[tokio::test]
async fn prometheus_scrapes_a_subnet_and_sees_it_lose_its_quorum() {
    let mut program = prometheus("prometheus");
    let site = Site::with_counter(options()).await;
    let (server, targets) = (site.free_address(), [0, 1, 2, 3].map(|index| site.admin(index)));
    let config = format!(
        "global: {{ scrape_interval: 1s, evaluation_interval: 1s }}\nrule_files: ['{RULES}/alerts.yml']\n\
         scrape_configs: [{{ job_name: tess, static_configs: [{{ targets: {targets:?}, labels: {{ subnet: '0' }} }}] }}]"
    );
    fs::write(site.path("prometheus.yml"), config).unwrap();
    program.current_dir(site.path("")).args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
    let _server = Leashed::spawn(program.arg(format!("--web.listen-address={server}")));
    let sees = async |series, query: &str| {
        eventually(query, async || count(&server, query).filter(|it| *it == series)).await
    };

    sees(4, "up == 1 and tess_serving == 1 and tess_calls_answered_total > 0").await;
    sees(4, "rate(tess_rounds_won_total{rank='0'}[1m]) > 0").await;
    sees(4, "histogram_quantile(0.5, rate(tess_round_milliseconds_bucket[1m])) > 0").await;
    // A rule that names a metric wrongly would never fire. Those of streams need a second subnet.
    let rules = fs::read_to_string(format!("{RULES}/alerts.yml")).unwrap();
    let words = rules.split(|it: char| !it.is_ascii_lowercase() && it != '_');
    let of_streams = ["tess_stream_backlog_slices", "tess_stream_stopped"];
    let named = words.filter(|word| word.starts_with("tess_") && !of_streams.contains(word));
    // Nodes are counted, since each has a series for every rank that has won a round, as it has for every bucket.
    for metric in named.chain(["tess_round_milliseconds_bucket"]) {
        sees(4, &format!("count by (instance) ({metric})")).await;
    }

    site.suffer(&[2, 3], Fault::Kill);
    sees(1, "ALERTS{alertname='FinalizationStopped'}").await;
    sees(2, "tess_serving == 0").await;
    let refused = async || {
        // Not through `tess`, which sends no read until 2f + 1 nodes have shown a certificate.
        post_read(&site.addresses(0).api);
        count(&server, "sum(tess_refusals_total{reason='unavailable'}) > 0").filter(|series| *series == 1)
    };
    eventually("a refusal", refused).await;
}

#[tokio::test]
async fn proof_of_a_lie_outlives_restarts_and_the_log() {
    // Neither half of seven is a quorum, so the halves must compare blocks. Of four, one half is, and need not.
    let site = Site::new(Options { nodes: 7, binary: Binary::Rogue.build().unwrap(), ..options() }).await;
    assert!(!site.run("status").1.contains("lied"));
    site.suffer(&[3], Fault::Lie { how: Lie::Equivocate });
    let status = |index| site.cluster.status(node(index)).ok();
    let caught = eventually("a proof", async || status(0).filter(|status| !status.evidence.is_empty())).await;
    site.suffer(&[3], Fault::Heal);
    // By then node 0 has voted again, and so has synced what came before.
    let later = |height: Height| status(0).filter(|status| status.finalized > height.plus(3));
    eventually("more rounds", async || later(caught.notarized)).await;

    site.suffer(&[0, 1, 2, 3, 4, 5, 6], Fault::Kill);
    for file in fs::read_dir(site.cluster.folder().data(node(0))).unwrap().map(|entry| entry.unwrap()) {
        if file.file_name().to_string_lossy().starts_with("log") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    site.suffer(&[0], Fault::Start);

    let shown =
        async || site.run("status").1.contains("node 0.3 has lied: it signed two blocks").then_some(());
    eventually("the proof to be shown", shown).await;
}
