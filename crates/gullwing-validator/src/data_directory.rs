//! The files of a validator. Its keys, the handover and the watermark are outside `state/`, so they outlive its loss.

use std::path::{Path, PathBuf};
use std::{fs, io};

use gullwing_consensus::{KeyShare, SnapshotStore};
use gullwing_protocol::genesis::{GroupKey, NetworkId, ValidatorEntry};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::files::{self, CONFIG_FILE_NAME, FileError, WithPath as _};
use gullwing_runtime::volume::check_volume;
use serde::{Deserialize, Serialize};

use crate::config::ValidatorConfig;
use crate::node::ChainNumber;
use crate::shares::KEY_SHARE_FILE_NAME;
use crate::{ValidatorAddresses, ValidatorError};

const CONSENSUS_DIRECTORY_NAME: &str = "consensus";
const SNAPSHOT_FILE_NAME: &str = "snapshot";
/// In the consensus directory, so that it is copied and removed with the blocks that it describes.
const RESTART_TIME_FILE_NAME: &str = "restart-time";
const DISCARDED_DIRECTORY_NAME: &str = "discarded";
const TERM_PREFIX: &str = "term-";
const RESTART_INFIX: &str = "-restart-";
/// The version of everything in `state/`, and of the block payloads.
const STATE_FORMAT_VERSION: u32 = 2;

/// Creates a validator's identity and configuration in `data_directory`. Never overwrites an identity.
pub fn init_validator(data_directory: &Path, addresses: &ValidatorAddresses) -> Result<ValidatorEntry, ValidatorError> {
    addresses.validate()?;
    files::create_node_directory(data_directory, &addresses.to_commented_toml())?;
    describe_validator(data_directory)
}

/// Returns the public description of the validator in `data_directory`.
pub fn describe_validator(data_directory: &Path) -> Result<ValidatorEntry, ValidatorError> {
    let config = read_config(data_directory)?;
    Ok(ValidatorEntry {
        id: NodeId(files::read_identity(data_directory)?.public_key()),
        address: config.advertised_address,
        consensus_address: config.consensus_advertised_address,
    })
}

/// Returns the group key of the share in `data_directory`, and the ids of the validators that share it.
pub fn read_group_key(data_directory: &Path) -> Result<(GroupKey, Vec<NodeId>), ValidatorError> {
    let key_share = read_key_share(data_directory)?;
    Ok((GroupKey(key_share.get_group_key()), key_share.list_validators().into_iter().map(NodeId).collect()))
}

pub(crate) fn read_config(data_directory: &Path) -> Result<ValidatorConfig, FileError> {
    let path = &data_directory.join(CONFIG_FILE_NAME);
    let config: ValidatorConfig = files::read_toml(path)?;
    config.validate().map_err(|error| FileError::invalid(path, error))?;
    Ok(config)
}

pub(crate) fn read_key_share(data_directory: &Path) -> Result<KeyShare, ValidatorError> {
    let path = data_directory.join(KEY_SHARE_FILE_NAME);
    if !path.try_exists().with_path(&path)? {
        return Err(ValidatorError::MissingKeyShare(path));
    }
    Ok(KeyShare::decode_file(&files::read_secret_file(&path)?).with_path(&path)?)
}

#[derive(Serialize, Deserialize)]
struct StateHeader {
    format_version: u32,
    /// Optional, so that the version of any newer header can be read.
    network_id: Option<NetworkId>,
}

fn check_state_header(path: &Path, network_id: NetworkId) -> Result<(), FileError> {
    let current_header = StateHeader { format_version: STATE_FORMAT_VERSION, network_id: Some(network_id) };
    if !path.exists() {
        files::write_toml(path, &current_header)?;
    }
    let reason = match files::read_toml(path)? {
        StateHeader { format_version, .. } if !(1..=STATE_FORMAT_VERSION).contains(&format_version) => {
            format!("format_version={format_version}, but this release reads versions 1 to {STATE_FORMAT_VERSION}")
        }
        header if header.network_id != Some(network_id) => {
            "the state belongs to another network than network.toml describes".to_owned()
        }
        // An earlier release must not replay the blocks that this one stores.
        header if header.format_version < STATE_FORMAT_VERSION => return files::write_toml(path, &current_header),
        _ => return Ok(()),
    };
    Err(FileError::invalid(path, reason))
}

/// The `state/` directory.
pub(crate) struct StateDirectory(PathBuf);

