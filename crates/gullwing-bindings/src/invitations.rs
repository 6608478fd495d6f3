//! Single-use invitations.

use std::path::Path;
use std::time::Duration;

use gullwing_client::{ClientOptions, Invitation};

use crate::client::Client;
use crate::error::GullwingError;
use crate::records::SendReport;

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Returns a link for `join` that is valid for 30 days. Its first user arrives as a stranger for which `name` is
    /// suggested. Anyone who sees the link can spend `voucher`.
    #[uniffi::method(default(voucher = None, mailbox = None))]
    pub async fn create_invitation(
        &self,
        name: String,
        voucher: Option<String>,
        mailbox: Option<String>,
    ) -> Result<String, GullwingError> {
        let voucher = voucher.map(|text| text.parse()).transpose().map_err(GullwingError::from_parse_error)?;
        let result = self.run_until_suspended(self.inner.create_invitation(&name, voucher, mailbox.as_deref())).await;
        Ok(result.ok_or_else(GullwingError::from_suspension)??.encode())
    }

    /// Like `create`, on the network of the invitation `link`, which it downloads. Call `join` next.
    #[uniffi::constructor(default(socks5_proxy = None, is_tcp_only = false))]
    pub async fn create_from_invitation(
        data_directory: String,
        passphrase: String,
        link: String,
        socks5_proxy: Option<String>,
        is_tcp_only: bool,
    ) -> Result<Self, GullwingError> {
        let invitation = Invitation::parse(&link).map_err(GullwingError::from_parse_error)?;
        let (directory, options) = (Path::new(&data_directory), ClientOptions { socks5_proxy, is_tcp_only });
        Ok(gullwing_client::Client::create_from_invitation(directory, &passphrase, &invitation, options).await?.into())
    }

    /// Stores the voucher of the invitation `link`, adds the inviter as `name`, and writes to it.
    pub async fn join(&self, link: String, name: String, timeout: Duration) -> Result<SendReport, GullwingError> {
        let invitation = Invitation::parse(&link).map_err(GullwingError::from_parse_error)?;
        Ok(self.start_call().join(&invitation, &name, timeout).await?.into())
    }

    /// Gives a stranger its suggested name, and returns that. `name` is that name, or the stranger's own.
    pub fn accept_contact(&self, name: &str) -> Result<String, GullwingError> {
        Ok(self.inner.accept_contact(name)?)
    }
}
