//! Packs: an index, then compressed frames that each end in a checksum.
//!
//! A pack's id is the hash of its index, which holds the hash of each page and of all frames. So the
//! recorded hash of a manifest authenticates every page. A frame's checksum only detects accidents:
//! anyone can compute it.

use std::cell::RefCell;
use std::io::Cursor;
use std::ops::Range;

use bytes::Bytes;
use roaring::RoaringBitmap;
use sandplane_testpoint::is_bug_planted;
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::{CCtx, DCtx};

use super::address::find_index;
use super::{
    FormatError, Hash, MAX_FRAME_BYTES, MAX_PACK_BYTES, VERSION, decode_record, encode_record,
    ensure, hash_bytes, truncate_hash,
};

const MAGIC: &[u8; 4] = b"SPPK";
const CHECKSUM_BYTES: usize = size_of::<Hash>();

// Creating a context executes CPUID, which traps in a virtual machine and takes longer than a small
// frame. A context keeps nothing from one frame to the next.
thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

fn compress_frame(plain: &[u8], level: i32) -> Vec<u8> {
    let mut frame = Vec::with_capacity(zstd::zstd_safe::compress_bound(plain.len()));
    // zstd clamps the level, so it fails only when it cannot allocate.
    COMPRESSOR
        .with_borrow_mut(|context| context.compress(&mut frame, plain, level))
        .expect("zstd compression");
    frame
}

/// Decompresses `frame` to the end of `output`. Returns whether that added `expected_bytes`.
fn append_frame(output: &mut Vec<u8>, frame: &[u8], expected_bytes: usize) -> bool {
    output.reserve(expected_bytes);
    let position = output.len() as u64;
    let mut cursor = Cursor::new(output);
    cursor.set_position(position);
    DECOMPRESSOR.with_borrow_mut(|context| context.decompress(&mut cursor, frame))
        == Ok(expected_bytes)
}

/// Which pages a pack holds, and in which frames. Pages are stored in address order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub(crate) page_bytes: u32,
    /// Number of pages in every frame but the last.
    pub(crate) pages_per_frame: u32,
    pub(crate) pages: RoaringBitmap,
    /// Stored length of each frame, checksum included.
    pub(crate) frame_lengths: Vec<u32>,
}

/// The start of a pack.
#[derive(Serialize, Deserialize)]
struct Index {
    layout: Layout,
    /// Hash of the compressed frames, which makes the id depend on every stored byte.
    frames_hash: Hash,
    page_hashes: Vec<Hash>,
}

/// Everything needed to locate and verify any page of a pack.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pack {
    pub(crate) id: Hash,
    pub(crate) index_length: u32,
    pub(crate) layout: Layout,
}

/// One range read of consecutive frames.
#[derive(Clone, Debug)]
pub(crate) struct FrameRead {
    pub(crate) byte_range: Range<u64>,
    first_frame: usize,
    /// The pages to extract. The first and the last frame hold at least one of them.
    pub(crate) pages: RoaringBitmap,
}

impl FrameRead {
    /// Extends a read of the first frame to the pack's index, which then needs no request of its own.
    pub(crate) fn include_adjacent_index(mut self) -> Self {
        if self.first_frame == 0 {
            self.byte_range.start = 0;
        }
        self
    }
}

