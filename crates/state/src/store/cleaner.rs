//! Giving back the room of dead records, in steps that run on a thread of their own. No checkpoint waits for any of it.
//!
//! A *round* begins with a [survey](super::survey), and then [compacts](super::compaction) the segments with most garbage. The
//! state reads from each new segment at once. The old ones stay on the disk until a manifest has been written without them.
//!
//! A round must keep every record that a later manifest, or a version that is held, can need. These hold:
//!
//! 1. It cleans only segments that were complete at the last manifest.
//! 2. Whatever is made later is made from the versions and partial tries that there are when it begins, and it keeps those.
//! 3. A node's place is among the records under every saved node above it, unless it is [raised](Cleaner::raised).

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tess_disk::Disk;
use tess_failpoints::probe;

use super::Store;
use super::compaction::{self, Compaction, Copied, Replacement};
use super::conversion::ConversionStep;
use super::place::{Place, Stream};
use super::segments::{SegmentEntry, Segments};
use super::space::{Space, free_bytes};
use super::survey::{self, Survey};
use crate::{Error, State, Version, VersionNumber};

/// Steps are paced, one to a version and each of about so many bytes, until there is an [excess](Space::excess_bytes).
const STEP_BYTES: u64 = 2 << 20;
/// Then a step reads so many times the excess, since its result may have to wait for a long block.
const READ_PER_EXCESS: u64 = 2;
/// A round for the sake of too many segments waits until this fraction of the live data has changed since the last.
const MERGE_DIVISOR: u64 = 16;
/// Old versions may keep twice the size of the last checkpoint on the disk, and so many memory budgets more, up to so many bytes.
const HELD_SPARE_BUDGETS: u64 = 4;
const HELD_SPARE_BYTES_MAX: u64 = 256 << 20;

/// What a store knows of its cleaning.
#[derive(Default)]
pub(super) struct Cleaner {
    /// A step is with the cleaner's thread.
    is_out: bool,
    /// The newest version when the last was handed out.
    stepped_at: Option<VersionNumber>,
    compactions: VecDeque<Compaction>,
    /// The size of the segments at the last survey, less what has been freed since, and that of the live data.
    pub(super) last_round: Option<(u64, u64)>,
    /// The versions in which the last survey found nodes of the old format. The manifest counts as the newest possible.
    old_format_users: Vec<VersionNumber>,
    /// The sequence of the manifest when the last survey was begun.
    surveyed_manifest: u64,
    /// How much had been appended as of that manifest, and how much garbage that round could leave.
    surveyed_appended_bytes: u64,
    surveyed_garbage_bytes_max: u64,
    /// What the last survey found under the manifest, and what each other version added to that.
    live_bytes: u64,
    held_bytes: Vec<(VersionNumber, u64)>,
    /// The numbers and sizes of the segments that are out of use, and that the last manifest may still name.
    pub(super) replaced: Vec<(u64, u64)>,
    /// The places that saved nodes were given by the checkpoint of a version. Older versions may have those nodes below one
    /// whose record knows nothing of that.
    pub(super) raised: Vec<(VersionNumber, Place)>,
}

/// One step of cleaning, or of converting an old store. Run it, and hand the result to [`State::cleaned`].
#[must_use]
pub struct Cleaning {
    disk: Arc<dyn Disk>,
    segments: Box<Segments>,
    work: Box<Work>,
}

enum Work {
    Survey(Roots),
    /// Those that are left of the round, and about how much the step is to read.
    Compact(VecDeque<Compaction>, u64),
    Convert(ConversionStep),
}

/// All that a round must keep, and what it may clean.
struct Roots {
    of_manifest: Vec<Place>,
    /// Those that the manifest does not cover, newest first.
    versions: Vec<Version>,
    raised: Vec<Place>,
    /// The index is for the twigs of this version and later ones. It is the manifest's, unless a later one has been spilled.
    indexed_from: VersionNumber,
    is_manifest_indexed: bool,
    /// The numbers of the segments.
    cleanable: Vec<u64>,
    space: Space,
}

