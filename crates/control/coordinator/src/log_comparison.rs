//! Holding commands and reads back until the log is known to have lost none in a joint restart of the replicas.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_consensus::Watched;
use sandplane_lifecycle::{
    Command, HostCommand, Instant, LeaseState, SessionCommand, SessionState, VmEvent,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_testpoint::is_bug_planted;
use serde::{Deserialize, Serialize};

use crate::STORE_TIMEOUT;
use crate::api::admission::begin_store_wait;
use crate::handle::ClusterHandle;

/// A host repeats its request, so a longer wait would only collect duplicates.
const HOST_COMMAND_TIMEOUT: Duration = Duration::from_secs(1);
/// Keeps the state readable beside a silent host, however long `suspect_timeout` is.
const MAX_READ_DELAY: Duration = Duration::from_secs(10);

/// With what the log must be compared next, in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ComparisonStage {
    /// A host may have applied a command that neither the log nor the archive has.
    #[default]
    Hosts,
    /// The archive may have commands that the log lacks. No new command could then be archived, so R29
    /// holds back every effect but the start of a VM.
    Archive,
    Finished,
}

#[derive(Default)]
pub(crate) struct LogComparison {
    /// The replica's count of joint restarts, and the stage after the latest.
    stage: Watched<(u64, ComparisonStage)>,
    has_finished: AtomicBool,
    /// A count of joint restarts, and the time until which reads wait after the latest.
    read_deadline: Mutex<Option<(u64, Instant)>>,
}

impl LogComparison {
    pub(crate) fn advance(&self, restart_count: u64, stage: ComparisonStage) {
        self.has_finished.fetch_or(stage == ComparisonStage::Finished, Ordering::Relaxed);
        self.stage.modify(|current| {
            let is_later = (restart_count, stage) > *current;
            *current = (restart_count, stage).max(*current);
            is_later
        });
    }

    /// Returns how long a read may still wait. The first one after a joint restart sets the deadline.
    fn get_read_delay(&self, restart_count: u64, now: Instant) -> Duration {
        let mut read_deadline = self.read_deadline.lock();
        read_deadline.take_if(|(count, _)| *count < restart_count);
        let (_, deadline) = *read_deadline.get_or_insert((restart_count, now + MAX_READ_DELAY));
        deadline - now
    }

    /// Returns whether any comparison has finished since the replica's start.
    pub(crate) fn has_finished_before(&self) -> bool {
        self.has_finished.load(Ordering::Relaxed)
    }
}

impl ClusterHandle {
    pub(crate) fn get_comparison_stage(&self) -> ComparisonStage {
        let (restart_count, stage) = self.log_comparison.stage.get();
        if restart_count == self.replica.get_joint_recovery_count() {
            stage
        } else {
            ComparisonStage::Hosts
        }
    }

    pub(crate) async fn wait_for_comparison_stage(&self, stage: ComparisonStage) {
        while self.get_comparison_stage() < stage {
            let expected = (self.replica.get_joint_recovery_count(), stage);
            self.log_comparison.stage.wait_until(|current| *current >= expected).await;
        }
    }

    /// Removes the reports of restores that would hold back the other reports of `command`, which keep
    /// running VMs from being lost. Their host repeats them.
    pub(crate) fn remove_waiting_restores(&self, command: &mut Command) {
        if let Command::Host(HostCommand::Report { reports, .. }) = command
            && self.get_comparison_stage() < ComparisonStage::Finished
            && reports.iter().any(|report| report.event != VmEvent::Restored)
        {
            reports.retain(|report| report.event != VmEvent::Restored);
        }
    }

    /// Returns once `command` cannot build on a state that the comparison could show to be stale.
    pub(crate) async fn wait_for_comparison(&self, command: &Command) -> Result<(), ApiError> {
        if self.get_comparison_stage() == ComparisonStage::Finished
            || is_bug_planted("r14_resume_precedes_log_check")
        {
            return Ok(());
        }
        let timeout = match command {
            Command::Host(_) => HOST_COMMAND_TIMEOUT,
            _ => self.config.timeouts.silence_before(LeaseState::Suspect) + STORE_TIMEOUT,
        };
        let stage = self.get_required_stage(command);
        if stage == ComparisonStage::Finished {
            begin_store_wait()?;
        }
        let wait = self.wait_for_comparison_stage(stage);
        self.runtime.timeout(timeout, wait).await.map_err(|_| {
            let source_name = match self.get_comparison_stage() {
                ComparisonStage::Hosts => "every host",
                _ => "the archived log in the object store",
            };
            ErrorCode::Unavailable.with_message(format_args!(
                "several replicas have restarted, and their log has not been checked for lost commands \
                 against {source_name} yet"
            ))
        })
    }

    /// Returns once no live host knows a command that the log lacks, or [`MAX_READ_DELAY`] has passed.
    pub(crate) async fn wait_for_host_comparison(&self) -> Result<(), ApiError> {
        if self.get_comparison_stage() > ComparisonStage::Hosts
            || is_bug_planted("r14_resume_precedes_log_check")
        {
            return Ok(());
        }
        // Time without a quorum must not count: no host is asked meanwhile.
        self.replica.read_barrier().await?;
        let restart_count = self.replica.get_joint_recovery_count();
        let delay = self.log_comparison.get_read_delay(restart_count, self.runtime.now());
        let wait = self.wait_for_comparison_stage(ComparisonStage::Archive);
        self.runtime.timeout(delay, wait).await.ok();
        Ok(())
    }

    fn get_required_stage(&self, command: &Command) -> ComparisonStage {
        let may_start_vm = match command {
            Command::Initialize(_) | Command::UpgradeRules(_) | Command::Recovery(_) => {
                return ComparisonStage::Hosts;
            }
            Command::Session(SessionCommand::Create(..)) => true,
            Command::Session(SessionCommand::Resume(id, ..)) => {
                let state = self.read(|state| state.get_session(id)).map(|session| session.state());
                !matches!(state, Some(SessionState::Active | SessionState::Evicting))
            }
            // A replica that kept running can commit a start that it proposed before the loss.
            Command::Host(HostCommand::Report { reports, .. }) => {
                reports.iter().any(|report| report.event == VmEvent::Restored)
            }
            _ => false,
        };
        if may_start_vm { ComparisonStage::Finished } else { ComparisonStage::Archive }
    }
}
