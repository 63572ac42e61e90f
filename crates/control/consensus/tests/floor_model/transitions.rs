//! The states of the model, and the steps between them.

use crate::{Model, Variation};

const MAX_REPLICA_COUNT: usize = 5;
/// The replica that restarts.
const RESTARTING: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Violation {
    TwoLeaders,
    CommittedEntryLost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Disk {
    term: u8,
    vote: Option<u8>,
    /// The term of the entry, or 0 for an empty log.
    entry_term: u8,
}

/// A candidate and a leader have a bit for each replica whose reply they count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    #[default]
    Follower,
    Candidate(u8),
    Leader(u8),
    Stopped,
    /// It has a bit for each floor reply, and their highest term.
    Querying(u8, u8),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    Campaign(usize),
    RequestVote(usize, usize),
    Append(usize, usize),
    CopyDisk,
    Crash,
    ShutDown,
    RestoreDisk,
    Start,
    QueryFloor(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct State {
    disks: [Disk; MAX_REPLICA_COUNT],
    roles: [Role; MAX_REPLICA_COUNT],
    /// Of the restarting replica, as are the next three fields.
    log_floor: u8,
    proof: Option<Disk>,
    disk_copy: Disk,
    restart_count: u8,
    /// The lowest term in which a leader has committed its entry.
    commit_term: Option<u8>,
    /// For each term with a leader, 1 plus the term of the entry with which it was elected.
    elected_entry_terms: [u8; 4],
    pub(crate) violation: Option<Violation>,
}

impl State {
    pub(crate) fn list_successors(&self, model: &Model) -> Vec<(Step, Self)> {
        use Step::*;
        let mut steps = vec![CopyDisk, Crash, ShutDown, RestoreDisk, Start];
        for id in 0..model.replica_count {
            steps.extend([Campaign(id), QueryFloor(id)]);
            for peer in (0..model.replica_count).filter(|&peer| peer != id) {
                steps.extend([RequestVote(id, peer), Append(id, peer)]);
            }
        }
        steps.into_iter().filter_map(|step| Some((step, self.apply_step(model, step)?))).collect()
    }

    /// Returns `None` if `step` is not enabled.
    fn apply_step(mut self, model: &Model, step: Step) -> Option<Self> {
        let has_variation = |variation| model.variation == Some(variation);
        let is_majority = |bits: u8| bits.count_ones() as usize > model.replica_count / 2;
        match (step, self.roles[RESTARTING]) {
            (Step::Campaign(id), _) => {
                let Disk { term, entry_term, .. } = self.disks[id];
                require(self.is_running(id) && term < model.max_term)?;
                require(self.is_floor_reached_by(id, entry_term))?;
                self.disks[id] = Disk { term: term + 1, vote: Some(id as u8), entry_term };
                self.roles[id] = Role::Candidate(1 << id);
            }
            (Step::RequestVote(id, peer), _) => {
                let Role::Candidate(votes) = self.roles[id] else { return None };
                let Disk { term, entry_term, .. } = self.disks[id];
                require(self.is_floor_reached_by(peer, entry_term))?;
                self.receive_term(peer, term)?;
                let voter = &mut self.disks[peer];
                if entry_term >= voter.entry_term && *voter.vote.get_or_insert(id as u8) == id as u8
                {
                    self.roles[id] = Role::Candidate(votes | 1 << peer);
                    if is_majority(votes | 1 << peer) {
                        self.elect_leader(id);
                    }
                }
            }
            (Step::Append(id, peer), _) => {
                let Role::Leader(acknowledgements) = self.roles[id] else { return None };
                let term = self.disks[id].term;
                self.receive_term(peer, term)?;
                self.disks[peer] = Disk { term, vote: Some(id as u8), entry_term: term };
                self.roles[peer] = Role::Follower;
                self.roles[id] = Role::Leader(acknowledgements | 1 << peer);
                if is_majority(acknowledgements | 1 << peer) {
                    self.commit_term = Some(self.commit_term.map_or(term, |other| other.min(term)));
                }
            }
            (Step::CopyDisk, _) => self.disk_copy = self.disks[RESTARTING],
            (Step::RestoreDisk, Role::Stopped) => self.disks[RESTARTING] = self.disk_copy,
            (Step::Crash | Step::ShutDown, role) if role != Role::Stopped => {
                require(self.restart_count < model.max_restart_count)?;
                let disk = self.disks[RESTARTING];
                let has_reached_floor =
                    self.is_running(RESTARTING) && disk.entry_term >= self.log_floor;
                if matches!(step, Step::ShutDown)
                    && (has_reached_floor || has_variation(Variation::ProofBelowFloor))
                {
                    self.proof = Some(disk);
                }
                (self.roles[RESTARTING], self.log_floor) = (Role::Stopped, 0);
                self.restart_count += 1;
            }
            (Step::Start, Role::Stopped) => {
                let disk = self.disks[RESTARTING];
                let is_valid = self.proof.is_some_and(|proof| {
                    ((proof.term, proof.vote) == (disk.term, disk.vote)
                        || has_variation(Variation::ProofIgnoresVote))
                        && (proof.entry_term == disk.entry_term
                            || has_variation(Variation::ProofIgnoresLog))
                });
                self.proof.take_if(|_| !has_variation(Variation::ProofSurvivesStart));
                self.roles[RESTARTING] =
                    if is_valid { Role::Follower } else { Role::Querying(1 << RESTARTING, 0) };
            }
            (Step::QueryFloor(peer), Role::Querying(replies, term)) if replies & 1 << peer == 0 => {
                let (replies, term) = (replies | 1 << peer, term.max(self.disks[peer].term));
                self.log_floor = self.log_floor.max(self.disks[peer].entry_term);
                self.roles[RESTARTING] = Role::Querying(replies, term);
                let omitted_count = usize::from(has_variation(Variation::FloorOmitsOnePeer));
                if replies.count_ones() as usize + omitted_count == model.replica_count {
                    self.raise_term(term);
                }
            }
            _ => return None,
        }
        self.check_completeness();
        Some(self)
    }

    fn is_running(&self, id: usize) -> bool {
        !matches!(self.roles[id], Role::Stopped | Role::Querying(..))
    }

    fn is_floor_reached_by(&self, id: usize, entry_term: u8) -> bool {
        id != RESTARTING || entry_term >= self.log_floor
    }

    /// Gives up the vote in `term`, unless the disk has one.
    fn raise_term(&mut self, term: u8) {
        let disk = &mut self.disks[RESTARTING];
        if (disk.term, disk.vote.is_some()) < (term, true) {
            (disk.term, disk.vote) = (term, Some(RESTARTING as u8));
        }
        self.roles[RESTARTING] = Role::Follower;
    }

    /// Returns `None` if replica `id` ignores a request of `term`.
    fn receive_term(&mut self, id: usize, term: u8) -> Option<()> {
        require(self.is_running(id) && term >= self.disks[id].term)?;
        if term > self.disks[id].term {
            (self.disks[id].term, self.disks[id].vote) = (term, None);
            self.roles[id] = Role::Follower;
        }
        Some(())
    }

    /// The new leader appends an entry of its term.
    fn elect_leader(&mut self, id: usize) {
        let Disk { term, entry_term, .. } = self.disks[id];
        let elected = &mut self.elected_entry_terms[usize::from(term)];
        if *elected > 0 {
            self.violation = Some(Violation::TwoLeaders);
        }
        *elected = entry_term + 1;
        self.disks[id].entry_term = term;
        self.roles[id] = Role::Leader(1 << id);
    }

    /// Each leader after a commit must have been elected with that entry or a later one.
    fn check_completeness(&mut self) {
        let Some(commit_term) = self.commit_term else { return };
        let later_leaders = &self.elected_entry_terms[usize::from(commit_term) + 1..];
        if later_leaders.iter().any(|elected| (1..=commit_term).contains(elected)) {
            self.violation = Some(Violation::CommittedEntryLost);
        }
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
