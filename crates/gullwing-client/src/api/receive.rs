//! Polls and subscriptions.

use std::time::Duration;

use gullwing_delivery::receive::count_discarded_envelopes;
use gullwing_protocol::time::Timestamp;

use crate::scheduler::{ClientInbox, PollTarget, run_follower, run_poll};
use crate::{Client, ClientError, PollMode, PollReport, identities};

impl Client {
    /// Fetches the waiting messages of all mailboxes, sends their receipts and tries the outbox once. The event
    /// handler gets each message as soon as it is committed.
    ///
    /// After a gap of more than an epoch, or with several mailboxes, a relay that would meet the client in two roles is
    /// *deferred*: it is asked after a random delay, if it is needed at all. `timeout` bounds the whole call, except
    /// that [`PollMode::Full`] does not count that delay, and that only [`PollMode::Routine`] ends a fetch before
    /// `timeout` has passed without progress. The other modes also allow their sends the whole `timeout`, and extend it
    /// by up to three times its length on a network whose connections are slow.
    ///
    /// Relays that refuse or do not respond are asked again after random, growing delays, while `timeout` lasts.
    ///
    /// Overlapping calls are merged, and each message is in the report of exactly one. Sends and other polls proceed
    /// while a call waits. Dropping the future loses nothing, and the next poll continues.
    pub async fn poll(&self, mode: PollMode, timeout: Duration) -> Result<PollReport, ClientError> {
        run_poll(self, mode.into(), timeout).await
    }

    /// Like [`Client::poll`], for `mailbox` alone, so that no relay is deferred for the sake of another mailbox. It reports
    /// no message as missing. Two mailboxes that are polled seconds apart can be linked by a relay that has both.
    pub async fn poll_mailbox(
        &self,
        mailbox: &str,
        mode: PollMode,
        timeout: Duration,
    ) -> Result<PollReport, ClientError> {
        let record = self.store().read(|transaction| identities::find_mailbox(transaction, mailbox))?;
        let mailbox_id = Some(record.ok_or_else(|| ClientError::UnknownMailbox(mailbox.to_owned()))?.id);
        run_poll(self, PollTarget { mode, mailbox_id }, timeout).await
    }

    /// Receives messages and retries the outbox until the future is dropped or the store is corrupt. Messages go to
    /// the event handler, and those of a backlog together and in order, once it has been fetched.
    ///
    /// Private mailboxes are subscribed to, and published ones are polled about every 40 s. Network failures are
    /// retried with backoff. After a gap, a message that needs a deferred relay takes up to 10 minutes, unless the
    /// last call was shorter than that.
    pub async fn follow(&self) -> Result<(), ClientError> {
        run_follower(self).await
    }

    /// Returns the time until the next background poll, exponentially distributed with mean `mean_interval`. With a
    /// fixed period, a relay could recognize the client across days by the phase of its polls.
    ///
    /// The delay is shorter if a deferred relay is due earlier, so a catch-up ends within 10 minutes. After a poll that
    /// has failed, it is at most about as long as the polls have been failing.
    ///
    /// Call it after each poll. Routine polls that are under 10 s apart then take turns among the holders, and the
    /// delay after such a poll is at most 15 s.
    pub fn draw_poll_delay(&self, mean_interval: Duration) -> Duration {
        ClientInbox::new(self).create_receiver().draw_poll_delay(mean_interval)
    }

    /// Returns when the oldest message expires that the polls so far may have missed. Poll again before then.
    pub fn get_retry_deadline(&self) -> Result<Timestamp, ClientError> {
        Ok(ClientInbox::new(self).create_receiver().compute_retry_deadline()?)
    }

    /// Returns how many envelopes were deleted unread because they did not decrypt or authenticate.
    pub fn count_discarded_envelopes(&self) -> Result<u64, ClientError> {
        Ok(self.store().read(count_discarded_envelopes)?)
    }
}
