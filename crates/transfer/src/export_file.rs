//! The file that `tess export` writes and `tess import` reads. `docs/build/export.md` has its format.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tempfile::NamedTempFile;
use tess_crypto::Hash;
use tess_protocol::import::{Departure, INSTALMENT_PARTS_MAX, Lineage, Part, Phase};
use tess_protocol::{
    Height, LastIncarnations, NetworkId, SubnetId, TenantId, Time, TimeGaps, decode, encode,
};

const MAGIC: &[u8] = b"tess export\n";
const FORMAT: u16 = 5;
const FIRST_FORMAT_WITH_LINEAGES: u16 = 2;
const FIRST_FORMAT_WITH_GAPS: u16 = 3;
const FIRST_FORMAT_WITH_NONCES: u16 = 4;
const FIRST_FORMAT_WITH_LEFT_OUT: u16 = 5;
const START_BYTES: usize = MAGIC.len() + size_of_val(&FORMAT);
/// The index's offset, and the hash of all before it.
const END_BYTES: u64 = 8 + 32;
/// A frame becomes one call, and is closed once it has this size.
const FRAME_BYTES: usize = 128 << 10;
/// A sync begins whenever so much more has been written, so that the last one has little to do.
const SYNC_EVERY_BYTES: u64 = 8 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Index {
    pub(crate) network: NetworkId,
    pub(crate) tenant: TenantId,
    /// Whether no work was under way, so that the subnets' parts fit together and lack nothing.
    pub(crate) is_settled: bool,
    pub(crate) subnets: Vec<Contents>,
    /// The subnets that were down, and that the exporter took to have no cell. The file has them last.
    #[borsh(skip)]
    pub(crate) left_out: Vec<SubnetId>,
}

/// What the file has of one subnet.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Contents {
    pub(crate) subnet: SubnetId,
    pub(crate) height: Height,
    pub(crate) time: Time,
    pub(crate) cells: u32,
    pub(crate) rows: u64,
    /// What the tenant stored there, with the guests' nonces that did not count. That is at least what its import will store.
    pub(crate) storage_bytes: u64,
    /// The sum of its parts' hashes, which does not depend on their order.
    pub(crate) digest: u128,
    pub(crate) modules: Vec<Span>,
    pub(crate) frames: Vec<Frame>,
    /// The networks before the one that was exported. The file has all subnets' after the index.
    #[borsh(skip)]
    pub(crate) lineage: Lineage,
    /// Those of the exported chain. They are beside the lineage.
    #[borsh(skip)]
    pub(crate) gaps: TimeGaps,
    /// Those of the exported chain too. The file has all subnets' after the lineages.
    #[borsh(skip)]
    pub(crate) incarnations: LastIncarnations,
    /// How many earlier lists each family has that lives here. Only an export that is under way knows.
    #[borsh(skip)]
    pub(crate) earlier_lists: BTreeMap<String, usize>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Span {
    offset: u64,
    bytes: u32,
}

/// Some parts of one phase, one after another.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Frame {
    pub(crate) phase: Phase,
    pub(crate) parts: u32,
    span: Span,
}

impl Contents {
    /// The parts must be in the order of their phases. Without a writer they are only counted.
    pub(crate) fn add(&mut self, parts: &[Part], mut writer: Option<&mut Writer>) -> Result<()> {
        let (mut frame, mut count) = (Vec::new(), 0);
        for (index, part) in parts.iter().enumerate() {
            let (start, phase) = (frame.len(), part.phase());
            self.rows += u64::from(matches!(part, Part::Row { .. }));
            part.serialize(&mut frame)?;
            let hash = decode::<[u128; 2]>(&Hash::of(&frame[start..]).0)?[0];
            (self.digest, count) = (self.digest.wrapping_add(hash), count + 1);
            if frame.len() >= FRAME_BYTES
                || count == INSTALMENT_PARTS_MAX
                || parts.get(index + 1).map(Part::phase) != Some(phase)
            {
                if let Some(writer) = &mut writer {
                    self.frames.push(Frame { phase, parts: count as u32, span: writer.append(&frame)? });
                }
                frame.clear();
                count = 0;
            }
        }
        Ok(())
    }

    /// Whether the tenant has nothing on the subnet but perhaps a pass policy.
    pub(crate) fn is_empty(&self) -> bool {
        self.modules.is_empty() && matches!(self.frames[..], [Frame { parts: 1, .. }])
    }
}

/// The file appears only once it is whole.
pub(crate) struct Writer {
    file: BufWriter<NamedTempFile>,
    hasher: blake3::Hasher,
    syncing: Option<JoinHandle<io::Result<()>>>,
}

