//! Which pages the guest has read and written, as a hint for prefetching.

use std::ops::Range;

use sandplane_vm::{AccessedPages, Device, PageSets, RoaringBitmap};

#[derive(Default)]
pub(crate) struct AccessLog {
    unreported: AccessedPages,
    /// Pages read while `has_answered` is `false`.
    read_before_answer: PageSets,
    has_answered: bool,
}

impl AccessLog {
    pub(crate) fn record_read(&mut self, device: Device, pages: Range<u32>) {
        if !self.has_answered {
            self.read_before_answer[device as usize].insert_range(pages.clone());
        }
        self.unreported.read[device as usize].insert_range(pages);
    }

    pub(crate) fn record_write(&mut self, device: Device, pages: Range<u32>) {
        self.unreported.written[device as usize].insert_range(pages);
    }

    pub(crate) fn record_answer(&mut self) {
        if !self.read_before_answer.iter().all(RoaringBitmap::is_empty) {
            self.has_answered = true;
            self.unreported.first_answer = std::mem::take(&mut self.read_before_answer);
        }
    }

    pub(crate) fn take_pages(&mut self) -> AccessedPages {
        std::mem::take(&mut self.unreported)
    }
}
