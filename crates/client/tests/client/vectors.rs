//! `docs/vectors.json` is what this code makes of some awkward inputs. The TypeScript client must make the same.

use std::path::Path;

use serde_json::{Value, json};
use tess_crypto::{Hash, SecretKey};
use tess_interface::StoredMap;
use tess_protocol::api::{Evidence, Phase, Rejection, Request, Response, RoundStatus, Status};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::time_proof::{SaltTree, TimeProof};
use tess_protocol::*;
use tess_state::{State, Witness};

use crate::model::{CELL, Chain, SUBNET};

#[test]
fn the_shared_vectors_are_true() {
    let mut chain = Chain::new();
    let network = chain.verifier.network().clone();
    let subnet = |subnet: &Subnet| json!({ "certifying": { "key": subnet.certifying.key }, "members": [] });
    let made = json!({
        "network": { "id": network.id, "subnets": network.subnets.iter().map(subnet).collect::<Vec<_>>() },
        "calls": calls(network.id),
        "typed_calls": typed_calls(network.id),
        "passes": passes(network.id),
        "outcomes": outcomes(&mut chain),
        "times": times(&mut chain),
        "rejections": rejections(),
        "statuses": statuses(),
        "witnesses": witnesses(),
        "malformed_witnesses": malformed_witnesses(),
        "values": values(),
    });

    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/vectors.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, lines(&made)).unwrap();
    }
    let kept: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert!(kept == made, "a format has changed; if that is meant, run this test with UPDATE_VECTORS=1");
}

/// One vector a line.
fn lines(groups: &Value) -> String {
    let group = |(name, vectors): (&String, &Value)| match vectors.as_array() {
        Some(all) => format!(
            "\"{name}\": [\n{}\n]",
            all.iter().map(|it| format!("  {it}")).collect::<Vec<_>>().join(",\n")
        ),
        None => format!("\"{name}\": {vectors}"),
    };
    format!("{{\n{}\n}}\n", groups.as_object().unwrap().iter().map(group).collect::<Vec<_>>().join(",\n"))
}