impl Writer {
    pub(crate) fn beside(path: &Path) -> Result<Self> {
        let draft = NamedTempFile::new_in(path.with_file_name("."))
            .with_context(|| format!("cannot write {}", path.display()))?;
        let mut writer = Self { file: BufWriter::new(draft), hasher: blake3::Hasher::new(), syncing: None };
        writer.append(&[MAGIC, &encode(&FORMAT)].concat())?;
        Ok(writer)
    }

    pub(crate) fn append(&mut self, bytes: &[u8]) -> Result<Span> {
        let span = Span { offset: self.hasher.count(), bytes: bytes.len().try_into()? };
        self.hasher.update(bytes);
        self.file.write_all(bytes).context("cannot write the export")?;
        if span.offset / SYNC_EVERY_BYTES < self.hasher.count() / SYNC_EVERY_BYTES
            && self.syncing.as_ref().is_none_or(JoinHandle::is_finished)
        {
            self.end_sync()?;
            let file = self.file.get_ref().as_file().try_clone()?;
            // Without a thread to spare, a later sync has more to do.
            self.syncing = thread::Builder::new().spawn(move || file.sync_data()).ok();
        }
        Ok(span)
    }

    /// The kernel reports a failed write to only one sync, so none of their results may be dropped.
    fn end_sync(&mut self) -> Result<()> {
        let synced = self.syncing.take().map_or(Ok(()), |it| it.join().expect("a sync does not panic"));
        synced.context("cannot write the export")
    }

    /// Returns the file's size.
    pub(crate) fn finish(mut self, index: &Index, path: &Path) -> Result<u64> {
        let pasts = Vec::from_iter(index.subnets.iter().map(|it| (encode(&it.lineage), &it.gaps)));
        let incarnations = Vec::from_iter(index.subnets.iter().map(|it| &it.incarnations));
        let Span { offset, .. } = self.append(&encode(&(index, pasts, incarnations, &index.left_out)))?;
        self.append(&encode(&offset))?;
        self.append(self.hasher.clone().finalize().as_bytes())?;
        self.end_sync()?;
        let save = || {
            let draft = self.file.into_inner()?;
            draft.as_file().sync_all()?;
            draft.persist_noclobber(path)?;
            anyhow::Ok(File::open(path.with_file_name("."))?.sync_all()?)
        };
        save().with_context(|| format!("cannot write {}", path.display()))?;
        Ok(self.hasher.count())
    }
}

/// A file whose every byte has been checked.
pub struct Export {
    file: File,
    format: u16,
    pub(crate) hash: Hash,
    pub(crate) index: Index,
}

impl Export {
    pub fn open(path: &Path) -> Result<Self> {
        let open = || {
            let (file, mut start, mut end) = (File::open(path)?, [0; START_BYTES], [0; END_BYTES as usize]);
            let bytes = file.metadata()?.len();
            let is_export =
                bytes >= END_BYTES && file.read_exact_at(&mut start, 0).is_ok() && start.starts_with(MAGIC);
            ensure!(is_export, "it was not written by `tess export`");
            let format: u16 = decode(&start[MAGIC.len()..])?;
            ensure!(format <= FORMAT, "it has format {format}, which needs a later tess");

            file.read_exact_at(&mut end, bytes - END_BYTES)?;
            let (offset, hash): (u64, Hash) = decode(&end)?;
            let hashed = BufReader::with_capacity(1 << 20, &file).take(bytes - size_of_val(&hash) as u64);
            ensure!(
                blake3::Hasher::new().update_reader(hashed)?.finalize() == hash.0,
                "it is damaged or cut short"
            );
            let span = Span { offset, bytes: (bytes - END_BYTES).saturating_sub(offset).try_into()? };
            Ok(Self { index: Index::decode(format, &read(&file, span)?)?, file, format, hash })
        };
        open().with_context(|| format!("nothing was changed: cannot read {}", path.display()))
    }

    /// How many frames an import sends, which is the measure of its progress.
    pub fn frames(&self) -> u64 {
        self.index.subnets.iter().map(|it| it.frames.len() as u64).sum()
    }

    pub(crate) fn has_lineages(&self) -> bool {
        self.format >= FIRST_FORMAT_WITH_LINEAGES
    }

    /// The lineage of the cells that are imported from these contents. `origin` is the owner's word, for a file without lineages.
    pub(crate) fn lineage_after(&self, contents: &Contents, origin: Option<NetworkId>) -> Lineage {
        let Contents { lineage, height, time, gaps, .. } = contents;
        let (network, mut gaps) = (self.index.network, gaps.clone());
        gaps.push(*time, Time(u64::MAX));
        let first =
            origin.filter(|it| *it != network).map(|network| Departure { network, ..Departure::default() });
        let has_nonces = self.format >= FIRST_FORMAT_WITH_NONCES;
        let last = Departure {
            network,
            height: *height,
            gaps,
            has_nonces,
            incarnations: contents.incarnations.clone(),
        };
        Lineage([first.as_slice(), &lineage.0, &[last]].concat())
    }

