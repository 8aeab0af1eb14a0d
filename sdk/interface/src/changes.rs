//! What a module would misread of the bytes that an earlier one wrote.

use crate::{Interface, Item, Type};

impl Interface {
    /// Describes each stored value or map of `old` that this module lacks, or reads as another type.
    pub fn stored_changes(&self, old: &Self) -> Vec<String> {
        // Two crates may use one name, so the items that are the same in both modules are paired off first.
        let (mut rest, mut unpaired) = (self.clone(), Vec::new());
        for item in &old.items {
            match rest.items.iter().position(|new| new == item) {
                Some(twin) => _ = rest.items.remove(twin),
                None => unpaired.push(item),
            }
        }
        let mut changes = Vec::from_iter(unpaired.into_iter().filter_map(|item| rest.stored_change(item)));
        // A new item under an old name may be given the old bytes, even if some crate still has the old item.
        for item in &old.items {
            let has_namesake = match item {
                Item::Value(old) => rest.value(&old.name).is_some(),
                Item::Map(old) => rest.map(&old.name).is_some(),
                _ => false,
            };
            let change = rest.stored_change(item).filter(|it| has_namesake && !changes.contains(it));
            changes.extend(change);
        }
        changes
    }

    fn stored_change(&self, old: &Item) -> Option<String> {
        match old {
            Item::Value(old) => {
                let new = self.value(&old.name).map(|new| &new.value);
                change(format!("the value `{}`", old.name), &old.value, new)
            }
            Item::Map(old) => {
                let new = self.map(&old.name);
                change(format!("the map `{}`", old.name), &old.value, new.map(|new| &new.value)).or_else(
                    || change(format!("the key of `{}`", old.name), &old.key, new.map(|new| &new.key)),
                )
            }
            _ => None,
        }
    }

    /// The same for timers and answer handlers, whose arguments were written when the timer was set or the call was made.
    pub fn waiting_changes(&self, old: &Self) -> Vec<String> {
        let args = |kind: &str, name: &str| {
            let mut handlers = self.items.iter().filter_map(waiting_handler);
            handlers.find(|new| (new.0, new.1) == (kind, name)).map(|(_, _, args)| args)
        };
        let handlers = old.items.iter().filter_map(waiting_handler);
        handlers
            .filter_map(|(kind, name, old)| change(format!("the {kind} `{name}`"), old, args(kind, name)))
            .collect()
    }

    /// Describes each method or answer handler that both modules have with other types. A call names no module, so one that is under way would be misread.
    pub fn call_changes(&self, old: &Self) -> Vec<String> {
        let changed = |item: &Item| {
            let (old, new) = match item {
                Item::Call(old) => (old, self.call(&old.name)?),
                // It ends the calls that have forwarded, whatever has become of their methods.
                Item::Answer(old) => self.items.iter().find_map(|new| match new {
                    Item::Answer(new) if new.name == old.name => Some((old, new)),
                    _ => None,
                })?,
                _ => return None,
            };
            let parts = [
                ("argument list", &old.args, &new.args),
                ("reply", &old.reply, &new.reply),
                ("refusal", &old.refusal, &new.refusal),
            ];
            let awaited = old.awaited.as_ref().zip(new.awaited.as_ref()).map(|(was, is)| ("answer", was, is));
            parts
                .into_iter()
                .chain(awaited)
                .find_map(|(part, was, is)| change(format!("the {part} of `{}`", old.name), was, Some(is)))
        };
        old.items.iter().filter_map(changed).collect()
    }
}

fn waiting_handler(item: &Item) -> Option<(&'static str, &str, &Type)> {
    match item {
        Item::Timer(handler) => Some(("timer", &handler.name, &handler.args)),
        Item::Answer(handler) => Some(("answer handler", &handler.name, &handler.args)),
        _ => None,
    }
}

fn change(what: String, old: &Type, new: Option<&Type>) -> Option<String> {
    match new {
        None => Some(format!("{what} is gone")),
        Some(new) => (!reads(new, old)).then(|| format!("{what} was {old}, and is now {new}")),
    }
}

/// Whether all bytes that were written as `old` mean the same as `new`. Only an enum can grow, at its end. A field must keep its
/// name, since nothing else tells a field that was renamed from two that changed places.
fn reads(new: &Type, old: &Type) -> bool {
    let all_read = |new: &[(String, Type)], old: &[(String, Type)]| {
        new.iter().zip(old).all(|(new, old)| new.0 == old.0 && reads(&new.1, &old.1))
    };
    match (new, old) {
        (Type::Option(new), Type::Option(old)) | (Type::List(new), Type::List(old)) => reads(new, old),
        (Type::Array(new, new_len), Type::Array(old, old_len)) => new_len == old_len && reads(new, old),
        (Type::Tuple(new), Type::Tuple(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| reads(new, old))
        }
        (Type::Struct(new), Type::Struct(old)) => new.len() == old.len() && all_read(new, old),
        (Type::Enum(new), Type::Enum(old)) => new.len() >= old.len() && all_read(new, old),
        _ => new == old,
    }
}
