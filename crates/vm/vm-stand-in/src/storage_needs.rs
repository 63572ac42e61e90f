//! Asking the agent for disk space, and for the saved contents of pages that the storage has lost.

use std::io;

use parking_lot::Mutex;
use sandplane_testpoint::record_coverage;
use sandplane_vm::{Device, RoaringBitmap, StorageNeeds};
use tokio::sync::Notify;

use crate::{Guest, Platform, Storage};

/// The needs of one guest.
#[derive(Default)]
pub(crate) struct NeedTracker {
    state: Mutex<State>,
    /// Notified at each change of `state`.
    changed: Notify,
    /// Notified at each repair, and at each that the storage refuses.
    repaired: Notify,
}

#[derive(Default)]
struct State {
    needs: StorageNeeds,
    /// Whether an agent has asked for the needs.
    has_agent: bool,
    refused_repair_count: u64,
}

pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

impl NeedTracker {
    fn update_state(&self, update: impl FnOnce(&mut State)) {
        update(&mut self.state.lock());
        self.changed.notify_waiters();
    }

    async fn wait_for_state<T>(&self, select: impl Fn(&State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(output) = select(&self.state.lock()) {
                return output;
            }
            changed.await;
        }
    }

    /// Requests space if `error`, that of a write, shows a lack of it.
    pub(crate) fn record_write_error(&self, error: &io::Error) {
        if is_out_of_space(error) {
            self.update_state(|state| state.needs.space_request_count += 1);
        }
    }

    /// Waits until the agent has handled the space requests made so far.
    pub(crate) async fn wait_for_space(&self) {
        let request_count = self.state.lock().needs.space_request_count;
        let is_handled =
            |it: &State| !it.has_agent || it.needs.handled_request_count >= request_count;
        self.wait_for_state(|state| is_handled(state).then_some(())).await;
    }

    pub(crate) fn add_lost_pages(&self, device: Device, pages: RoaringBitmap) {
        record_coverage("lost_page_found");
        self.update_state(|state| state.needs.lost_pages[device as usize] |= pages);
    }

    pub(crate) fn get_lost_pages(&self, device: Device) -> RoaringBitmap {
        self.state.lock().needs.lost_pages[device as usize].clone()
    }

    pub(crate) fn record_repair(&self, device: Device, page: u32) {
        record_coverage("lost_page_repaired");
        self.update_state(|state| _ = state.needs.lost_pages[device as usize].remove(page));
        self.repaired.notify_waiters();
    }

    /// Records that the storage has refused a repair with `error`.
    pub(crate) fn record_refused_repair(&self, error: &io::Error) {
        self.record_write_error(error);
        self.state.lock().refused_repair_count += 1;
        self.repaired.notify_waiters();
    }

    pub(crate) fn get_refused_repair_count(&self) -> u64 {
        self.state.lock().refused_repair_count
    }

    /// Waits for the next repair or its refusal, if any page is lost.
    pub(crate) async fn wait_for_repair(&self) {
        let repaired = self.repaired.notified();
        if !self.state.lock().needs.lost_pages.iter().all(RoaringBitmap::is_empty) {
            repaired.await;
        }
    }
}

impl<P: Platform> Guest<P> {
    /// Implements [`Vm::wait_for_storage_needs`](sandplane_vm::Vm::wait_for_storage_needs).
    pub async fn wait_for_storage_needs(&self, known: &StorageNeeds) -> StorageNeeds {
        self.state.lock().pages.storage.enable_repairs();
        self.needs.update_state(|state| {
            state.has_agent = true;
            let count = &mut state.needs.handled_request_count;
            *count = known.space_request_count.max(*count);
        });
        let is_new = |needs: &StorageNeeds| {
            needs.space_request_count != known.space_request_count
                || needs.lost_pages != known.lost_pages
        };
        self.needs.wait_for_state(|it| is_new(&it.needs).then(|| it.needs.clone())).await
    }
}
