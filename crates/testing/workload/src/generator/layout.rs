//! Where a session's data lies, in pages of the run's [`DataScale`].

use std::num::NonZeroU16;
use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use sandplane_lifecycle::VmSize;
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_vm::PAGE_BYTES;

use crate::content::{Entropy, STRUCTURED_COMPRESSED_SHARE};
use crate::file::{Content, Distribution, Number};

/// Length of one write or run in real bytes, well below the guest's limit on a transfer.
const MAX_RUN_BYTES: u64 = 16 << 20;
/// A digest of this many runs stays within the guest's limits.
pub(super) const MAX_RUN_COUNT: u64 = 1 << 16;

/// How the sizes in a workload file map to the bytes that are really written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DataScale {
    /// The VMs' page size: a power of two from 8 to 4,096.
    pub page_bytes: u32,
    /// Number of bytes of the workload file that one page stands for.
    pub bytes_per_page: u64,
    /// Runs are lengthened so that the writes of a work period to one device have at most this
    /// many. Their requests dominate a simulation's cost.
    pub max_write_run_count: u64,
    /// Number of distinct initial states of a class's sessions. With few, a preload generates each
    /// snapshot once for many sessions.
    pub initial_version_count: u64,
}

impl DataScale {
    /// Every byte is real.
    pub const FULL: Self = Self {
        page_bytes: PAGE_BYTES,
        bytes_per_page: PAGE_BYTES as u64,
        max_write_run_count: MAX_RUN_COUNT,
        initial_version_count: u64::MAX,
    };

    /// Converts a size of the workload file to pages, rounding down.
    pub(super) fn to_pages(self, byte_count: u64) -> u64 {
        byte_count / self.bytes_per_page
    }

    /// Converts a size to pages, rounding at random so that the mean is exact.
    pub(super) fn draw_pages(self, byte_count: f64, rng: &mut impl Rng) -> u64 {
        round_randomly(byte_count / self.bytes_per_page as f64, rng)
    }

    /// Converts a device size, and rounds it up to what the API accepts.
    pub(super) fn to_device_bytes(self, byte_count: u64) -> u64 {
        (byte_count.div_ceil(self.bytes_per_page) * u64::from(self.page_bytes))
            .next_multiple_of(VmSize::ALIGNMENT_BYTES)
    }

    pub(super) fn count_pages(self, runs: &[ByteRange]) -> u64 {
        runs.iter().map(|run| run.length).sum::<u64>() / u64::from(self.page_bytes)
    }

    pub(super) fn to_range(self, device: Device, pages: Range<u64>) -> ByteRange {
        let page_bytes = u64::from(self.page_bytes);
        let length = (pages.end - pages.start) * page_bytes;
        ByteRange { device, offset: pages.start * page_bytes, length }
    }

    pub(super) fn to_entropy(self, content: Content) -> Entropy {
        let random_pages = content.incompressible_share.0;
        // The compressed size of each other page, as a share of its size.
        let compressed_share =
            (1.0 / content.compression_ratio.0 - random_pages) / (1.0 - random_pages);
        // As many words as possible are structured. A scaled page is too short for a dictionary.
        let structured_words = match self.page_bytes {
            PAGE_BYTES => (compressed_share / STRUCTURED_COMPRESSED_SHARE)
                .min((1.0 - compressed_share) / (1.0 - STRUCTURED_COMPRESSED_SHARE)),
            _ => 0.0,
        };
        let random_words = compressed_share - structured_words * STRUCTURED_COMPRESSED_SHARE;
        Entropy {
            page_words: NonZeroU16::new((self.page_bytes / 8) as u16).unwrap_or(NonZeroU16::MIN),
            random_pages: (random_pages * 255.0).round() as u8,
            random_words: (random_words * 255.0).round() as u8,
            structured_words: (structured_words * 255.0).round() as u8,
        }
    }

    /// Returns a function that draws the lengths of consecutive runs, of at least `min_length`
    /// pages. The rounding error is carried over, so that scaled pages keep the number of runs.
    fn create_length_sampler<R: Rng>(
        self,
        min_length: u64,
        run_pages: &Distribution<Number>,
    ) -> impl FnMut(&mut R) -> u64 {
        let max_length = MAX_RUN_BYTES / u64::from(self.page_bytes);
        let (mut drawn_bytes, mut total_length) = (0.0, 0);
        move |rng| {
            drawn_bytes += run_pages.draw(rng) * f64::from(PAGE_BYTES);
            let length = self.draw_pages(drawn_bytes, rng).saturating_sub(total_length);
            let length = length.clamp(min_length.clamp(1, max_length), max_length);
            total_length += length;
            length
        }
    }

