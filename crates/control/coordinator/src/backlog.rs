//! Refusing clients' commands while they arrive faster than the cluster commits them.
//!
//! The request limits are large enough for a burst or an election, so a lasting overload would fill
//! them with seconds of work. This tells the two apart: a backlog is *standing* if it stays although
//! commands keep committing. Only then do the short limits here apply. See `journal/overload.md`.

use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use sandplane_lifecycle::{Command, Instant, SessionCommand};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_testpoint::record_coverage;

/// Limit on the open commands of each [`CommandKind`] during an overload. It saturates a leader whose
/// commits take up to 25 ms.
const MAX_OPEN_COUNT: usize = 128;
/// This many open commands of all kinds are a backlog. An overload then refuses batch sessions' VMs.
const BACKLOG_LENGTH: usize = 96;
/// A backlog is standing this long after [`BACKLOG_LENGTH`] of its commands have committed.
const STANDING_TIME: Duration = Duration::from_millis(250);
/// An overload ends after this long without a refusal.
const RECOVERY_TIME: Duration = Duration::from_secs(1);

/// Each has its own limit, so that a burst of creates or evictions refuses no resume.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CommandKind {
    Resume,
    Create,
    Release,
}

impl CommandKind {
    /// Returns `None` for the commands that are never refused here, such as those of hosts and leases.
    pub(crate) fn from_command(command: &Command) -> Option<Self> {
        match command {
            Command::Session(SessionCommand::Resume(..)) => Some(Self::Resume),
            Command::Session(SessionCommand::Create(..)) => Some(Self::Create),
            Command::Session(SessionCommand::Evict(..) | SessionCommand::Delete(..)) => {
                Some(Self::Release)
            }
            _ => None,
        }
    }
}

/// The clients' commands that this replica has proposed, and that have not committed yet. A resume
/// also counts during the check of its key.
pub(crate) struct CommitBacklog {
    state: Mutex<BacklogState>,
    refusal_count: Counter,
}

#[derive(Default)]
struct BacklogState {
    /// Indexed by `CommandKind as usize`.
    open_counts: [usize; 3],
    /// The commits since the backlog began.
    commit_count: usize,
    standing_at: Option<Instant>,
    overloaded_until: Instant,
}

impl BacklogState {
    fn has_backlog(&self) -> bool {
        self.open_counts.iter().sum::<usize>() >= BACKLOG_LENGTH
    }
}

impl CommitBacklog {
    pub(crate) fn new(refusal_count: Counter) -> Self {
        Self { state: Mutex::default(), refusal_count }
    }

    /// Counts a command as open until the result is dropped, or gives `overloaded`.
    pub(crate) fn admit_command(
        &self,
        kind: CommandKind,
        is_batch_start: bool,
        now: Instant,
    ) -> Result<OpenCommand<'_>, ApiError> {
        let mut state = self.state.lock();
        let is_overloaded =
            now < state.overloaded_until || state.standing_at.is_some_and(|time| time <= now);
        let is_over_limit = state.open_counts[kind as usize] >= MAX_OPEN_COUNT
            || (is_batch_start && state.has_backlog());
        if is_overloaded && is_over_limit {
            state.overloaded_until = now + RECOVERY_TIME;
            self.refusal_count.inc();
            record_coverage("standing_backlog_refused_command");
            return Err(ErrorCode::Overloaded
                .with_message("requests arrive faster than the coordinators commit them"));
        }
        state.open_counts[kind as usize] += 1;
        Ok(OpenCommand { backlog: self, kind })
    }
}

/// A command that counts toward the backlog.
pub(crate) struct OpenCommand<'a> {
    backlog: &'a CommitBacklog,
    kind: CommandKind,
}

impl OpenCommand<'_> {
    pub(crate) fn record_commit(self, now: Instant) {
        let mut state = self.backlog.state.lock();
        state.commit_count += 1;
        if state.commit_count == BACKLOG_LENGTH {
            state.standing_at = Some(now + STANDING_TIME);
        }
    }
}

impl Drop for OpenCommand<'_> {
    fn drop(&mut self) {
        let mut state = self.backlog.state.lock();
        state.open_counts[self.kind as usize] -= 1;
        if !state.has_backlog() {
            (state.commit_count, state.standing_at) = (0, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::CommandKind::{Create, Release, Resume};
    use super::*;

    fn admit_commands(
        backlog: &CommitBacklog,
        kind: CommandKind,
        count: usize,
        now: Instant,
    ) -> Vec<OpenCommand<'_>> {
        (0..count).filter_map(|_| backlog.admit_command(kind, false, now).ok()).collect()
    }

    #[test]
    fn stall_and_burst_refuse_nothing() {
        let (backlog, start) = (CommitBacklog::new(Counter::default()), Instant::default());
        let mut commands = admit_commands(&backlog, Resume, 1000, start);
        // Attempts that their clients cancel are no progress.
        commands.truncate(500);
        let stall_end = start + 100 * STANDING_TIME;
        commands.extend(admit_commands(&backlog, Resume, 1000, stall_end));
        commands.into_iter().for_each(|command| command.record_commit(stall_end));
        admit_commands(&backlog, Resume, 1000, stall_end + 2 * STANDING_TIME);
        assert_eq!(backlog.refusal_count.get(), 0);
    }

    #[test]
    fn standing_backlog_limits_its_own_kind_and_batch_sessions_until_it_ends() {
        let (backlog, start) = (CommitBacklog::new(Counter::default()), Instant::default());
        let mut creates = admit_commands(&backlog, Create, 1000, start);
        creates.drain(..500).for_each(|command| command.record_commit(start));
        let now = start + STANDING_TIME;
        let count_admitted = |kind, now| admit_commands(&backlog, kind, 1000, now).len();
        let counts = [Create, Resume, Release].map(|kind| count_admitted(kind, now));
        assert_eq!(counts, [0, MAX_OPEN_COUNT, MAX_OPEN_COUNT]);
        assert!(backlog.admit_command(Resume, true, now).is_err());

        drop(creates);
        assert!(backlog.admit_command(Resume, true, now).is_ok());
        assert_eq!(count_admitted(Create, now), MAX_OPEN_COUNT);
        assert_eq!(count_admitted(Create, now + RECOVERY_TIME), 1000);
    }
}
