//! The steps from earlier versions of the snapshot and of the rules.

use std::collections::BTreeMap;
use std::io;

use borsh::BorshDeserialize;
use gullwing_protocol::directory::{Directory, IssuerIndex, NodeDescriptor};
use gullwing_protocol::genesis::{Genesis, NetworkId};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::IssuerKeyId;

use super::{Accounts, BeaconRounds, Committee, Registry, Settlement, State};
use crate::report::Phase;
use crate::rules::Rules;

/// The layout of snapshot version 1. Before the encoding of one of these types changes, its old form is copied here.
#[derive(BorshDeserialize)]
struct SnapshotV1 {
    network_id: NetworkId,
    height: u64,
    timestamp: Timestamp,
    accounts: Accounts,
    committee: Committee,
    registry: Registry,
    issuers: BTreeMap<IssuerIndex, NodeDescriptor>,
    next_sequences: BTreeMap<NodeId, u64>,
    beacon: BeaconRounds,
    settlements: BTreeMap<IssuerKeyId, Settlement>,
    #[borsh(deserialize_with = "Directory::read_version_1")]
    directory: Directory,
}

/// Decodes what follows the format version. The fields that version 1 lacks get their initial values.
pub(crate) fn decode_version_1(genesis: &Genesis, bytes: &[u8]) -> io::Result<(NetworkId, State, Directory)> {
    let snapshot: SnapshotV1 = borsh::from_slice(bytes)?;
    let state = State {
        height: snapshot.height,
        timestamp: snapshot.timestamp,
        accounts: snapshot.accounts,
        committee: snapshot.committee,
        registry: snapshot.registry,
        issuers: snapshot.issuers,
        next_sequences: snapshot.next_sequences,
        beacon: snapshot.beacon,
        settlements: snapshot.settlements,
        ..State::new(genesis)
    };
    Ok((snapshot.network_id, state, snapshot.directory))
}

impl State {
    /// Adopts `rules` if they are newer than the current ones, for a block of `epoch`.
    pub(crate) fn upgrade_rules(&mut self, rules: Rules, epoch: Epoch) {
        if self.rules < Rules::V4 && rules >= Rules::V4 && self.height > 0 {
            self.revocations.upgrade_epoch = Some(epoch);
        }
        if self.rules == Rules::V1 && rules > Rules::V1 {
            let audits = self.settlements.iter().filter(|(_, other)| matches!(other.phase, Phase::Auditing { .. }));
            self.version_1_audits = audits.map(|(key_id, _)| *key_id).collect();
        }
        if self.rules < Rules::V5 && rules >= Rules::V5 {
            self.grant_ids.extend(self.committee.list_decided_ids());
        }
        self.rules = self.rules.max(rules);
    }
}