/// Builds a pack from `contents`: the address, hash and data of each page, in address order.
pub(crate) fn encode_pack(
    contents: &[(u32, Hash, &[u8])],
    page_bytes: u32,
    pages_per_frame: u32,
    compression_level: i32,
) -> (Pack, Bytes) {
    let mut frames = Vec::new();
    let mut frames_hasher = blake3::Hasher::new();
    let mut plain = Vec::new();
    for pages in contents.chunks(pages_per_frame as usize) {
        plain.clear();
        pages.iter().for_each(|(_, _, data)| plain.extend_from_slice(data));
        let mut frame = compress_frame(&plain, compression_level);
        frame.shrink_to_fit();
        frames_hasher.update(&frame);
        frames.push(frame);
    }
    let mut pages: RoaringBitmap = contents.iter().map(|(address, ..)| address).collect();
    pages.optimize();
    let frame_lengths = frames.iter().map(|frame| (frame.len() + CHECKSUM_BYTES) as u32).collect();
    let index = Index {
        layout: Layout { page_bytes, pages_per_frame, pages, frame_lengths },
        frames_hash: truncate_hash(frames_hasher.finalize().as_bytes()),
        page_hashes: contents.iter().map(|(_, hash, _)| *hash).collect(),
    };
    let mut data = encode_record(MAGIC, VERSION, &index);
    let pack =
        Pack { id: hash_bytes(&data), index_length: data.len() as u32, layout: index.layout };
    data.reserve_exact(pack.length() as usize - data.len());
    for (frame_number, frame) in frames.into_iter().enumerate() {
        data.extend_from_slice(&frame);
        data.extend_from_slice(&pack.compute_checksum(frame_number, &frame));
    }
    (pack, data.into())
}

/// Decodes the index at the start of `data` into the pack's description and its page hashes.
pub(crate) fn decode_index(id: Hash, data: &[u8]) -> Result<(Pack, Vec<Hash>), FormatError> {
    decode_whole_index(id, data).map(|(pack, page_hashes, _)| (pack, page_hashes))
}

/// Like [`decode_index`], and also returns the hash of the frames.
fn decode_whole_index(id: Hash, data: &[u8]) -> Result<(Pack, Vec<Hash>, Hash), FormatError> {
    let (index, rest) = decode_record::<Index>(MAGIC, data)?;
    let index_length = data.len() - rest.len();
    ensure!(hash_bytes(&data[..index_length]) == id, "the index does not match the pack's id");
    let pack = Pack { id, index_length: index_length as u32, layout: index.layout };
    pack.validate()?;
    let (hash_count, page_count) = (index.page_hashes.len() as u64, pack.layout.pages.len());
    ensure!(hash_count == page_count, "the index has {hash_count} hashes for {page_count} pages");
    Ok((pack, index.page_hashes, index.frames_hash))
}

/// Returns the number of pages in `object`, without verifying it, or `None` if it is not a pack.
pub fn count_pack_pages(object: &[u8]) -> Option<u64> {
    // The layout is the first field of the index.
    Some(decode_record::<Layout>(MAGIC, object).ok()?.0.pages.len())
}

/// Returns the share of the pages of the pack `object` that its bytes in `range` hold, as a number
/// of pages, or `None` if it is not a pack. Nothing is verified.
pub fn measure_pack_range(object: &[u8], range: Range<usize>) -> Option<f64> {
    let (layout, _) = decode_record::<Layout>(MAGIC, object).ok()?;
    let frame_bytes: usize = layout.frame_lengths.iter().map(|&length| length as usize).sum();
    let frames_start = object.len().checked_sub(frame_bytes)?;
    let covered_bytes = range.end.saturating_sub(range.start.max(frames_start));
    Some(layout.pages.len() as f64 * covered_bytes as f64 / frame_bytes.max(1) as f64)
}

/// Verifies every byte of the complete pack `data`, and returns its description.
pub(crate) fn verify_pack(id: Hash, data: &[u8]) -> Result<Pack, FormatError> {
    let (pack, _, frames_hash) = decode_whole_index(id, data)?;
    let length = pack.length();
    ensure!(data.len() as u64 == length, "length is {}; expected {length}", data.len());
    let mut frames = &data[pack.index_length as usize..];
    let mut frames_hasher = blake3::Hasher::new();
    for frame_number in 0..pack.layout.frame_lengths.len() {
        let frame = pack.take_frame(frame_number, &mut frames)?;
        frames_hasher.update(pack.verify_frame(frame_number, frame)?);
    }
    ensure!(
        truncate_hash(frames_hasher.finalize().as_bytes()) == frames_hash
            || is_bug_planted("r15_skip_frame_checksum"),
        "the frames do not match their hash in the index"
    );
    Ok(pack)
}

