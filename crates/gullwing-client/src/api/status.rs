//! A summary of whether an identity can send and is up to date.

use std::convert::Infallible;
use std::time::Duration;

use gullwing_protocol::directory::Direction;
use gullwing_protocol::time::Timestamp;
use tokio::time::{Instant, sleep};

use crate::messaging::{revocations, routes};
use crate::scheduler::get_last_complete_poll;
use crate::tokens::VoucherStatus;
use crate::{Client, ClientError, identities};

/// With fewer tokens than this, held or still to be redeemed, the user should get a voucher: about a day of typical
/// use.
const LOW_TOKEN_COUNT: u64 = 64;

/// How often the revocation log that the directory certifies is compared with the previous one.
const LOG_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Exceeds the 90 s for which a guard's earlier response confirms the log without a request.
const LOG_CONFIRMATION_PERIOD: Duration = Duration::from_secs(95);

/// The result of [`Client::get_status`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Status {
    /// The number of tokens that are valid now.
    pub token_count: usize,
    /// The vouchers, in the order in which they are redeemed.
    pub vouchers: Vec<VoucherStatus>,
    /// When every mailbox was last known to have no waiting message. Routine polls update it at most every 30 s.
    pub last_complete_poll: Option<Timestamp>,
    /// Whether [`Client::create_recovery_code`] has been called. Without a code, a thief can be first to replace the keys.
    pub has_recovery_code: bool,
    /// Whether a recovery has revoked this device, so that contacts no longer write to it. [`Client::recover`] ends that.
    pub is_revoked: bool,
    /// Whether the revocations of [`Client::recover`] are not certified yet.
    pub has_pending_revocations: bool,
}

impl Status {
    /// Returns the sum of the tokens and the vouchers' known quotas.
    pub fn count_available_tokens(&self) -> u64 {
        self.vouchers
            .iter()
            .filter_map(|voucher| voucher.remaining_count)
            .fold(self.token_count as u64, u64::saturating_add)
    }

    /// Returns whether the identity has vouchers, and they are known to be nearly exhausted.
    pub fn is_low_on_tokens(&self) -> bool {
        let are_quotas_known = self.vouchers.iter().all(|voucher| voucher.remaining_count.is_some());
        !self.vouchers.is_empty() && are_quotas_known && self.count_available_tokens() < LOW_TOKEN_COUNT
    }
}

impl Client {
    /// Returns the state of the identity without using the network.
    pub fn get_status(&self) -> Result<Status, ClientError> {
        let (token_count, vouchers) = (self.count_tokens()?, self.wallet().list_vouchers()?);
        self.store().read(|transaction| {
            let mut is_revoked = false;
            for identity in identities::list_identities(transaction)? {
                is_revoked |= routes::is_revoked(transaction, identity.credentials.certificate())?;
            }
            Ok(Status {
                token_count,
                vouchers,
                last_complete_poll: get_last_complete_poll(transaction)?,
                has_recovery_code: identities::get_seed(transaction)?.is_some(),
                is_revoked,
                has_pending_revocations: revocations::has_pending_revocations(transaction)?,
            })
        })
    }

    /// Keeps `is_revoked` of the status and of each contact current beside an idle [`Client::follow`], which needs the
    /// revocation log only for its next message. Run it while they are on a screen.
    ///
    /// It asks a guard at most every 90 s, and only after a directory has certified a new entry of anyone.
    pub async fn follow_revocations(&self) -> Infallible {
        let get_log_end = || self.router().get_directory().directory().revocations.as_ref().map(|summary| summary.end);
        let (mut log_end, mut period_end) = (get_log_end(), None);
        loop {
            sleep(LOG_CHECK_INTERVAL).await;
            if std::mem::replace(&mut log_end, get_log_end()) != log_end {
                period_end = Some(Instant::now() + LOG_CONFIRMATION_PERIOD);
            }
            let Some(end_time) = period_end.filter(|_| self.is_connected() == Some(true)) else { continue };
            let is_last_check = Instant::now() >= end_time;
            match Box::pin(self.router().confirm_revocations(Direction::Receive)).await {
                Ok(()) => _ = period_end.take_if(|_| is_last_check),
                Err(error) => tracing::debug!(%error, "the new entries of the revocation log are not fetched yet"),
            }
        }
    }

    /// Returns whether relays answered the last fetch of this client's [`Client::follow`], if there was one, or have answered since.
    pub fn is_connected(&self) -> Option<bool> {
        *self.reported_connection_state().lock()
    }
}
