//! Writes that the guest makes by itself while it runs.
//!
//! The writes that are due are made before each request, capture and freeze, so a driver needs no
//! timer for them to be observable.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_page_store::{AccessKind, PageStore, Storage};
use sandplane_protocol::guest::{ByteRange, MAX_TRANSFER_BYTES};

use crate::guest::State;
use crate::request::create_access;
use crate::{Guest, Platform};

const NANOS_PER_MINUTE: u128 = 60_000_000_000;

impl<P: Platform> Guest<P> {
    /// Makes the background writes that are due. Returns whether more may become due without
    /// another request or control operation.
    pub fn make_background_writes(&self) -> bool {
        let mut state = self.state.lock();
        self.catch_up_between_requests(&mut state);
        !self.vm.run.is_frozen() && state.device_state.background_writes.is_some()
    }

    /// Makes the writes that are due, unless that would change the contents during a request.
    pub(crate) fn catch_up_between_requests(&self, state: &mut State) {
        if self.admission.execution.try_lock().is_ok() {
            self.catch_up(state);
        }
    }

    pub(crate) fn catch_up(&self, state: &mut State) {
        let now = self.platform.now();
        let setting = state.device_state.background_writes;
        let Some(setting) =
            setting.filter(|setting| setting.bytes_per_minute > 0 && self.vm.run.can_run(now))
        else {
            state.background_clock = now;
            return;
        };
        let page_bytes = u64::from(self.geometry().page_bytes);
        let interval_nanos =
            (NANOS_PER_MINUTE * u128::from(page_bytes)).div_ceil(setting.bytes_per_minute.into());
        let elapsed_nanos = (now - state.background_clock).as_nanos();
        let due_count = (elapsed_nanos / interval_nanos) as u64;
        let consumed_nanos = elapsed_nanos - elapsed_nanos % interval_nanos;
        state.background_clock =
            state.background_clock + Duration::from_nanos(consumed_nanos as u64);
        let max_count = setting.range.length.min(MAX_TRANSFER_BYTES).div_ceil(page_bytes);
        for _ in 0..due_count.min(max_count) {
            if !self.can_run()
                || write_random_page(self.pages(), state, setting.range, page_bytes).is_err()
            {
                return;
            }
        }
    }
}

/// Overwrites the part of one pseudo-random page that lies in the non-empty `range`. Skips the
/// write if it would block, since no task could wait for the page.
fn write_random_page(
    pages: &PageStore<impl Storage>,
    state: &mut State,
    range: ByteRange,
    page_bytes: u64,
) -> std::io::Result<()> {
    let write_count = state.device_state.background_write_count;
    let mut rng = ChaCha8Rng::seed_from_u64(write_count);
    let range_end = range.offset + range.length;
    let page_start = rng.random_range(range.offset..range_end) / page_bytes * page_bytes;
    let (start, end) = (page_start.max(range.offset), (page_start + page_bytes).min(range_end));
    let mut data = vec![0; (end - start) as usize];
    // Two fifths of the bytes are random, so that the page compresses about 2.5 times.
    let random_bytes = (data.len() * 2).div_ceil(5);
    rng.fill(&mut data[..random_bytes]);
    let target = ByteRange { device: range.device, offset: start, length: end - start };
    if !pages.is_blocked(create_access(AccessKind::Write, target)) {
        pages.write(range.device, start, &data)?;
    }
    state.device_state.background_write_count = write_count.wrapping_add(1);
    Ok(())
}
