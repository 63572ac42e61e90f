//! Sparse in-memory storage.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_guest::{Area, Storage};
use sandplane_vm::Device;

use crate::Faults;

/// Smaller pages share a block, which limits the overhead of the index.
const MIN_BLOCK_BYTES: u32 = 256;

pub(crate) struct MemoryStorage {
    /// Blocks by index, for each area.
    areas: [BTreeMap<u64, Box<[u8]>>; Area::ALL.len()],
    block_bytes: u64,
    faults: Arc<Mutex<Faults>>,
    /// Number of changes of the live areas.
    pub(crate) change_count: u64,
}

impl MemoryStorage {
    pub(crate) fn new(page_bytes: u32, faults: Arc<Mutex<Faults>>) -> Self {
        let block_bytes = page_bytes.max(MIN_BLOCK_BYTES).into();
        Self { areas: Default::default(), block_bytes, faults, change_count: 0 }
    }

    /// Hashes the live contents. A block of zeros hashes like a missing one.
    pub(crate) fn hash_contents(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        for device in Device::ALL {
            for (index, block) in &self.areas[Area::Live(device).index()] {
                if block.iter().any(|&byte| byte != 0) {
                    hasher.update(&[device as u8]).update(&index.to_le_bytes()).update(block);
                }
            }
        }
        hasher.finalize().into()
    }

    pub(crate) fn copy_bytes(&self, area: Area, offset: u64, buffer: &mut [u8]) {
        buffer.fill(0);
        let end = offset + buffer.len() as u64;
        let indexes = offset / self.block_bytes..end.div_ceil(self.block_bytes);
        for (index, block) in self.areas[area.index()].range(indexes) {
            let block_offset = index * self.block_bytes;
            let start = block_offset.max(offset);
            let length = ((block_offset + self.block_bytes).min(end) - start) as usize;
            buffer[(start - offset) as usize..][..length]
                .copy_from_slice(&block[(start - block_offset) as usize..][..length]);
        }
    }
}

impl Storage for MemoryStorage {
    fn read_at(&self, area: Area, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.copy_bytes(area, offset, buffer);
        Ok(())
    }

    fn write_at(&mut self, area: Area, offset: u64, data: &[u8]) -> io::Result<usize> {
        let block = match self.areas[area.index()].entry(offset / self.block_bytes) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(_) if self.faults.lock().is_disk_full => {
                return Err(io::ErrorKind::StorageFull.into());
            }
            Entry::Vacant(entry) => entry.insert(vec![0; self.block_bytes as usize].into()),
        };
        let destination = &mut block[(offset % self.block_bytes) as usize..];
        let length = destination.len().min(data.len());
        destination[..length].copy_from_slice(&data[..length]);
        self.change_count += u64::from(matches!(area, Area::Live(_)));
        Ok(length)
    }

    fn clear(&mut self, area: Area) -> io::Result<()> {
        self.areas[area.index()].clear();
        self.change_count += u64::from(matches!(area, Area::Live(_)));
        Ok(())
    }
}
