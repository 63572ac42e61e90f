//! Generated data, and a compact model of a sandbox's contents.
//!
//! Every byte that a load writes is a pure function of a [`Fill`] and the byte's address, so the
//! model stores only which fill each range holds.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::ops::Range;

use sandplane_protocol::guest::ByteRange;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const WORD_BYTES: usize = 8;
/// Addresses put both devices in one space: the device in the high bits, then the offset.
const DEVICE_SHIFT: u32 = 48;
/// A structured word is one of this many words of its page, and in half of the cases its two lowest
/// bits are random. That gives zstd a short match and a literal for nearly every word, so it
/// decompresses these pages as slowly as those of a Linux guest.
const DICTIONARY_WORD_COUNT: usize = 16;
/// The compressed size of a 4 KiB page of structured words as a share of its size, measured with
/// zstd level 1 on 64 KiB frames.
pub(crate) const STRUCTURED_COMPRESSED_SHARE: f64 = 0.227;
const HASH_BUFFER_BYTES: u64 = 64 << 10;

/// Combines two numbers into a pseudo-random one with the SplitMix64 finalizer.
pub(crate) fn mix(key: u64, index: u64) -> u64 {
    let mut value = key.wrapping_add(index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn append_words(output: &mut Vec<u8>, indexes: Range<u64>, generate_word: impl Fn(u64) -> u64) {
    output.extend(indexes.flat_map(|index| generate_word(index).to_le_bytes()));
}

fn to_addresses(range: ByteRange) -> Range<u64> {
    let start = ((range.device as u64) << DEVICE_SHIFT) + range.offset;
    start..start + range.length
}

/// How well generated data compresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entropy {
    /// Page size in 8-byte words.
    pub page_words: NonZeroU16,
    /// Share of the pages that are entirely random, in 255ths.
    pub random_pages: u8,
    /// Share of each other page that is random, in 255ths.
    pub random_words: u8,
    /// Share of such a page that follows with structured words, in 255ths. The remainder repeats
    /// one word.
    #[serde(default)]
    pub structured_words: u8,
}

impl Entropy {
    /// Incompressible data.
    pub const MAX: Self = Self {
        page_words: NonZeroU16::MAX,
        random_pages: u8::MAX,
        random_words: u8::MAX,
        structured_words: 0,
    };
}

/// One version of the data, defined at every address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fill {
    /// Derived from the seed, the session and the version. 0 means all zeros.
    pub key: u64,
    /// How well the data compresses.
    pub entropy: Entropy,
}

impl Fill {
    const ZERO: Self = Self { key: 0, entropy: Entropy::MAX };

    /// Appends the bytes at `addresses` to `output`.
    fn append(self, addresses: Range<u64>, output: &mut Vec<u8>) {
        let start = output.len();
        let length = (addresses.end - addresses.start) as usize;
        if self.key == 0 {
            return output.resize(start + length, 0);
        }
        let page_words = u64::from(self.entropy.page_words.get());
        let [prefix_words, structured_words] =
            [self.entropy.random_words, self.entropy.structured_words]
                .map(|share| (page_words * u64::from(share)).div_ceil(255));
        let end_word = addresses.end.div_ceil(WORD_BYTES as u64);
        let mut word = addresses.start / WORD_BYTES as u64;
        output.reserve(length + 2 * WORD_BYTES);
        while word < end_word {
            let page_start = word - word % page_words;
            let page_hash = mix(!self.key, page_start);
            let is_random = page_hash % 255 < u64::from(self.entropy.random_pages);
            let random_end = page_start + if is_random { page_words } else { prefix_words };
            let page_end = end_word.min(page_start + page_words);
            let [random_end, structured_end] =
                [random_end, random_end + structured_words].map(|end| end.clamp(word, page_end));
            append_words(output, word..random_end, |index| mix(self.key, index));
            if random_end < structured_end {
                let dictionary: [u64; DICTIONARY_WORD_COUNT] =
                    std::array::from_fn(|index| mix(page_hash, index as u64));
                append_words(output, random_end..structured_end, |index| {
                    let bits = mix(self.key, index);
                    let low_bits = (bits >> 8) & 3 & (bits as i64 >> 63) as u64;
                    dictionary[bits as usize % DICTIONARY_WORD_COUNT] ^ low_bits
                });
            }
            append_words(output, structured_end..page_end, |_| page_hash);
            word = page_end;
        }
        output.drain(start..start + addresses.start as usize % WORD_BYTES);
        output.truncate(start + length);
    }
}

/// A range that holds one version of the data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Extent {
    /// The bytes that are covered.
    pub range: ByteRange,
    /// Their contents.
    pub fill: Fill,
}

impl Extent {
    /// Generates the extent's bytes.
    pub fn generate_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.fill.append(to_addresses(self.range), &mut bytes);
        bytes
    }
}

