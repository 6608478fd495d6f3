//! Creating and restoring backups.

use std::path::Path;

use gullwing_protocol::hash::encode_value;

use super::data_directory::GENESIS;
use super::setup::{UNFINISHED_SETUP, UnfinishedSetup};
use crate::backup::{decrypt_snapshot, encrypt_snapshot, read_snapshot, write_snapshot};
use crate::cipher::run_key_derivation;
use crate::messaging::deletion::ExpiredMessages;
use crate::store::{Overlay, SqliteStore};
use crate::{Client, ClientError, ClientOptions};

impl Client {
    /// Returns the mailboxes, contacts, history, outbox, vouchers, guards and proxy, encrypted under `passphrase`.
    ///
    /// Disappearing messages and tokens are left out. By the time of a restore tokens may be spent, and offering one again would show relays
    /// that two envelopes have the same sender.
    pub async fn create_backup(&self, passphrase: &str) -> Result<Vec<u8>, ClientError> {
        // `config.toml` may have changed since the last connection.
        self.load_connection_options()?;
        let mut snapshot = self.store().read(|transaction| {
            let overlay = &mut Overlay::new(transaction);
            ExpiredMessages::find_timed(overlay)?.delete(self.router(), overlay)?;
            read_snapshot(overlay)
        })?;
        // Only the store of a data directory holds the genesis.
        snapshot.insert(GENESIS.name().to_owned(), vec![(encode_value(&()), encode_value(self.router().genesis()))]);
        Ok(run_key_derivation(passphrase, move |passphrase| encrypt_snapshot(&snapshot, passphrase)).await?)
    }

    /// Creates the identity of `backup` in `data_directory`, under the backup's `passphrase`. Fails if an identity
    /// exists there.
    ///
    /// It numbers its messages in new streams, and sends nothing by itself until [`Client::confirm_contact_list`].
    /// Stop using the original first: whichever copy fetches a message deletes it from the network.
    pub async fn restore_backup(
        data_directory: &Path,
        passphrase: &str,
        backup: Vec<u8>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        options.validate()?;
        let directory = data_directory.to_owned();
        let create_store = move |passphrase: &str| {
            let snapshot = decrypt_snapshot(&backup, passphrase)?;
            SqliteStore::create(&directory, passphrase, |transaction| {
                write_snapshot(transaction, &snapshot)?;
                UNFINISHED_SETUP.put(transaction, &(), &UnfinishedSetup::Restore)?;
                options.initialize(transaction, &directory)
            })
        };
        Self::load_store(run_key_derivation(passphrase, create_store).await?, data_directory, ClientOptions::default())
    }
}
