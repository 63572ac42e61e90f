//! Memory that the guest maps, and writes without a call into the store.
//!
//! The store learns of such a write afterwards, from a [`WriteLog`], so it cannot preserve a captured
//! page on demand. It copies a capture's changed pages before the guest continues, and most of them
//! before the guest is paused. It verifies each read of another page, which fails if the guest has
//! overwritten it.

use std::io;

use sandplane_lifecycle::SnapshotId;
use sandplane_vm::{Device, RoaringBitmap, VmError, describe_failure};

use crate::pages::Pages;
use crate::{CaptureNumber, PageStore, Storage};

pub(crate) const MEMORY: usize = Device::Memory as usize;
/// Pages that are copied under one acquisition of the store's lock.
const STEP_PAGE_COUNT: usize = 256;
/// The second round copies what the guest has written during the first.
const PRECOPY_ROUND_COUNT: u32 = 2;

/// Records the writes to a mapping of the memory.
pub trait WriteLog: Send {
    /// Returns those of `pages` that were written since they were last returned. It may return others
    /// too, except a missing page that has no contents yet.
    fn take_written_pages(&mut self, pages: &RoaringBitmap) -> RoaringBitmap;
}

#[derive(Default)]
pub(crate) struct MappedMemory {
    pub(crate) write_log: Option<Box<dyn WriteLog>>,
    /// Every page that a log has returned. A restore that starts over keeps their contents.
    pub(crate) written: RoaringBitmap,
    /// Pages whose preserved copies equal them, unless the log has them. Empty while a capture is open.
    pub(crate) precopied: RoaringBitmap,
}

fn split_into_steps(pages: &RoaringBitmap) -> impl Iterator<Item = RoaringBitmap> {
    let mut indexes = pages.iter();
    std::iter::repeat_with(move || indexes.by_ref().take(STEP_PAGE_COUNT).collect())
        .take_while(|step: &RoaringBitmap| !step.is_empty())
}

impl<S: Storage> Pages<S> {
    pub(crate) fn collect_writes(&mut self, pages: &RoaringBitmap) {
        let Some(write_log) = &mut self.mapped.write_log else { return };
        let written = write_log.take_written_pages(pages);
        self.mapped.written |= &written;
        self.mapped.precopied -= &written;
        self.resident[MEMORY] |= &written;
        // The guest can write an installed page before the store has heard of that install.
        self.missing.pages[MEMORY] -= &written;
        if let Some(capture) = &mut self.open_capture {
            capture.overwritten |= &written - &capture.preserved[MEMORY];
        }
        let mut runs = written.iter();
        while let Some(run) = runs.next_range() {
            let run = *run.start()..*run.end() + 1;
            self.dirty.mark_written(Device::Memory, run.clone());
            self.accesses.record_write(Device::Memory, run);
        }
    }

    /// Preserves those of `pages` that capture `number` holds, and returns those that it has lost.
    fn preserve_memory(
        &mut self,
        number: CaptureNumber,
        pages: &RoaringBitmap,
    ) -> Result<RoaringBitmap, VmError> {
        let capture = self.get_capture(number)?;
        let copied = (pages & &capture.pages[MEMORY]) - &capture.preserved[MEMORY];
        self.copy_aside(Device::Memory, &copied)
            .map_err(describe_failure("preserve captured pages"))?;
        self.collect_writes(&copied);
        let capture = self.get_capture(number)?;
        capture.preserved[MEMORY] |= copied - &capture.overwritten;
        Ok(pages & &capture.overwritten)
    }

    fn precopy_memory(&mut self, pages: &RoaringBitmap) -> io::Result<()> {
        self.end_capture();
        self.copy_aside(Device::Memory, pages)?;
        self.mapped.precopied |= pages;
        Ok(())
    }
}

impl<S: Storage> PageStore<S> {
    /// Collects the writes of the current log, whose guest must have ended, and replaces it.
    pub fn replace_write_log(&self, write_log: Option<Box<dyn WriteLog>>) {
        self.collect_guest_writes();
        let mut pages = self.lock();
        pages.storage.record_change();
        pages.mapped.write_log = write_log;
    }

    /// Returns whether the memory has a [`WriteLog`].
    pub fn is_memory_mapped(&self) -> bool {
        self.lock().mapped.write_log.is_some()
    }

    pub(crate) fn collect_guest_writes(&self) {
        if self.is_memory_mapped() {
            let mut all_pages = RoaringBitmap::new();
            all_pages.insert_range(0..self.geometry().page_count(Device::Memory) as u32);
            self.lock().collect_writes(&all_pages);
            self.wake_accesses();
        }
    }

    /// Returns those of the memory `pages` that are not missing. A hole among them stands for zeros.
    pub fn select_present_pages(&self, pages: RoaringBitmap) -> RoaringBitmap {
        pages - &self.lock().missing.pages[MEMORY]
    }

    /// Records that the guest has read the memory `pages`.
    pub fn record_mapped_reads(&self, pages: &RoaringBitmap) {
        let (mut state, mut runs) = (self.lock(), pages.iter());
        while let Some(run) = runs.next_range() {
            state.accesses.record_read(Device::Memory, *run.start()..*run.end() + 1);
        }
    }

    /// Ends the open capture, and copies the mapped pages of the next one while the guest executes. That
    /// only shortens [`Self::preserve_changed_memory`], so it ends at a failure. It blocks.
    pub fn precopy_memory(&self, parent: Option<SnapshotId>, force_full: bool) {
        for _ in 0..PRECOPY_ROUND_COUNT {
            self.collect_guest_writes();
            let pages = {
                let state = self.lock();
                let written = state.dirty.list_written(parent, Device::Memory);
                match written {
                    _ if force_full => {
                        &state.resident[MEMORY]
                            - &state.missing.pages[MEMORY]
                            - &state.mapped.precopied
                    }
                    Some(written) => written - &state.mapped.precopied,
                    // The capture fails if a page is missing, and nothing would free the copies.
                    None => return,
                }
            };
            if split_into_steps(&pages).any(|step| self.lock().precopy_memory(&step).is_err()) {
                return;
            }
        }
    }

    /// Copies the open capture's changed pages of mapped memory. Call it before the guest continues. After
    /// a failure, a read of the capture fails if the guest has overwritten its page. It blocks.
    pub fn preserve_changed_memory(&self) {
        let (number, pages) = {
            let mut state = self.lock();
            state.storage.record_change();
            let Some(capture) = &state.open_capture else { return };
            (state.latest_capture, &capture.changed_memory - &capture.preserved[MEMORY])
        };
        self.preserve_memory(number, &pages).ok();
    }

    /// Implements [`Capture::preserve_memory`](sandplane_vm::Capture::preserve_memory). It blocks.
    pub fn preserve_memory(
        &self,
        number: CaptureNumber,
        pages: &RoaringBitmap,
    ) -> Result<RoaringBitmap, VmError> {
        let mut overwritten = RoaringBitmap::new();
        if self.is_memory_mapped() {
            for step in split_into_steps(pages) {
                overwritten |= self.lock().preserve_memory(number, &step)?;
            }
        }
        Ok(overwritten)
    }
}

#[cfg(test)]
mod tests;
