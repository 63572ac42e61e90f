//! The final phase of a load: a session settles, is resumed and is compared in full.

use std::time::Duration;

use sandplane_client::ClientError;
use sandplane_lifecycle::{SessionState, VmSize};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::ResumeSession;
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_runtime::{Backoff, Instant};

use crate::history::{GuestRequest, Step};
use crate::recorded_session::RecordedSession;

/// Length of one digest, which must take much less than the client's `guest_timeout`.
const MAX_RANGE_BYTES: u64 = 256 << 20;

/// Returns ranges that cover both devices.
pub(crate) fn list_all_ranges(size: VmSize) -> Vec<ByteRange> {
    let devices = [(Device::Memory, size.memory_bytes), (Device::Disk, size.disk_bytes)];
    let split_device = |(device, byte_count): (Device, u64)| {
        (0..byte_count).step_by(MAX_RANGE_BYTES as usize).map(move |offset| ByteRange {
            device,
            offset,
            length: MAX_RANGE_BYTES.min(byte_count - offset),
        })
    };
    devices.into_iter().flat_map(split_device).collect()
}

fn create_backoff() -> Backoff {
    Backoff::new(Duration::from_millis(50), Duration::from_secs(2))
}

impl RecordedSession {
    /// Compares the first `size` bytes of each device with the model. The checker reports a
    /// violation if the session makes no progress for `settle_timeout`.
    ///
    /// It waits while the session is `resuming`, `evicting` or `unreachable`, and accepts a rollback
    /// only once the session has settled as `idle` with `rollback_required`.
    pub async fn audit(&self, size: VmSize, settle_timeout: Duration) {
        self.audit_with_settling(size, settle_timeout, || std::future::ready(())).await;
    }

    /// Like [`Self::audit`], and calls `wait_until_settled` whenever the session is unsettled. The
    /// duration of that call does not count toward `settle_timeout`.
    pub(crate) async fn audit_with_settling<F: Future<Output = ()>>(
        &self,
        size: VmSize,
        settle_timeout: Duration,
        wait_until_settled: impl Fn() -> F,
    ) {
        let mut ranges = list_all_ranges(size);
        self.log.record(Step::Audit(ranges.clone()));
        let mut backoff = create_backoff();
        let mut deadline = self.runtime.now() + settle_timeout;
        loop {
            let is_last_attempt = self.runtime.now() >= deadline;
            let range_count = ranges.len();
            match self.compare_ranges(&mut ranges).await {
                Ok(true) => return,
                Err(error) if error.code() == Some(ErrorCode::NotFound) => return,
                _ if ranges.len() < range_count => deadline = self.runtime.now() + settle_timeout,
                _ if is_last_attempt => return,
                Ok(false) => {
                    let remaining = deadline - self.runtime.now();
                    wait_until_settled().await;
                    deadline = self.runtime.now() + remaining;
                    backoff.wait(&self.runtime).await;
                }
                _ => backoff.wait(&self.runtime).await,
            }
        }
    }

    /// Reads the session until it is `active`, `idle` or `dead`, which the checker examines. One that
    /// has not settled by `deadline` gets a last attempt of the audit, and fails with it.
    pub(crate) async fn check_settling(&self, size: VmSize, deadline: Instant) {
        use SessionState::{Active, Dead, Idle};
        let mut backoff = create_backoff();
        while !self.get().await.is_ok_and(|it| matches!(it.state, Active | Idle | Dead)) {
            if self.runtime.now() >= deadline {
                return self.audit(size, Duration::ZERO).await;
            }
            backoff.wait(&self.runtime).await;
        }
    }

    /// Removes each range that it has compared. Returns whether the audit is complete.
    async fn compare_ranges(&self, ranges: &mut Vec<ByteRange>) -> Result<bool, ClientError> {
        let session = self.get().await?;
        let session = match session.state {
            SessionState::Dead if session.saved_snapshot.is_none() => return Ok(true),
            SessionState::Idle if session.rollback_required => {
                self.roll_back(session.epoch).await?
            }
            // The resume of a dead session verifies its snapshot again.
            SessionState::Idle | SessionState::Active | SessionState::Dead => {
                self.resume(&ResumeSession::default()).await?
            }
            SessionState::Resuming | SessionState::Evicting | SessionState::Unreachable => {
                return Ok(false);
            }
        };
        let Some(route) = self.open_bound_route(&session) else { return Ok(false) };
        while let Some(&range) = ranges.last() {
            let nonce = format!("{:x}", self.runtime.random_u64());
            let request = GuestRequest::Digest { nonce, ranges: vec![range] };
            self.send_guest_request(&route, request).await?;
            ranges.pop();
        }
        Ok(true)
    }
}
