//! A module, with the earlier modules that released its conversions.
//!
//! No program can tell from source whether an edit changes what a conversion does. So a conversion runs only from the module
//! that first released it, and its code in later modules is only compared with that. See journal/kept-modules.md.

mod library_calls;
mod lock;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tess_build::{Built, FalseClaim, Library};
use tess_crypto::Hash;
use tess_interface::Schema;
use tess_protocol::kept::{KeptSection, Pin};
use tess_protocol::limits::LARGE_MODULE_BYTES_MAX;
use tess_protocol::{decode, encode};
use wasm_encoder::{CustomSection, Section};

pub use crate::lock::Line;
use crate::lock::Lock;

pub struct Release {
    pub wasm: Vec<u8>,
    pub module: Hash,
    /// One for each of the module's conversions.
    pub lines: Vec<Line>,
    /// The modules that the lines name, as far as they are at hand.
    pub kept: BTreeMap<Hash, Vec<u8>>,
    /// Absent if the module came as a file, or is a draft.
    lock: Option<Lock>,
    /// The locks of the libraries that are used by `path`, each with the lines that it must have.
    libraries: Vec<(Lock, Vec<Line>)>,
    /// Whether `tess dev` has built it. Its conversions then bind no later release.
    pub is_draft: bool,
}

/// The lines of the crate's lock, and of each library's, before [`Release::record_as_sent`].
#[derive(Default)]
pub struct Earlier(Vec<Line>, Vec<Vec<Line>>);

impl Release {
    pub fn of_crate(folder: &Path, Built { wasm, source, libraries, false_claims }: Built) -> Result<Self> {
        let (schema, lock) = (valid_schema(&wasm)?, Lock(folder.into()));
        let history = schema.history().map(|(name, digests)| (name.into(), digests.clone()));
        let (mut lines, _) = lock.continued_by("this crate", history, &source)?;
        library_calls::check(&schema, &libraries)?;
        let is_released = |name: &String| {
            lines.iter().any(|it| it.name == *name && !matches!(it.pin, Pin::Unreleased | Pin::New))
        };
        for FalseClaim { claimants, advice } in false_claims {
            ensure!(!claimants.is_empty() && claimants.iter().all(is_released), advice);
        }
        if let Some(later) =
            lines.iter().skip_while(|it| it.pin != Pin::New).find(|it| it.pin.module().is_some())
        {
            bail!(
                "a module that releases a conversion again also releases all later ones. So in {}, write the line `{}` too",
                lock.file().display(),
                later.renewed()
            );
        }

        let mut local = Vec::new();
        for library in &libraries {
            let (lock, theirs) = lines_of(library)?;
            // The library has changed since it released these, and no module of this crate has them as they were.
            for missed in theirs.iter().filter(|it| it.source.as_ref() != Some(&library.source)) {
                let now = library.conversions.iter().filter(|it| it.name == missed.name);
                let digests = Vec::from_iter(now.flat_map(|it| it.digests.split(' ')));
                let calls_it = |line: &&mut Line| line.digests.all().skip(1).any(|it| digests.contains(&it));
                lines
                    .iter_mut()
                    .filter(|it| it.pin == Pin::Unreleased)
                    .filter(calls_it)
                    .for_each(|it| it.pin = Pin::Unknown);
            }
            local.extend(library.is_local.then_some((lock, theirs)));
        }
        let mut kept = BTreeMap::new();
        for module in lines.iter().filter_map(|it| it.pin.module()) {
            kept.extend(lock.kept(module)?.map(|wasm| (module, wasm)));
        }
        Ok(Self {
            module: Hash::of(&wasm),
            wasm,
            lines,
            kept,
            lock: Some(lock),
            libraries: local,
            is_draft: false,
        })
    }

