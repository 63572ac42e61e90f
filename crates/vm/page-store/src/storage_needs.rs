//! Asking the agent for disk space, and for the saved contents of pages that the storage has lost.

use std::io;

use parking_lot::Mutex;
use sandplane_testpoint::record_coverage;
use sandplane_vm::{Device, RoaringBitmap, StorageNeeds};
use tokio::sync::Notify;

/// The needs of one VM.
#[derive(Default)]
pub struct NeedTracker {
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

/// Returns whether `error` is that of a write to a full disk.
pub fn is_out_of_space(error: &io::Error) -> bool {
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

    /// Requests space if `error`, that of a write, shows a lack of state.
    pub(crate) fn record_write_error(&self, error: &io::Error) {
        if is_out_of_space(error) {
            self.update_state(|state| state.needs.space_request_count += 1);
        }
    }

    /// Waits until the agent has handled the space requests made so far.
    pub async fn wait_for_space(&self) {
        let request_count = self.state.lock().needs.space_request_count;
        let is_handled =
            |state: &State| !state.has_agent || state.needs.handled_request_count >= request_count;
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

    /// Returns the number of repairs that the storage has refused.
    pub fn get_refused_repair_count(&self) -> u64 {
        self.state.lock().refused_repair_count
    }

    /// Waits for the next repair or its refusal, if any page is lost.
    pub async fn wait_for_repair(&self) {
        let repaired = self.repaired.notified();
        if !self.state.lock().needs.lost_pages.iter().all(RoaringBitmap::is_empty) {
            repaired.await;
        }
    }

    /// Returns the needs once they differ from `known`, whose space requests the agent has handled.
    pub(crate) async fn wait_for_new_needs(&self, known: &StorageNeeds) -> StorageNeeds {
        self.update_state(|state| {
            state.has_agent = true;
            let count = &mut state.needs.handled_request_count;
            *count = known.space_request_count.max(*count);
        });
        let is_new = |needs: &StorageNeeds| {
            needs.space_request_count != known.space_request_count
                || needs.lost_pages != known.lost_pages
        };
        self.wait_for_state(|state| is_new(&state.needs).then(|| state.needs.clone())).await
    }
}