impl Pack {
    /// Checks the conditions on which the other methods rely.
    pub(crate) fn validate(&self) -> Result<(), FormatError> {
        let Layout { page_bytes, pages_per_frame, ref pages, ref frame_lengths } = self.layout;
        let frame_bytes = u64::from(page_bytes) * u64::from(pages_per_frame);
        ensure!(
            (1..=MAX_FRAME_BYTES.into()).contains(&frame_bytes),
            "frame size is {frame_bytes}; expected 1 to {MAX_FRAME_BYTES}"
        );
        let pack_bytes = pages.len() * u64::from(page_bytes);
        ensure!(
            (1..=MAX_PACK_BYTES.into()).contains(&pack_bytes),
            "pack size is {pack_bytes}; expected 1 to {MAX_PACK_BYTES}"
        );
        let (frame_count, page_count) = (frame_lengths.len() as u64, pages.len());
        ensure!(
            frame_count == page_count.div_ceil(pages_per_frame.into()),
            "{frame_count} frames of {pages_per_frame} pages cannot hold {page_count} pages"
        );
        let max_length = zstd::zstd_safe::compress_bound(frame_bytes as usize) + CHECKSUM_BYTES;
        ensure!(
            frame_lengths.iter().all(|it| (CHECKSUM_BYTES..=max_length).contains(&(*it as usize))),
            "a frame length is outside {CHECKSUM_BYTES} to {max_length}"
        );
        ensure!(self.index_length > 0, "index_length is 0");
        Ok(())
    }

    /// Returns the length of the stored object.
    pub(crate) fn length(&self) -> u64 {
        self.sum_frame_lengths(0..self.layout.frame_lengths.len()) + u64::from(self.index_length)
    }

    fn sum_frame_lengths(&self, frames: Range<usize>) -> u64 {
        self.layout.frame_lengths[frames].iter().copied().map(u64::from).sum()
    }

    /// Plans the reads of `pages`, which the pack holds. Frames at most `max_gap_bytes` apart are
    /// read together.
    pub(crate) fn plan_reads(&self, pages: &RoaringBitmap, max_gap_bytes: u64) -> Vec<FrameRead> {
        let mut reads: Vec<FrameRead> = Vec::new();
        let (mut offset, mut offset_frame) = (u64::from(self.index_length), 0);
        for address in pages {
            let frame =
                find_index(&self.layout.pages, address) / self.layout.pages_per_frame as usize;
            offset += self.sum_frame_lengths(offset_frame..frame);
            offset_frame = frame;
            let end = offset + u64::from(self.layout.frame_lengths[frame]);
            match reads.last_mut() {
                Some(read) if offset <= read.byte_range.end + max_gap_bytes => {
                    read.byte_range.end = end;
                    read.pages.insert(address);
                }
                _ => {
                    let pages = RoaringBitmap::from([address]);
                    reads.push(FrameRead { byte_range: offset..end, first_frame: frame, pages });
                }
            }
        }
        reads
    }

