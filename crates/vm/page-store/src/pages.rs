//! A VM's contents: restores, installs, repairs and atomic writes.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use sandplane_lifecycle::SnapshotId;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use sandplane_vm::{Device, Geometry, MissingPages, PageFault, PageSets, RoaringBitmap};

use crate::accesses::AccessLog;
use crate::capture::OpenCapture;
use crate::dirty::{DirtyTracker, count_union};
use crate::mapped::{MEMORY, MappedMemory};
use crate::page_runs::{iterate_page_runs, iterate_subset_runs};
use crate::{Access, AccessKind, Area, CaptureNumber, LOST_PAGE, NeedTracker, Storage};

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

pub(crate) struct WriteFailure {
    written_bytes: usize,
    pub(crate) error: io::Error,
}

pub(crate) struct Pages<S> {
    pub(crate) storage: S,
    pub(crate) dirty: DirtyTracker,
    pub(crate) accesses: AccessLog,
    pub(crate) mapped: MappedMemory,
    /// Pages whose bytes in the storage are meaningless until they are installed or overwritten.
    pub(crate) missing: MissingPages,
    pub(crate) geometry: Geometry,
    /// Pages that may be non-zero in the storage.
    pub(crate) resident: PageSets,
    /// The restored pages that differ from the restored base.
    pub(crate) unsaved: PageSets,
    pub(crate) latest_capture: CaptureNumber,
    pub(crate) open_capture: Option<Box<OpenCapture>>,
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
            mapped: MappedMemory::default(),
            missing: MissingPages::default(),
            geometry,
            resident: PageSets::default(),
            unsaved: PageSets::default(),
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
        (self.resident, self.unsaved) = Default::default();
        self.missing = MissingPages::default();
        self.mapped = MappedMemory::default();
        Ok(())
    }

    /// Starts dirty tracking relative to the restored contents.
    pub(crate) fn finish_restore(&mut self, base: Option<SnapshotId>) {
        self.dirty = DirtyTracker::new(base);
        let written = &self.mapped.written - &self.missing.pages[MEMORY];
        self.dirty.mark_pages_written(Device::Memory, &written);
        if !is_bug_planted("r33_received_pages_are_clean") {
            for device in Device::ALL {
                self.dirty.mark_pages_written(device, &self.unsaved[device as usize]);
            }
        }
    }

    /// Writes the pages of a restore, which dirty tracking ignores.
    pub(crate) fn restore(
        &mut self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> io::Result<()> {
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
        self.end_capture();
        // Later installs can overwrite pages of that capture.
        self.storage.record_change();
        for (index, device) in Device::ALL.into_iter().enumerate() {
            let pages = &self.missing.pages[index] | &missing.pages[index];
            self.storage.discard_missing_pages(device, &pages)?;
        }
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
            write_all_with(offset, &data[span], |offset, data| {
                self.storage.install_at(device, offset, data)
            })
            .map_err(|failure| failure.error)?;
        }
        self.record_install(device, &installed);
        Ok(installed)
    }

    pub(crate) fn confirm_install(
        &mut self,
        target: u64,
        pages: &RoaringBitmap,
    ) -> io::Result<bool> {
        self.apply_pending_undo(Device::Memory)?;
        let installed = pages & &self.missing.pages[Device::Memory as usize];
        let is_confirmed = self.storage.confirm_install(target, &installed);
        if is_confirmed {
            self.record_install(Device::Memory, &installed);
        }
        Ok(is_confirmed)
    }

    fn record_install(&mut self, device: Device, pages: &RoaringBitmap) {
        self.resident[device as usize] |= pages;
        self.missing.pages[device as usize] -= pages;
    }

    /// Writes those of `pages` that are lost. Returns the first that had other contents, if any.
    pub(crate) fn repair(
        &mut self,
        device: Device,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> io::Result<Option<u32>> {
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
    pub(crate) fn read_live_area(
        &self,
        device: Device,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        let is_lost =
            |result: &io::Result<()>| matches!(result, Err(error) if error.kind() == LOST_PAGE);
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

    pub(crate) fn is_missing(&self, fault: PageFault) -> bool {
        self.missing.pages[fault.device as usize].contains(fault.page)
    }

    /// Returns the first missing page whose contents `access` needs.
    pub(crate) fn find_blocking_page(&self, access: Access) -> Option<PageFault> {
        let Access { kind, device, offset, length } = access;
        let pages = self.get_page_range(offset, length as usize);
        let missing = &self.missing.pages[device as usize];
        let first_missing = missing.range(pages.clone()).next()?;
        let page_bytes = u64::from(self.geometry.page_bytes);
        let is_covered = |page: u32| {
            let start = u64::from(page) * page_bytes;
            offset <= start && start + page_bytes <= offset + length
        };
        let page = match kind {
            AccessKind::Read if is_bug_planted("r15_missing_page_reads_as_zeros") => None,
            AccessKind::Read => Some(first_missing),
            AccessKind::Write if is_bug_planted("r15_partial_write_skips_load") => None,
            AccessKind::Write => [pages.start, pages.end - 1]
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
        self.try_write(device, offset, data)
            .inspect_err(|error| self.needs.record_write_error(error))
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
            // A modified hole fails only the write, since `read_storage` reads no hole.
            if failure.error.kind() == LOST_PAGE {
                self.read_live_area(device, offset, &mut vec![0; data.len()]).ok();
            }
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

    pub(crate) fn apply_pending_undo(&mut self, device: Device) -> io::Result<()> {
        if let Some(undo) = &self.pending_undos[device as usize] {
            write_all(&mut self.storage, Area::Live(device), undo.offset, &undo.data)
                .map_err(|failure| failure.error)?;
            // An install would keep what the undo has written to a missing page.
            self.storage.discard_missing_pages(device, &self.missing.pages[device as usize])?;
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
}

pub(crate) fn write_all(
    storage: &mut impl Storage,
    area: Area,
    offset: u64,
    data: &[u8],
) -> Result<(), WriteFailure> {
    write_all_with(offset, data, |offset, data| storage.write_at(area, offset, data))
}

fn write_all_with(
    offset: u64,
    data: &[u8],
    mut write_at: impl FnMut(u64, &[u8]) -> io::Result<usize>,
) -> Result<(), WriteFailure> {
    let mut written_bytes = 0;
    while written_bytes < data.len() {
        written_bytes += write_at(offset + written_bytes as u64, &data[written_bytes..])
            .map_err(|error| WriteFailure { written_bytes, error })?;
    }
    Ok(())
}
