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

/// Reads a trace in which user 1 makes these calls to one section of a very large world.
fn read_large(calls: impl IntoIterator<Item = (&'static str, Vec<u32>)>) -> Result<(), String> {
    let world = trace::World { rows: 1_000_000, limit: 1_000_000, ..VILLAGE };
    let mut text = serde_json::json!({ "world": world }).to_string();
    for (op, seats) in calls {
        let seats: Vec<_> = seats.into_iter().map(|seat| world.seat_name(seat)).collect();
        let line = serde_json::json!({ "at_us": 0, "user": 1, "op": op, "section": 0, "seats": seats });
        text += &format!("\n{line}");
    }
    let mut lines = Reader::open(Cursor::new(text)).unwrap().lines;
    lines.try_for_each(|line| line.map(drop)).map_err(|error| format!("{error:#}"))
}

#[test]
fn a_trace_may_reach_each_bound_of_the_cells_and_is_refused_beyond_it() {
    let check = |most: u32, reason: &str, read: &dyn Fn(u32) -> Result<(), String>| {
        assert_eq!(read(most), Ok(()));
        let error = read(most + 1).expect_err(reason);
        assert!(error.starts_with("line ") && error.contains(reason), "{error}");
    };
    for (op, most) in [("buy", 4_089), ("hold", 4_095), ("release", 4_095)] {
        check(most, "messages have room for", &|seats| read_large([(op, (0..seats).collect())]));
        check(32, "33 pages", &|pages| read_large([(op, (0..pages).map(|page| page * 512).collect())]));
    }
    check(8_000, "an account has room", &|seats| read_large((0..seats).map(|seat| ("buy", vec![seat]))));
    let hold = |page: u32, seats: u32| ("hold", (page * 512..page * 512 + seats).collect());
    let reason = "a hold in section 0 could run out of gas";
    check(204, reason, &|pages| read_large((0..2 * pages).map(|n| hold(n / 2, 512))));
    check(4_783, reason, &|pages| read_large((0..pages).map(|page| hold(page, 1))));
    let buy = |page: u32| ("buy", vec![page * 512]);
    check(4_783, reason, &|pages| read_large([hold(0, 1)].into_iter().chain((1..pages).map(buy))));
    assert_eq!(read_large((0..6_000).map(buy)), Ok(()));
}
