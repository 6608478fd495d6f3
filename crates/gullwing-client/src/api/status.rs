//! A summary of whether an identity can send and is up to date.

use std::time::Duration;

use gullwing_protocol::time::Timestamp;

use crate::messaging::{revocations, routes};
use crate::store::{StoreError, Table};
use crate::tokens::VoucherStatus;
use crate::{Client, ClientError, Event, identities};

pub(crate) const LAST_COMPLETE_POLL: Table<(), Timestamp> = Table::local("last_complete_poll");

/// With fewer tokens than this, held or still to be redeemed, the user should get a voucher: about a day of typical
/// use.
const LOW_TOKEN_COUNT: u64 = 64;

/// A following client and routine polls store the time of a complete visit at most this often, to save commits.
const VISIT_RECORD_INTERVAL: Duration = Duration::from_secs(30);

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
                last_complete_poll: LAST_COMPLETE_POLL.get(transaction, &())?,
                has_recovery_code: identities::get_seed(transaction)?.is_some(),
                is_revoked,
                has_pending_revocations: revocations::has_pending_revocations(transaction)?,
            })
        })
    }

    /// Returns whether relays answered the last visit of this client's [`Client::follow`], if there was one.
    pub fn is_connected(&self) -> Option<bool> {
        *self.connection_state().lock()
    }

    /// Records whether relays answer [`Client::follow`], and emits an event if that has changed.
    pub(crate) fn record_connection_state(&self, is_connected: bool) {
        let previous_state = self.connection_state().lock().replace(is_connected);
        if previous_state.unwrap_or(true) != is_connected {
            self.emit_events([Event::ConnectionChanged { is_connected }]);
        }
    }

    /// Records that [`Client::follow`] or a routine poll has fetched every waiting message.
    pub(crate) fn record_complete_visit(&self) -> Result<(), StoreError> {
        let now = self.router().now();
        let last_time = self.store().read(|transaction| LAST_COMPLETE_POLL.get(transaction, &()))?;
        if last_time.is_some_and(|time| (time..time + VISIT_RECORD_INTERVAL).contains(&now)) {
            return Ok(());
        }
        self.store().write(|transaction| LAST_COMPLETE_POLL.put(transaction, &(), &now))
    }
}
