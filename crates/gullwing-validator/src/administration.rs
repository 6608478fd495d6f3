//! What an operator does with a validator's keys, whether or not that validator is running.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use gullwing_ledger::transaction::{Action, Decision, Proposal, Transaction};
use gullwing_protocol::genesis::GroupSignature;
use gullwing_protocol::signature::AccountId;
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

/// Grants `amount` from the treasury to `account`, with the votes of all validators in `data_directories`.
pub async fn grant_units(
    data_directories: &[PathBuf],
    host: Host,
    account: AccountId,
    amount: u64,
) -> Result<(), ValidatorError> {
    let proposal = Proposal { nonce: rand::random(), decision: Decision::Grant { account, amount } };
    let votes = data_directories.iter().map(|directory| cast_vote(directory, host.clone(), proposal.clone()));
    futures::future::try_join_all(votes).await.map(drop)
}

/// Signs `message` offline with the key shares in `data_directories`, which must be a quorum.
pub fn sign_with_shares(data_directories: &[PathBuf], message: [u8; 32]) -> Result<GroupSignature, ValidatorError> {
    let key_shares: Vec<_> =
        data_directories.iter().map(|directory| read_key_share(directory)).collect::<Result<_, _>>()?;
    let signature = gullwing_consensus::sign_with_shares(&key_shares, message);
    signature.map(GroupSignature).ok_or(ValidatorError::InsufficientShares { share_count: key_shares.len() })
}