    pub fn of_file(file: &[u8]) -> Result<Self> {
        let (wasm, KeptSection { module, pins, kept }) = split_file(file)?;
        let pins = pins.into_iter().chain(std::iter::repeat(Pin::Released(module)));
        let lines = (valid_schema(wasm)?.history().zip(pins))
            .map(|((name, digests), pin)| Line {
                name: name.into(),
                digests: digests.clone(),
                pin,
                source: None,
            })
            .collect();
        let kept = kept.into_iter().map(|wasm| (Hash::of(&wasm), wasm)).collect();
        Ok(Self {
            wasm: wasm.into(),
            module,
            lines,
            kept,
            lock: None,
            libraries: Vec::new(),
            is_draft: false,
        })
    }

    pub fn into_draft(self) -> Self {
        Self { is_draft: self.lock.is_some(), lock: None, libraries: Vec::new(), ..self }
    }

    /// The module, with all that deploying it needs of its crate.
    pub fn to_file(&self) -> Vec<u8> {
        let pins = Vec::from_iter(self.lines.iter().map(|it| self.recorded(it.pin, &[self.module])));
        if pins.iter().all(|pin| *pin == Pin::Released(self.module)) {
            return self.wasm.clone();
        }
        let kept = Vec::from_iter(self.kept.values().filter(|wasm| **wasm != self.wasm).cloned());
        [&self.wasm[..], &kept_section(&encode(&KeptSection { module: self.module, pins, kept }))].concat()
    }

    /// Call it before any cell can get the module, since the command may be stopped at any time after that.
    pub fn record_as_sent(&self) -> Result<Earlier> {
        self.write(&[])
    }

    /// Holds every later release to this one's conversions.
    pub fn record(&self) -> Result<()> {
        self.confirm(&[self.module])
    }

    /// Records that these modules are no drafts, since a cell has taken them.
    pub fn confirm(&self, taken: &[Hash]) -> Result<()> {
        self.write(taken).map(drop)
    }

