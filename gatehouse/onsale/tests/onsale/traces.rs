use std::io::Cursor;

use gatehouse_onsale::trace::{self, Reader};
use gatehouse_onsale::{Schedule, Script, Standard};

use crate::{VILLAGE, trace};

const GOOD: &str = r#"{"at_us": 5, "user": 1, "op": "topup", "amount": 1}"#;

/// `line` comes third, after the world and one good event.
#[track_caller]
fn refused(line: &str, reason: &str) {
    let out = tempfile::tempdir().unwrap();
    let error =
        Script::prepare(trace(VILLAGE, &format!("{GOOD}\n{line}\n{GOOD}")), out.path()).err().unwrap();
    let error = format!("{error:#}");
    assert!(error.starts_with("line 3: ") && error.contains(reason), "{error}");
}

#[test]
fn a_malformed_event_is_refused_with_its_line() {
    let hold =
        |seats: &str| format!(r#"{{"at_us": 5, "user": 1, "op": "hold", "section": 0, "seats": [{seats}]}}"#);
    refused(r#"{"at_us": 5, "user": 1, "op": "tick"#, "EOF while parsing");
    refused(r#"{"at_us": 4, "user": 1, "op": "tickets"}"#, "goes back from 5 to 4");
    refused(r#"{"at_us": 5, "user": 20, "op": "tickets"}"#, "`user` is 20");
    refused(r#"{"at_us": 5, "user": 1, "op": "steal"}"#, "no op `steal`");
    refused(r#"{"at_us": 5, "user": 1, "op": "look"}"#, "`section` is missing");
    refused(r#"{"at_us": 5, "user": 1, "op": "look", "section": 2}"#, "`section` is 2");
    refused(r#"{"at_us": 5, "user": 1, "op": "tickets", "bots": true}"#, "unknown field `bots`");
    refused(r#"{"at_us": 5, "user": 1, "op": "tickets", "bot": true}"#, "a bot in some events");
    refused(r#"{"at_us": 5, "user": 1, "op": "tickets", "forged": true}"#, "only a call can be forged");
    refused(r#"{"at_us": 5, "user": 2, "op": "resend"}"#, "no call to resend");
    refused(r#"{"at_us": 5, "user": 1, "op": "give", "section": 0, "seat": "1A", "to": 20}"#, "`to` is 20");
    refused(&hold(""), "has 0 seats");
    refused(&hold(r#""1A","1B","1C","1D","1E","1F","1G","1H","1I""#), "has 9 seats");
    refused(&hold(r#""1A","2A","1A""#), "a seat twice");
    for seat in ["0A", "21A", "1Z", "1a", "A", "", "1é"] {
        refused(&hold(&format!("\"{seat}\"")), "they go from 1A to 20Y");
    }
}

#[test]
fn a_malformed_fault_is_refused_with_its_line() {
    refused(r#"{"at_us": 5, "fault": "flood", "subnet": 0, "nodes": [0]}"#, "unknown variant `flood`");
    refused(r#"{"at_us": 5, "fault": "kill", "subnet": 2, "nodes": [0]}"#, "`subnet` is 2");
    refused(r#"{"at_us": 5, "fault": "kill", "subnet": 0, "nodes": [1]}"#, "`node` is 1");
    refused(r#"{"at_us": 5, "fault": "delay", "subnet": 0, "nodes": [0]}"#, "missing field `ms`");
    refused(r#"{"at_us": 5, "fault": "rewind", "subnet": 0, "nodes": [0]}"#, "no saved disk");
}

#[test]
fn an_impossible_world_is_refused_as_line_1() {
    let world = serde_json::json!({ "world": trace::World { letters: 27, ..VILLAGE } });
    let error = Reader::open(Cursor::new(world.to_string())).err().unwrap();
    assert_eq!(format!("{error:#}"), "line 1: `letters` is 27, but must be from 1 to 26");
}

#[test]
fn the_standard_trace_keeps_every_rule_of_the_format_and_survives_it() {
    let standard =
        Standard { scale: 0.002, bots: true, faults: Some(Schedule::Chaos), ..Standard::default() };
    let mut written = Vec::new();
    trace::write(standard.trace().unwrap(), &mut written).unwrap();

    let lines = |trace: trace::Trace| trace.lines.map(Result::unwrap);
    assert!(lines(Reader::open(Cursor::new(written)).unwrap()).eq(lines(standard.trace().unwrap())));
}