    /// Draws runs of `page_count` pages in total from the first `page_counts` pages of the devices.
    /// They may overlap. With an equal `rng`, the runs of a larger `page_count` begin with those of
    /// a smaller one.
    pub(super) fn draw_nested_runs(
        self,
        page_counts: [u64; 2],
        page_count: u64,
        run_pages: &Distribution<Number>,
        rng: &mut impl Rng,
    ) -> Vec<ByteRange> {
        let mut draw_length = self.create_length_sampler(1, run_pages);
        let total_pages = page_counts.iter().sum();
        let (mut runs, mut remaining) = (Vec::new(), page_count.min(total_pages));
        while remaining > 0 {
            let page = rng.random_range(0..total_pages);
            let (device, start) = match page.checked_sub(page_counts[0]) {
                None => (Device::Memory, page),
                Some(start) => (Device::Disk, start),
            };
            let length = draw_length(rng).min(remaining);
            let end = page_counts[device as usize].min(start + length);
            runs.push(self.to_range(device, start..end));
            remaining -= end - start;
        }
        runs
    }

    /// Draws one of the written `runs`. Of one that was lengthened, it draws `length` bytes.
    pub(super) fn draw_part(
        self,
        runs: &[ByteRange],
        length: u64,
        rng: &mut impl Rng,
    ) -> Option<ByteRange> {
        if self.max_write_run_count == MAX_RUN_COUNT {
            return runs.choose(rng).copied();
        }
        let run = *runs.choose_weighted(rng, |run| run.length).ok()?;
        let (length, page_bytes) = (length.min(run.length), u64::from(self.page_bytes));
        let offset =
            run.offset + rng.random_range(0..=(run.length - length) / page_bytes) * page_bytes;
        Some(ByteRange { offset, length, ..run })
    }

    /// Draws disjoint runs of `page_count` pages in total, at most all of `region`.
    pub(super) fn draw_runs(
        self,
        device: Device,
        region: Range<u64>,
        page_count: u64,
        (run_pages, max_run_count): (&Distribution<Number>, u64),
        rng: &mut impl Rng,
    ) -> Vec<ByteRange> {
        let region_pages = region.end - region.start;
        let page_count = page_count.min(region_pages);
        let mut draw_length =
            self.create_length_sampler(page_count.div_ceil(max_run_count), run_pages);
        let mut lengths = Vec::new();
        let mut remaining = page_count;
        while remaining > 0 {
            let length = draw_length(rng).min(remaining);
            lengths.push(length);
            remaining -= length;
        }
        // Each run is preceded by a random number of the region's unused pages.
        let mut skipped_pages: Vec<_> =
            lengths.iter().map(|_| rng.random_range(0..=region_pages - page_count)).collect();
        skipped_pages.sort_unstable();
        let mut packed_start = region.start;
        let place_run = |(length, skipped): (u64, u64)| {
            let start = packed_start + skipped;
            packed_start += length;
            self.to_range(device, start..start + length)
        };
        lengths.into_iter().zip(skipped_pages).map(place_run).collect()
    }
}

/// Rounds `value` up or down so that the mean is `value`.
pub(super) fn round_randomly(value: f64, rng: &mut impl Rng) -> u64 {
    (value + rng.random::<f64>()) as u64
}

/// Splits `range` into ranges that one write can carry.
pub(super) fn split_range(range: ByteRange) -> impl Iterator<Item = ByteRange> {
    (0..range.length).step_by(MAX_RUN_BYTES as usize).map(move |start| ByteRange {
        offset: range.offset + start,
        length: MAX_RUN_BYTES.min(range.length - start),
        ..range
    })
}

/// One device of a session, in pages: the template's data, the session's own, then zeros.
#[derive(Clone, Copy, Debug)]
pub(super) struct DeviceLayout {
    pub(super) template_end: u64,
    pub(super) resident_end: u64,
    /// The pages from here on belong to background writes.
    pub(super) usable_end: u64,
}

impl DeviceLayout {
    /// Returns the first `share` of the session's own data, extended to `page_count` pages.
    pub(super) fn get_region(self, share: f64, page_count: u64) -> Range<u64> {
        let own_pages = ((self.resident_end - self.template_end) as f64 * share) as u64;
        let end = self.template_end.saturating_add(own_pages.max(page_count));
        self.template_end..end.min(self.usable_end)
    }
}