/// The result of a [`Cleaning`].
#[must_use]
pub struct Cleaned {
    outcome: Box<Outcome>,
    moved_bytes: u64,
    free_bytes: Option<u64>,
    /// Why it has given up. Nothing is lost by that, and a later step tries again.
    trouble: Option<Error>,
}

enum Outcome {
    /// A survey has been given up.
    Failed,
    Planned(Plan),
    /// With the compactions that are still left.
    Compacted(Vec<Replacement>, VecDeque<Compaction>),
    /// It is `None` after a failure.
    Converted(Option<ConversionStep>),
}

struct Plan {
    compactions: VecDeque<Compaction>,
    live_bytes: u64,
    held_bytes: Vec<(VersionNumber, u64)>,
    old_format_users: Vec<VersionNumber>,
}

impl Cleaning {
    pub fn run(self) -> Cleaned {
        let Self { disk, segments, work } = self;
        let (mut copied, mut trouble) = (Copied::default(), None);
        let mut note = |error| trouble = Some(error);
        let outcome = match *work {
            Work::Survey(roots) => {
                roots.plan(*segments).map_err(note).map_or(Outcome::Failed, Outcome::Planned)
            }
            Work::Convert(step) => Outcome::Converted(step.run(&*disk, &segments).map_err(note).ok()),
            Work::Compact(mut compactions, read_bytes) => {
                let mut replacements = Vec::new();
                while let Some(mut compaction) = compactions.pop_front_if(|_| copied.read_bytes < read_bytes)
                {
                    // Rule `disk.space`. The log shares the disk, so no copy may fill it even for a moment.
                    if compaction
                        .bytes_to_begin()
                        .is_some_and(|bytes| free_bytes(&*disk).is_some_and(|free| bytes > free / 2))
                    {
                        if replacements.is_empty() {
                            continue;
                        }
                        compactions.push_front(compaction);
                        break;
                    }
                    match compaction.copy_more(&*disk, &segments, &mut copied) {
                        Ok(Some(replacement)) => replacements.push(replacement),
                        Ok(None) => compactions.push_front(compaction),
                        Err(error) => {
                            compaction.give_up(&*disk);
                            note(error.into());
                        }
                    }
                }
                Outcome::Compacted(replacements, compactions)
            }
        };
        Cleaned {
            outcome: Box::new(outcome),
            moved_bytes: copied.moved_bytes,
            free_bytes: free_bytes(&*disk),
            trouble,
        }
    }
}

impl Roots {
    fn plan(self, mut segments: Segments) -> Result<Plan, Error> {
        let heights = Vec::from_iter(self.versions.iter().map(Version::height));
        let in_memory = survey::places_in_memory(&self.versions);
        // Their nodes may have been saved meanwhile, in segments that have been begun since.
        if let Some(version) = self.versions.into_iter().next() {
            segments.take_appends(version.pin().segments().clone());
        }
        let segments = &segments;
        let mut survey = Survey::new(segments);
        let has_old = |places: &[Place]| places.iter().any(|place| place.has_old());
        let users = heights.iter().zip(&in_memory).chain([(&VersionNumber::MAX, &self.of_manifest)]);
        let old_format_users =
            users.filter(|(_, places)| has_old(places)).map(|(height, _)| *height).collect();
        let mut live_bytes = survey.add(self.of_manifest, self.is_manifest_indexed)?;
        let may_clean = |entry: &SegmentEntry| self.cleanable.contains(&entry.number);
        let is_old =
            |address| segments.position(address).is_none_or(|at| may_clean(&segments.list[at].entry));
        let drop_unreached = |survey: &Survey| {
            segments.index.retain(|address| survey.has_reached(address) || !is_old(address))
        };
        if self.is_manifest_indexed {
            drop_unreached(&survey);
        }
        let mut held_bytes = Vec::new();
        for (height, places) in heights.into_iter().zip(in_memory) {
            held_bytes.push((height, survey.add(places, height >= self.indexed_from)?));
        }
        if !self.is_manifest_indexed {
            drop_unreached(&survey);
        }
        live_bytes += survey.add(self.raised, self.is_manifest_indexed)?;

        let runs = compaction::choose(segments, &survey.live_bytes, self.space, may_clean);
        let is_chosen =
            Vec::from_iter((0..segments.list.len()).map(|at| runs.iter().any(|run| run.contains(&at))));
        let mut records = if runs.is_empty() { Vec::new() } else { survey.live_records(&is_chosen)? };
        let mut source = |at: usize| (segments.list[at].clone(), std::mem::take(&mut records[at]));
        let compactions = runs.into_iter().map(|run| Compaction::new(run.map(&mut source))).collect();
        Ok(Plan { compactions, live_bytes, held_bytes, old_format_users })
    }
}

