//! A file of postcard values, one after another, written and read through a small buffer.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::marker::PhantomData;
use std::mem;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

const BUFFER_BYTES: usize = 256 << 10;

pub struct Writer<T> {
    path: PathBuf,
    file: File,
    buffer: Vec<u8>,
    values: PhantomData<fn(T)>,
}

impl<T: Serialize> Writer<T> {
    pub fn create(path: PathBuf) -> Result<Self> {
        let file = path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| File::create(&path));
        let file = file.with_context(|| format!("could not create {}", path.display()))?;
        Ok(Self { path, file, buffer: Vec::new(), values: PhantomData })
    }

    pub fn push(&mut self, value: &T) -> Result<()> {
        self.buffer = postcard::to_extend(value, mem::take(&mut self.buffer))?;
        if self.buffer.len() >= BUFFER_BYTES { self.flush() } else { Ok(()) }
    }

    /// Values pushed since the last flush are lost when the writer is dropped.
    pub fn flush(&mut self) -> Result<()> {
        self.file
            .write_all(&self.buffer)
            .with_context(|| format!("could not write {}", self.path.display()))?;
        self.buffer.clear();
        Ok(())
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
