//! What an operator does with a validator's keys, whether or not that validator is running.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use gullwing_ledger::transaction::{Action, Proposal, Transaction};
use gullwing_protocol::genesis::GroupSignature;
use gullwing_runtime::files;
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;

use crate::ValidatorError;
use crate::data_directory::read_key_share;

/// Records the vote of the validator in `data_directory`. The proposal takes effect once a quorum has voted.
pub async fn cast_vote(data_directory: &Path, host: Host, proposal: Proposal) -> Result<(), ValidatorError> {
    let genesis = files::read_genesis(&data_directory.join(files::NETWORK_FILE_NAME))?;
    let ledger = LedgerClient::without_identity(Arc::new(genesis), host);
    let vote = Transaction::sign(Action::Vote(proposal), &files::read_identity(data_directory)?, ledger.network_id());
    Ok(ledger.submit_transaction(&vote).await?)
}

/// Signs `message` offline with the key shares in `data_directories`, which must be a quorum.
pub fn sign_with_shares(data_directories: &[PathBuf], message: [u8; 32]) -> Result<GroupSignature, ValidatorError> {
    let key_shares: Vec<_> =
        data_directories.iter().map(|directory| read_key_share(directory)).collect::<Result<_, _>>()?;
    let signature = gullwing_consensus::sign_with_shares(&key_shares, message);
    signature.map(GroupSignature).ok_or(ValidatorError::InsufficientShares { share_count: key_shares.len() })
}
