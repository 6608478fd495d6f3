//! Acts as a validator's operator, who votes for each replacement of the workload.

use std::path::Path;
use std::time::Duration;

use gullwing_ledger::membership::CommitteeChange;
use gullwing_protocol::hash::encode_value;
use gullwing_runtime::files::{WithPath as _, create_file};
use gullwing_transport::host::Host;
use gullwing_validator::{Administrator, VoteOutcome};

use crate::emulation::Emulator;

const CHANGES_FILE_NAME: &str = "planned-changes";
const VOTE_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Stores the change of each replacement in a validator's data directory.
pub(crate) fn write_changes(data_directory: &Path, changes: &[CommitteeChange]) -> anyhow::Result<()> {
    Ok(create_file(&data_directory.join(CHANGES_FILE_NAME), &encode_value(changes))?)
}

/// Votes for each change from its time until it is decided. A validator that is not yet a member cannot decide it.
pub(super) async fn vote_for_changes(emulator: &Emulator, data_directory: &Path, host: Host) -> anyhow::Result<()> {
    let path = data_directory.join(CHANGES_FILE_NAME);
    let changes: Vec<CommitteeChange> = borsh::from_slice(&std::fs::read(&path).with_path(&path)?)?;
    for (change, time) in changes.into_iter().zip(emulator.plan.workload.list_validator_replacements()) {
        emulator.clock.wait_until(time).await;
        let administrator = Administrator::open(data_directory, host.clone())?;
        while !matches!(administrator.vote_for_change(change.clone()).await, Ok(VoteOutcome::Decided)) {
            tokio::time::sleep(VOTE_RETRY_DELAY).await;
        }
    }
    Ok(())
}
