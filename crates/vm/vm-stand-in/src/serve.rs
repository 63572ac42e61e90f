//! Serving guest requests: admission, buffering, and execution one at a time.
//!
//! A request never holds the execution lock while it waits for a missing page. A page of a running
//! guest never becomes missing, so a request that has waited for its pages does not block again.

use std::io;
use std::pin::pin;
use std::sync::Arc;

use axum::Json;
use axum::body::HttpBody;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures::future::{self, Either};
use http::request::Parts;
use http_body_util::BodyExt;
use parking_lot::MutexGuard;
use sandplane_page_store::{AccessKind, LOST_PAGE, get_run_number, is_out_of_space};
use sandplane_protocol::guest::{
    BackgroundWrites, ByteRange, Digest, DigestRequest, GuestStatus, MAX_TRANSFER_BYTES,
    WRITE_SEQUENCE_HEADER,
};
use sandplane_protocol::json::parse_json;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::{Body, Request, Response};
use sandplane_testpoint::{is_bug_planted, record_coverage};
use sandplane_vm::VmError;
use sha2::{Digest as _, Sha256};
use tokio::sync::{Mutex, MutexGuard as AsyncMutexGuard, OwnedSemaphorePermit, Semaphore};

use crate::guest::State;
use crate::request::{
    Route, check_limit, create_access, parse_route, validate_background_writes, validate_digest,
    validate_range,
};
use crate::{AppliedWrite, Guest, Platform};

/// A request that waits for a lost page fails once the storage has refused this many repairs. The
/// agent frees space between them.
const MAX_REFUSED_REPAIRS: u64 = 3;
/// Maximum number of requests in one guest. Further requests get `overloaded`.
pub const MAX_OPEN_REQUESTS: usize = 1024;
/// Total size of the request and response bodies that are larger than [`SMALL_BODY_BYTES`].
const BUFFER_BUDGET_BYTES: usize = 256 << 20;
/// Bodies up to this size need no reservation, so that slow large transfers do not delay them.
const SMALL_BODY_BYTES: u64 = 64 << 10;
/// Maximum length of a JSON body, which is enough for the largest digest request.
const MAX_JSON_BYTES: u64 = 8 << 20;
/// A digest lets control operations run after hashing this many bytes.
const DIGEST_STEP_BYTES: u64 = 1 << 20;

pub(crate) struct Admission {
    request_slots: Semaphore,
    buffer_budget: Arc<Semaphore>,
    /// Held by the one request that is executing.
    pub(crate) execution: Mutex<()>,
}

/// A body and its share of the buffer budget.
struct Buffer {
    data: Vec<u8>,
    reservation: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// A valid request whose whole body has arrived. No missing page blocks a `Write` or a `Read`.
enum Operation {
    Write(ByteRange, Buffer),
    Read(ByteRange, Option<OwnedSemaphorePermit>),
    Digest { request: DigestRequest, _reservation: Option<OwnedSemaphorePermit> },
    Status,
    SetBackgroundWrites(BackgroundWrites),
}

/// Why a request was not applied.
enum Refusal {
    Frozen,
    Error(ApiError),
    Storage(io::Error),
}

/// The execution lock, and the guest's write counters at the time at which it was acquired.
struct Execution<'a> {
    _guard: AsyncMutexGuard<'a, ()>,
    write_sequence: u64,
    background_write_count: u64,
}

impl Execution<'_> {
    /// Returns a value that every write changes.
    fn get_content_version(&self) -> (u64, u64) {
        (self.write_sequence, self.background_write_count)
    }
}

impl From<ApiError> for Refusal {
    fn from(error: ApiError) -> Self {
        Self::Error(error)
    }
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        Self::Storage(error)
    }
}

impl Admission {
    pub(crate) fn new() -> Self {
        Self {
            request_slots: Semaphore::new(MAX_OPEN_REQUESTS),
            buffer_budget: Arc::new(Semaphore::new(BUFFER_BUDGET_BYTES)),
            execution: Mutex::new(()),
        }
    }

