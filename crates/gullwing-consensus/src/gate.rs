//! The voting gate, which decides whether this validator may sign a vote.
//!
//! Simplex votes as soon as it starts, and trusts its journal to prevent a conflicting vote. The journal may be
//! old or missing, so the gate stays closed until [`crate::recovery`] has consulted the other validators.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read as _, Write as _};
use std::path::Path;

use commonware_consensus::Viewable as _;
use commonware_consensus::simplex::types::Subject;
use commonware_cryptography::Digest;
use gullwing_runtime::files::WithPath as _;
use parking_lot::Mutex;

use crate::progress::SharedProgress;

/// Holds the little-endian views of the nullify votes that are missing from Simplex's journal.
const NULLIFY_LOG_NAME: &str = "nullify-votes";

/// A vote without its signature.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Ballot {
    view: u64,
    choice: Choice,
}

/// The kind of a vote, with the digest of its block.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
enum Choice {
    Notarize(Vec<u8>),
    Nullify,
    Finalize(Vec<u8>),
}

impl<D: Digest> From<Subject<'_, D>> for Ballot {
    fn from(subject: Subject<'_, D>) -> Self {
        let choice = match subject {
            Subject::Notarize { proposal } => Choice::Notarize(proposal.payload.to_vec()),
            Subject::Nullify { .. } => Choice::Nullify,
            Subject::Finalize { proposal } => Choice::Finalize(proposal.payload.to_vec()),
        };
        Self { view: subject.view().get(), choice }
    }
}

impl Ballot {
    fn conflicts_with(&self, other: &Self) -> bool {
        use Choice::{Finalize, Notarize, Nullify};
        self.view == other.view
            && match (&self.choice, &other.choice) {
                (Notarize(first) | Finalize(first), Notarize(second) | Finalize(second)) => first != second,
                (Nullify, choice) | (choice, Nullify) => matches!(choice, Finalize(_)),
            }
    }
}

#[derive(Debug)]
pub(crate) struct VotingGate {
    progress: SharedProgress,
    history: Mutex<History>,
}

#[derive(Debug)]
struct History {
    /// Votes of earlier processes that Simplex's journal may lack.
    earlier_ballots: HashSet<Ballot>,
    /// The last view in which the gate refused a nullify vote.
    refused_nullify_view: Option<u64>,
    nullify_log: File,
}

impl VotingGate {
    pub(crate) fn open(directory: &Path, progress: SharedProgress) -> io::Result<Self> {
        let path = directory.join(NULLIFY_LOG_NAME);
        let mut nullify_log = File::options().read(true).append(true).create(true).open(&path).with_path(&path)?;
        File::open(directory).and_then(|directory| directory.sync_all()).with_path(directory)?;
        let mut bytes = Vec::new();
        nullify_log.read_to_end(&mut bytes)?;
        let (records, torn_record) = bytes.as_chunks();
        nullify_log.set_len((bytes.len() - torn_record.len()) as u64)?;
        let earlier_ballots =
            records.iter().map(|view| Ballot { view: u64::from_le_bytes(*view), choice: Choice::Nullify }).collect();
        Ok(Self { progress, history: Mutex::new(History { earlier_ballots, refused_nullify_view: None, nullify_log }) })
    }

    /// Forbids every vote that conflicts with one of `ballots`.
    pub(crate) fn add_earlier_ballots(&self, ballots: impl IntoIterator<Item = Ballot>) {
        self.history.lock().earlier_ballots.extend(ballots);
    }

    /// Returns whether `ballot` may be signed.
    pub(crate) fn authorize_vote(&self, ballot: &Ballot) -> bool {
        let progress = self.progress.get();
        let mut history = self.history.lock();
        // It could contradict a lost nullify vote, and a later finalization covers its block.
        let is_unsafe_finalize =
            matches!(ballot.choice, Choice::Finalize(_)) && ballot.view <= progress.last_unsafe_view;
        let is_allowed = progress.is_voting()
            && !is_unsafe_finalize
            && progress.first_voting_view <= Some(ballot.view)
            && !history.earlier_ballots.iter().any(|earlier| earlier.conflicts_with(ballot));
        if ballot.choice == Choice::Nullify {
            if !is_allowed {
                history.refused_nullify_view = Some(ballot.view);
            } else if let Err(error) = history.log_retried_nullify(ballot.view) {
                tracing::warn!(%error, view = ballot.view, "cannot record a nullify vote");
                return false;
            }
        }
        if is_allowed && progress.first_vote_height.is_none() {
            self.progress.update(|progress| progress.first_vote_height = Some(progress.applied.height));
        }
        is_allowed
    }
}

