//! A trusted directory version with its lookup tables.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, io};

use borsh::BorshDeserialize as _;
use foldhash::HashMap;

use super::update::DirectoryUpdate;
use super::{
    CertifiedDirectory, Directory, IssuerEntry, IssuerIndex, Mirror, OperatorClass, PlacementGroup, RelayEntry,
    RelayIndex,
};
use crate::certificate::{CertificateError, GroupKey, GroupSignature};
use crate::hash::encode_value;
use crate::key_recovery::RecoveryError;
use crate::network_id::NetworkId;
use crate::parameters::Parameters;
use crate::placement::{DrawInputs, Placement, PlacementCache};
use crate::registry::ValidatorEntry;
use crate::signature::{AccountId, NodeId};
use crate::time::{Epoch, Timestamp};
use crate::token::{IssuerKey, IssuerKeyId, TokenVerifier};

const FILE_MAGIC: [u8; 8] = *b"GWDIRECT";
const FILE_FORMAT_VERSION: u32 = 3;

/// The reason that a directory update or file was not accepted.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum DirectoryError {
    #[error("malformed directory: {0}")]
    Malformed(#[from] io::Error),
    #[error("not a Gullwing directory file")]
    NotDirectoryFile,
    #[error("the directory file has format version {0}, but this release reads versions 1 to {FILE_FORMAT_VERSION}")]
    UnsupportedFormat(u32),
    #[error("directory version {version} is not newer than the current version {current_version}")]
    NotNewer { version: u64, current_version: u64 },
    #[error("the directory update needs a newer base version")]
    WrongBase,
    #[error("invalid directory: {0}")]
    Certificate(#[from] CertificateError),
    #[error("refusing the directory: {0}")]
    Recovery(#[from] RecoveryError),
}

/// A token key of a listed issuer.
#[derive(Clone)]
pub struct ListedIssuerKey {
    /// The key's owner.
    pub issuer: IssuerIndex,
    /// The key.
    pub key: IssuerKey,
    /// The key, parsed once for all directory versions.
    pub verifier: Arc<TokenVerifier>,
    /// Whether the validators have suspended `issuer`, so that the key's tokens pay for no new fragment.
    pub is_suspended: bool,
}

/// The part of a genesis that every version shares.
pub(crate) struct TrustAnchor {
    pub(crate) network_id: NetworkId,
    pub(crate) founding_group_key: GroupKey,
    pub(crate) parameters: Parameters,
    pub(crate) founding_validators: Vec<ValidatorEntry>,
}

/// Tables that depend on the relay entries only, so that versions without a relay change share them.
struct RelayTables {
    positions_by_id: HashMap<NodeId, usize>,
    positions_by_index: HashMap<RelayIndex, usize>,
    /// The indexes, and the time at which each relay first became active.
    active_by_class: BTreeMap<OperatorClass, (Vec<RelayIndex>, Vec<Timestamp>)>,
    placements: PlacementCache,
}

impl RelayTables {
    fn new(relays: &[RelayEntry]) -> Self {
        let mut active_by_class = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for relay in relays.iter().filter(|relay| relay.is_active()) {
            active_by_class.entry(relay.class).or_default().extend([(relay.index, relay.activity_changes[0])]);
        }
        let positions_by_id = relays.iter().map(|relay| relay.node.id).zip(0..).collect();
        let positions_by_index = relays.iter().map(|relay| relay.index).zip(0..).collect();
        Self { positions_by_id, positions_by_index, active_by_class, placements: PlacementCache::default() }
    }
}

/// An immutable, trusted directory version.
pub struct DirectoryView {
    anchor: Arc<TrustAnchor>,
    directory: Directory,
    signature: Option<GroupSignature>,
    relay_tables: Arc<RelayTables>,
    issuer_keys: BTreeMap<IssuerKeyId, ListedIssuerKey>,
}

impl DirectoryView {
    /// Returns the view of the founding `directory`.
    pub(crate) fn from_anchor(anchor: TrustAnchor, directory: Directory) -> Arc<Self> {
        let relay_tables = Arc::new(RelayTables::new(&directory.relays));
        let issuer_keys = index_issuer_keys(&directory, &BTreeMap::new());
        Arc::new(Self { anchor: Arc::new(anchor), directory, signature: None, relay_tables, issuer_keys })
    }

    /// Returns a view of another version of this network **without verifying it**. Only for a directory that
    /// the caller computed from finalized ledger state.
    pub fn trust_successor(&self, directory: Directory, signature: Option<GroupSignature>) -> Arc<Self> {
        let relay_tables = match directory.relays == self.directory.relays {
            true => Arc::clone(&self.relay_tables),
            false => Arc::new(RelayTables::new(&directory.relays)),
        };
        let issuer_keys = index_issuer_keys(&directory, &self.issuer_keys);
        Arc::new(Self { anchor: Arc::clone(&self.anchor), directory, signature, relay_tables, issuer_keys })
    }

    /// Verifies the signatures of a newer version of this network's directory. [`Self::check_successor`] decides whether
    /// it replaces this one.
    pub fn verify_successor(&self, certified: CertifiedDirectory) -> Result<Arc<Self>, DirectoryError> {
        let CertifiedDirectory { directory, signature } = certified;
        self.require_newer(directory.version)?;
        let group_key = self.verify_recoveries(directory.recoveries())?;
        directory.compute_statement().verify(&self.anchor.network_id, &group_key, &signature)?;
        Ok(self.trust_successor(directory, Some(signature)))
    }

    fn require_newer(&self, version: u64) -> Result<(), DirectoryError> {
        let current_version = self.version();
        if version > current_version { Ok(()) } else { Err(DirectoryError::NotNewer { version, current_version }) }
    }

    /// Returns the update to this version from any version whose timestamp is at least `since`, or `None` if
    /// this version has no certificate. If `since` precedes the retained history, it is the whole directory.
    pub fn encode_update(&self, since: Timestamp) -> Option<Vec<u8>> {
        Some(encode_value(&DirectoryUpdate::new(&self.directory, self.signature?, since)))
    }

    /// Applies and verifies the result of a newer version's [`Self::encode_update`].
    pub fn apply_update(&self, bytes: &[u8]) -> Result<Arc<Self>, DirectoryError> {
        self.apply_update_to_base(&self.directory, bytes)
    }

    pub(crate) fn apply_update_to_base(&self, base: &Directory, bytes: &[u8]) -> Result<Arc<Self>, DirectoryError> {
        let update: DirectoryUpdate = borsh::from_slice(bytes)?;
        self.require_newer(update.version)?;
        self.verify_successor(update.apply_to(base)?)
    }

    /// Returns this version as a certified directory file.
    pub fn encode_file(&self) -> Vec<u8> {
        encode_value(&(FILE_MAGIC, FILE_FORMAT_VERSION, &self.directory, self.signature))
    }

    /// Parses and verifies the result of [`Self::encode_file`]. `self` is version 0.
    pub(crate) fn verify_file(self: Arc<Self>, bytes: &[u8]) -> Result<Arc<Self>, DirectoryError> {
        let mut body = bytes.strip_prefix(&FILE_MAGIC).ok_or(DirectoryError::NotDirectoryFile)?;
        let directory = match u32::deserialize(&mut body)? {
            1 => Directory::read_version_1(&mut body)?,
            2 => Directory::read_version_2(&mut body)?,
            FILE_FORMAT_VERSION => Directory::deserialize(&mut body)?,
            format_version => return Err(DirectoryError::UnsupportedFormat(format_version)),
        };
        match (directory, borsh::from_slice(body)?) {
            (directory, Some(signature)) => self.verify_successor(CertifiedDirectory { directory, signature }),
            (directory, None) if directory == self.directory => Ok(self),
            (_, None) => Err(CertificateError.into()),
        }
    }

    /// Returns the network's id.
    pub fn network_id(&self) -> &NetworkId {
        &self.anchor.network_id
    }

    pub(crate) fn founding_group_key(&self) -> &GroupKey {
        &self.anchor.founding_group_key
    }

    pub(crate) fn founding_validators(&self) -> &[ValidatorEntry] {
        &self.anchor.founding_validators
    }

    /// Returns the network's constants.
    pub fn parameters(&self) -> &Parameters {
        &self.anchor.parameters
    }

    /// Returns the committee as of this version.
    pub fn validators(&self) -> &[ValidatorEntry] {
        let validators = &self.directory.settings.validators;
        if validators.is_empty() { &self.anchor.founding_validators } else { validators }
    }

    /// Returns the mirrors that the network names, followed by its validators.
    pub fn list_mirrors(&self) -> Vec<Mirror> {
        let validators = self.validators().iter().map(|entry| Mirror { id: entry.id, address: entry.address.clone() });
        self.directory.settings.mirrors.iter().cloned().chain(validators).collect()
    }

    /// Returns the entries.
    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Returns the validators' signature, unless this version is not certified.
    pub(crate) fn signature(&self) -> Option<GroupSignature> {
        self.signature
    }

    /// Returns the version number.
    pub fn version(&self) -> u64 {
        self.directory.version
    }

    /// Returns the ledger time at which this version was made.
    pub fn timestamp(&self) -> Timestamp {
        self.directory.timestamp
    }

    /// Returns the relay with `index`, active or not.
    pub fn get_relay(&self, index: RelayIndex) -> Option<&RelayEntry> {
        self.relay_tables.positions_by_index.get(&index).map(|&position| &self.directory.relays[position])
    }

    /// Returns the relay with the identity `id`, active or not.
    pub fn find_relay(&self, id: &NodeId) -> Option<&RelayEntry> {
        self.relay_tables.positions_by_id.get(id).map(|&position| &self.directory.relays[position])
    }

    /// Returns whether the relay `index` is listed as active.
    pub fn is_relay_active(&self, index: RelayIndex) -> bool {
        self.get_relay(index).is_some_and(RelayEntry::is_active)
    }

    /// Returns the operator of the relay `index`.
    pub fn get_operator(&self, index: RelayIndex) -> Option<AccountId> {
        self.get_relay(index).map(|relay| relay.operator)
    }

    /// Returns the active relays of `class`, in ascending order.
    pub fn get_active_relays(&self, class: OperatorClass) -> &[RelayIndex] {
        self.relay_tables.active_by_class.get(&class).map_or(&[], |(indexes, _)| indexes)
    }

    /// Returns when each of [`Self::get_active_relays`] first became active.
    pub fn get_first_activations(&self, class: OperatorClass) -> &[Timestamp] {
        self.relay_tables.active_by_class.get(&class).map_or(&[], |(_, times)| times)
    }

    /// Returns the issuer with `index`.
    pub fn get_issuer(&self, index: IssuerIndex) -> Option<&IssuerEntry> {
        self.directory.get_issuer(index)
    }

    /// Returns the issuer with the identity `id`.
    pub fn find_issuer(&self, id: &NodeId) -> Option<&IssuerEntry> {
        self.directory.issuers.iter().find(|issuer| issuer.node.id == *id)
    }

    /// Returns the token key with `id`. A key is listed from its publication until its settlement.
    pub fn get_issuer_key(&self, id: &IssuerKeyId) -> Option<&ListedIssuerKey> {
        self.issuer_keys.get(id)
    }

    /// Returns the relays that store the mailboxes of `group` in `epoch`. The result is cached.
    pub fn get_placement(&self, epoch: Epoch, group: PlacementGroup) -> Arc<Placement> {
        self.relay_tables.placements.get_placement(self.get_draw_inputs(), epoch, group)
    }

    /// Returns, in ascending order, each time at which a [member](Placement::members) of `group` has become inactive since
    /// the puts of `epoch` opened, even if it has returned. The result is cached.
    pub fn get_departure_times(&self, epoch: Epoch, group: PlacementGroup) -> Arc<[Timestamp]> {
        self.relay_tables.placements.get_departure_times(epoch, group, || {
            let (placement, put_opening) =
                (self.get_placement(epoch, group), self.parameters().calendar.get_put_opening(epoch));
            let members = placement.members.iter().filter_map(|&member| self.get_relay(member));
            let times = members.flat_map(|entry| entry.activity_changes.iter().copied().skip(1).step_by(2));
            let mut times: Vec<_> = times.filter(|&time| time >= put_opening).collect();
            times.sort_unstable();
            times.into()
        })
    }

    /// Returns the groups of `epoch` whose [`Placement::members`] include `relay`, in ascending order. The
    /// result is cached; computing it visits every group.
    pub fn get_relay_groups(&self, epoch: Epoch, relay: RelayIndex) -> Arc<[PlacementGroup]> {
        let Some(relay) = self.get_relay(relay) else { return Arc::default() };
        self.relay_tables.placements.get_relay_groups(self.get_draw_inputs(), epoch, relay)
    }

    fn get_draw_inputs(&self) -> DrawInputs<'_> {
        let Directory { relays, history_start, .. } = &self.directory;
        DrawInputs {
            network_id: self.network_id(),
            parameters: self.parameters(),
            relays,
            history_start: *history_start,
        }
    }
}

impl fmt::Debug for DirectoryView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("DirectoryView").field("version", &self.version()).finish_non_exhaustive()
    }
}

/// Omits a key that does not parse, which genesis validation and the ledger both refuse.
fn index_issuer_keys(
    directory: &Directory,
    previous_keys: &BTreeMap<IssuerKeyId, ListedIssuerKey>,
) -> BTreeMap<IssuerKeyId, ListedIssuerKey> {
    let keys = directory.issuers.iter().flat_map(|issuer| issuer.keys.iter().map(|key| (issuer.index, key)));
    keys.filter_map(|(issuer, key)| {
        let id = key.compute_id();
        let verifier = match previous_keys.get(&id) {
            Some(listed) => Arc::clone(&listed.verifier),
            None => Arc::new(TokenVerifier::new(key).ok()?),
        };
        let is_suspended = directory.settings.suspended_issuers.contains(&issuer);
        Some((id, ListedIssuerKey { issuer, key: key.clone(), verifier, is_suspended }))
    })
    .collect()
}