    /// Waits until a body of `length`, at most [`MAX_TRANSFER_BYTES`], may be buffered.
    async fn reserve_buffer(&self, length: u64) -> Option<OwnedSemaphorePermit> {
        if length <= SMALL_BODY_BYTES {
            return None;
        }
        let reservation = self.buffer_budget.clone().acquire_many_owned(length as u32).await;
        Some(reservation.expect("the semaphore is never closed"))
    }

    async fn receive_body(
        &self,
        head: &Parts,
        mut body: Body,
        max_bytes: u64,
    ) -> Result<Buffer, ApiError> {
        let header = head.headers.get(http::header::CONTENT_LENGTH);
        let declared_bytes =
            header.and_then(|value| value.to_str().ok()?.parse().ok()).or(body.size_hint().exact());
        let expected_bytes = declared_bytes.unwrap_or(max_bytes);
        check_limit("body length", expected_bytes, max_bytes)?;
        let mut buffer = Buffer { data: Vec::new(), reservation: None };
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| {
                ErrorCode::InvalidRequest.with_message(format_args!("incomplete body: {error}"))
            })?;
            let Ok(chunk) = frame.into_data() else { continue };
            let length = (buffer.data.len() + chunk.len()) as u64;
            check_limit("body length", length, expected_bytes)?;
            if length > SMALL_BODY_BYTES && buffer.reservation.is_none() {
                // One reservation for the whole body: partial reservations could deadlock.
                buffer.reservation = self.reserve_buffer(expected_bytes).await;
            }
            buffer.data.extend_from_slice(&chunk);
        }
        let length = buffer.data.len() as u64;
        if declared_bytes.is_some_and(|declared_bytes| declared_bytes != length) {
            return Err(ErrorCode::InvalidRequest.with_message(format_args!(
                "incomplete body: received {length} of {expected_bytes} bytes"
            )));
        }
        Ok(buffer)
    }
}

impl<P: Platform> Guest<P> {
    /// Serves one request of the guest API.
    ///
    /// The only error is [`VmError::Frozen`]: the request was not applied and never will be. If the
    /// guest stops between applying a request and answering it, the response is a 503.
    pub async fn serve_request(&self, request: Request) -> Result<Response, VmError> {
        let mut run_ended = pin!(self.vm.run.wait_for_run_end());
        let run_number =
            get_run_number(request.headers()).unwrap_or_else(|| self.vm.run.get_run_number());
        drop(self.lock_running(run_number).map_err(|_| VmError::Frozen)?);
        let Ok(_slot) = self.admission.request_slots.try_acquire() else {
            let message = format!("the guest has {MAX_OPEN_REQUESTS} open requests");
            return Ok(ErrorCode::Overloaded.with_message(message).into_response());
        };
        let reception = pin!(self.receive(run_number, request));
        let result = match future::select(run_ended.as_mut(), reception).await {
            Either::Left(_) => {
                record_coverage("freeze_during_request_body");
                return Err(VmError::Frozen);
            }
            Either::Right((Err(error), _)) => Err(error),
            Either::Right((Ok(operation), _)) => {
                self.execute_with_retries(run_number, operation, run_ended).await
            }
        };
        let response = match result {
            Ok(response) => response,
            Err(Refusal::Frozen) => return Err(VmError::Frozen),
            Err(Refusal::Error(error)) => return Ok(error.into_response()),
            Err(Refusal::Storage(error)) => {
                let code = if is_out_of_space(&error) {
                    ErrorCode::NoCapacity
                } else {
                    ErrorCode::Unavailable
                };
                let message = format!("the VM's storage failed: {error}");
                return Ok(code.with_message(message).into_response());
            }
        };
        if self.lock_running(run_number).is_err() && !is_bug_planted("r11_no_check_before_response")
        {
            record_coverage("guest_stopped_before_response");
            let message = "the VM was frozen or its lease expired during the request";
            return Ok(ErrorCode::Unavailable.with_message(message).into_response());
        }
        self.pages().record_answer();
        Ok(response)
    }

    /// Returns the number of requests that have been admitted and not answered.
    pub fn get_open_request_count(&self) -> usize {
        MAX_OPEN_REQUESTS - self.admission.request_slots.available_permits()
    }

