//! The effects of blocks that a restart must not undo, because relays erase their receipts or stop once they see them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read as _};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::genesis::{GroupKey, GroupSignature, NetworkId};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::token::IssuerKeyId;

use super::StateSummary;
use super::query::{AnswerError, ReportHeader};
use crate::transaction::{ProposalId, Transfer};

/// Precedes the holdings, where a report without them starts with its number of unsettled keys.
const HOLDINGS_MARKER: [u8; 4] = [u8::MAX; 4];

/// What one relay has earned, and whether it has retired.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RelayCredit {
    pub operator: AccountId,
    pub settled_credit: u64,
    pub retired_at: Option<Timestamp>,
}

/// The owner of every unit, and what keeps a movement of units from being repeated.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Holdings {
    pub treasury: u64,
    /// Each account's balance together with its bonds and its escrow.
    pub totals: BTreeMap<AccountId, u64>,
    pub escrows: BTreeMap<IssuerKeyId, u64>,
    pub last_transfers: BTreeMap<AccountId, Transfer>,
    pub grant_ids: BTreeSet<ProposalId>,
    /// The relays whose bonds have returned, in any term.
    pub removed_ids: BTreeSet<NodeId>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct CreditReport {
    pub unsettled_keys: BTreeSet<IssuerKeyId>,
    /// Each relay that has credit or has retired, including those removed in the current term.
    pub relays: BTreeMap<NodeId, RelayCredit>,
    /// `None` before [`crate::Rules::V5`].
    pub holdings: Option<Holdings>,
}

impl BorshSerialize for CreditReport {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.holdings.iter().try_for_each(|holdings| (HOLDINGS_MARKER, holdings).serialize(writer))?;
        (&self.unsettled_keys, &self.relays).serialize(writer)
    }
}

impl BorshDeserialize for CreditReport {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (holdings, (unsettled_keys, relays)) = match <[u8; 4]>::deserialize_reader(reader)? {
            HOLDINGS_MARKER => (Some(Holdings::deserialize_reader(reader)?), <_>::deserialize_reader(reader)?),
            prefix => (None, <_>::deserialize_reader(&mut prefix.chain(reader))?),
        };
        Ok(Self { unsettled_keys, relays, holdings })
    }
}

impl CreditReport {
    pub(super) fn compute_hash(&self) -> [u8; 32] {
        compute_hash("gullwing/v3/credits", self)
    }
}

/// The holdings, payments and retirements up to one block, with the certificate of that block's state.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct CertifiedCredits {
    pub(super) header: ReportHeader,
    pub(super) signature: GroupSignature,
    pub(crate) report: CreditReport,
}

impl CertifiedCredits {
    /// Returns the summary of the certified state.
    pub fn summary(&self) -> &StateSummary {
        &self.header.summary
    }

    /// Returns whether `other` has the same holdings, payments, retirements and issuer checkpoints, at any height.
    pub fn has_equal_report(&self, other: &Self) -> bool {
        let [checkpoints, other_checkpoints] =
            [self, other].map(|credits| credits.summary().issuers.iter().map(|issuer| issuer.checkpoint));
        self.header.credits_hash == other.header.credits_hash && checkpoints.eq(other_checkpoints)
    }

    /// Verifies that the validators have certified this value.
    pub fn verify(&self, network_id: &NetworkId, group_key: &GroupKey) -> Result<(), AnswerError> {
        self.header.compute_statement().verify(network_id, group_key, &self.signature)?;
        if self.report.compute_hash() == self.header.credits_hash { Ok(()) } else { Err(AnswerError::WrongCredits) }
    }
}
