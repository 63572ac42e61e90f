//! A VM's contents: atomic writes, dirty tracking and copy-on-write captures.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use sandplane_lifecycle::SnapshotId;
use sandplane_protocol::guest::ByteRange;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use sandplane_vm::{
    CaptureInfo, Device, Geometry, MissingPages, PageFault, PageSets, RoaringBitmap, VmError,
};
use serde::{Deserialize, Serialize};

use crate::accesses::AccessLog;
use crate::dirty::{DirtyTracker, count_union};
use crate::paging::Access;
use crate::storage_needs::NeedTracker;
use crate::{Area, LOST_PAGE, Storage};

/// Identifies one capture of one VM, even if its snapshot id is used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaptureNumber(u64);

struct OpenCapture {
    /// The pages that can be read, including the clean ones.
    pages: PageSets,
    /// The subset of `pages` whose captured contents are in [`Area::Preserved`].
    preserved: PageSets,
}

/// Old contents of the bytes that a failed write overwrote.
struct Undo {
    offset: u64,
    data: Vec<u8>,
}

impl Undo {
    /// Applies the undo to `buffer`, which holds the storage's bytes at `offset`.
    fn overlay(&self, offset: u64, buffer: &mut [u8]) {
        let start = offset.max(self.offset);
        let end = (offset + buffer.len() as u64).min(self.offset + self.data.len() as u64);
        if start < end {
            let old_data = &self.data[(start - self.offset) as usize..(end - self.offset) as usize];
            buffer[(start - offset) as usize..(end - offset) as usize].copy_from_slice(old_data);
        }
    }
}

struct WriteFailure {
    written_bytes: usize,
    error: io::Error,
}

pub(crate) struct Pages<S> {
    pub(crate) storage: S,
    pub(crate) dirty: DirtyTracker,
    pub(crate) accesses: AccessLog,
    /// Pages whose bytes in the storage are meaningless until they are installed or overwritten.
    pub(crate) missing: MissingPages,
    geometry: Geometry,
    /// Pages that may be non-zero in the storage.
    pub(crate) resident: PageSets,
    latest_capture: CaptureNumber,
    open_capture: Option<Box<OpenCapture>>,
    /// For each device, an undo that could not be written, as on a full copy-on-write file system.
    /// Reads and captures apply it in memory. Nothing else is written to the device before it.
    pending_undos: [Option<Undo>; 2],
    needs: Arc<NeedTracker>,
}

impl<S: Storage> Pages<S> {
    pub(crate) fn new(storage: S, geometry: Geometry, needs: Arc<NeedTracker>) -> Self {
        Self {
            storage,
            dirty: DirtyTracker::default(),
            accesses: AccessLog::default(),
            missing: MissingPages::default(),
            geometry,
            resident: PageSets::default(),
            latest_capture: CaptureNumber::default(),
            open_capture: None,
            pending_undos: Default::default(),
            needs,
        }
    }

    /// Sets every page to zeros.
    pub(crate) fn clear(&mut self) -> io::Result<()> {
        self.end_capture();
        self.storage.record_change();
        Device::ALL.into_iter().try_for_each(|device| self.storage.clear(Area::Live(device)))?;
        self.resident = PageSets::default();
        self.missing = MissingPages::default();
        Ok(())
    }