impl History {
    /// Simplex journals only its first attempt at a nullify vote. If the gate refused that attempt, the retry must
    /// be recorded here, or this validator could vote to finalize `view` after a restart.
    fn log_retried_nullify(&mut self, view: u64) -> io::Result<()> {
        if self.refused_nullify_view == Some(view) {
            self.nullify_log.write_all(&view.to_le_bytes())?;
            self.nullify_log.sync_data()?;
            self.refused_nullify_view = None;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::progress::MAX_UNAPPLIED_BLOCKS;

    fn open_gate(directory: &Path, first_voting_view: Option<u64>) -> VotingGate {
        let progress = SharedProgress::default();
        progress.update(|progress| progress.first_voting_view = first_voting_view);
        VotingGate::open(directory, progress).unwrap()
    }

    fn authorize_vote(gate: &VotingGate, view: u64, choice: Choice) -> bool {
        gate.authorize_vote(&Ballot { view, choice })
    }

    #[test]
    fn refuses_votes_before_recovery_in_old_views_and_while_behind() {
        let directory = tempfile::tempdir().unwrap();
        let gate = open_gate(directory.path(), None);
        assert!(!authorize_vote(&gate, 10, Choice::Notarize(vec![1])));
        gate.progress.update(|progress| progress.first_voting_view = Some(10));
        assert!(!authorize_vote(&gate, 9, Choice::Notarize(vec![1])));
        assert!(authorize_vote(&gate, 10, Choice::Notarize(vec![1])));
        gate.progress.update(|progress| progress.finalized_height = MAX_UNAPPLIED_BLOCKS + 1);
        assert!(!authorize_vote(&gate, 11, Choice::Nullify));
    }

    #[test]
    fn refuses_only_votes_that_conflict_with_recovered_votes() {
        let directory = tempfile::tempdir().unwrap();
        let gate = open_gate(directory.path(), Some(0));
        gate.add_earlier_ballots([
            Ballot { view: 1, choice: Choice::Notarize(vec![1]) },
            Ballot { view: 2, choice: Choice::Finalize(vec![2]) },
        ]);
        assert!(!authorize_vote(&gate, 1, Choice::Notarize(vec![9])));
        assert!(!authorize_vote(&gate, 1, Choice::Finalize(vec![9])));
        assert!(authorize_vote(&gate, 1, Choice::Nullify));
        assert!(!authorize_vote(&gate, 2, Choice::Nullify));
        assert!(authorize_vote(&gate, 2, Choice::Finalize(vec![2])));
    }

    /// Returns the gate of a validator that the committee needs, and that has lost its vote for `choice` in `view`.
    fn open_gate_after_lost_vote(view: u64, choice: Choice) -> VotingGate {
        let [lost_gate, gate] = [(); 2].map(|()| open_gate(tempfile::tempdir().unwrap().path(), Some(1)));
        assert!(authorize_vote(&lost_gate, view, choice));
        gate.progress.update(|progress| progress.last_unsafe_view = view);
        gate
    }

    #[test]
    fn refuses_to_finalize_a_view_after_the_loss_of_its_nullify_vote() {
        let gate = open_gate_after_lost_vote(5, Choice::Nullify);
        assert!(!authorize_vote(&gate, 5, Choice::Finalize(vec![1])));
        assert!(authorize_vote(&gate, 6, Choice::Finalize(vec![2])));
    }

    /// A known issue: without that nullify vote, a committee that needs this validator could never leave the view.
    #[test]
    #[should_panic(expected = "the validator voted to finalize and to nullify one view")]
    fn refuses_to_nullify_a_view_after_the_loss_of_its_finalize_vote() {
        let gate = open_gate_after_lost_vote(5, Choice::Finalize(vec![1]));
        assert!(!authorize_vote(&gate, 5, Choice::Nullify), "the validator voted to finalize and to nullify one view");
    }

    #[test]
    fn remembers_a_retried_nullify_vote_across_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let gate = open_gate(directory.path(), None);
        assert!(!authorize_vote(&gate, 5, Choice::Nullify));
        gate.progress.update(|progress| progress.first_voting_view = Some(0));
        assert!(authorize_vote(&gate, 5, Choice::Nullify));

        let gate = open_gate(directory.path(), Some(0));
        assert!(!authorize_vote(&gate, 5, Choice::Finalize(vec![1])));
        assert!(authorize_vote(&gate, 6, Choice::Finalize(vec![1])));
    }
}