    /// Undoes [`Release::record_as_sent`] after a certified refusal, unless another run has built on its lines.
    pub fn retract(&self, Earlier(before, libraries): Earlier) -> Result<()> {
        let (Some(lock), sent) = (&self.lock, Pin::Sent(self.module)) else { return Ok(()) };
        let is_retracted = lock.edit(|lines| {
            let is_ours =
                lines.last().is_some_and(|it| it.pin == sent) && before.iter().all(|it| it.pin != sent);
            if is_ours {
                lines.retain(|it| it.pin != sent);
                lines.extend(before.into_iter().skip(lines.len()));
                lock.discard(self.module);
            }
            Ok(is_ours)
        })?;
        for ((lock, ours), before) in self.libraries.iter().zip(libraries).filter(|_| is_retracted) {
            lock.edit(|lines| {
                if lines.len() == ours.len() {
                    *lines = before;
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    fn write(&self, taken: &[Hash]) -> Result<Earlier> {
        let Some(lock) = &self.lock else { return Ok(Earlier::default()) };
        let extend = |(lock, ours): &(Lock, Vec<Line>)| {
            lock.edit(|lines| {
                let before = lines.clone();
                for (line, ours) in lines.iter_mut().zip(ours).filter(|(it, _)| it.pin == Pin::New) {
                    *line = Line { pin: Pin::Unreleased, ..ours.clone() };
                }
                lines.extend(ours.iter().skip(before.len()).cloned());
                Ok(before)
            })
        };
        let libraries = self.libraries.iter().map(extend).collect::<Result<_>>()?;
        lock.edit(|lines| {
            let before = lines.clone();
            for (index, ours) in self.lines.iter().enumerate() {
                let ours = Line { pin: self.recorded(ours.pin, taken), ..ours.clone() };
                match lines.get_mut(index) {
                    Some(line) if line.pin.module().is_some() => {
                        ensure!(
                            line.name == ours.name
                                && ours.pin.module().is_none_or(|it| Some(it) == line.pin.module()),
                            "another run has released `{}` meanwhile. Run this again",
                            line.name
                        );
                        line.pin = self.recorded(line.pin, taken);
                    }
                    Some(line) => *line = ours,
                    None => lines.push(ours),
                }
            }
            for module in lines.iter().filter_map(|it| it.pin.module()) {
                self.wasm_of(module).map_or(Ok(()), |wasm| lock.keep(wasm))?;
            }
            Ok(Earlier(before, libraries))
        })
    }

    pub fn wasm_of(&self, module: Hash) -> Option<&[u8]> {
        if module == self.module { Some(&self.wasm) } else { self.kept.get(&module).map(Vec::as_slice) }
    }

    /// What a pin becomes once this release is out, if those modules are known to be no drafts.
    fn recorded(&self, pin: Pin, taken: &[Hash]) -> Pin {
        match pin {
            Pin::Unreleased | Pin::New => self.recorded(Pin::Sent(self.module), taken),
            Pin::Sent(module) if taken.contains(&module) => Pin::Released(module),
            // From now on a deployed module may have an edited copy of the conversion, so none can stand in for the first.
            Pin::Unrecorded => Pin::Unknown,
            pin => pin,
        }
    }
}

/// If the module is not valid, as when it has yet to call a library's conversion, that still gets a line in the library's lock,
/// so that it cannot be dropped unseen. The line says `new`, since its code is not released and may change.
pub fn note_uncalled_conversions(Built { wasm, libraries, .. }: &Built) -> Result<()> {
    if Schema::of(wasm).flaw.is_none() {
        return Ok(());
    }
    for library in libraries.iter().filter(|it| it.is_local && it.conversions.iter().any(|it| it.is_required))
    {
        let (lock, ours) = lines_of(library)?;
        lock.edit(|lines| {
            lines.extend(ours.iter().skip(lines.len()).map(Line::renewed));
            Ok(())
        })?;
    }
    Ok(())
}

/// None of a library's conversions can reach a cell before it is in the library's own lock, which so tells even a crate that
/// skips that release.
fn lines_of(library: &Library) -> Result<(Lock, Vec<Line>)> {
    let (lock, whose) = (Lock(library.folder.clone()), format!("the library `{}`", library.name));
    let history = library.conversions.iter().map(|it| (it.name.clone(), it.digests.clone().into()));
    let (lines, recorded) = lock.continued_by(&whose, history, &library.source)?;
    if let Some(Line { name, .. }) = lines.get(recorded).filter(|_| !library.is_local) {
        bail!(
            "{whose} has the conversion `{name}`, which is not in its conversions.lock, so a later release could drop it unseen.\n\
             Its author must run `tess build` on it, and publish that file with it. Until then, use a copy of it by `path`"
        );
    }
    Ok((lock, lines))
}

/// The module in a file from `tess build`, and what follows it.
pub fn split_file(file: &[u8]) -> Result<(&[u8], KeptSection)> {
    match tess_interface::sections(file, KeptSection::NAME).next() {
        Some(data) => (file.strip_suffix(&kept_section(data)[..]).zip(decode::<KeptSection>(data).ok()))
            .filter(|(wasm, section)| Hash::of(wasm) == section.module)
            .context("the file has been changed since `tess build` wrote it"),
        None => Ok((file, KeptSection { module: Hash::of(file), pins: Vec::new(), kept: Vec::new() })),
    }
}

fn kept_section(data: &[u8]) -> Vec<u8> {
    let mut section = Vec::new();
    CustomSection { name: KeptSection::NAME.into(), data: data.into() }.append_to(&mut section);
    section
}

fn valid_schema(module: &[u8]) -> Result<Schema> {
    let bytes = module.len();
    ensure!(
        bytes <= LARGE_MODULE_BYTES_MAX,
        "the module has {bytes} bytes; {LARGE_MODULE_BYTES_MAX} is the most"
    );
    let schema = Schema::of(module);
    if let Some(flaw) = &schema.flaw {
        bail!("the module is not valid: {flaw}");
    }
    Ok(schema)
}
