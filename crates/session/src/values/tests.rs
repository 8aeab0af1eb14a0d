//! Bugs 247, 1031 and 1032.

use super::*;

fn handler(kind: Value) -> Handler {
    let args = json!({ "struct": [["it", kind]] });
    serde_json::from_value(json!({ "name": "take", "args": args, "reply": "u8", "refusal": "u8" })).unwrap()
}

fn encoded(kind: Value, word: &str) -> Result<Vec<u8>> {
    handler_args(Some(&handler(kind)), &[word.into()])
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T>, cause: &str) {
    let said = format!("{:#}", result.unwrap_err());
    assert!(said.starts_with("nothing was sent") && said.contains(cause), "{said}");
}

#[test]
fn a_repeated_field_is_refused_at_any_depth_and_in_any_spelling() {
    let price = json!({ "struct": [["pence", "u64"]] });
    let nested = json!({ "list": { "enum": [["Pay", price]] } });

    assert_refused(encoded(price.clone(), r#"{"pence": 5, "pence": 500}"#), "`pence` is given twice");
    assert_refused(
        encoded(nested.clone(), r#"[{"Pay": {"pence": 5, "\u0070ence": 5}}]"#),
        "`pence` is given twice",
    );
    assert_refused(encoded(nested.clone(), r#"[{"Pay": [5], "Pay": [500]}]"#), "`Pay` is given twice");
    encoded(nested, r#"[{"Pay": {"pence": 5}}, {"Pay": {"pence": 5}}]"#).unwrap();
}

#[test]
fn text_that_looks_like_bad_json_stays_text() {
    for text in [r#"{"a": 1, "a": 2}"#, "[1,]", "NaN"] {
        assert_eq!(encoded(json!("string"), text).unwrap()[4..], *text.as_bytes());
    }
}

/// Bug 860.
#[test]
fn a_word_in_quotes_keeps_them_wherever_it_fits_as_text() {
    let map = json!({ "name": "it", "key": { "tuple": ["string", "u8"] }, "value": "u8" });
    let map: StoredMap = serde_json::from_value(map).unwrap();
    for text in [r#""bob""#, r#" "bob" "#, r#""b\u006fb""#, r#""""#, r#""null""#] {
        assert_eq!(encoded(json!("string"), text).unwrap(), tess_protocol::encode(text));
        assert_eq!(encoded(json!({ "option": "string" }), text).unwrap(), tess_protocol::encode(&Some(text)));
        let prefix = parse(text, |json| map.encode_leading(json)).unwrap();
        assert_eq!(prefix, map.encode_leading(&json!([text])).unwrap());
    }
    let choice = json!({ "enum": [["Yes", { "tuple": [] }]] });
    assert_eq!(encoded(choice, r#""Yes""#).unwrap(), [0]);
}

#[test]
fn a_value_that_the_cell_could_not_decode_is_refused_with_the_cause() {
    let price = json!({ "struct": [["pence", "u128"]] });

    assert_refused(encoded(json!("f32"), "NaN"), "cannot decode NaN");
    assert_refused(encoded(json!({ "list": "f64" }), r#"[1, "NaN"]"#), "cannot decode NaN");
    assert_refused(encoded(price.clone(), r#"{"pence": 5,}"#), "trailing comma");
    assert_refused(encoded(price.clone(), r#"{"pense": 5}"#), "no field `pense`");
    assert_refused(encoded(price, r#"{"pence": 17000000000000000000000000}"#), "in quotes");
}

#[test]
fn a_repeated_key_or_member_is_refused_and_a_repeated_list_item_is_not() {
    let list = |of: Value| json!({ "list": of });
    let set = |of: Value| json!({ "struct": [["set of", list(of)]] });
    let pair = json!({ "tuple": ["u32", "string"] });
    let map = json!({ "struct": [["map of", list(pair.clone())]] });
    let check = |plain, named, word| refuse_repeats(Some(&handler(named)), &encoded(plain, word).unwrap());
    let (byte, number) = (|| json!("u8"), || json!("u32"));

    assert_refused(
        check(list(pair.clone()), map.clone(), r#"[[7, "a"], [8, "b"], ["7", "c"]]"#),
        "key 7 is given twice",
    );
    assert_refused(check(list(byte()), set(byte()), "0a0b0A"), "member 10 is given twice");
    assert_refused(check(list(list(number())), set(set(number())), "[[1, 2], [2, 1]]"), "member [1,2] is");
    assert_refused(check(list(list(number())), list(set(number())), "[[1], [2, 2]]"), "member 2 is");
    check(list(pair), map, r#"[[8, "a"], [7, "a"]]"#).unwrap();
    check(list(list(number())), set(list(number())), "[[1, 1, 2], [2, 1, 1]]").unwrap();
}

/// Bug 1031.
#[test]
fn a_full_value_of_small_things_with_long_names_is_shown_by_its_type() {
    let seats = Type::List(Type::Struct(vec![("n".repeat(200), Type::Bool)]).into());
    let shown = show(&seats, &tess_protocol::encode(&vec![true; 60_000]), &mut None);
    assert_eq!(shown.as_array().map(Vec::len), Some(60_000));
}

/// Bug 1031.
#[test]
fn a_value_that_is_shown_as_bytes_comes_with_a_warning() {
    let mut warning = None;
    assert_eq!((show(&Type::Bool, &[1], &mut warning), &warning), (json!(true), &None));

    assert_eq!(show(&Type::Bool, &[1, 2], &mut warning), json!("0102"));
    assert!(warning.unwrap().contains("shown as bytes"));
}

/// Bug 1032.
#[test]
fn a_present_absence_is_no_sealed_field() {
    let sealed = Type::Struct(vec![
        ("sealed".into(), Type::List(Type::U8.into())),
        ("of".into(), Type::Array(Type::String.into(), 0)),
    ]);
    let kind = Type::Option(Type::Option(sealed.into()).into());
    let given = [json!({ "Some": null }), json!({ "person": "ann", "value": "" })];
    assert_eq!(given.map(|mut json| kind.sealed_in(&mut json).len()), [0, 1]);
}

/// Bug 861.
#[test]
fn a_byte_order_mark_is_skipped_unless_the_argument_is_text() {
    let price = json!({ "struct": [["pence", "u8"]] });

    assert_eq!(encoded(price, "\u{feff}{\"pence\": 5}\r").unwrap(), [5]);
    assert_eq!(encoded(json!("string"), "\u{feff}ann").unwrap()[4..], *"\u{feff}ann".as_bytes());
}
