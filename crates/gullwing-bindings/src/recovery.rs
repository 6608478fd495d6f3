//! The recovery code, and recovering from the loss of a device.

use std::time::Duration;

use gullwing_client::{ContactLink, RecoveryCode, RecoveryOptions, RecoveryPlan, Retirement};

use crate::client::Client;
use crate::error::GullwingError;

/// What `recover` would do.
#[uniffi::remote(Record)]
pub struct RecoveryPlan {
    /// The mailboxes that get new keys.
    mailboxes: Vec<String>,
    /// The contacts that get the new link.
    recipients: Vec<String>,
    /// Whether an interrupted recovery has replaced the keys already.
    is_resumed: bool,
}

/// The result of `recover`.
#[derive(uniffi::Record)]
pub struct RecoveryReport {
    /// Whether the revocation is certified. Otherwise the call must be repeated.
    is_certified: bool,
    /// The new link. Absent if no key has been replaced yet.
    link: Option<String>,
    pending_reason: Option<String>,
    /// Whether neither a backup nor a link showed that the lost device has this code. With another, it is not locked out.
    is_code_unconfirmed: bool,
}

/// Returns 12 new words. Let the user write them down, and then pass them to `set_recovery_code`.
#[uniffi::export]
pub fn generate_recovery_code() -> String {
    RecoveryCode::generate(&mut rand::rng()).encode().to_string()
}

fn parse_code(text: &str) -> Result<RecoveryCode, GullwingError> {
    text.parse().map_err(GullwingError::from_parse_error)
}

impl Client {
    fn build_recovery_options(
        &self,
        mailbox: Option<String>,
        successor: Option<String>,
        links: &[String],
    ) -> Result<RecoveryOptions, GullwingError> {
        let links = links.iter().map(|link| ContactLink::parse(link, &self.inner.network_id()));
        let links = links.collect::<Result<_, _>>().map_err(GullwingError::from_parse_error)?;
        Ok(RecoveryOptions { mailbox, successor, links })
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Creates the recovery code, and returns it once. The links change, and the old ones stay valid.
    pub fn create_recovery_code(&self) -> Result<String, GullwingError> {
        Ok(self.inner.create_recovery_code()?.encode().to_string())
    }

    /// Like `create_recovery_code`, with a code of `generate_recovery_code` that the user has already written down.
    /// `is_link_unused` says that nobody has been given a link yet, which makes the new one shorter.
    #[uniffi::method(default(is_link_unused = false))]
    pub fn set_recovery_code(&self, recovery_code: &str, is_link_unused: bool) -> Result<(), GullwingError> {
        let code = parse_code(recovery_code)?;
        Ok(if is_link_unused {
            self.inner.set_first_recovery_code(&code)
        } else {
            self.inner.set_recovery_code(&code)
        }?)
    }

    /// Returns whether this call of `retire_mailbox` is the procedure for a lost device. It then needs `recover`, with
    /// `name` and `successor`.
    pub fn requires_recovery(
        &self,
        name: &str,
        successor: Option<String>,
        retirement: Retirement,
    ) -> Result<bool, GullwingError> {
        Ok(self.inner.requires_recovery(name, successor.as_deref(), retirement)?)
    }

    /// Returns what `recover` would do. A backup lacks the later blocks, so show the recipients first.
    #[uniffi::method(default(mailbox = None, successor = None, links = []))]
    pub fn plan_recovery(
        &self,
        mailbox: Option<String>,
        successor: Option<String>,
        links: Vec<String>,
    ) -> Result<RecoveryPlan, GullwingError> {
        Ok(self.inner.plan_recovery(&self.build_recovery_options(mailbox, successor, &links)?)?)
    }

    /// Locks out a lost device, replaces its keys and tells the contacts, with `timeout` for each of the first and last.
    /// The client is a restored backup, or a new one with a voucher, which gets the default identity without contacts.
    ///
    /// `mailbox` restricts it to that one, whose contacts then move to `successor`, if any. `links` adds mailboxes that
    /// the backup lacks. Until the report is certified, a call with the same arguments continues it.
    #[uniffi::method(default(mailbox = None, successor = None, links = []))]
    pub async fn recover(
        &self,
        recovery_code: String,
        timeout: Duration,
        mailbox: Option<String>,
        successor: Option<String>,
        links: Vec<String>,
    ) -> Result<RecoveryReport, GullwingError> {
        let (code, options) = (parse_code(&recovery_code)?, self.build_recovery_options(mailbox, successor, &links)?);
        let report = self.run_until_suspended(self.inner.recover(&code, &options, timeout)).await;
        let report = report.ok_or_else(GullwingError::from_suspension)??;
        // Polls repeat the announcements, so a failure here must not make the caller start a second recovery.
        if report.link.is_some() {
            _ = self.run_until_suspended(self.inner.send_move_notices(timeout)).await;
        }
        let link = report.link.map(|link| link.encode(&self.inner.network_id()));
        Ok(RecoveryReport {
            is_certified: report.is_certified,
            is_code_unconfirmed: report.is_code_unconfirmed,
            link,
            pending_reason: report.pending_reason,
        })
    }
}
