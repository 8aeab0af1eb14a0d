//! **`types.untyped`.** A call that names no types runs only while its method has the types that it first had in that cell.
//!
//! Enums may grow or shrink under such a call, if no variant's number is reused. An upgrade that shortens,
//! changes or removes a method records the method's types, as the tenant's storage.
//!
//! From version 16 on, an untyped creation is likewise held to the `init` that its family first had. Deleting
//! the family forgets that. A cell older than version 10 may have had any method, so a described method that
//! it gains takes no untyped call.

use serde_json::json;
use tess_interface::{Schema, Signature};
use tess_protocol::TypeDigest;
use tess_routing::layout::{self, Rows, row_bytes};
use tess_routing::{BlockContext, CellHandle};

use crate::host_context::charge_for_row;

/// How an upgrade changes a cell's history of methods.
#[derive(Default)]
pub(super) struct MethodChanges {
    typed_only: Vec<u8>,
    /// The methods that lose their first types, by the keys of the rows that are to record those.
    retired: Vec<(Vec<u8>, TypeDigest)>,
    /// The rows of those that get them back.
    restored: Vec<Vec<u8>>,
}

impl MethodChanges {
    pub(super) fn find(ctx: &mut BlockContext, handle: CellHandle, old: &Schema, new: &Schema) -> Self {
        let (cell, history) = (ctx.id(handle), &ctx.row(handle).methods);
        let (is_complete, mut changes, mut kept) = (history.is_complete, Self::default(), Vec::new());
        let typed_only = history.typed_only.clone();
        for ((name, types), number) in old.methods().zip(0..=u8::MAX) {
            if typed_only.contains(&number) {
                continue;
            }
            let (key, next) = (layout::former_method(cell, name), new.method(name));
            if next.is_some_and(|next| next == types) {
                kept.push(name);
                continue;
            }
            // A method that takes untyped calls has a row only if it has dropped variants. Callers may still send those, so its
            // enums must not grow in any other way.
            let has_row = charge_for_row(ctx, cell, &key, |state| state.get(&key).is_some());
            let has_grown = next.is_some_and(|next| next.change_from(types, name).is_none());
            if !has_grown && !has_row {
                changes.retired.push((key, digest(types)));
            }
            if (has_grown && !has_row) || next.is_some_and(|next| next.only_drops_variants_of(types)) {
                kept.push(name);
            }
        }
        for ((name, types), number) in new.methods().zip(0..=u8::MAX) {
            if kept.binary_search(&name).is_ok() {
                continue;
            }
            let key = layout::former_method(cell, name);
            let first = charge_for_row(ctx, cell, &key, |state| state.read(&key)).map(TypeDigest);
            // An undescribed method can take no typed call, and its module promises nothing of its bytes.
            let is_first = || old.method(name).is_none() && (is_complete || types.args.plain.is_none());
            match first {
                Some(first) if first.fits(digest(types)) => changes.restored.push(key),
                None if is_first() => {}
                _ => changes.typed_only.push(number),
            }
        }
        changes
    }

    /// What they add to the tenant's storage.
    pub(super) fn added_bytes(&self) -> i64 {
        let bytes = |key: &Vec<u8>| row_bytes(key, &TypeDigest::UNDESCRIBED.0) as i64;
        self.retired.iter().map(|(key, _)| bytes(key)).sum::<i64>()
            - self.restored.iter().map(bytes).sum::<i64>()
    }

    pub(super) fn apply(self, ctx: &mut BlockContext, handle: CellHandle) {
        for (key, first) in self.retired {
            charge_for_row(ctx, ctx.id(handle), &key, |state| state.put(&key, &first.0));
        }
        self.restored.iter().for_each(|key| ctx.state.delete(key));
        ctx.row_mut(handle).methods.typed_only = self.typed_only;
    }
}

/// What a family's row of [`layout::former_method`] has for its module.
pub(super) fn digest_of_init(schema: &Schema) -> TypeDigest {
    let args = schema.handlers.get("init").map(|init| (&init.args.plain, &init.args.named));
    TypeDigest::of_json(&json!(args).to_string())
}

fn digest(Signature { args, reply, refusal, .. }: &Signature) -> TypeDigest {
    let plain = TypeDigest::of_json(&json!([args.plain, reply.plain, refusal.plain]).to_string());
    match args.named {
        Some(_) => plain.with_names(&json!([args.named, reply.named, refusal.named]).to_string()),
        None => plain,
    }
}
