//! What a file from `tess build` says of the modules that released its conversions.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;

use crate::manager::{KEPT_MODULES_MAX, Kept};

/// The one module from which a conversion may run.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Pin {
    Released(Hash),
    /// A deploy has sent this module, but was not seen to succeed. So it may be a draft that failed or was cancelled.
    Sent(Hash),
    /// The code that was released is not at hand.
    Unknown,
    /// The line is from a `tess` that kept no modules.
    Unrecorded,
    /// No module of this crate has had the conversion.
    Unreleased,
    /// Its author wants it released again, as it is now.
    New,
    /// Released, and its author wants this module's result even if the present source gives another.
    Kept(Hash),
}

impl Pin {
    pub fn module(self) -> Option<Hash> {
        if let Self::Released(module) | Self::Sent(module) | Self::Kept(module) = self {
            Some(module)
        } else {
            None
        }
    }
}

/// The last section of such a file, if other modules have released some of its conversions.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct KeptSection {
    /// The hash of the file without this section.
    pub module: Hash,
    /// One for each conversion.
    pub pins: Vec<Pin>,
    /// The other modules that those name.
    pub kept: Vec<Vec<u8>>,
}

impl KeptSection {
    pub const NAME: &str = "tess.kept";

    /// What an upgrade must name, and the code of those modules, if the cell lacks the last conversions, which have these names.
    pub fn for_upgrade(&self, lacking: &[&str]) -> Result<(Kept, Vec<&[u8]>), String> {
        let mut at_hand = BTreeMap::from_iter(self.kept.iter().map(|wasm| (Hash::of(wasm), &wasm[..])));
        let (mut kept, mut code) = (Kept::default(), Vec::new());
        for (name, pin) in lacking.iter().zip(&self.pins[self.pins.len().saturating_sub(lacking.len())..]) {
            let missing = || {
                format!(
                    "the module that released `{name}` has not been kept. `tess deploy` on the crate says what to do"
                )
            };
            let module = pin.module().ok_or_else(missing)?;
            if module == self.module {
                continue;
            } else if kept.modules.last() != Some(&module) {
                code.push(at_hand.remove(&module).ok_or_else(missing)?);
                kept.modules.push(module);
            }
            kept.uncompared.extend((*pin == Pin::Kept(module)).then(|| name.to_string()));
        }
        kept.check_count().map(|()| (kept, code))
    }
}

impl Kept {
    pub fn check_count(&self) -> Result<(), String> {
        if self.modules.len() > KEPT_MODULES_MAX {
            return Err(format!(
                "it would skip over {KEPT_MODULES_MAX} releases that convert. First deploy one of those"
            ));
        }
        Ok(())
    }
}
