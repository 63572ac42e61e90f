//! The commands of the replicated log. Each subject defines its own in its `command.rs`.

use sandplane_encoding::{DecodeError, Numbered};

use super::transaction::Transaction;
use crate::{
    ArchiveCommand, CatalogCommand, CellCommand, ClusterId, ClusterState, Effect, EventCause,
    HostCommand, IntegrityCommand, LegacyCommand, LogIndex, Outcome, PlacementCommand,
    RecoveryCommand, RecoveryPhase, Refusal, ResumeStage, RulesVersion, SessionCommand, SessionId,
    StoreCommand, TenantCommand, Term, legacy,
};

/// A request to change the cluster's state. Each names the version that it expects and is checked
/// when it is applied, so any replica may propose it, at any time and any number of times.
///
/// The tags below 64 are those of format versions 2 to 4, which only [`Self::decode`] reads.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum Command {
    /// Sets the cluster's id, unless it has one.
    #[tag(64)]
    Initialize(ClusterId),
    /// Applies all later commands under the given rules, unless newer ones are in force.
    #[tag(65)]
    UpgradeRules(RulesVersion),
    /// See [`SessionCommand`].
    #[tag(66)]
    Session(SessionCommand),
    /// See [`HostCommand`].
    #[tag(67)]
    Host(HostCommand),
    /// See [`CatalogCommand`].
    #[tag(68)]
    Catalog(CatalogCommand),
    /// See [`PlacementCommand`].
    #[tag(69)]
    Placement(PlacementCommand),
    /// See [`IntegrityCommand`].
    #[tag(70)]
    Integrity(IntegrityCommand),
    /// See [`RecoveryCommand`].
    #[tag(71)]
    Recovery(RecoveryCommand),
    /// See [`StoreCommand`].
    #[tag(72)]
    Store(StoreCommand),
    /// See [`LegacyCommand`].
    #[tag(73)]
    Legacy(LegacyCommand),
    /// Concerns the waits for the archived log.
    #[tag(74)]
    Archive(ArchiveCommand),
    /// See [`TenantCommand`].
    #[tag(80)]
    Tenant(TenantCommand),
    /// See [`CellCommand`].
    #[tag(90)]
    Cell(CellCommand),
}

/// What [`ClusterState::apply`] must know about a subject's command before it applies it.
pub(crate) trait SubjectCommand {
    /// Returns whether the command applies during a recovery that is in `phase`.
    fn is_allowed_in(&self, _phase: RecoveryPhase, _rules: RulesVersion) -> bool {
        false
    }

    /// Returns the cause of the transitions that the command makes. A report has one per event.
    fn get_cause(&self, _state: &ClusterState) -> EventCause {
        EventCause::Other
    }

    /// Returns the existing session whose history records a refusal of the command.
    fn get_session_id(&self) -> Option<&SessionId> {
        None
    }
}

macro_rules! define_subjects {
    ($($variant:ident($subject:ty),)*) => {
        $(impl From<$subject> for Command {
            fn from(command: $subject) -> Self {
                Self::$variant(command)
            }
        })*

        impl Command {
            fn as_subject_command(&self) -> Option<&dyn SubjectCommand> {
                match self {
                    Self::Initialize(_) | Self::UpgradeRules(_) => None,
                    $(Self::$variant(command) => Some(command),)*
                }
            }
        }
    };
}

define_subjects! {
    Session(SessionCommand),
    Host(HostCommand),
    Catalog(CatalogCommand),
    Placement(PlacementCommand),
    Integrity(IntegrityCommand),
    Recovery(RecoveryCommand),
    Store(StoreCommand),
    Legacy(LegacyCommand),
    Archive(ArchiveCommand),
    Tenant(TenantCommand),
    Cell(CellCommand),
}

impl Command {
    /// Decodes the command of a log entry of any format version.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        legacy::decode_command(bytes).unwrap_or_else(|| sandplane_encoding::decode(bytes))
    }

    pub(crate) fn is_allowed_in(&self, phase: Option<RecoveryPhase>, rules: RulesVersion) -> bool {
        phase.is_none_or(|phase| match self.as_subject_command() {
            Some(command) => command.is_allowed_in(phase, rules),
            None => matches!(self, Self::UpgradeRules(_)),
        })
    }

    fn apply(self, transaction: &mut Transaction<'_>, term: Term) -> Result<(), Refusal> {
        if !self.is_allowed_in(transaction.state.recovery_phase, transaction.state.rules_version) {
            return Err(Refusal::Recovering);
        }
        if transaction.state.is_refused_after_log_loss(&self) {
            return Err(Refusal::LogLost);
        }
        match self {
            Self::Initialize(id) => {
                transaction.state.id.get_or_insert(id);
                Ok(())
            }
            Self::UpgradeRules(version) => {
                transaction.state.check_fleet_support(version)?;
                transaction.upgrade_rules(version);
                Ok(())
            }
            Self::Session(command) => command.apply(transaction),
            Self::Host(command) => command.apply(transaction, term),
            Self::Catalog(command) => command.apply(transaction),
            Self::Placement(command) => command.apply(transaction),
            Self::Integrity(command) => command.apply(transaction),
            Self::Recovery(command) => command.apply(transaction),
            Self::Store(command) => command.apply(transaction),
            Self::Archive(command) => command.apply(transaction),
            Self::Tenant(command) => command.apply(transaction),
            Self::Cell(command) => command.apply(transaction),
            Self::Legacy(command) => command.apply(transaction),
        }
    }
}

impl ClusterState {
    /// Applies the log entry at `term` and `index`.
    pub fn apply(&mut self, term: Term, index: LogIndex, command: Command) -> (Outcome, Effect) {
        if let Err(refusal) = command.validate() {
            return (Err(refusal), Effect::default());
        }
        let subject_command = command.as_subject_command();
        let cause = subject_command.map_or(EventCause::Other, |command| command.get_cause(self));
        let session_id = subject_command.and_then(SubjectCommand::get_session_id).cloned();
        let mut transaction = Transaction::new(self, index, cause);
        transaction.delays_vms = command.get_archive_wait().delays_vms;
        let resume_call = match &command {
            // The refusal of a named host says nothing about the fleet's capacity.
            Command::Session(SessionCommand::Resume(_, options, fence))
                if options.host.is_none() =>
            {
                Some(fence.and_then(|fence| fence.request_id))
            }
            _ => None,
        };
        let result = command.apply(&mut transaction, term);
        if let Some(id) = session_id {
            if let Err(refusal) = &result {
                transaction.record_rejection(&id, refusal.to_string());
            }
            let stage = match (&result, resume_call) {
                (Err(Refusal::AwaitingDrain), _) => Some(ResumeStage::AwaitingDrain),
                (Err(Refusal::NoCapacity), Some(call)) => Some(ResumeStage::AwaitingCapacity(call)),
                (Err(Refusal::NoCapacity), None) if cause == EventCause::Create => {
                    Some(ResumeStage::CreateAwaitingCapacity)
                }
                (Ok(()), Some(call)) => Some(ResumeStage::Accepted(call)),
                _ => None,
            };
            transaction.effect.resume_stages.extend(stage.map(|stage| (id, stage)));
        }
        (result.map(|()| transaction.accepted), transaction.effect)
    }
}