    pub(crate) fn module(&self, span: Span) -> Result<Vec<u8>> {
        read(&self.file, span)
    }

    pub(crate) fn parts_of(&self, contents: &Contents, phase: Phase) -> Result<Vec<Part>> {
        let frames = contents.frames.iter().filter(|it| it.phase == phase);
        Ok(frames.map(|frame| self.parts(frame)).collect::<Result<Vec<_>>>()?.concat())
    }

    pub(crate) fn parts(&self, frame: &Frame) -> Result<Vec<Part>> {
        Ok(decode(&[encode(&frame.parts), read(&self.file, frame.span)?].concat())?)
    }
}

fn read(file: &File, Span { offset, bytes }: Span) -> Result<Vec<u8>> {
    let mut found = vec![0; bytes as usize];
    file.read_exact_at(&mut found, offset)?;
    Ok(found)
}

/// How much an export holds.
pub struct Summary {
    pub cells: u64,
    pub rows: u64,
    pub digest: String,
    /// Whether no work was under way.
    pub is_settled: bool,
}

impl Index {
    pub(crate) fn summary(&self) -> Summary {
        let (cells, rows) = self.size();
        Summary { cells, rows, digest: self.digest(), is_settled: self.is_settled }
    }

    fn decode(format: u16, mut bytes: &[u8]) -> Result<Self> {
        let mut index = Self::deserialize(&mut bytes)?;
        if format >= FIRST_FORMAT_WITH_GAPS {
            for (contents, (lineage, gaps)) in
                index.subnets.iter_mut().zip(Vec::<(Vec<u8>, _)>::deserialize(&mut bytes)?)
            {
                (contents.lineage, contents.gaps) = (decode(&lineage)?, gaps);
            }
            if format >= FIRST_FORMAT_WITH_NONCES {
                index
                    .subnets
                    .iter_mut()
                    .zip(Vec::deserialize(&mut bytes)?)
                    .for_each(|(it, last)| it.incarnations = last);
            }
            if format >= FIRST_FORMAT_WITH_LEFT_OUT {
                index.left_out = decode(bytes)?;
            }
        } else if format >= FIRST_FORMAT_WITH_LINEAGES {
            for (contents, departures) in index.subnets.iter_mut().zip(decode::<Vec<Vec<Departure>>>(bytes)?)
            {
                contents.lineage = Lineage(departures);
            }
        }
        Ok(index)
    }

    /// It is the same for two exports of the same contents, from any network. A subnet without cells does not count, since an
    /// import gives the families to every subnet that has the tenant.
    fn digest(&self) -> String {
        let digests =
            Vec::from_iter(self.subnets.iter().filter(|it| it.cells > 0).map(|it| (it.subnet, it.digest)));
        Hash::of(&encode(&digests)).to_string()[..16].into()
    }

    /// How many cells and rows it has.
    fn size(&self) -> (u64, u64) {
        self.subnets.iter().fold((0, 0), |(cells, rows), it| (cells + u64::from(it.cells), rows + it.rows))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lineages_of_version_14_are_read_from_an_export_and_from_a_row() {
        let (network, height) = (NetworkId([7; 8]), Height(9));
        let (old, subnets) = (vec![(network, height)], vec![Contents::default(), Contents::default()]);
        let index = Index { network, tenant: TenantId(1), is_settled: true, subnets, left_out: Vec::new() };

        let read = Index::decode(2, &encode(&(index, vec![&old, &old]))).unwrap();

        let lineage = Lineage(vec![Departure { network, height, ..Departure::default() }]);
        assert_eq!(Vec::from_iter(read.subnets.iter().map(|it| &it.lineage)), [&lineage; 2]);
        assert_eq!(decode::<Lineage>(&encode(&old)).unwrap(), lineage);
    }

    /// Bug 4246. An older `tess` must refuse a file before its import meets a part that it cannot read.
    #[test]
    fn a_new_kind_of_part_needs_a_new_format() {
        let is_a_kind = |tag: &u8| Part::deserialize(&mut &[&[*tag], &[0; 200][..]].concat()[..]).is_ok();
        assert_eq!(((0..u8::MAX).rfind(is_a_kind), FORMAT), (Some(10), 5));
    }

    #[test]
    fn a_lineage_of_version_15_keeps_its_gaps_and_has_no_nonces() {
        let (network, height, mut gaps) = (NetworkId([7; 8]), Height(9), TimeGaps::default());
        gaps.push(Time(0), Time(5));

        let mut read: Lineage = decode(&encode(&(vec![(network, height)], vec![&gaps]))).unwrap();

        assert_eq!(read.0, [Departure { network, height, gaps, ..Departure::default() }]);
        read.0[0].has_nonces = true;
        assert_eq!(decode::<Lineage>(&encode(&read)).unwrap(), read);
    }
}
