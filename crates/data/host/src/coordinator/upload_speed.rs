//! Judging from the host's recent uploads whether evictions free slots quickly, which paces a drain.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_lifecycle::{Instant, SnapshotId};

use crate::coordinator::link::SlotKey;

/// An upload is fast if it ends within this time.
const MAX_FAST_DURATION: Duration = Duration::from_secs(5);
/// A congested store also completes a small upload quickly, so this many in a row must be fast.
const MIN_FAST_COUNT: u32 = 3;
/// An upload that began longer ago says nothing about the store.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(60);

/// The durations of the host's uploads, each from its start until its record or its VM's retirement.
#[derive(Default)]
pub(crate) struct UploadSpeed {
    /// The start of each upload in flight, and its VM's saved snapshot at that time.
    open_uploads: BTreeMap<SlotKey, (Instant, Option<SnapshotId>)>,
    /// Number of fast uploads since the latest slow one.
    fast_count: u32,
    last_fast_start: Instant,
}

impl UploadSpeed {
    /// Records the start of the upload that the VM `key` has in flight, and its saved snapshot.
    pub(crate) fn record_vm(
        &mut self,
        key: &SlotKey,
        upload_start: Option<Instant>,
        saved_id: Option<SnapshotId>,
        now: Instant,
    ) {
        let previous = self.open_uploads.get(key).copied();
        if previous.map(|(start, _)| start) == upload_start {
            return;
        }
        match upload_start {
            Some(start) => self.open_uploads.insert(key.clone(), (start, saved_id)),
            None => self.open_uploads.remove(key),
        };
        match previous {
            Some((start, _)) if start + MAX_FAST_DURATION < now => self.fast_count = 0,
            // An upload that failed or was stopped has saved nothing.
            Some((start, parent_id)) if saved_id > parent_id => {
                (self.fast_count, self.last_fast_start) =
                    (self.fast_count.saturating_add(1), start);
            }
            _ => {}
        }
    }

    pub(crate) fn has_fast_uploads(&self, now: Instant) -> bool {
        self.fast_count >= MIN_FAST_COUNT
            && now <= self.last_fast_start + MAX_SAMPLE_AGE
            && self.open_uploads.values().all(|&(start, _)| now <= start + MAX_FAST_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use sandplane_lifecycle::{Incarnation, VmId};

    use super::*;

    fn get_time(seconds: u64) -> Instant {
        Instant::default() + Duration::from_secs(seconds)
    }

    fn create_key(vm: u64) -> SlotKey {
        ("s".parse().unwrap(), VmId(vm))
    }

    fn run_upload(speed: &mut UploadSpeed, (start, end): (u64, u64), is_saved: bool) {
        let id = SnapshotId { vm: VmId(1), incarnation: Incarnation(1), sequence: 1 };
        speed.record_vm(&create_key(1), Some(get_time(start)), None, get_time(start));
        speed.record_vm(&create_key(1), None, is_saved.then_some(id), get_time(end));
    }

    #[test]
    fn uploads_are_fast_after_three_recent_saves_and_until_one_is_overdue() {
        let mut speed = UploadSpeed::default();
        for (start, is_saved) in [(0, true), (1, false), (2, true), (3, true)] {
            assert!(!speed.has_fast_uploads(get_time(start)));
            run_upload(&mut speed, (start, start + 1), is_saved);
        }
        assert_eq!([4, 64].map(|time| speed.has_fast_uploads(get_time(time))), [true, false]);
        speed.record_vm(&create_key(2), Some(get_time(4)), None, get_time(4));
        assert_eq!([9, 10].map(|time| speed.has_fast_uploads(get_time(time))), [true, false]);
        speed.record_vm(&create_key(2), None, None, get_time(10));
        run_upload(&mut speed, (10, 11), true);
        assert!(!speed.has_fast_uploads(get_time(11)));
    }
}
