//! Files.

use std::time::Duration;

use gullwing_client::{FileInfo, OutgoingFile, SendOptions};

use crate::client::Client;
use crate::error::GullwingError;
use crate::records::RecipientReport;

/// The file of a message.
#[uniffi::remote(Record)]
pub struct FileInfo {
    /// One path component.
    name: String,
    /// The sender chose it, so the content may be anything.
    media_type: String,
    length: u64,
}

/// A file of at most 10 MiB, which is sent with any metadata that it has.
#[uniffi::remote(Record)]
pub struct OutgoingFile {
    name: String,
    /// By default, the one that the name's extension suggests.
    media_type: Option<String>,
    content: Vec<u8>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Returns the tokens that a file of `length` bytes costs for the contact, list or group `name`.
    pub fn compute_file_cost(&self, name: &str, length: u32) -> Result<u64, GullwingError> {
        Ok(self.inner.compute_file_cost(name, length as usize)? as u64)
    }

    /// Like `send_message`, for a file. Polls continue one that is pending.
    #[uniffi::method(default(requests_confirmation = false, idempotency_key = None))]
    pub async fn send_file(
        &self,
        name: String,
        file: OutgoingFile,
        timeout: Duration,
        requests_confirmation: bool,
        idempotency_key: Option<String>,
    ) -> Result<Vec<RecipientReport>, GullwingError> {
        let options = SendOptions { requests_confirmation, idempotency_key };
        Ok(self.start_call().send_file(&name, &file, &options, timeout).await?.into_iter().map(Into::into).collect())
    }

    /// Returns the content of the file of the message `id`.
    pub fn read_file(&self, id: &str) -> Result<Vec<u8>, GullwingError> {
        Ok(self.inner.read_file(id.parse().map_err(GullwingError::from_parse_error)?)?)
    }
}
