//! Pulling the unsaved writes of a migration's source into the VM that is being restored.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use sandplane_lifecycle::{
    Assignment, Handover, MigrationVms, Observation, PeerGrant, UnsavedAges,
};
use sandplane_protocol::json::read_body;
use sandplane_protocol::migration::{MIGRATION_PATH, MigrationAccess};
use sandplane_protocol::rpc::{MAX_MESSAGE_BYTES, check_status, encode_message};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Backoff;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use sandplane_vm::{Device, PageSets, Vm};

use super::{
    CHECKSUM_HEADER, MigrationRequest, Round, Step, create_error, decode_round,
    wait_for_coordinator,
};
use crate::host::{Host, VmSlot};

/// After a round of at most one read divided by this, the next has little more than the writes of one round trip.
const SMALL_ROUND_DIVISOR: u32 = 4;
/// Limit on the rounds while the source serves.
const MAX_PRECOPY_ROUNDS: u32 = 8;
const READ_CONCURRENCY: usize = 4;
const MAX_ATTEMPT_COUNT: u32 = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

struct Destination<'a> {
    host: &'a Host,
    vm: &'a dyn Vm,
    url: String,
    access: MigrationAccess,
}

/// Writes every page that the source has written since the saved snapshot to `vm`, and returns the device
/// state of the frozen source and the record for the next agent.
pub(crate) async fn receive_vm(
    host: &Host,
    slot: &VmSlot,
    vm: &dyn Vm,
    assignment: &Assignment,
    vms: MigrationVms,
) -> Result<(Bytes, Option<Handover>), ApiError> {
    let grant = assignment.migration_grant.clone();
    let PeerGrant { url, token } =
        grant.ok_or_else(|| create_error("the assignment names no source host"))?;
    let access = MigrationAccess { session: assignment.session.clone(), vms, token };
    let destination = Destination { host, vm, url: format!("{url}{MIGRATION_PATH}"), access };
    if !is_bug_planted("r33_freeze_precedes_archive") {
        slot.wait_for_value(|| {
            host.with_machine(slot, |machine, view| {
                (!machine.is_awaiting_archive(view)).then_some(())
            })
        })
        .await;
    }
    let (mut previous_bytes, mut total_bytes, mut is_last) = (u64::MAX, 0, false);
    for round_number in 1.. {
        if is_last {
            wait_for_coordinator(host).await;
        }
        let start_time = host.runtime.now();
        let round = destination.capture_round(round_number, is_last).await?;
        let Some(byte_count) = destination.copy_pages(round_number, &round.pages).await? else {
            if is_last {
                return Err(create_error("the source has ended the last round"));
            }
            record_coverage("migration_round_interrupted");
            previous_bytes = u64::MAX;
            continue;
        };
        total_bytes += byte_count;
        if let Some(ages @ UnsavedAges { clean_age, use_age, .. }) = round.handover {
            let elapsed = host.runtime.now() - start_time;
            let ages = UnsavedAges {
                clean_age: clean_age + elapsed,
                use_age: use_age.map(|age| age + elapsed),
                ..ages
            };
            host.observe(slot, Observation::UnsavedWritesReceived(ages));
            host.migration_metrics.record_arrival(total_bytes, elapsed);
            tracing::info!(vm = %slot.key, round_number, total_bytes, frozen_bytes = byte_count, ?elapsed, "migration received");
            return Ok((round.device_state, round.record));
        }
        // A writer that outpaces the link is stopped for the rest.
        let is_converging =
            byte_count < previous_bytes / 4 * 3 && round_number < MAX_PRECOPY_ROUNDS;
        if !is_converging {
            record_coverage("migration_did_not_converge");
        }
        let is_small =
            byte_count <= (host.config.migration_read_bytes / SMALL_ROUND_DIVISOR).into();
        (previous_bytes, is_last) = (byte_count, is_small || !is_converging);
    }
    unreachable!("the last round returns")
}

impl Destination<'_> {
    /// The source reports a migration that stays unready, which ends this restore.
    async fn capture_round(&self, round_number: u32, is_last: bool) -> Result<Round, ApiError> {
        loop {
            match decode_round(&self.call(round_number, Step::Capture { is_last }).await?)? {
                Some(round) if round.handover.is_some() == is_last => return Ok(round),
                Some(_) => {
                    return Err(create_error(format_args!(
                        "round {round_number} contradicts is_last = {is_last}"
                    )));
                }
                None => {}
            }
        }
    }

    /// Returns the size of `pages`, or `None` if a checkpoint has ended the round.
    async fn copy_pages(
        &self,
        round_number: u32,
        pages: &PageSets,
    ) -> Result<Option<u64>, ApiError> {
        let page_bytes = self.vm.geometry().page_bytes;
        let batch_size = (self.host.config.migration_read_bytes / page_bytes) as usize;
        let mut batches = Vec::new();
        for device in Device::ALL {
            let mut indexes = pages[device as usize].iter().peekable();
            while indexes.peek().is_some() {
                batches.push((device, RoaringBitmap::from_iter(indexes.by_ref().take(batch_size))));
            }
        }
        let is_interrupted = AtomicBool::new(false);
        let copy_batch = async |(device, batch): (Device, RoaringBitmap)| {
            let data = self.call(round_number, Step::Read(device, batch.clone())).await?;
            if data.is_empty() {
                is_interrupted.store(true, Ordering::Relaxed);
                return Ok(());
            }
            self.vm.write_unsaved_pages(device, &batch, data).await.map_err(create_error)
        };
        let batches = batches.into_iter().take_while(|_| !is_interrupted.load(Ordering::Relaxed));
        stream::iter(batches).map(Ok).try_for_each_concurrent(READ_CONCURRENCY, copy_batch).await?;
        let byte_count = pages.iter().map(RoaringBitmap::len).sum::<u64>() * u64::from(page_bytes);
        Ok((!is_interrupted.into_inner()).then_some(byte_count))
    }

    async fn call(&self, round_number: u32, step: Step) -> Result<Bytes, ApiError> {
        let runtime = &self.host.runtime;
        let body = Bytes::from(encode_message(&MigrationRequest {
            access: self.access.clone(),
            round_number,
            step,
        }));
        let (mut backoff, mut attempt_count) =
            (Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY), 0);
        loop {
            let result = runtime.timeout(REQUEST_TIMEOUT, self.send_request(body.clone())).await;
            attempt_count += 1;
            match result.unwrap_or_else(|elapsed| Err(create_error(elapsed))) {
                Err(error)
                    if error.code == ErrorCode::Unavailable
                        && attempt_count < MAX_ATTEMPT_COUNT =>
                {
                    tracing::debug!(url = self.url, %error, "a request to the source failed; retrying");
                    backoff.wait(runtime).await;
                }
                result => return result,
            }
        }
    }

    async fn send_request(&self, body: Bytes) -> Result<Bytes, ApiError> {
        let request = http::Request::post(&self.url).body(body.into()).map_err(create_error)?;
        let response = self.host.runtime.send(request).await.map_err(create_error)?;
        let checksum = response.headers().get(CHECKSUM_HEADER).cloned();
        let data = read_body(check_status(response).await?, MAX_MESSAGE_BYTES)
            .await
            .map_err(create_error)?;
        if checksum != Some(crc32fast::hash(&data).into()) {
            return Err(create_error(format_args!(
                "the reply does not match its {CHECKSUM_HEADER}"
            )));
        }
        Ok(data)
    }
}