    /// Verifies and decompresses the frames in `data` that hold `read.pages`, and returns those
    /// pages concatenated. Damage to the frames between them is irrelevant and ignored.
    /// `page_hashes` are those of the verified index.
    pub(crate) fn decode_frames(
        &self,
        read: &FrameRead,
        page_hashes: &[Hash],
        mut data: &[u8],
    ) -> Result<Bytes, FormatError> {
        if read.byte_range.start == 0 {
            data = data.get(self.index_length as usize..).unwrap_or_default();
        }
        let page_bytes = self.layout.page_bytes as usize;
        let pages_per_frame = self.layout.pages_per_frame as usize;
        let mut output = Vec::with_capacity(read.pages.len() as usize * page_bytes);
        let mut plain = Vec::new();
        let mut stored_pages = self.layout.pages.iter().skip(read.first_frame * pages_per_frame);
        let mut addresses = Vec::new();
        for frame_number in read.first_frame..self.layout.frame_lengths.len() {
            if output.len() == read.pages.len() as usize * page_bytes {
                break;
            }
            let frame = self.take_frame(frame_number, &mut data)?;
            addresses.clear();
            addresses.extend(stored_pages.by_ref().take(pages_per_frame));
            let needed_count = addresses.iter().filter(|it| read.pages.contains(**it)).count();
            if needed_count == 0 {
                continue;
            }
            let compressed = self.verify_frame(frame_number, frame)?;
            let (output_start, first_index) = (output.len(), frame_number * pages_per_frame);
            let is_whole = needed_count == addresses.len();
            plain.clear();
            let destination = if is_whole { &mut output } else { &mut plain };
            ensure!(
                append_frame(destination, compressed, addresses.len() * page_bytes),
                "frame {frame_number} does not decompress to {} pages",
                addresses.len()
            );
            for (address, page) in addresses.iter().zip(plain.chunks_exact(page_bytes)) {
                if read.pages.contains(*address) {
                    output.extend_from_slice(page);
                }
            }
            let hashes = addresses.iter().zip(&page_hashes[first_index..]);
            let needed_hashes = hashes.filter(|(address, _)| read.pages.contains(**address));
            let pages = output[output_start..].chunks_exact(page_bytes);
            for ((address, hash), page) in needed_hashes.zip(pages) {
                ensure!(
                    hash_bytes(page) == *hash || is_bug_planted("r15_skip_frame_checksum"),
                    "page {address} does not match its hash in the index"
                );
            }
        }
        Ok(output.into())
    }

    /// Returns the parts of `range` whose index or frames are damaged or missing in `data`, which begins
    /// where `range` does. `range` must not split the index or a frame.
    pub(crate) fn find_invalid_ranges(&self, range: Range<u64>, data: &[u8]) -> Vec<Range<u64>> {
        let (mut ranges, mut start) = (Vec::<Range<u64>>::new(), 0);
        let frames = self.layout.frame_lengths.iter().enumerate();
        let frames = frames.map(|(frame_number, length)| (Some(frame_number), *length));
        for (frame_number, length) in std::iter::once((None, self.index_length)).chain(frames) {
            let part = start..start + u64::from(length);
            start = part.end;
            if !range.contains(&part.start) {
                continue;
            }
            let bytes =
                data.get((part.start - range.start) as usize..(part.end - range.start) as usize);
            let is_valid = bytes.is_some_and(|bytes| match frame_number {
                Some(frame_number) => self.verify_frame(frame_number, bytes).is_ok(),
                None => hash_bytes(bytes) == self.id,
            });
            match ranges.last_mut() {
                _ if is_valid => {}
                Some(last) if last.end == part.start => last.end = part.end,
                _ => ranges.push(part),
            }
        }
        ranges
    }

    /// Removes frame `frame_number` from the start of `data`.
    fn take_frame<'a>(
        &self,
        frame_number: usize,
        data: &mut &'a [u8],
    ) -> Result<&'a [u8], FormatError> {
        data.split_off(..self.layout.frame_lengths[frame_number] as usize)
            .ok_or_else(|| FormatError(format!("frame {frame_number} is truncated")))
    }

    /// Returns the compressed part of `frame` if its checksum matches.
    fn verify_frame<'a>(
        &self,
        frame_number: usize,
        frame: &'a [u8],
    ) -> Result<&'a [u8], FormatError> {
        let (compressed, checksum) = frame.split_at(frame.len() - CHECKSUM_BYTES);
        ensure!(
            checksum == self.compute_checksum(frame_number, compressed)
                || is_bug_planted("r15_skip_frame_checksum"),
            "frame {frame_number} does not match its checksum"
        );
        Ok(compressed)
    }

    fn compute_checksum(&self, frame_number: usize, compressed: &[u8]) -> Hash {
        let mut key = [0; 32];
        key[..16].copy_from_slice(&self.id);
        key[16..24].copy_from_slice(&(frame_number as u64).to_le_bytes());
        truncate_hash(blake3::keyed_hash(&key, compressed).as_bytes())
    }
}
