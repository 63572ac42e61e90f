//! A record of what every node did, for explaining a failure.

use std::fmt::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_lifecycle::SessionId;
use sandplane_runtime_sim::World;
use tracing::field::{Field, Visit};
use tracing::subscriber::DefaultGuard;
use tracing_subscriber::Layer;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, SubscriberExt};

use crate::RunOptions;

/// One line of a timeline.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimelineEntry {
    /// Simulated time.
    pub time: Duration,
    /// The machine on which it happened.
    pub source: String,
    /// The affected session; `None` for faults and for events of a whole node.
    pub session: Option<SessionId>,
    /// What happened.
    pub text: String,
}

impl fmt::Display for TimelineEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { time, source, text, .. } = self;
        write!(formatter, "{:10.4} {source:<10} {text}", time.as_secs_f64())
    }
}

/// Cheaply cloned recorder. A disabled one formats nothing.
#[derive(Clone)]
pub(crate) struct Timeline {
    world: World,
    entries: Option<Arc<Mutex<Vec<TimelineEntry>>>>,
    selected_session: Option<SessionId>,
}

impl Timeline {
    pub(crate) fn new(world: World, options: &RunOptions) -> Self {
        let selected_session = options.timeline_session.clone();
        Self { world, entries: options.records_timeline.then(Arc::default), selected_session }
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.entries.is_some()
    }

    /// Records an event of the machine whose task is running.
    pub(crate) fn record(&self, session: Option<&SessionId>, text: fmt::Arguments<'_>) {
        if self.is_enabled() {
            let machine = self.world.get_current_machine();
            self.record_at(machine.as_ref().map_or("simulator", |it| it.name()), session, text);
        }
    }

    pub(crate) fn record_at(
        &self,
        source: &str,
        session: Option<&SessionId>,
        text: fmt::Arguments<'_>,
    ) {
        let is_selected =
            session.zip(self.selected_session.as_ref()).is_none_or(|(id, it)| id == it);
        if let Some(entries) = self.entries.as_ref().filter(|_| is_selected) {
            let (source, session, text) = (source.to_owned(), session.cloned(), text.to_string());
            entries.lock().push(TimelineEntry { time: self.world.now(), source, session, text });
        }
    }

    pub(crate) fn take_entries(&self) -> Vec<TimelineEntry> {
        self.entries.as_ref().map(|entries| entries.lock().split_off(0)).unwrap_or_default()
    }

    /// Sends the nodes' log messages on this thread to the timeline, or discards them, until the
    /// guard is dropped.
    pub(crate) fn capture_logs(&self) -> DefaultGuard {
        if !self.is_enabled() {
            return tracing::subscriber::set_default(tracing::subscriber::NoSubscriber::new());
        }
        let filter = Targets::new().with_target("sandplane", tracing::Level::DEBUG);
        let subscriber = tracing_subscriber::registry().with(filter).with(self.clone());
        tracing::subscriber::set_default(subscriber)
    }
}

impl<S: tracing::Subscriber> Layer<S> for Timeline {
    fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
        let mut line = LogLine::default();
        event.record(&mut line);
        self.record(line.session.as_ref(), format_args!("log:{}", line.text));
    }
}

#[derive(Default)]
struct LogLine {
    session: Option<SessionId>,
    text: String,
}

impl Visit for LogLine {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        match field.name() {
            "session" => self.session = format!("{value:?}").parse().ok(),
            "message" => write!(self.text, " {value:?}").unwrap_or_default(),
            name => write!(self.text, " {name}={value:?}").unwrap_or_default(),
        }
    }
}