    fn lock_running(&self, run_number: u64) -> Result<MutexGuard<'_, State>, Refusal> {
        let state = self.state.lock();
        match self.vm.run.get_run(self.platform.now()) {
            Some((number, _)) if number == run_number => Ok(state),
            _ => Err(Refusal::Frozen),
        }
    }

    /// Waits until no missing page blocks an access to `range`, or until the run ends.
    async fn wait_for_pages(
        &self,
        run_number: u64,
        range: ByteRange,
        kind: AccessKind,
    ) -> Result<(), Refusal> {
        let check_run = || self.lock_running(run_number).map(drop);
        self.pages().wait_for_pages(create_access(kind, range), check_run).await
    }

    /// Waits until no other request is executing, and makes the background writes that are due.
    async fn start_execution(&self, run_number: u64) -> Result<Execution<'_>, Refusal> {
        let guard = self.admission.execution.lock().await;
        let mut state = self.lock_running(run_number)?;
        self.catch_up(&mut state);
        Ok(Execution {
            _guard: guard,
            write_sequence: state.device_state.write_sequence,
            background_write_count: state.device_state.background_write_count,
        })
    }

    async fn read_range(
        &self,
        run_number: u64,
        range: ByteRange,
        buffer: &mut Vec<u8>,
    ) -> Result<(), Refusal> {
        self.wait_for_pages(run_number, range, AccessKind::Read).await?;
        let _state = self.lock_running(run_number)?;
        buffer.clear();
        buffer.resize(range.length as usize, 0);
        Ok(self.pages().read(range.device, range.offset, buffer)?)
    }

    async fn receive(&self, run_number: u64, request: Request) -> Result<Operation, Refusal> {
        let (head, body) = request.into_parts();
        Ok(match parse_route(&head, self.geometry())? {
            Route::Write { device, offset } => {
                let body = self.admission.receive_body(&head, body, MAX_TRANSFER_BYTES).await?;
                let range = ByteRange { device, offset, length: body.data.len() as u64 };
                validate_range(range, self.geometry())?;
                self.wait_for_pages(run_number, range, AccessKind::Write).await?;
                Operation::Write(range, body)
            }
            Route::Read(range) => {
                // Before the reservation, which would otherwise delay other large transfers.
                self.wait_for_pages(run_number, range, AccessKind::Read).await?;
                Operation::Read(range, self.admission.reserve_buffer(range.length).await)
            }
            Route::Digest => {
                let body = self.admission.receive_body(&head, body, MAX_JSON_BYTES).await?;
                let request = parse_json(&body.data)?;
                validate_digest(&request, self.geometry())?;
                Operation::Digest { request, _reservation: body.reservation }
            }
            Route::Status => Operation::Status,
            Route::SetBackgroundWrites => {
                let body = self.admission.receive_body(&head, body, MAX_JSON_BYTES).await?;
                let setting = parse_json(&body.data)?;
                validate_background_writes(setting, self.geometry())?;
                Operation::SetBackgroundWrites(setting)
            }
        })
    }

    /// Executes `operation` again after each repair of a lost page, and once after the agent has freed
    /// space. Other requests run meanwhile.
    async fn execute_with_retries(
        &self,
        run_number: u64,
        mut operation: Operation,
        mut run_ended: impl Future<Output = ()> + Unpin,
    ) -> Result<Response, Refusal> {
        let (mut has_requested_space, mut first_refusal_count) = (false, None);
        loop {
            let wait = match self.execute(run_number, &mut operation).await {
                Err(Refusal::Storage(error)) if error.kind() == LOST_PAGE => {
                    let count = self.pages().needs().get_refused_repair_count();
                    if count - *first_refusal_count.get_or_insert(count) >= MAX_REFUSED_REPAIRS {
                        return Err(Refusal::Storage(error));
                    }
                    Either::Left(self.pages().needs().wait_for_repair())
                }
                Err(Refusal::Storage(error)) if is_out_of_space(&error) && !has_requested_space => {
                    has_requested_space = true;
                    Either::Right(self.pages().needs().wait_for_space())
                }
                result => return result,
            };
            if let Either::Left(_) = future::select(&mut run_ended, pin!(wait)).await {
                return Err(Refusal::Frozen);
            }
        }
    }

    async fn execute(
        &self,
        run_number: u64,
        operation: &mut Operation,
    ) -> Result<Response, Refusal> {
        let execution = self.start_execution(run_number).await?;
        let write_sequence = execution.write_sequence;
        match *operation {
            Operation::Write(range, ref body) => {
                let write_sequence = write_sequence.saturating_add(1);
                {
                    let mut state = self.lock_running(run_number)?;
                    self.pages().write(range.device, range.offset, &body.data)?;
                    state.device_state.write_sequence = write_sequence;
                }
                self.platform.observe_write(AppliedWrite { range, write_sequence }, &body.data);
                self.platform.yield_after_io(range.length).await;
                Ok(Json(GuestStatus { write_sequence }).into_response())
            }
            Operation::Read(range, ref mut reservation) => {
                let mut data = Vec::new();
                self.read_range(run_number, range, &mut data).await?;
                self.platform.yield_after_io(range.length).await;
                let body = Bytes::from_owner(Buffer { data, reservation: reservation.take() });
                Ok(([(WRITE_SEQUENCE_HEADER, write_sequence)], body).into_response())
            }
            Operation::Digest { ref request, .. } => {
                Ok(Json(self.compute_digest(run_number, execution, request).await?).into_response())
            }
            Operation::Status => Ok(Json(GuestStatus { write_sequence }).into_response()),
            Operation::SetBackgroundWrites(setting) => {
                let mut state = self.lock_running(run_number)?;
                state.device_state.background_writes =
                    Some(setting).filter(|setting| setting.bytes_per_minute > 0);
                state.background_clock = self.platform.now();
                Ok(Json(GuestStatus { write_sequence }).into_response())
            }
        }
    }

    /// Hashes the contents of one instant, in at most two attempts.
    async fn compute_digest<'a>(
        &'a self,
        run_number: u64,
        mut execution: Execution<'a>,
        request: &DigestRequest,
    ) -> Result<Digest, Refusal> {
        loop {
            if let Some(digest) = self.try_compute_digest(run_number, execution, request).await? {
                return Ok(digest);
            }
            for &range in &request.ranges {
                self.wait_for_pages(run_number, range, AccessKind::Read).await?;
            }
            execution = self.start_execution(run_number).await?;
        }
    }

    /// Returns `None` if the guest was written while the digest waited for a missing page.
    async fn try_compute_digest<'a>(
        &'a self,
        run_number: u64,
        mut execution: Execution<'a>,
        request: &DigestRequest,
    ) -> Result<Option<Digest>, Refusal> {
        let content_version = execution.get_content_version();
        let mut hasher = Sha256::new_with_prefix(&request.nonce);
        let mut data = Vec::new();
        let mut step_bytes = 0;
        for range in &request.ranges {
            let end = range.offset + range.length;
            for offset in (range.offset..end).step_by(DIGEST_STEP_BYTES as usize) {
                let length = DIGEST_STEP_BYTES.min(end - offset);
                let step = ByteRange { device: range.device, offset, length };
                if self.pages().is_blocked(create_access(AccessKind::Read, step)) {
                    drop(execution);
                    self.wait_for_pages(run_number, step, AccessKind::Read).await?;
                    execution = self.start_execution(run_number).await?;
                    if execution.get_content_version() != content_version {
                        return Ok(None);
                    }
                }
                self.read_range(run_number, step, &mut data).await?;
                hasher.update(&data);
                step_bytes += length;
                if step_bytes >= DIGEST_STEP_BYTES {
                    self.platform.yield_after_io(std::mem::take(&mut step_bytes)).await;
                }
            }
        }
        self.platform.yield_after_io(step_bytes).await;
        let sha256 = hex::encode(hasher.finalize());
        Ok(Some(Digest { sha256, write_sequence: execution.write_sequence }))
    }
}
