//! Runs the founders' key generation.

use std::path::Path;

use gullwing_consensus::generate_key_share;
use gullwing_protocol::genesis::{GroupKey, ValidatorEntry};
use gullwing_runtime::files;

use crate::ValidatorError;
use crate::committee_links::CommitteeLinks;
use crate::data_directory::read_config;
use crate::shares::KEY_SHARE_FILE_NAME;

/// Generates the group key together with the other `founders`, who all run this at the same time, and stores this
/// validator's share. `listen_address` overrides the configured consensus listen address. The result does not depend
/// on any address. It replaces an earlier share only while `data_directory` has no network file.
pub async fn run_key_generation(
    data_directory: &Path,
    listen_address: Option<&str>,
    founders: &[ValidatorEntry],
) -> Result<GroupKey, ValidatorError> {
    let _lock = files::lock_node_directory(data_directory)?;
    let (network_path, share_path) =
        (data_directory.join(files::NETWORK_FILE_NAME), data_directory.join(KEY_SHARE_FILE_NAME));
    if network_path.exists() && share_path.exists() {
        return Err(ValidatorError::AlreadyFounded(network_path));
    }
    let (identity, config) = (files::read_identity(data_directory)?, read_config(data_directory)?);
    let address = listen_address.unwrap_or(&config.consensus_listen_address);
    CommitteeLinks::run_session(&identity, address, founders, async |links| {
        let committee: Vec<_> = founders.iter().map(|founder| founder.id.0).collect();
        let key_share = generate_key_share(&identity.to_seed(), &committee, links).await?;
        files::replace_file(&share_path, &key_share.encode_file())?;
        Ok(GroupKey(key_share.get_group_key()))
    })
    .await
}
