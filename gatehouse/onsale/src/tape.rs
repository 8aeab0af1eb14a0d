//! A file of postcard values, one after another, written and read through a small buffer.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::marker::PhantomData;
use std::mem;
use std::path::PathBuf;
use std::sync::mpsc::{self, SyncSender};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

const BUFFER_BYTES: usize = 256 << 10;

/// Buffers that may wait for the disk: some seconds' worth at the launch rate.
const BUFFERS_QUEUED_MAX: usize = 256;

/// Writes from a thread of its own. The nodes may share the disk, and a stall there must not make events late.
pub struct Writer<T> {
    path: PathBuf,
    buffer: Vec<u8>,
    full: SyncSender<Vec<u8>>,
    scribe: JoinHandle<io::Result<()>>,
    values: PhantomData<fn(T)>,
}

impl<T: Serialize> Writer<T> {
    pub fn create(path: PathBuf) -> Result<Self> {
        let file = path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| File::create(&path));
        let mut file = file.with_context(|| format!("could not create {}", path.display()))?;
        let (full, buffers) = mpsc::sync_channel::<Vec<u8>>(BUFFERS_QUEUED_MAX);
        let scribe = thread::spawn(move || buffers.iter().try_for_each(|buffer| file.write_all(&buffer)));
        Ok(Self { path, buffer: Vec::new(), full, scribe, values: PhantomData })
    }

    pub fn push(&mut self, value: &T) -> Result<()> {
        self.buffer = postcard::to_extend(value, mem::take(&mut self.buffer))?;
        if self.buffer.len() >= BUFFER_BYTES {
            // This fails only after a write has, which `finish` reports.
            _ = self.full.send(mem::replace(&mut self.buffer, Vec::with_capacity(2 * BUFFER_BYTES)));
        }
        Ok(())
    }

    /// Without this, the last values are lost.
    pub fn finish(self) -> Result<()> {
        _ = self.full.send(self.buffer);
        drop(self.full);
        let written = self.scribe.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        written.with_context(|| format!("could not write {}", self.path.display()))
    }
}

pub struct Reader<T> {
    path: PathBuf,
    file: File,
    buffer: Vec<u8>,
    start: usize,
    values: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Reader<T> {
    pub fn open(path: PathBuf) -> Result<Self> {
        let file = File::open(&path).with_context(|| format!("could not open {}", path.display()))?;
        Ok(Self { path, file, buffer: Vec::new(), start: 0, values: PhantomData })
    }

    fn read(&mut self) -> Result<Option<T>> {
        loop {
            let error = match postcard::take_from_bytes(&self.buffer[self.start..]) {
                Ok((value, rest)) => {
                    self.start = self.buffer.len() - rest.len();
                    return Ok(Some(value));
                }
                Err(error) => error,
            };
            if error != postcard::Error::DeserializeUnexpectedEnd || !self.refill()? {
                return if self.buffer.is_empty() { Ok(None) } else { Err(error.into()) };
            }
        }
    }

    fn refill(&mut self) -> Result<bool> {
        self.buffer.drain(..mem::take(&mut self.start));
        Ok((&self.file).take(BUFFER_BYTES as u64).read_to_end(&mut self.buffer)? > 0)
    }
}

impl<T: DeserializeOwned> Iterator for Reader<T> {
    type Item = Result<T>;

    fn next(&mut self) -> Option<Result<T>> {
        self.read().with_context(|| format!("could not read {}", self.path.display())).transpose()
    }
}
