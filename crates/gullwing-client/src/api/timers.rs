//! Disappearing messages.

use std::time::Duration;

use super::groups::get_administration;
use crate::contacts::find_contact;
use crate::messaging::outbox::shared_values::{SharedValue, reconcile_value};
use crate::messaging::routes::check_conversation;
use crate::{Client, ClientError, SendReport, groups, timers};

impl Client {
    /// Makes the later messages of the contact or group `name` disappear at all ends, `seconds` after their save or their
    /// delivery. `None` ends that. Either end of a conversation may call it, and in a group the administrator.
    ///
    /// It commits the change, and returns the states of the messages that tell the others.
    pub async fn set_timer(
        &self,
        name: &str,
        seconds: Option<u32>,
        timeout: Duration,
    ) -> Result<Vec<SendReport>, ClientError> {
        if seconds == Some(0) {
            return Err(ClientError::InvalidTimer);
        }
        if self.store().read(|transaction| groups::find_id(transaction, name))?.is_some() {
            return self
                .change_group(name, |_, group| get_administration(group).map(|state| state.set_timer(seconds)), timeout)
                .await;
        }
        let router = self.router();
        let id = self.store().write(|transaction| {
            let reply_id = find_contact(transaction, name)?.get_reply_conversation().id;
            check_conversation(router, transaction, reply_id)?;
            timers::set_timer(router, transaction, reply_id, seconds)?;
            Ok::<_, ClientError>(reconcile_value(router, transaction, (reply_id, SharedValue::Timer), None)?)
        })?;
        self.transmit_instructions(Vec::from_iter(id), timeout).await
    }
}