impl Cleaned {
    /// How much it has copied from one segment to another.
    pub fn moved_bytes(&self) -> u64 {
        self.moved_bytes
    }

    /// Why it did not get done. The state is unharmed, but its disk is not freed while the cause lasts.
    pub fn trouble(&self) -> Option<&Error> {
        self.trouble.as_ref()
    }
}

impl State {
    /// The next step of cleaning, if one is due and none is out. Ask after each commit, checkpoint and step.
    ///
    /// It gives one for each version, and so spreads a round out, unless garbage comes faster than that removes it.
    pub fn next_cleaning(&mut self) -> Option<Cleaning> {
        let (store, newest) = (self.store.as_ref()?, self.newest.as_ref().map(Version::height));
        let is_its_turn = store.cleaner.last_round.is_none() || store.cleaner.stepped_at != newest;
        // Copies take room until a manifest lets their sources go.
        let awaits_manifest = store.writing && (self.needs_replaced_room() || self.is_short_of_room());
        let is_urgent = || self.space().excess_bytes() > 0 || self.is_short_of_room();
        self.next_step(!awaits_manifest && (is_its_turn || is_urgent()))
    }

    fn next_step(&mut self, may_clean: bool) -> Option<Cleaning> {
        let store = self.store.as_ref().filter(|it| !it.cleaner.is_out && !it.has_abandoned_part())?;
        let (has_surveyed, is_compacting) =
            (store.cleaner.last_round.is_some(), !store.cleaner.compactions.is_empty());
        self.health().ok()?;
        // A conversion goes first, at most once for each version, since a busy store on a tight disk is always being cleaned.
        let work = if has_surveyed && let Some(step) = self.next_conversion_step() {
            Work::Convert(step)
        } else if may_clean && is_compacting {
            // What a step writes must fit beside the next checkpoint, since its sources go only with that.
            let (space, cleaner) = (self.space(), &mut self.store.as_mut()?.cleaner);
            let hurry_bytes =
                (READ_PER_EXCESS * space.excess_bytes()).min(space.free_bytes.unwrap_or(u64::MAX) / 4);
            Work::Compact(std::mem::take(&mut cleaner.compactions), STEP_BYTES + hurry_bytes)
        } else if may_clean && self.is_round_due() {
            Work::Survey(self.roots()?)
        } else {
            return None;
        };
        let Store { disk, cleaner, .. } = self.store.as_mut()?;
        cleaner.is_out = true;
        if !matches!(work, Work::Convert(_)) {
            cleaner.stepped_at = self.newest.as_ref().map(Version::height);
        }
        Some(Cleaning {
            disk: disk.clone(),
            segments: Box::new(self.trie.segments.clone()),
            work: Box::new(work),
        })
    }

