//! Connects the checker of what clients saw to a run.

use std::convert::Infallible;
use std::time::Duration;

use sandplane_workload::history::Event;
use sandplane_workload::{Promise, Recorder, Violation};

use crate::timeline::Timeline;
use crate::{Cluster, Invariant};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl Cluster {
    /// Runs `load` with a recorder for its requests, and fails the run if their history breaks a
    /// promise.
    pub async fn check_history(&self, load: impl AsyncFnOnce(&Recorder)) {
        self.check_history_with_listener(None::<fn(&Event)>, load).await;
    }

    /// Like [`Self::check_history`], and calls `listener` with each event of the history.
    pub(crate) async fn check_history_with_listener(
        &self,
        listener: Option<impl Fn(&Event) + Send + Sync + 'static>,
        load: impl AsyncFnOnce(&Recorder),
    ) {
        let timeline = self.monitor().timeline.clone();
        let mut recorder = Recorder::new(self.operator_runtime(), None);
        if timeline.is_enabled() || listener.is_some() {
            recorder = recorder.with_listener(move |event| {
                if timeline.is_enabled() {
                    record_client_event(&timeline, event);
                }
                listener.iter().for_each(|listener| listener(event));
            });
        }
        let watch = Box::pin(self.watch_history(&recorder));
        futures::future::select(Box::pin(load(&recorder)), watch).await;
        // This fails only if `load` has finished the recording and examined the result itself.
        let report = recorder.finish().unwrap_or_default();
        report.violations.iter().for_each(|violation| self.report_client_violation(violation));
        if report.verified_answer_count > 0 {
            sandplane_testpoint::record_coverage("client_answers_verified");
        }
    }

    /// Ends a history whose load is interrupted. A violation so far counts, but an audit in
    /// progress does not.
    pub(crate) fn truncate_history(&self, recorder: &Recorder) {
        recorder.get_first_violation().iter().for_each(|it| self.report_client_violation(it));
        recorder.finish_sessions(&mut Default::default());
    }

    async fn watch_history(&self, recorder: &Recorder) -> Infallible {
        loop {
            self.world().sleep(CHECK_INTERVAL).await;
            if let Some(violation) = recorder.get_first_violation() {
                self.report_client_violation(&violation);
            }
        }
    }

    pub(crate) fn report_client_violation(&self, violation: &Violation) {
        let invariant = match violation.promise {
            Promise::P1 => Invariant::P1,
            Promise::P2 => Invariant::P2,
            Promise::P3 => Invariant::P3,
            Promise::P4 => Invariant::P4,
            Promise::P5 => Invariant::P5,
        };
        let Violation { rule, session, message, time_ns, .. } = violation;
        let message = format!("{message} (client history at {:.3} s)", *time_ns as f64 / 1e9);
        self.report_violation(invariant, rule.as_str(), Some(session), message);
    }
}

fn record_client_event(timeline: &Timeline, event: &Event) {
    match event {
        Event::Session { id, step, .. } => {
            let text = serde_json::to_string(step).expect("a step has an infallible serializer");
            timeline.record_at("clients", Some(id), format_args!("{text}"));
        }
        event => timeline.record_at("clients", None, format_args!("{event:?}")),
    }
}
