//! Copy-on-write captures.

use std::io;
use std::ops::Range;

use sandplane_lifecycle::SnapshotId;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use sandplane_vm::{
    CaptureInfo, Device, PageSets, RoaringBitmap, VmError, VmFailure, describe_failure,
};
use serde::{Deserialize, Serialize};

use crate::mapped::MEMORY;
use crate::page_runs::{iterate_page_runs, iterate_subset_runs, read_page_runs};
use crate::pages::{Pages, write_all};
use crate::{Area, LOST_PAGE, Storage};

/// Identifies one capture of one VM, even if its snapshot id is used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaptureNumber(u64);

pub(crate) struct OpenCapture {
    /// The pages that can be read, including the clean ones.
    pub(crate) pages: PageSets,
    /// The subset of `pages` whose captured contents are in [`Area::Preserved`].
    pub(crate) preserved: PageSets,
    /// The memory pages of `pages` that are not clean.
    pub(crate) changed_memory: RoaringBitmap,
    /// Pages of mapped memory that the guest has written before they were preserved.
    pub(crate) overwritten: RoaringBitmap,
}

impl<S: Storage> Pages<S> {
    pub(crate) fn preserve_captured_pages(
        &mut self,
        device: Device,
        pages: Range<u32>,
    ) -> io::Result<()> {
        let Some(capture) = &self.open_capture else { return Ok(()) };
        let preserved = &capture.preserved[device as usize];
        let captured = capture.pages[device as usize].range(pages);
        let pages: RoaringBitmap = captured.filter(|&page| !preserved.contains(page)).collect();
        self.copy_aside(device, &pages)?;
        if let Some(capture) = &mut self.open_capture {
            capture.preserved[device as usize] |= pages;
        }
        Ok(())
    }

    /// Copies `pages` to [`Area::Preserved`].
    pub(crate) fn copy_aside(&mut self, device: Device, pages: &RoaringBitmap) -> io::Result<()> {
        for (offset, span) in iterate_page_runs(pages, self.geometry.page_bytes) {
            record_coverage("captured_page_overwritten");
            let mut data = vec![0; span.len()];
            self.read_live_area(device, offset, &mut data)?;
            write_all(&mut self.storage, Area::Preserved(device), offset, &data)
                .map_err(|failure| failure.error)?;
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
        let capture = OpenCapture {
            pages: info.compute_readable_pages(),
            preserved: [std::mem::take(&mut self.mapped.precopied), RoaringBitmap::new()],
            changed_memory: info.pages[MEMORY].clone(),
            overwritten: RoaringBitmap::new(),
        };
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

    pub(crate) fn get_capture(
        &mut self,
        number: CaptureNumber,
    ) -> Result<&mut OpenCapture, VmFailure> {
        match &mut self.open_capture {
            Some(capture) if number == self.latest_capture => Ok(capture),
            _ => Err(VmFailure::CaptureEnded),
        }
    }

    pub(crate) fn read_capture(
        &mut self,
        number: CaptureNumber,
        device: Device,
        pages: &RoaringBitmap,
    ) -> Result<Vec<u8>, VmError> {
        let capture = self.get_capture(number)?;
        if let Some(page) = (pages - &capture.pages[device as usize]).min() {
            return Err(VmFailure::PageNotCaptured { page }.into());
        }
        let preserved = pages & &capture.preserved[device as usize];
        let data = self.read_captured_pages(device, pages, &preserved);
        if device == Device::Memory {
            self.collect_writes(&(pages - preserved));
            if let Some(page) = (pages & &self.get_capture(number)?.overwritten).min() {
                return Err(VmFailure::PageOverwritten { page }.into());
            }
        }
        data.map_err(describe_failure("read captured pages"))
    }

    fn read_captured_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        preserved: &RoaringBitmap,
    ) -> io::Result<Vec<u8>> {
        let page_bytes = self.geometry.page_bytes;
        // Every run is read, so that all lost pages are repaired before the next attempt.
        let mut loss = Ok(());
        let mut data = read_page_runs(pages, page_bytes, |offset, buffer| {
            match self.read_storage(device, offset, buffer) {
                Err(error) if error.kind() == LOST_PAGE => loss = Err(error),
                result => result?,
            }
            Ok(())
        })?;
        loss?;
        for (offset, span) in iterate_subset_runs(preserved, pages, page_bytes) {
            self.storage.read_at(Area::Preserved(device), offset, &mut data[span])?;
        }
        Ok(data)
    }
}