    fn roots(&mut self) -> Option<Roots> {
        self.collect();
        let space = self.space();
        let (heights, store) = (Vec::from_iter(self.versions().rev()), self.store.as_mut()?);
        let is_covered = |height: VersionNumber| store.covered_from.is_some_and(|first| height >= first);
        let held = heights.iter().filter(|it| !is_covered(**it)).flat_map(|it| self.table.get(*it));
        let mut tops = Vec::from_iter(held.chain(self.salvaged.clone()).map(|it| (it.height(), it.top())));
        let unnamed = self.partial_tries.tries.iter().map(|it| it.root).chain(store.uncovered_roots());
        tops.splice(..0, unnamed.map(|root| (VersionNumber::MAX, Some(root))));
        // These handles are in no table, so nobody finds a version for longer because of them.
        let handle = |(height, top)| {
            self.trie.hold(top);
            Version::new(&self.trie, self.mailbox.clone(), height, top)
        };
        let versions = tops.into_iter().map(handle).collect();

        let spilled = store.indexed_spill.map(|(version, _)| version);
        let (indexed_from, is_manifest_indexed) = (spilled.unwrap_or(store.floor), spilled.is_none());
        let (Store { manifest, repair, cleaner, .. }, segments) = (store, &self.trie.segments);
        let is_cleanable = |entry: &SegmentEntry| {
            let stream = Stream::of(entry.start);
            entry.end <= stream.start() + manifest.appended_bytes[stream as usize]
                && !segments.active.contains(&Some(entry.number))
                && repair.as_ref().is_none_or(|repair| entry.number >= repair.record.first_own_segment)
        };
        let cleanable =
            segments.list.iter().map(|it| it.entry).filter(is_cleanable).map(|it| it.number).collect();
        cleaner.surveyed_manifest = manifest.sequence;
        cleaner.surveyed_appended_bytes = manifest.appended_bytes.iter().sum();
        cleaner.surveyed_garbage_bytes_max = space.garbage_bytes_max();
        cleaner.forget_raised_up_to(heights.last().copied().unwrap_or(VersionNumber::MAX));
        let raised = cleaner.raised.iter().map(|(_, place)| *place).collect();
        Some(Roots {
            of_manifest: manifest.roots().collect(),
            versions,
            raised,
            indexed_from,
            is_manifest_indexed,
            cleanable,
            space,
        })
    }

    /// Takes in what a step has done.
    pub fn cleaned(&mut self, cleaned: Cleaned) {
        let (Some(store), segments) = (&mut self.store, &mut self.trie.segments) else { return };
        let (cleaner, is_survey) =
            (&mut store.cleaner, matches!(*cleaned.outcome, Outcome::Failed | Outcome::Planned(_)));
        (cleaner.is_out, store.free_bytes) = (false, cleaned.free_bytes);
        match *cleaned.outcome {
            // Another survey would fail too, so a damaged directory waits for the next scrub.
            Outcome::Failed => {
                let directories = segments.list.iter().flat_map(|segment| &segment.directory);
                directories.for_each(|it| it.is_damaged.store(false, Relaxed));
            }
            Outcome::Planned(Plan { compactions, live_bytes, held_bytes, old_format_users }) => {
                (cleaner.compactions, cleaner.live_bytes, cleaner.held_bytes) =
                    (compactions, live_bytes, held_bytes);
                cleaner.old_format_users = old_format_users;
                if cleaner.old_format_users.is_empty() && store.repair.is_none() {
                    probe!("checkpoint: the old format's segments are given up", !segments.old.is_empty());
                    cleaner
                        .replaced
                        .extend(segments.old.drain(..).map(|(entry, _)| (entry.number, entry.bytes)));
                }
            }
            Outcome::Compacted(replacements, compactions) => {
                let bytes_before = segments.bytes();
                for Replacement { old, new } in replacements {
                    probe!("checkpoint: segments are cleaned", new.is_some());
                    let replaced = segments.list.extract_if(.., |it| old.contains(&it.entry.number));
                    cleaner.replaced.extend(replaced.map(|it| (it.entry.number, it.entry.bytes)));
                    new.into_iter().for_each(|segment| segments.put(segment));
                }
                cleaner.compactions = compactions;
                if let Some((bytes, _)) = &mut cleaner.last_round {
                    *bytes = (*bytes + segments.bytes()).saturating_sub(bytes_before);
                }
            }
            Outcome::Converted(step) => {
                store.conversion.take(step, self.newest.as_ref().map_or(0, Version::height), &store.manifest)
            }
        }
        if is_survey {
            let sizes = (self.trie.segments.bytes(), self.estimated_live_bytes());
            self.store.iter_mut().for_each(|store| store.cleaner.last_round = Some(sizes));
            self.publish_old_disk_bytes();
        }
        self.trie.share_segments();
    }

