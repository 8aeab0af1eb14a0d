//! Sees that a conversion which stands for a library's does nothing but call it. Replicas know only its `same_as`.

use memchr::memmem;
use serde_json::Value;

use crate::libraries::{Conversion, Library, OWN_LINE, item_in};

const SOLE_CALL: &[u8] = b"::__TessCalls, ";

/// A library's conversion that some of the module's claim to be, though none is just a call of it.
pub struct FalseClaim {
    /// The names of those that are no call of any library's. If all have been released, nothing can be done about them.
    pub claimants: Vec<String>,
    pub advice: String,
}

pub(crate) fn find(module: &[u8], libraries: &[Library]) -> Vec<FalseClaim> {
    let line = |at| serde_json::Deserializer::from_slice(&module[at..]).into_iter::<Value>().next()?.ok();
    let ours = Vec::from_iter(memmem::find_iter(module, OWN_LINE).filter_map(line));
    let theirs =
        Vec::from_iter(libraries.iter().flat_map(|of| of.conversions.iter().map(move |it| (of, it))));
    let sole_calls = sole_calls(module);
    let calls = |line: &Value, conversion: &Conversion| {
        let is_that = |(caller, callee): &(String, String)| {
            caller.rsplit("::").next() == Some(text(line, "name")) && *callee == conversion.path
        };
        sole_calls.iter().any(is_that) && item_in(line) == conversion.item
    };
    let check = |&(library, required): &(&Library, &Conversion)| {
        let is_its = |digest: &str| required.digests.split(' ').any(|it| it == digest);
        let claims = Vec::from_iter(ours.iter().filter(|line| text(line, "digests").split(' ').any(is_its)));
        // Another library may have a conversion that calls this one.
        let runs_it = |line: &&Value| {
            calls(line, required)
                || theirs.iter().any(|(of, it)| {
                    of.folder != library.folder
                        && it.digests.split(' ').skip(1).any(is_its)
                        && calls(line, it)
                })
        };
        // It may be the crate of a cell that this one calls, whose handlers are for that cell's store.
        let skips_it = |line: &&Value| !library.has_used_items && text(line, "calls") == "nothing";
        if !required.is_required || claims.is_empty() || claims.iter().any(|it| runs_it(it) || skips_it(it)) {
            return None;
        }
        let others = claims.iter().filter(|line| !theirs.iter().any(|(_, it)| calls(line, it)));
        let (library, name) = (&library.name, &required.name);
        Some(FalseClaim {
            claimants: others.map(|line| text(line, "name").into()).collect(),
            advice: format!(
                "`{}` names the conversion `{name}` of the library `{library}` with `same_as`, so it must do nothing but call that, on the same item.\n\
                 Make its whole body a call of `{}`, with its own parameters in their order, and no `;`. Put other work in a conversion after it",
                text(claims[0], "name"),
                required.path
            ),
        })
    };
    theirs.iter().filter_map(check).collect()
}

/// The paths of each conversion that only calls another function, and of that function, as the macros leave them in the data.
fn sole_calls(module: &[u8]) -> Vec<(String, String)> {
    let read = |at: usize| {
        let rest = &module[at + SOLE_CALL.len()..];
        let paths = String::from_utf8_lossy(&rest[..memchr::memchr(b')', rest)?]).replace("r#", "");
        paths.split_once(", ").map(|(caller, callee)| (caller.into(), callee.into()))
    };
    memmem::find_iter(module, SOLE_CALL).filter_map(read).collect()
}

fn text<'a>(line: &'a Value, field: &str) -> &'a str {
    line[field].as_str().unwrap_or_default()
}