/// An [`Extent`] in the single address space of an [`Image`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    addresses: Range<u64>,
    fill: Fill,
}

impl From<Extent> for Segment {
    fn from(extent: Extent) -> Self {
        Self { addresses: to_addresses(extent.range), fill: extent.fill }
    }
}

/// The contents of a sandbox's memory and disk. Bytes that were never written are zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Image {
    /// Disjoint non-zero segments: start address to end address and fill.
    segments: BTreeMap<u64, (u64, Fill)>,
}

impl Image {
    /// Creates an image by writing `extents` in order.
    pub fn from_extents(extents: &[Extent]) -> Self {
        let mut image = Self::default();
        extents.iter().for_each(|extent| image.write(&Segment::from(*extent)));
        image
    }

    /// Appends the bytes of `range` to `output`.
    pub fn read(&self, range: ByteRange, output: &mut Vec<u8>) {
        self.append(to_addresses(range), output);
    }

    /// Returns what the guest's `POST digest` answers for these contents.
    pub fn compute_digest(&self, nonce: &str, ranges: &[ByteRange]) -> String {
        let mut hasher = Sha256::new_with_prefix(nonce);
        let mut buffer = Vec::new();
        for addresses in ranges.iter().copied().map(to_addresses) {
            for start in addresses.clone().step_by(HASH_BUFFER_BYTES as usize) {
                buffer.clear();
                self.append(start..addresses.end.min(start + HASH_BUFFER_BYTES), &mut buffer);
                hasher.update(&buffer);
            }
        }
        hex::encode(hasher.finalize())
    }

    fn append(&self, addresses: Range<u64>, output: &mut Vec<u8>) {
        self.visit_segments(addresses, |segment| segment.fill.append(segment.addresses, output));
    }

    /// Calls `visit` with segments that cover `addresses` exactly, in ascending order.
    fn visit_segments(&self, addresses: Range<u64>, mut visit: impl FnMut(Segment)) {
        let mut cursor = addresses.start;
        let preceding = self.segments.range(..cursor).next_back();
        for (&start, &(end, fill)) in
            preceding.into_iter().chain(self.segments.range(addresses.clone()))
        {
            if cursor < start {
                visit(Segment { addresses: cursor..start, fill: Fill::ZERO });
                cursor = start;
            }
            let end = end.min(addresses.end);
            if cursor < end {
                visit(Segment { addresses: cursor..end, fill });
                cursor = end;
            }
        }
        if cursor < addresses.end {
            visit(Segment { addresses: cursor..addresses.end, fill: Fill::ZERO });
        }
    }

    /// Calls `visit` with the segments that writing `segment` would replace.
    pub(crate) fn visit_replaced(&self, segment: &Segment, visit: impl FnMut(Segment)) {
        self.visit_segments(segment.addresses.clone(), visit);
    }

    pub(crate) fn write(&mut self, segment: &Segment) {
        let Range { start, end } = segment.addresses;
        if start == end {
            return;
        }
        self.split_at(start);
        self.split_at(end);
        while let Some((&covered, _)) = self.segments.range(start..end).next() {
            self.segments.remove(&covered);
        }
        if segment.fill != Fill::ZERO {
            self.segments.insert(start, (end, segment.fill));
        }
    }

    fn split_at(&mut self, address: u64) {
        if let Some((_, (end, fill))) = self.segments.range_mut(..address).next_back()
            && *end > address
        {
            let tail = (std::mem::replace(end, address), *fill);
            self.segments.insert(address, tail);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use sandplane_vm::Device;

    use super::*;

    #[test]
    fn image_matches_byte_arrays_after_random_writes() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let entropy = Entropy {
            page_words: NonZeroU16::new(8).unwrap(),
            random_pages: 51,
            random_words: 64,
            structured_words: 128,
        };
        let mut image = Image::default();
        let mut devices = [vec![0; 2000], vec![0; 2000]];
        for key in 0..500 {
            let [write, read] = [(); 2].map(|()| ByteRange {
                device: Device::ALL[rng.random_range(0..2)],
                offset: rng.random_range(0..1700),
                length: rng.random_range(0..300),
            });
            let extent = Extent { range: write, fill: Fill { key, entropy } };
            image.write(&extent.into());
            devices[write.device as usize][write.offset as usize..][..write.length as usize]
                .copy_from_slice(&extent.generate_bytes());

            let expected =
                &devices[read.device as usize][read.offset as usize..][..read.length as usize];
            let mut actual = Vec::new();
            image.read(read, &mut actual);
            assert_eq!(actual, expected);
            let expected_digest = hex::encode(Sha256::digest([b"nonce", expected].concat()));
            assert_eq!(image.compute_digest("nonce", &[read]), expected_digest);
        }
    }
}
