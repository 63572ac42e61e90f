//! The contents of one file, as the page cache and as the device hold them.

use std::collections::VecDeque;

use bytes::Bytes;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// The unit that a device writes atomically.
const SECTOR_BYTES: usize = 512;

pub(crate) enum Change {
    Write { offset: usize, data: Bytes },
    SetLength(usize),
}

impl Change {
    fn apply(&self, contents: &mut Vec<u8>) {
        match self {
            Self::Write { offset, data } => write_bytes(contents, *offset, data),
            Self::SetLength(length) => contents.resize(*length, 0),
        }
    }
}

fn write_bytes(contents: &mut Vec<u8>, offset: usize, data: &[u8]) {
    if !data.is_empty() {
        let end = offset + data.len();
        contents.resize(contents.len().max(end), 0);
        contents[offset..end].copy_from_slice(data);
    }
}

#[derive(Default)]
pub(crate) struct Inode {
    /// What reads return.
    pub(crate) cached: Vec<u8>,
    pub(crate) durable: Vec<u8>,
    /// The simulation's time at the last change.
    pub(crate) modified_nanos: u64,
    /// Changes since `durable`, each with an ascending id.
    unsynced: VecDeque<(u64, Change)>,
}

impl Inode {
    pub(crate) fn from_durable(contents: Vec<u8>) -> Self {
        Self { cached: contents.clone(), durable: contents, ..Self::default() }
    }

    pub(crate) fn apply_change(&mut self, id: u64, change: Change) {
        change.apply(&mut self.cached);
        self.unsynced.push_back((id, change));
    }

    /// Makes the changes with ids below `end_id` durable.
    pub(crate) fn sync_before(&mut self, end_id: u64) {
        while let Some((_, change)) = self.unsynced.pop_front_if(|(id, _)| *id < end_id) {
            change.apply(&mut self.durable);
        }
    }

    /// Damages the unsynced changes, and forgets the page cache.
    pub(crate) fn lose_power(&mut self, rng: &mut ChaCha8Rng) {
        self.fail_sync(rng);
        self.cached.clone_from(&self.durable);
    }

    /// Independently drops, keeps or tears each unsynced change. As on Linux, they all stay readable,
    /// and no later sync writes them.
    pub(crate) fn fail_sync(&mut self, rng: &mut ChaCha8Rng) {
        for (_, change) in self.unsynced.drain(..) {
            match (rng.random_range(0..4), &change) {
                (0, _) => change.apply(&mut self.durable),
                (1, Change::Write { offset, data }) => {
                    let prefix_length = rng.random_range(0..=data.len());
                    write_bytes(&mut self.durable, *offset, &data[..prefix_length]);
                }
                (2, Change::Write { offset, data }) => {
                    write_random_sectors(&mut self.durable, *offset, data, rng);
                }
                _ => {}
            }
        }
    }
}

/// Extends `contents` to cover `data`, and writes about half of the sectors.
fn write_random_sectors(contents: &mut Vec<u8>, offset: usize, data: &[u8], rng: &mut ChaCha8Rng) {
    contents.resize(contents.len().max(offset + data.len()), 0);
    let mut start = 0;
    while start < data.len() {
        let end = data.len().min(start + SECTOR_BYTES - (offset + start) % SECTOR_BYTES);
        if rng.random() {
            write_bytes(contents, offset + start, &data[start..end]);
        }
        start = end;
    }
}