fn typed_calls(network: NetworkId) -> Vec<Value> {
    let call = |(args_type, named): (&str, Option<&str>)| {
        let (cell, salt, plain) = ("0.1.2", [9; 8], TypeDigest::of_json(args_type));
        let digest = named.map_or(plain, |named| plain.with_names(named));
        let call = Call { network, cell: cell.parse().unwrap(), nonce: Nonce(3), method: "add", args: &[5] };
        let signed = call.sign_typed(&SecretKey::from_seed([1; 32]), salt, digest).unwrap();
        json!({
            "secret_key": hex::encode([1; 32]), "cell": cell, "nonce": 3, "method": "add", "args": "05",
            "salt": hex::encode(salt), "args_type": args_type, "named": named, "digest": hex::encode(digest.0),
            "id": hex::encode(encode(&signed.id())), "bytes": hex::encode(signed.bytes()),
        })
    };
    [
        (r#"{"struct":[["n","u8"]]}"#, None),
        ("{ \"struct\": [\n\t[\"größe\", {\"array\": [\"u8\", 1]}]\r\n] }", None),
        (r#"{"struct":[["n","u8"]]}"#, Some(r#"{"struct":[["n",{"struct":[["Seats","u8"]]}]]}"#)),
    ]
    .map(call)
    .into()
}

fn calls(network: NetworkId) -> Vec<Value> {
    let call = |(seed, cell, nonce, salt, method, args): (u8, &str, u64, Option<[u8; 8]>, &str, &[u8])| {
        let call = Call { network, cell: cell.parse().unwrap(), nonce: Nonce(nonce), method, args };
        let key = SecretKey::from_seed([seed; 32]);
        let signed = salt.map_or_else(|| call.sign(&key), |salt| call.sign_salted(&key, salt)).unwrap();
        let mut vector = json!({
            "secret_key": hex::encode([seed; 32]), "cell": cell, "nonce": nonce, "method": method,
            "args": hex::encode(args), "id": hex::encode(encode(&signed.id())), "bytes": hex::encode(signed.bytes()),
        });
        salt.inspect(|salt| vector["salt"] = hex::encode(salt).into());
        vector
    };
    [
        (1, "0.1.2", 0, None, "tick", &[][..]),
        (255, "513.65535.4294967295", 1 << 40, None, "größe", &[0, 255, 7]),
        (1, "0.1.2", 0, Some([1, 2, 3, 4, 5, 6, 7, 255]), "tick", &[9]),
    ]
    .map(call)
    .into()
}

fn statuses() -> Vec<Value> {
    let [zero, one, two] = [0, 1, 2].map(NodeIndex);
    let (block, root) = Default::default();
    let header = Header { subnet: SubnetId(513), height: Height(6), time: Time(1 << 50), block, root };
    let round = RoundStatus {
        height: Height(9),
        ranking: vec![two, zero, one],
        proposed: vec![two],
        winner: Some(two),
        time: Time(1 << 50),
    };
    let status = Status {
        node: NodeId { subnet: SubnetId(513), index: one },
        phase: Phase::Serving,
        notarized: Height(9),
        finalized: Height(8),
        executed: Height(7),
        certificate: Some(Certificate { header, signature: decode(&[5; 48]).unwrap() }),
        rounds: vec![round],
        backlogs: vec![(SubnetId(2), 3)],
        busiest: vec![(CELL, 4)],
        liars: vec![zero],
        metrics: vec![("tess_reads_total".into(), 1 << 40)],
        evidence: vec![Evidence(vec![1, 2, 3])],
    };
    vec![json!({ "status": status, "bytes": hex::encode(encode(&status)) })]
}

fn passes(network: NetworkId) -> Vec<Value> {
    let client = SecretKey::from_seed([1; 32]).public();
    let subject = PassSubject { network, tenant: TenantId(513), client };
    let (valid_from, valid_until) = (Time(1_800_000_000_000_000), Time(1_800_003_600_000_000));
    let pass = Pass::issue(&SecretKey::from_seed([9; 32]), subject, valid_from, valid_until);
    vec![json!({
        "issuer_secret_key": hex::encode([9; 32]), "tenant": subject.tenant, "client": client,
        "valid_from": valid_from, "valid_until": valid_until, "bytes": hex::encode(pass.to_bytes()),
    })]
}

/// Answers to a call. `outcome` is what each proves, if anything.
fn outcomes(chain: &mut Chain) -> Vec<Value> {
    let id = |number: u8| decode::<CallId>(&[number; 32]).unwrap();
    let verdicts = [
        Verdict::Replied(vec![12, 0]),
        Verdict::Refused(vec![]),
        Verdict::Failed(Failure::OutOfGas),
        Verdict::Failed(Failure::Trapped("lib.rs:7: no".into())),
        Verdict::Accepted,
    ];
    let outcomes = (0..).zip(verdicts).map(|(number, verdict)| (id(number), 40 + u64::from(number), verdict));
    chain.state.put(&keys::outcome_chunk(Height(2), 0), &encode(&(Time(5), outcomes.collect::<Vec<_>>())));
    // A cell's own value, dressed up as a chunk, under a key of a chunk's length.
    let disguised = encode(&(Time(5), vec![(id(5), 1u64, Verdict::Replied(vec![]))]));
    chain.state.put(b"\x02\0\x01\0\0\0\x01\x01decoy", &disguised);
    chain.certify(Time(5));
    chain.certify(Time(6));
    let proof = chain.prove(chain.height(), &[KeyRange::new(vec![], vec![255])]);

    let vector = |what: &str, subnet: SubnetId, number: u8, bytes: &[u8]| {
        let Ok(Response::Outcomes(proof)) = decode(bytes) else { panic!("{what} does not parse") };
        let receipts = chain.verifier.receipts(subnet, &proof, |call| call == id(number)).unwrap_or_default();
        let outcome = receipts.into_iter().find(|it| it.verdict != Verdict::Accepted).map(|receipt| {
            let verdict = match receipt.verdict {
                Verdict::Replied(reply) => json!({ "kind": "replied", "reply": hex::encode(reply) }),
                Verdict::Refused(refusal) => json!({ "kind": "refused", "refusal": hex::encode(refusal) }),
                Verdict::Failed(Failure::Trapped(why)) => json!({ "kind": "failed", "failure": "Trapped", "detail": why }),
                Verdict::Failed(failure) => json!({ "kind": "failed", "failure": format!("{failure:?}") }),
                Verdict::Accepted => unreachable!(),
            };
            let certified = receipt.certificate.header.height;
            json!({ "verdict": verdict, "seq": receipt.seq, "height": receipt.height, "time": receipt.time, "certified": certified })
        });
        json!({ "what": what, "subnet": subnet, "call": hex::encode([number; 32]), "response": hex::encode(bytes), "outcome": outcome })
    };
    let true_bytes = encode(&Response::Outcomes(proof));
    let with = |at: usize, new: &[u8]| [&true_bytes[..at], new, &true_bytes[at + new.len()..]].concat();
    let (height_at, signature_at, infinity) = (3, 83, [&[0xc0][..], &[0; 47]].concat());
    let names =
        ["a reply", "a refusal", "a failure", "a panic", "only accepted", "a cell's decoy", "another call"];
    let mut vectors: Vec<_> =
        (0..).zip(names).map(|(number, what)| vector(what, SUBNET, number, &true_bytes)).collect();
    vectors.extend([
        vector("another subnet's proof", SubnetId(1), 0, &true_bytes),
        vector("a relabelled subnet", SubnetId(1), 0, &with(1, &[1])),
        vector("a raised height", SUBNET, 0, &with(height_at, &[9])),
        vector("the signature at infinity", SUBNET, 0, &with(signature_at, &infinity)),
        vector("a signature that is no point", SUBNET, 0, &with(signature_at, &[0xff; 48])),
        vector("an altered witness", SUBNET, 0, &with(true_bytes.len() - 2, &[1])),
    ]);
    vectors
}

/// Requests for the time, and answers that came through a gateway's tree and a replica's. `time` is what each proves, if anything.
fn times(chain: &mut Chain) -> Vec<Value> {
    let salt = |number| Hash([number; 32]);
    let gateways = SaltTree::new((0..5).map(salt).collect()).unwrap();
    let replicas = SaltTree::new(vec![salt(8), gateways.root(), salt(9)]).unwrap();
    let of_root = chain.prove_time(replicas.root(), Time(1 << 50));
    let answer = |index| gateways.proof_for(index, &replicas.proof_for(1, &of_root));
    let altered = |change: fn(&mut TimeProof)| {
        let mut answer = answer(2);
        change(&mut answer);
        answer
    };
    let vector = |(what, is_true, salt, answer): (&str, bool, Hash, TimeProof)| {
        assert_eq!(chain.verifier.time(SUBNET, &answer, salt).is_ok(), is_true, "{what}");
        json!({
            "what": what, "subnet": SUBNET, "tag": 7, "salt": hex::encode(salt.0),
            "time": is_true.then_some(answer.proof.certificate.header.time),
            "request": hex::encode(encode(&Request::Time(7, SUBNET, salt))),
            "response": hex::encode(encode(&Response::Time(7, Ok(answer)))),
        })
    };
    [
        ("siblings on both sides", true, salt(2), answer(2)),
        ("a salt without a sibling", true, salt(4), answer(4)),
        ("an empty path", true, replicas.root(), of_root.clone()),
        ("another salt's answer", false, salt(1), answer(2)),
        ("a sibling on the wrong side", false, salt(2), altered(|it| it.path[0].is_before ^= true)),
        ("a step too few", false, salt(2), altered(|it| _ = it.path.pop())),
        ("an earlier time", false, salt(2), altered(|it| it.proof.certificate.header.time = Time(1))),
    ]
    .map(vector)
    .into()
}

fn rejections() -> Vec<Value> {
    use Rejection::*;
    let (next, at) = (Nonce(3), Height(4));
    let all = [
        BadSignature,
        WrongNetwork,
        WrongSubnet(SUBNET),
        UnknownCell(CELL),
        NotOwner,
        TenantFull,
        NonceUsed { next },
        NonceEarly { next },
        Overloaded,
        Unavailable,
        Stale { at, seen: at },
        ReadTooLarge,
    ];
    let vector = |rejection: Rejection| {
        let kind: String = format!("{rejection:?}").chars().take_while(char::is_ascii_alphabetic).collect();
        json!({ "kind": kind, "response": hex::encode(encode(&Response::Read(0, Err(rejection)))) })
    };
    all.map(vector).into()
}

/// Each witness is read for more ranges than it was made for, to find the edges of its gaps.
fn witnesses() -> Vec<Value> {
    let stored: [&[u8]; 11] =
        [b"", b"\0", b"\0\0", b"a", b"a\0", b"ab", b"ac", b"b", b"p\xff", b"\xff", b"\xff\xff"];
    let mut state = State::in_memory();
    for (i, key) in stored.iter().enumerate() {
        state.put(key, &vec![i as u8; if i % 3 == 1 { 1020 } else { i }]);
    }
    let root = state.commit(1).unwrap().root();
    let starts: [&[u8]; 9] = [b"", b"\0\x01", b"a", b"aa", b"ac", b"c", b"p", b"\x80", b"\xff\0"];
    let ends: [&[u8]; 3] = [b"a\0", b"q", b"\xff\xff\xff"];
    let asked: [(&[u8], &[u8]); 5] =
        [(b"", b"\0"), (b"\0\0", b"a\0"), (b"aa", b"b"), (b"c", b"q"), (b"\xff\0", b"\xff\xff\0")];

    let vector = |range| {
        let bytes = state.version(1).unwrap().witness(&[range], usize::MAX).unwrap();
        let witness = Witness::parse(&bytes).unwrap();
        let ranges =
            starts.iter().flat_map(|start| ends.map(|end| (*start, end))).filter(|(start, end)| start < end);
        let page = |(start, end)| {
            let page = witness.range(start, end);
            let keys: Vec<_> = page.entries.iter().map(|(key, _)| hex::encode(key)).collect();
            json!({ "start": hex::encode(start), "end": hex::encode(end), "keys": keys, "resume": page.resume.map(hex::encode) })
        };
        json!({ "root": hex::encode(root.0), "witness": hex::encode(&bytes), "ranges": ranges.map(page).collect::<Vec<_>>() })
    };
    asked.map(vector).into()
}

fn malformed_witnesses() -> Vec<Value> {
    let (bucket, pruned) = ("0206000100010061 31", format!("05{}", "00".repeat(32)));
    let all = [
        ("nothing", String::new()),
        ("a byte too many", format!("{bucket} 00")),
        ("an unknown tag", "06".into()),
        ("all pruned", pruned.clone()),
        ("both sides pruned", format!("010400 {pruned} {pruned}")),
        ("an empty side", format!("010400 {bucket} 00")),
        ("a tenth bit", format!("010900 {bucket} {pruned}")),
        ("a position past any key", format!("010014 {bucket} {pruned}")),
        ("a position that does not rise", format!("010400 010400 {bucket} {pruned} {pruned}")),
        ("an empty bucket", "020000".into()),
        ("an entry that overflows its bucket", "020600 0100 0200 6131".into()),
        ("a key that is too long", format!("034101 {} 00000000", "61".repeat(321))),
    ];
    let vector = |(what, spaced): (&str, String)| {
        let witness = spaced.replace(' ', "");
        assert!(Witness::parse(&hex::decode(&witness).unwrap()).is_err(), "{what} is accepted");
        json!({ "what": what, "witness": witness })
    };
    all.map(vector).into()
}

/// As an argument or stored value, and where the type allows, as the key of a map.
fn values() -> Vec<Value> {
    let caller = json!({ "enum": [["Nobody", { "tuple": [] }], ["Cell", { "struct": [["subnet", "u16"], ["number", "u32"]] }]] });
    let all = [
        (true, json!("u32"), json!(258)),
        (true, json!("i16"), json!(-2)),
        (true, json!("i64"), json!(5)),
        (true, json!("u128"), json!(u128::MAX.to_string())),
        (true, json!("string"), json!("a\0é")),
        (true, json!({ "list": "u8" }), json!("00ff00")),
        (true, json!({ "array": ["u8", 2] }), json!("0001")),
        (true, json!({ "tuple": ["u16", "string"] }), json!([14, "C"])),
        (true, caller.clone(), json!({ "Cell": { "subnet": 1, "number": 2 } })),
        (false, caller, json!("Nobody")),
        (false, json!({ "tuple": ["bool", "f32", "f64", "raw"] }), json!([true, 0.5, -2.25, "0102"])),
        (false, json!({ "list": { "option": "i8" } }), json!([null, -128])),
    ];
    let vector = |(is_key, of, value): (bool, Value, Value)| {
        let map: StoredMap = serde_json::from_value(json!({ "name": "m", "key": of, "value": of })).unwrap();
        let key = is_key.then(|| hex::encode(&map.encode_key(&value).unwrap()[map.prefix().len()..]));
        json!({ "type": of, "json": value, "borsh": hex::encode(map.value.encode(&value).unwrap()), "key": key })
    };
    all.map(vector).into()
}
