//! Feeds a running load's events to the checker and, optionally, to a history file.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sandplane_client::{Client, ClientError};
use sandplane_lifecycle::{Generation, HostId, SessionId};
use sandplane_protocol::ErrorCode;
use sandplane_runtime::{Instant, Runtime};

use crate::checker::{CheckReport, SessionChecker, Violation};
use crate::history::{Event, HistoryWriter, Operation, Outcome, Step};

type Listener = Box<dyn Fn(&Event) + Send + Sync>;

/// A cheaply cloned handle to the history of one run.
#[derive(Clone)]
pub struct Recorder(Arc<RecorderState>);

struct RecorderState {
    runtime: Runtime,
    start_time: Instant,
    /// Holds the first error once a write has failed.
    writer: Option<Mutex<io::Result<HistoryWriter>>>,
    listener: OnceLock<Listener>,
    /// Each session has its own lock, so that hashing for one does not delay the others.
    sessions: Mutex<BTreeMap<SessionId, Arc<Mutex<SessionChecker>>>>,
    first_violation: Mutex<Option<Violation>>,
}

impl Recorder {
    /// Starts a recording. Event times are read from `runtime`'s clock.
    pub fn new(runtime: Runtime, writer: Option<HistoryWriter>) -> Self {
        Self(Arc::new(RecorderState {
            start_time: runtime.now(),
            runtime,
            writer: writer.map(|writer| Mutex::new(Ok(writer))),
            listener: OnceLock::new(),
            sessions: Mutex::default(),
            first_violation: Mutex::default(),
        }))
    }

    /// Calls `listener` with each later event. Only the first listener is kept.
    #[must_use]
    pub fn with_listener(self, listener: impl Fn(&Event) + Send + Sync + 'static) -> Self {
        self.0.listener.get_or_init(|| Box::new(listener));
        self
    }

    /// Returns the first violation so far, in constant time.
    pub fn get_first_violation(&self) -> Option<Violation> {
        self.0.first_violation.lock().clone()
    }

    /// Adds the sessions so far to `report` and frees their models. They must not be used again.
    pub fn finish_sessions(&self, report: &mut CheckReport) {
        for checker in std::mem::take(&mut *self.0.sessions.lock()).into_values() {
            checker.lock().finish(report);
        }
    }

    /// Ends the recording. Requests in flight count as having an unknown outcome. Fails if the
    /// history could not be written.
    pub fn finish(&self) -> io::Result<CheckReport> {
        let mut report = CheckReport::default();
        self.finish_sessions(&mut report);
        if let Some(writer) = &self.0.writer {
            std::mem::replace(
                &mut *writer.lock(),
                Err(io::Error::other("the recording has ended")),
            )?
            .finish()?;
        }
        Ok(report)
    }

    /// Drains or undrains `host`, and records the request.
    pub(crate) async fn set_draining(
        &self,
        client: &Client,
        host: &HostId,
        generation: Generation,
        is_draining: bool,
    ) -> Result<(), ClientError> {
        let start_ns = self.get_time_ns();
        let result = match is_draining {
            true => client.drain_host(host, generation).await,
            false => client.undrain_host(host, generation).await,
        };
        self.write_event(|| Event::Drain {
            host: host.clone(),
            start_ns,
            time_ns: self.get_time_ns(),
            is_draining,
            generation,
            outcome: result.as_ref().map_or_else(describe_failure, |_| Outcome::Done),
        });
        result.map(drop)
    }

    pub(crate) fn open_log(&self, id: &SessionId) -> SessionLog {
        let mut sessions = self.0.sessions.lock();
        let create_checker = || Arc::new(Mutex::new(SessionChecker::new(id.clone())));
        let checker = sessions.entry(id.clone()).or_insert_with(create_checker).clone();
        SessionLog { recorder: self.clone(), checker }
    }

    fn get_time_ns(&self) -> u64 {
        self.0.runtime.now().as_nanos().saturating_sub(self.0.start_time.as_nanos())
    }

    fn write_event(&self, create_event: impl Fn() -> Event) {
        if let Some(listener) = self.0.listener.get() {
            listener(&create_event());
        }
        if let Some(writer) = &self.0.writer {
            let mut writer = writer.lock();
            if let Ok(Err(error)) = writer.as_mut().map(|it| it.write_event(&create_event())) {
                *writer = Err(error);
            }
        }
    }
}

/// Returns the outcome of a failed request.
pub(crate) fn describe_failure(error: &ClientError) -> Outcome {
    match error.outcome {
        sandplane_client::Outcome::NotApplied => {
            Outcome::Refused(error.code().unwrap_or(ErrorCode::Unavailable))
        }
        sandplane_client::Outcome::Unknown => Outcome::Unknown(error.cause.to_string()),
    }
}

/// The part of a recording that belongs to one session.
#[derive(Clone)]
pub(crate) struct SessionLog {
    recorder: Recorder,
    checker: Arc<Mutex<SessionChecker>>,
}

impl SessionLog {
    pub(crate) fn record(&self, step: Step) {
        self.record_locked(&mut self.checker.lock(), step);
    }

    pub(crate) fn invoke(&self, operation: Operation) -> OpenRequest {
        let mut checker = self.checker.lock();
        let request = checker.request_count();
        self.record_locked(&mut checker, Step::Invoke { request, operation });
        OpenRequest { log: self.clone(), request, outcome: None }
    }

    fn record_locked(&self, checker: &mut SessionChecker, step: Step) {
        let time_ns = self.recorder.get_time_ns();
        self.recorder.write_event(|| Event::Session {
            id: checker.id().clone(),
            time_ns,
            step: step.clone(),
        });
        checker.check_step(time_ns, step).expect("each invoked request completes once");
        if let Some(violation) = checker.violation() {
            self.recorder.0.first_violation.lock().get_or_insert_with(|| violation.clone());
        }
    }
}

/// A request in flight. Dropping it, as a cancelled task does, records an unknown outcome.
pub(crate) struct OpenRequest {
    log: SessionLog,
    request: u64,
    outcome: Option<Outcome>,
}

impl OpenRequest {
    pub(crate) fn complete(mut self, outcome: Outcome) {
        self.outcome = Some(outcome);
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let outcome = self.outcome.take().unwrap_or_else(|| Outcome::Unknown("cancelled".into()));
        self.log.record(Step::Complete { request: self.request, outcome });
    }
}
