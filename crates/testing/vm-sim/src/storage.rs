//! Sparse in-memory storage.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_page_store::{Area, LOST_PAGE, Storage};
use sandplane_vm::{Device, Geometry, PAGE_BYTES, PageSets};

use crate::Faults;

/// Smaller pages share a block, which limits the overhead of the index.
const MIN_BLOCK_BYTES: u64 = 256;
/// Pages that share a block are grouped so that the memory has at most this many blocks.
const MAX_MEMORY_BLOCK_COUNT: u64 = 128;

pub(crate) struct MemoryStorage {
    /// Blocks by index, for each area.
    areas: [BTreeMap<u64, Box<[u8]>>; Area::ALL.len()],
    page_bytes: u64,
    block_bytes: u64,
    faults: Arc<Mutex<Faults>>,
    /// Number of calls of [`Storage::record_change`].
    pub(crate) change_count: u64,
    /// Live pages that cannot be read until they are repaired. Their bytes stay, as their checksums.
    pub(crate) lost_pages: Mutex<PageSets>,
}

impl MemoryStorage {
    pub(crate) fn new(geometry: Geometry, faults: Arc<Mutex<Faults>>) -> Self {
        let page_bytes = u64::from(geometry.page_bytes);
        let block_bytes = match page_bytes {
            MIN_BLOCK_BYTES.. => page_bytes,
            _ => (geometry.size.memory_bytes / MAX_MEMORY_BLOCK_COUNT)
                .next_power_of_two()
                .clamp(MIN_BLOCK_BYTES, PAGE_BYTES.into()),
        };
        Self {
            areas: Default::default(),
            page_bytes,
            block_bytes,
            faults,
            change_count: 0,
            lost_pages: Mutex::default(),
        }
    }

    /// Hashes the live contents. A block of zeros hashes like a missing one.
    pub(crate) fn hash_contents(&self) -> [u8; 32] {
        let mut hasher = create_hasher();
        for device in Device::ALL {
            for (index, block) in &self.areas[Area::Live(device).index()] {
                hash_block(&mut hasher, device, *index, block);
            }
        }
        finish_hash(hasher)
    }

    /// Returns what `hash_contents` would after `missing` pages were copied from `reference`.
    pub(crate) fn hash_merged_contents(&self, missing: &PageSets, reference: &Self) -> [u8; 32] {
        let mut hasher = create_hasher();
        let mut block = vec![0; self.block_bytes as usize];
        for (device, missing) in Device::ALL.into_iter().zip(missing) {
            let area = Area::Live(device);
            let [own_blocks, reference_blocks] =
                [self, reference].map(|it| &it.areas[area.index()]);
            let indexes: BTreeSet<_> = own_blocks.keys().chain(reference_blocks.keys()).collect();
            for &index in indexes {
                let (start, end) = (index * self.block_bytes, (index + 1) * self.block_bytes);
                self.copy_bytes(area, start, &mut block);
                let pages = (start / self.page_bytes) as u32..end.div_ceil(self.page_bytes) as u32;
                let mut pages = missing.range(pages);
                while let Some(run) = pages.next_range() {
                    let offset = start.max(u64::from(*run.start()) * self.page_bytes);
                    let run_end = end.min((u64::from(*run.end()) + 1) * self.page_bytes);
                    let span = (offset - start) as usize..(run_end - start) as usize;
                    reference.copy_bytes(area, offset, &mut block[span]);
                }
                hash_block(&mut hasher, device, index, &block);
            }
        }
        finish_hash(hasher)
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

/// BLAKE3 is several times faster on large inputs than on single blocks.
type Hasher = BufWriter<blake3::Hasher>;

fn create_hasher() -> Hasher {
    BufWriter::with_capacity(64 << 10, blake3::Hasher::new())
}

fn finish_hash(hasher: Hasher) -> [u8; 32] {
    hasher.into_inner().expect("hashing cannot fail").finalize().into()
}

fn hash_block(hasher: &mut Hasher, device: Device, index: u64, block: &[u8]) {
    if block.iter().any(|&byte| byte != 0) {
        for part in [&[device as u8], &index.to_le_bytes()[..], block] {
            hasher.write_all(part).expect("hashing cannot fail");
        }
    }
}

impl Storage for MemoryStorage {
    fn read_at(&self, area: Area, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let end = (offset + buffer.len() as u64).div_ceil(self.page_bytes);
        let pages = (offset / self.page_bytes) as u32..end as u32;
        if let Area::Live(device) = area
            && self.lost_pages.lock()[device as usize].range_cardinality(pages) > 0
        {
            return Err(LOST_PAGE.into());
        }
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
        Ok(length)
    }

    fn clear(&mut self, area: Area) -> io::Result<()> {
        self.areas[area.index()].clear();
        Ok(())
    }

    fn record_change(&mut self) {
        self.change_count += 1;
    }

    fn repair_page(&mut self, device: Device, offset: u64, page: &[u8]) -> io::Result<bool> {
        let mut expected = vec![0; page.len()];
        self.copy_bytes(Area::Live(device), offset, &mut expected);
        if page == expected {
            self.lost_pages.get_mut()[device as usize].remove((offset / self.page_bytes) as u32);
        }
        Ok(page == expected)
    }
}
