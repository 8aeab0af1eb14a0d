//! The bytes of one log file: a header, then frames. Integers are little-endian.
//!
//! ```text
//! header   "TESS-LOG" (8)  version (2)  writer (2)  checksum (4)
//! frame    marker (4)  checksum (16)  kind (1)  height (8)  length (4)  body
//! ```
//!
//! A frame's checksum also covers the segment's number and the frame's offset, so that a sector
//! written to the wrong place does not check.

use bytes::{Buf, Bytes};
use memchr::memmem;

pub(crate) const VERSION: u16 = 1;

const MAGIC: &[u8; 8] = b"TESS-LOG";
pub(crate) const HEADER_BYTES: usize = 16;

/// Starts every frame, so that reading can resume after damage.
const MARKER: [u8; 4] = [0xf7, 0x9c, 0xd3, 0x8e];

const RECORD: u8 = 1;
const SCRAMBLED_RECORD: u8 = 2;
const SEAL: u8 = 3;
const CLOSE: u8 = 4;

type Checksum = [u8; 16];

#[derive(PartialEq)]
pub(crate) enum Frame {
    Record {
        height: u64,
        body: Bytes,
    },
    /// Written once a sync has returned. Whatever is wrong before it, a power cut did not do it.
    Seal,
    /// No record follows, so a segment that lost its end can be told from a whole one.
    Close,
    /// Bytes that do not check. Never written, only found.
    Gap,
}

/// Lays out the frames that come next in a segment.
pub(crate) struct Encoder {
    pub(crate) segment: u64,
    /// Where in the file `bytes` belong.
    pub(crate) offset: u64,
    pub(crate) bytes: Vec<u8>,
}

impl Encoder {
    pub(crate) fn at(segment: u64, offset: u64) -> Self {
        Self { segment, offset, bytes: Vec::new() }
    }

    pub(crate) fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }

    /// Clients choose much of what is logged. Left as it is, a body holding the marker could pass
    /// for frames of the client's making once its own frame's start was lost.
    pub(crate) fn record(&mut self, height: u64, body: &[u8]) {
        self.frame(
            if memmem::find(body, &MARKER).is_some() { SCRAMBLED_RECORD } else { RECORD },
            height,
            body,
        );
    }

    pub(crate) fn seal(&mut self) {
        self.frame(SEAL, 0, &[]);
    }

    pub(crate) fn close(&mut self) {
        self.frame(CLOSE, 0, &[]);
    }

    /// Names the writer in the segment's header, if that is among these bytes.
    pub(crate) fn name_writer(&mut self, writer: u16) {
        if self.offset == 0 && !self.bytes.is_empty() {
            self.bytes[..HEADER_BYTES].copy_from_slice(&header(VERSION, writer));
        }
    }

    fn frame(&mut self, kind: u8, height: u64, body: &[u8]) {
        if self.end() == 0 {
            self.bytes.extend(header(VERSION, 0));
        }
        let checksum = checksum(self.segment, self.end(), kind, height, body);
        let length = body.len() as u32;
        for part in [&MARKER[..], &checksum, &[kind], &height.to_le_bytes(), &length.to_le_bytes(), body] {
            self.bytes.extend_from_slice(part);
        }
        if kind == SCRAMBLED_RECORD {
            let start = self.bytes.len() - body.len();
            scramble(&mut self.bytes[start..], &checksum);
        }
    }
}

/// The version that a segment states, if its header is whole.
pub(crate) fn version(bytes: &[u8]) -> Option<u16> {
    version_and_writer(bytes).map(|(version, _)| version)
}

pub(crate) fn version_and_writer(bytes: &[u8]) -> Option<(u16, u16)> {
    let mut fields = bytes.get(MAGIC.len()..)?;
    let (version, writer) = (fields.try_get_u16_le().ok()?, fields.try_get_u16_le().ok()?);
    bytes.starts_with(&header(version, writer)).then_some((version, writer))
}

/// Every frame that checks, and every gap between them, each with its offset.
pub(crate) fn decode(segment: u64, bytes: &Bytes) -> Vec<(usize, Frame)> {
    let mut frames = Vec::new();
    let mut offset = if version(bytes).is_some() { HEADER_BYTES } else { 0 };
    while offset < bytes.len() {
        let (frame, end) = frame_at(segment, offset, bytes).unwrap_or_else(|| {
            let next_marker = memmem::find(&bytes[offset + 1..], &MARKER);
            (Frame::Gap, next_marker.map_or(bytes.len(), |skipped| offset + 1 + skipped))
        });
        frames.push((offset, frame));
        offset = end;
    }
    frames
}

/// The frame at `offset` and where it ends.
fn frame_at(segment: u64, offset: usize, bytes: &Bytes) -> Option<(Frame, usize)> {
    let (stated, mut rest) = bytes[offset..].strip_prefix(&MARKER)?.split_first_chunk()?;
    let (kind, height) = (rest.try_get_u8().ok()?, rest.try_get_u64_le().ok()?);
    let length = rest.try_get_u32_le().ok()? as usize;
    let (body, after) = rest.split_at_checked(length)?;

    let mut body = bytes.slice_ref(body);
    if kind == SCRAMBLED_RECORD {
        let mut plain = body.to_vec();
        scramble(&mut plain, stated);
        body = plain.into();
    }
    if checksum(segment, offset as u64, kind, height, &body) != *stated {
        return None;
    }
    let frame = match kind {
        RECORD | SCRAMBLED_RECORD => Frame::Record { height, body },
        SEAL => Frame::Seal,
        CLOSE => Frame::Close,
        _ => return None,
    };
    Some((frame, bytes.len() - after.len()))
}

fn header(version: u16, writer: u16) -> Vec<u8> {
    let stated = [&MAGIC[..], &version.to_le_bytes(), &writer.to_le_bytes()].concat();
    [&stated, &blake3::hash(&stated).as_bytes()[..4]].concat()
}

fn checksum(segment: u64, offset: u64, kind: u8, height: u64, body: &[u8]) -> Checksum {
    // As a key, the fields leave the body aligned for BLAKE3's widest path.
    let mut key = [0; 32];
    for (slot, field) in key.chunks_mut(8).zip([segment, offset, kind.into(), height]) {
        slot.copy_from_slice(&field.to_le_bytes());
    }
    let hash = blake3::keyed_hash(&key, body);
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// Its own inverse. The mask follows from the body's checksum, so no body can be made to suit it.
fn scramble(body: &mut [u8], checksum: &Checksum) {
    let mut stream = blake3::Hasher::new().update(checksum).finalize_xof();
    let mut mask = [0; 4096];
    for chunk in body.chunks_mut(mask.len()) {
        stream.fill(&mut mask[..chunk.len()]);
        chunk.iter_mut().zip(&mask).for_each(|(byte, mask)| *byte ^= mask);
    }
}
