//! The types that a module's interface gives its handlers (rule I7).
//!
//! Every replica must find the same, and no module is refused for its interface. So a type is only hashed as it is
//! written, and the interface is read up to the first thing that is not an object with a kind and a name.

use serde::Deserialize;
use serde_json::value::RawValue;
use tess_protocol::TypeDigest;
use wasmparser::{Parser, Payload};

use super::validate::Outline;

/// What a handler takes and gives.
#[derive(Clone, Copy)]
pub(crate) struct HandlerTypes {
    pub(crate) args: TypeDigest,
    pub(crate) reply: TypeDigest,
    pub(crate) refusal: TypeDigest,
}

#[derive(Deserialize)]
struct Line<'a> {
    kind: String,
    name: String,
    #[serde(borrow)]
    args: Option<&'a RawValue>,
    reply: Option<&'a RawValue>,
    refusal: Option<&'a RawValue>,
}

/// One for each of the outline's handlers.
pub(super) fn of_module(wasm: &[u8], outline: &Outline) -> Vec<Option<HandlerTypes>> {
    let [plain, named] = ["tess.interface", "tess.named"].map(|section| described_in(section, wasm, outline));
    let digests = |(plain, named): (Option<[&str; 3]>, Option<[&str; 3]>)| {
        let plain = plain?.map(TypeDigest::of_json);
        let [args, reply, refusal] =
            named.map_or(plain, |named| [0, 1, 2].map(|part| plain[part].with_names(named[part])));
        Some(HandlerTypes { args, reply, refusal })
    };
    plain.into_iter().zip(named).map(digests).collect()
}

/// The texts of each handler's three types. A handler's first description counts, as it does for clients.
fn described_in<'a>(name: &str, wasm: &'a [u8], outline: &Outline) -> Vec<Option<[&'a str; 3]>> {
    let mut found = vec![None; outline.handlers.len()];
    let sections = Parser::new(0).parse_all(wasm).filter_map(|payload| match payload {
        Ok(Payload::CustomSection(section)) if section.name() == name => Some(section.data()),
        _ => None,
    });
    let lines = sections.flat_map(|section| serde_json::Deserializer::from_slice(section).into_iter());
    for Line { kind, name, args, reply, refusal } in lines.map_while(Result::ok) {
        if let (Some(index), Some(args), Some(reply), Some(refusal)) =
            (outline.handler_named(&kind, &name), args, reply, refusal)
        {
            found[index].get_or_insert([args, reply, refusal].map(RawValue::get));
        }
    }
    found
}
