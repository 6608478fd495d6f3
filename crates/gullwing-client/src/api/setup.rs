//! The procedure that a device has begun and not finished, so that an application resumes it after a restart.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError};

pub(super) const UNFINISHED_SETUP: Table<(), UnfinishedSetup> = Table::local("unfinished_setup");

/// The result of [`Client::get_unfinished_setup`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum UnfinishedSetup {
    /// The identity was created for [`Client::join`], which has not queued its message.
    Join {
        /// The text of the invitation.
        invitation: String,
        /// The name for the inviter.
        name: String,
    },
    /// The user has not said whether the device of the restored backup was lost.
    Restore,
    /// [`Client::recover`] was called, and has replaced no key.
    Lockout,
    /// The identity was created for [`Client::recover`], which has not reported a certified revocation.
    RecoveryWithoutBackup,
}

/// Ends the unfinished setup if `is_finished` holds for it.
pub(super) fn finish_setup(
    transaction: &mut dyn Transaction,
    is_finished: impl Fn(&UnfinishedSetup) -> bool,
) -> Result<(), StoreError> {
    UNFINISHED_SETUP.delete_matching(transaction, |(), setup| is_finished(setup)).map(drop)
}

impl Client {
    /// Returns the procedure that this device has yet to finish.
    pub fn get_unfinished_setup(&self) -> Result<Option<UnfinishedSetup>, ClientError> {
        Ok(self.store().read(|transaction| UNFINISHED_SETUP.get(transaction, &()))?)
    }

    /// Records the procedure for which the identity was just created or restored, or with `None` abandons it.
    pub fn set_unfinished_setup(&self, setup: Option<&UnfinishedSetup>) -> Result<(), ClientError> {
        Ok(self.store().write(|transaction| match setup {
            Some(setup) => UNFINISHED_SETUP.put(transaction, &(), setup),
            None => finish_setup(transaction, |_| true),
        })?)
    }
}
