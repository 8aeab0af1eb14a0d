//! The types that a module gives its handlers and the methods that it calls (rules `types.calls` and `types.messages`).
//!
//! Every replica must find the same, and an older module is never refused for its interface. So a client's digest is a hash of
//! the type as it is written, and the interface is read up to the first thing that is not an object with a kind and a name.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::value::RawValue;
use tess_interface::{Schema, Signature};
use tess_protocol::TypeDigest;

use super::message::Entry;
use super::validate::{Handler, Outline};
use super::value_type::ValueType;

/// All of a module's types that messages are checked against.
pub(super) struct Types {
    /// In the order of the outline's handlers.
    handlers: Vec<HandlerTypes>,
    callees: BTreeMap<u64, [ValueType; 2]>,
}

/// The same, with the outline by which to find a handler.
#[derive(Clone, Copy)]
pub(crate) struct ModuleTypes<'a>(pub(super) &'a Outline, pub(super) &'a Types);

/// What a handler takes and gives.
pub(crate) struct HandlerTypes {
    pub(crate) for_clients: Option<ClientDigests>,
    /// If it is a method, its place among the module's methods, in the order of their names.
    pub(crate) method_number: u8,
    pub(crate) args: ValueType,
    pub(crate) reply: ValueType,
    pub(crate) refusal: ValueType,
    /// The reply and the refusal that an answer handler takes.
    pub(crate) awaited: [ValueType; 2],
}

/// The digests by which clients know a handler's types.
#[derive(Clone, Copy)]
pub(crate) struct ClientDigests {
    pub(crate) args: TypeDigest,
    pub(crate) reply: TypeDigest,
    pub(crate) refusal: TypeDigest,
}

impl Types {
    pub(super) fn of(wasm: &[u8], outline: &Outline) -> Self {
        let (schema, undescribed) = (Schema::of(wasm), Signature::default());
        let methods = Vec::from_iter(schema.methods().map(|(name, _)| name));
        let types = |(Handler { kind, name, .. }, for_clients): (&Handler, _)| {
            let export = if kind == "init" { kind.to_string() } else { format!("{kind}:{name}") };
            let Signature { args, reply, refusal, awaited } =
                schema.handlers.get(&export).unwrap_or(&undescribed);
            let [args, reply, refusal] = [args, reply, refusal].map(ValueType::new);
            // A module has at most 256 exports.
            let method_number = methods.partition_point(|method| *method < name.as_str()) as u8;
            let awaited = awaited.each_ref().map(ValueType::new);
            HandlerTypes { for_clients, method_number, args, reply, refusal, awaited }
        };
        Self {
            handlers: outline.handlers.iter().zip(client_digests(wasm, outline)).map(types).collect(),
            callees: schema
                .callees
                .iter()
                .map(|(id, types)| (*id, types.each_ref().map(ValueType::new)))
                .collect(),
        }
    }
}

impl<'a> ModuleTypes<'a> {
    pub(crate) fn handler(self, entry: Entry) -> Option<&'a HandlerTypes> {
        Some(&self.1.handlers[self.0.handler(entry)?])
    }

    pub(crate) fn answer_handler(self, name: &str) -> Option<&'a HandlerTypes> {
        Some(&self.1.handlers[self.0.handler_named("answer", name)?])
    }

    /// The arguments and the reply of a method that the module calls.
    pub(crate) fn callee(self, id: u64) -> Option<&'a [ValueType; 2]> {
        self.1.callees.get(&id)
    }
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
fn client_digests(wasm: &[u8], outline: &Outline) -> Vec<Option<ClientDigests>> {
    let [plain, named] = ["tess.interface", "tess.named"].map(|section| described_in(section, wasm, outline));
    let digests = |(plain, named): (Option<[&str; 3]>, Option<[&str; 3]>)| {
        let plain = plain?.map(TypeDigest::of_json);
        let [args, reply, refusal] =
            named.map_or(plain, |named| [0, 1, 2].map(|part| plain[part].with_names(named[part])));
        Some(ClientDigests { args, reply, refusal })
    };
    plain.into_iter().zip(named).map(digests).collect()
}

/// The texts of each handler's three types. A handler's first description counts, as it does for clients.
fn described_in<'a>(name: &str, wasm: &'a [u8], outline: &Outline) -> Vec<Option<[&'a str; 3]>> {
    let mut found = vec![None; outline.handlers.len()];
    let sections = tess_interface::sections(wasm, name);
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