    /// Does all cleaning that is due, on this thread, and removes the files that it has replaced. No checkpoint may be under way.
    pub fn clean(&mut self) -> Result<(), Error> {
        while let Some(step) = self.next_step(true) {
            let cleaned = step.run();
            self.cleaned(cleaned);
            if let Some(part) = self.release_files()? {
                _ = self.checkpointed(part.write()?)?;
            }
        }
        Ok(())
    }

    /// Lets the holders of old versions see what those cost. Call it after each survey, and when a checkpoint has passed more of them.
    pub(super) fn publish_old_disk_bytes(&self) {
        let Some(Store { cleaner, floor, manifest, .. }) = &self.store else { return };
        let spare_bytes = HELD_SPARE_BUDGETS.saturating_mul(self.trie.nodes.budget_bytes as u64);
        let space = self.space();
        let held_bytes = space.live_bytes - manifest.estimated_bytes();
        let room_bytes = if space.overflows() { 0 } else { space.spare_bytes().saturating_add(held_bytes) };
        let mut published = self.table.lock();
        published.old_disk_bytes =
            cleaner.held_bytes.iter().copied().filter(|(height, _)| height < floor).collect();
        published.old_disk_bytes_max =
            (room_bytes / 3).min(2 * cleaner.live_bytes + spare_bytes.min(HELD_SPARE_BYTES_MAX));
        published.room_bytes = space.free_bytes.and(Some(room_bytes));
    }

    pub(super) fn estimated_live_bytes(&self) -> u64 {
        let Some(Store { cleaner, manifest, .. }) = &self.store else { return 0 };
        let held = cleaner.held_bytes.iter().filter(|(height, _)| self.table.has(*height));
        manifest.estimated_bytes() + held.map(|(_, bytes)| bytes).sum::<u64>()
    }

    /// Whether a step is out, or will be as soon as no write is.
    pub(super) fn has_cleaning_to_do(&self) -> bool {
        let Some(Store { cleaner, .. }) = &self.store else { return false };
        cleaner.is_out || (self.health().is_ok() && (!cleaner.compactions.is_empty() || self.is_round_due()))
    }

    fn is_round_due(&self) -> bool {
        let Some(Store { cleaner, manifest, repair, .. }) = &self.store else { return false };
        let Some((bytes_then, live_then)) = cleaner.last_round else { return true };
        let (bytes, live) = (self.trie.segments.bytes(), self.estimated_live_bytes());
        let died_bytes = bytes.saturating_sub(bytes_then) + live_then.saturating_sub(live);
        let may_drop_old_format = self.has_old_format()
            && cleaner.surveyed_manifest != manifest.sequence
            && repair.is_none()
            && !manifest.roots().any(Place::has_old)
            && !cleaner.old_format_users.iter().any(|height| self.table.has(*height));
        let may_merge = || {
            died_bytes > live / MERGE_DIVISOR
                && Stream::BOTH.iter().any(|it| self.trie.segments.has_too_many(*it))
        };
        // On a short disk a round is also worth it for segments that the last could not clean yet, or for a lower limit.
        let space = self.space();
        let named_bytes =
            manifest.appended_bytes.iter().sum::<u64>().saturating_sub(cleaner.surveyed_appended_bytes);
        let lowered_bytes = cleaner.surveyed_garbage_bytes_max.saturating_sub(space.garbage_bytes_max());
        let gain_bytes =
            if space.is_short() { died_bytes.max(named_bytes) + lowered_bytes } else { died_bytes };
        let mut directories = self.trie.segments.list.iter().flat_map(|segment| &segment.directory);
        directories.any(|it| it.is_damaged.load(Relaxed))
            || may_drop_old_format
            || may_merge()
            || space.is_round_due(gain_bytes)
    }
}

impl Cleaner {
    /// No version before `oldest` is held any more.
    pub(super) fn forget_raised_up_to(&mut self, oldest: VersionNumber) {
        self.raised.retain(|(version, _)| *version > oldest);
    }
}

impl fmt::Debug for Cleaning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Cleaning")
    }
}

impl fmt::Debug for Cleaned {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Cleaned")
    }
}