    /// Writes the pages of a restore, which dirty tracking ignores.
    pub(crate) fn restore(
        &mut self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> io::Result<()> {
        self.validate_page_data(device, pages, data)?;
        self.end_capture();
        self.storage.record_change();
        self.resident[device as usize] |= pages;
        for (offset, span) in iterate_page_runs(pages, self.geometry.page_bytes) {
            write_all(&mut self.storage, Area::Live(device), offset, &data[span])
                .map_err(|failure| failure.error)?;
        }
        self.missing.pages[device as usize] -= pages;
        Ok(())
    }

    pub(crate) fn mark_missing(&mut self, missing: MissingPages) -> io::Result<()> {
        for (device, pages) in Device::ALL.into_iter().zip(&missing.pages) {
            self.validate_page_indexes(device, pages)?;
        }
        self.end_capture();
        // Later installs can overwrite pages of that capture.
        self.storage.record_change();
        self.missing = missing;
        Ok(())
    }

    /// Writes those of `pages` that are missing, and returns them. No capture holds a missing page,
    /// so nothing needs to be preserved.
    pub(crate) fn install(
        &mut self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> io::Result<RoaringBitmap> {
        self.validate_page_data(device, pages, data)?;
        // A later undo would overwrite the installed pages.
        self.apply_pending_undo(device)?;
        let page_bytes = self.geometry.page_bytes;
        let mut installed = pages & &self.missing.pages[device as usize];
        if installed.len() < pages.len() {
            record_coverage("install_of_present_page");
            if is_bug_planted("r15_late_install_overwrites_write") {
                installed = pages.clone();
            }
        }
        for (offset, span) in iterate_subset_runs(&installed, pages, page_bytes) {
            write_all(&mut self.storage, Area::Live(device), offset, &data[span])
                .map_err(|failure| failure.error)?;
        }
        self.resident[device as usize] |= &installed;
        self.missing.pages[device as usize] -= &installed;
        Ok(installed)
    }

    /// Writes those of `pages` that are lost. Returns the first that had other contents, if any.
    pub(crate) fn repair(
        &mut self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> io::Result<Option<u32>> {
        self.validate_page_data(device, pages, data)?;
        let lost_pages = self.needs.get_lost_pages(device);
        let zeros = vec![0; self.geometry.page_bytes as usize];
        let pages = pages.iter().zip(data.chunks(zeros.len()));
        for (page, data) in pages.filter(|(page, _)| lost_pages.contains(*page)) {
            let offset = u64::from(page) * zeros.len() as u64;
            // The storage of a missing page holds zeros.
            if !self.storage.repair_page(device, offset, data)?
                && !self.storage.repair_page(device, offset, &zeros)?
            {
                return Ok(Some(page));
            }
            self.needs.record_repair(device, page);
        }
        Ok(None)
    }

    /// Reads the storage, and asks for the repair of each page that it has lost in that range.
    fn read_live_area(&self, device: Device, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let is_lost = |result: &io::Result<()>| matches!(result, Err(it) if it.kind() == LOST_PAGE);
        let result = self.storage.read_at(Area::Live(device), offset, buffer);
        if is_lost(&result) {
            let known_pages = self.needs.get_lost_pages(device);
            let mut data = vec![0; self.geometry.page_bytes as usize];
            let pages = self.get_page_range(offset, buffer.len()).filter(|&page| {
                let offset = u64::from(page) * data.len() as u64;
                !known_pages.contains(page)
                    && is_lost(&self.storage.read_at(Area::Live(device), offset, &mut data))
            });
            self.needs.add_lost_pages(device, pages.collect());
        }
        result
    }

    fn validate_page_indexes(&self, device: Device, pages: &RoaringBitmap) -> io::Result<()> {
        let page_count = self.geometry.page_count(device);
        if let Some(page) = pages.max().filter(|&page| u64::from(page) >= page_count) {
            let message = format!("page {page} is outside the device's {page_count} pages");
            return Err(io::Error::other(message));
        }
        Ok(())
    }

    fn validate_page_data(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> io::Result<()> {
        self.validate_page_indexes(device, pages)?;
        let expected_bytes = pages.len() * u64::from(self.geometry.page_bytes);
        if data.len() as u64 != expected_bytes {
            let message = format!("data has {} bytes, expected {expected_bytes}", data.len());
            return Err(io::Error::other(message));
        }
        Ok(())
    }

    pub(crate) fn is_missing(&self, fault: PageFault) -> bool {
        self.missing.pages[fault.device as usize].contains(fault.page)
    }

    /// Returns the first missing page whose contents `access` to `range` needs.
    pub(crate) fn find_blocking_page(&self, range: ByteRange, access: Access) -> Option<PageFault> {
        let ByteRange { device, offset, length } = range;
        let pages = self.get_page_range(offset, length as usize);
        let missing = &self.missing.pages[device as usize];
        let first_missing = missing.range(pages.clone()).next()?;
        let page_bytes = u64::from(self.geometry.page_bytes);
        let is_covered = |page: u32| {
            let start = u64::from(page) * page_bytes;
            offset <= start && start + page_bytes <= offset + length
        };
        let page = match access {
            Access::Read if is_bug_planted("r15_missing_page_reads_as_zeros") => None,
            Access::Read => Some(first_missing),
            Access::Write if is_bug_planted("r15_partial_write_skips_load") => None,
            Access::Write => [pages.start, pages.end - 1]
                .into_iter()
                .find(|&page| missing.contains(page) && !is_covered(page)),
        };
        page.map(|page| PageFault { device, page })
    }

    /// Returns the number of pages that a capture with `parent` would hold.
    pub(crate) fn count_dirty_pages(&self, parent: Option<SnapshotId>) -> u64 {
        let written_count = self.dirty.count_written(parent);
        written_count.unwrap_or_else(|| count_union(&self.resident, &self.missing.pages))
    }

    /// Reads the live contents into `buffer`, which must be zeroed. No page may block the read.
    pub(crate) fn read(
        &mut self,
        device: Device,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        self.accesses.record_read(device, self.get_page_range(offset, buffer.len()));
        self.read_storage(device, offset, buffer)
    }

    /// Like [`Self::read`], but records no access.
    pub(crate) fn read_storage(
        &self,
        device: Device,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        // Reading a hole would fill the page cache with zeros.
        let pages = self.get_page_range(offset, buffer.len());
        if self.resident[device as usize].range_cardinality(pages) == 0 {
            return Ok(());
        }
        self.read_live_area(device, offset, buffer)?;
        if let Some(undo) = &self.pending_undos[device as usize] {
            undo.overlay(offset, buffer);
        }
        Ok(())
    }

    /// Writes all of `data`, or nothing. No page may block the write.
    pub(crate) fn write(&mut self, device: Device, offset: u64, data: &[u8]) -> io::Result<()> {
        self.try_write(device, offset, data).inspect_err(|it| self.needs.record_write_error(it))
    }

    fn try_write(&mut self, device: Device, offset: u64, data: &[u8]) -> io::Result<()> {
        self.apply_pending_undo(device)?;
        let mut old_data = vec![0; data.len()];
        self.read_storage(device, offset, &mut old_data)?;
        let pages = self.get_page_range(offset, data.len());
        self.preserve_captured_pages(device, pages.clone())?;
        self.storage.record_change();
        if let Err(failure) = write_all(&mut self.storage, Area::Live(device), offset, data) {
            record_coverage("guest_write_failed");
            old_data.truncate(failure.written_bytes);
            self.pending_undos[device as usize] = Some(Undo { offset, data: old_data });
            self.apply_pending_undo(device)?;
            return Err(failure.error);
        }
        self.resident[device as usize].insert_range(pages.clone());
        self.missing.pages[device as usize].remove_range(pages.clone());
        self.accesses.record_write(device, pages.clone());
        if !(self.open_capture.is_some() && is_bug_planted("r8_write_during_upload_is_clean")) {
            self.dirty.mark_written(device, pages);
        }
        Ok(())
    }

    /// Writes the whole pages `data` without reading their old contents. That ends the open capture,
    /// and a failure leaves the pages undefined.
    pub(crate) fn replace(&mut self, device: Device, offset: u64, data: &[u8]) -> io::Result<()> {
        let pages = self.get_page_range(offset, data.len());
        self.apply_pending_undo(device)?;
        self.dirty.mark_written(device, pages.clone());
        self.restore(device, &pages.collect(), data)
    }

    fn apply_pending_undo(&mut self, device: Device) -> io::Result<()> {
        if let Some(undo) = &self.pending_undos[device as usize] {
            write_all(&mut self.storage, Area::Live(device), undo.offset, &undo.data)
                .map_err(|failure| failure.error)?;
            self.pending_undos[device as usize] = None;
        }
        Ok(())
    }

    pub(crate) fn has_pending_undo(&self) -> bool {
        self.pending_undos.iter().any(Option::is_some)
    }

    /// Returns the pages that overlap `length` bytes at `offset`.
    fn get_page_range(&self, offset: u64, length: usize) -> Range<u32> {
        if length == 0 {
            return 0..0;
        }
        let page_bytes = u64::from(self.geometry.page_bytes);
        // `validate_geometry` has checked that page counts fit in 32 bits.
        (offset / page_bytes) as u32..(offset + length as u64).div_ceil(page_bytes) as u32
    }

    fn preserve_captured_pages(&mut self, device: Device, pages: Range<u32>) -> io::Result<()> {
        let Some(capture) = &self.open_capture else { return Ok(()) };
        let preserved = &capture.preserved[device as usize];
        let captured = capture.pages[device as usize].range(pages);
        let pages: RoaringBitmap = captured.filter(|&page| !preserved.contains(page)).collect();
        for (offset, span) in iterate_page_runs(&pages, self.geometry.page_bytes) {
            record_coverage("captured_page_overwritten");
            let mut data = vec![0; span.len()];
            self.read_live_area(device, offset, &mut data)?;
            write_all(&mut self.storage, Area::Preserved(device), offset, &data)
                .map_err(|failure| failure.error)?;
        }
        if let Some(capture) = &mut self.open_capture {
            capture.preserved[device as usize] |= pages;
        }
        Ok(())
    }

    /// Starts a capture without copying any page. The result has no device state.
    pub(crate) fn start_capture(
        &mut self,
        id: SnapshotId,
        parent: Option<SnapshotId>,
        force_full: bool,
    ) -> Result<(CaptureNumber, CaptureInfo), VmError> {
        for device in Device::ALL {
            // A failure only keeps the capture from being read without the guest.
            self.apply_pending_undo(device).ok();
        }
        let missing_count: u64 = self.missing.pages.iter().map(RoaringBitmap::len).sum();
        if missing_count > 0 && !force_full && self.dirty.count_written(parent).is_none() {
            record_coverage("full_capture_with_missing_pages");
            return Err(VmError::MissingPages { page_count: missing_count });
        }
        self.end_capture();
        let force_full =
            force_full && !(missing_count > 0 && is_bug_planted("r22_rewrite_skips_clean_pages"));
        let written = self.dirty.record_capture(id, parent).filter(|_| !force_full);
        let is_incremental = written.is_some() || missing_count > 0;
        let pages = written.unwrap_or_else(|| self.resident.clone());
        self.latest_capture.0 += 1;
        let clean_pages =
            [0, 1].map(|index| &self.resident[index] - &self.missing.pages[index] - &pages[index]);
        let info = CaptureInfo {
            clean_pages,
            is_incremental,
            ..CaptureInfo::from_pages(self.geometry, pages)
        };
        let capture =
            OpenCapture { pages: info.compute_readable_pages(), preserved: PageSets::default() };
        self.open_capture = Some(Box::new(capture));
        Ok((self.latest_capture, info))
    }

    pub(crate) fn get_open_capture(&self) -> Option<CaptureNumber> {
        self.open_capture.is_some().then_some(self.latest_capture)
    }

    pub(crate) fn end_capture(&mut self) {
        let Some(capture) = self.open_capture.take() else { return };
        for device in Device::ALL {
            if !capture.preserved[device as usize].is_empty() {
                // A failure only wastes space: the next capture rewrites each page that it reads.
                self.storage.clear(Area::Preserved(device)).ok();
            }
        }
    }

    pub(crate) fn read_capture(
        &self,
        number: CaptureNumber,
        device: Device,
        pages: &RoaringBitmap,
    ) -> io::Result<Vec<u8>> {
        let capture = self.open_capture.as_ref().filter(|_| number == self.latest_capture);
        let capture = capture.ok_or_else(|| io::Error::other("the capture has ended"))?;
        let page_bytes = self.geometry.page_bytes;
        let captured = &capture.pages[device as usize];
        // Every run is read, so that all lost pages are repaired before the next attempt.
        let mut loss = Ok(());
        let mut data = read_page_runs(captured, pages, page_bytes, |offset, buffer| {
            match self.read_storage(device, offset, buffer) {
                Err(error) if error.kind() == LOST_PAGE => loss = Err(error),
                result => result?,
            }
            Ok(())
        })?;
        loss?;
        let preserved = pages & &capture.preserved[device as usize];
        for (offset, span) in iterate_subset_runs(&preserved, pages, page_bytes) {
            self.storage.read_at(Area::Preserved(device), offset, &mut data[span])?;
        }
        Ok(data)
    }
}

/// Concatenates `pages`, which must be a subset of `captured`, with one call of
/// `read_at(offset, buffer)` for each run of consecutive pages.
pub fn read_page_runs(
    captured: &RoaringBitmap,
    pages: &RoaringBitmap,
    page_bytes: u32,
    mut read_at: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
) -> io::Result<Vec<u8>> {
    if let Some(page) = pages.iter().find(|&page| !captured.contains(page)) {
        return Err(io::Error::other(format!("page {page} is not in the capture")));
    }
    let mut data = vec![0; pages.len() as usize * page_bytes as usize];
    for (offset, span) in iterate_page_runs(pages, page_bytes) {
        read_at(offset, &mut data[span])?;
    }
    Ok(data)
}

/// Yields each run of consecutive pages as its offset in the device and its bytes in the
/// concatenation of `pages`.
fn iterate_page_runs(
    pages: &RoaringBitmap,
    page_bytes: u32,
) -> impl Iterator<Item = (u64, Range<usize>)> {
    let mut pages = pages.iter();
    let mut end = 0;
    std::iter::from_fn(move || {
        let run = pages.next_range()?;
        let start = end;
        end += ((run.end() - run.start()) as usize + 1) * page_bytes as usize;
        Some((u64::from(*run.start()) * u64::from(page_bytes), start..end))
    })
}

/// Yields each run of consecutive pages of `subset` as its offset in the device and its bytes in the
/// concatenation of `pages`.
fn iterate_subset_runs(
    subset: &RoaringBitmap,
    pages: &RoaringBitmap,
    page_bytes: u32,
) -> impl Iterator<Item = (u64, Range<usize>)> {
    let is_whole = subset.len() == pages.len();
    iterate_page_runs(subset, page_bytes).map(move |(offset, span)| {
        if is_whole {
            return (offset, span);
        }
        let first_page = (offset / u64::from(page_bytes)) as u32;
        let start = (pages.rank(first_page) - 1) as usize * page_bytes as usize;
        (offset, start..start + span.len())
    })
}

fn write_all(
    storage: &mut impl Storage,
    area: Area,
    offset: u64,
    data: &[u8],
) -> Result<(), WriteFailure> {
    let mut written_bytes = 0;
    while written_bytes < data.len() {
        written_bytes += storage
            .write_at(area, offset + written_bytes as u64, &data[written_bytes..])
            .map_err(|error| WriteFailure { written_bytes, error })?;
    }
    Ok(())
}