/// The votes, blocks and snapshot of one chain. Those of the first are directly in `state/`.
pub(crate) struct TermDirectory {
    pub(crate) consensus_directory: PathBuf,
    snapshot_path: PathBuf,
}

impl StateDirectory {
    /// Creates the directory, or checks its network, and checks and raises its format version.
    pub(crate) fn open(data_directory: &Path, network_id: NetworkId) -> Result<Self, FileError> {
        check_volume(data_directory, files::STATE_DIRECTORY_NAME)?;
        let directory = data_directory.join(files::STATE_DIRECTORY_NAME);
        files::create_private_directory(&directory)?;
        check_state_header(&directory.join("format.toml"), network_id)?;
        Ok(Self(directory))
    }

    pub(crate) fn open_term(&self, number: ChainNumber) -> Result<TermDirectory, FileError> {
        let directory = match (number.term, number.restart_number) {
            (0, 0) => self.0.clone(),
            (term, 0) => self.0.join(format!("{TERM_PREFIX}{term}")),
            (term, restart_number) => self.0.join(format!("{TERM_PREFIX}{term}{RESTART_INFIX}{restart_number}")),
        };
        files::create_private_directory(&directory)?;
        let consensus_directory = directory.join(CONSENSUS_DIRECTORY_NAME);
        files::create_private_directory(&consensus_directory)?;
        Ok(TermDirectory { consensus_directory, snapshot_path: directory.join(SNAPSHOT_FILE_NAME) })
    }

    pub(crate) fn remove_earlier_terms(&self, current_term: ChainNumber) -> Result<(), FileError> {
        let parse_term = |name: &str| match name {
            CONSENSUS_DIRECTORY_NAME | SNAPSHOT_FILE_NAME | DISCARDED_DIRECTORY_NAME => Some(ChainNumber::default()),
            _ => {
                let numbers = name.strip_prefix(TERM_PREFIX)?;
                let (term, restart_number) = numbers.split_once(RESTART_INFIX).unwrap_or((numbers, "0"));
                Some(ChainNumber { restart_number: restart_number.parse().ok()?, term: term.parse().ok()? })
            }
        };
        for entry in self.0.read_dir().with_path(&self.0)? {
            let entry = entry.with_path(&self.0)?;
            if entry.file_name().to_str().and_then(parse_term).is_some_and(|term| term < current_term) {
                let path = entry.path();
                if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) }.with_path(&path)?;
            }
        }
        Ok(())
    }
}

impl TermDirectory {
    /// Returns the time of the last restart of the stored blocks' history, or `None` if only a replay can show it.
    /// An empty directory gets `initial_time`.
    pub(crate) fn load_restart_time(&self, initial_time: Timestamp) -> Result<Option<Timestamp>, FileError> {
        let directory = &self.consensus_directory;
        if !self.snapshot_path.exists() && directory.read_dir().with_path(directory)?.next().is_none() {
            self.save_restart_time(initial_time)?;
        }
        let text = fs::read_to_string(directory.join(RESTART_TIME_FILE_NAME)).unwrap_or_default();
        Ok(text.strip_suffix('\n').and_then(|digits| digits.parse().ok()).map(Timestamp))
    }

    pub(crate) fn save_restart_time(&self, time: Timestamp) -> Result<(), FileError> {
        files::replace_file(&self.consensus_directory.join(RESTART_TIME_FILE_NAME), format!("{}\n", time.0).as_bytes())
    }

    /// Removes the snapshot, and then atomically the votes and blocks.
    pub(crate) fn discard_blocks(&self) -> Result<(), FileError> {
        if self.snapshot_path.exists() {
            files::remove_file(&self.snapshot_path)?;
        }
        let path = &self.consensus_directory.with_file_name(DISCARDED_DIRECTORY_NAME);
        if path.exists() {
            fs::remove_dir_all(path).with_path(path)?;
        }
        fs::rename(&self.consensus_directory, path).with_path(path)?;
        files::create_private_directory(&self.consensus_directory)?;
        fs::remove_dir_all(path).with_path(path)
    }
}

impl SnapshotStore for TermDirectory {
    fn load_snapshot(&self) -> io::Result<Option<Vec<u8>>> {
        let path = &self.snapshot_path;
        Ok(path.try_exists().and_then(|exists| exists.then(|| fs::read(path)).transpose()).with_path(path)?)
    }

    fn save_snapshot(&self, snapshot: &[u8]) -> io::Result<()> {
        files::replace_file(&self.snapshot_path, snapshot).map_err(io::Error::other)
    }
}
