//! The versions of the state transition.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::transaction::{Action, Decision, Proposal};

/// The rules under which a block is applied. A validator replays its stored blocks at each start, and must reach the
/// state that was certified then, so a released version never changes. A ledger keeps the newest version that any of
/// its blocks has named.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Rules {
    /// The rules of blocks that name no version. They leave every field that snapshot version 1 lacks at its initial
    /// value, so that replaying blocks and migrating a later snapshot give equal states.
    #[default]
    V1,
    /// The rules of release 0.2.0.
    V2,
    /// The rules of the last release without a revocation log.
    V3,
    /// The rules of release 0.4.0.
    V4,
    /// The rules in `docs/credit.md`, `docs/directory.md` and `docs/revocations.md`.
    V5,
}

impl Rules {
    /// The version that new blocks name.
    pub const CURRENT: Self = Self::V5;

    /// Returns whether `action` exists in this version.
    pub(crate) fn supports_action(self, action: &Action) -> bool {
        let is_in_version_1 = match action {
            Action::Vote(Proposal { decision: Decision::SetRecoveryQuorum(_), .. }) => return self >= Self::V4,
            Action::Vote(proposal) => matches!(proposal.decision, Decision::AdmitIssuer(_) | Decision::Grant { .. }),
            Action::RegisterRelay { .. }
            | Action::UpdateNode { .. }
            | Action::RetireRelay { .. }
            | Action::Attest { .. }
            | Action::Beacon { .. }
            | Action::FundKey { .. }
            | Action::Claim { .. }
            | Action::Audit(_) => true,
            Action::CompleteHandOver | Action::ReportStrandedFragments { .. } | Action::RegisterAfterRestart { .. } => {
                return self >= Self::V3;
            }
            Action::PayRevocation(_) | Action::Transfer(_) => return self >= Self::V4,
            _ => false,
        };
        is_in_version_1 || self >= Self::V2
    }
}
