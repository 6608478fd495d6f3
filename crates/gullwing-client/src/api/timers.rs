//! Disappearing messages.

use std::time::Duration;

use super::groups::get_administration;
use crate::contacts::find_contact;
use crate::groups::GroupRecord;
use crate::messaging::outbox::shared_values::{SharedValue, reconcile_value};
use crate::messaging::routes::check_conversation;
use crate::store::Transaction;
use crate::{Client, ClientError, Notice, SendReport, groups, timers};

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
        let insert_notice = |transaction: &mut dyn Transaction, previous_seconds| match previous_seconds == seconds {
            true => Ok(()),
            false => self.insert_own_notice(transaction, (name, None), Notice::TimerChanged { seconds }),
        };
        if self.store().read(|transaction| groups::find_id(transaction, name))?.is_some() {
            let set_timer = |transaction: &mut dyn Transaction, group: &mut GroupRecord| {
                let previous_seconds = group.role.settings().timer_seconds;
                get_administration(group)?.set_timer(seconds);
                insert_notice(transaction, previous_seconds)
            };
            return self.change_group(name, set_timer, timeout).await;
        }
        let router = self.router();
        let id = self.store().write(|transaction| {
            let reply_id = find_contact(transaction, name)?.get_reply_conversation().id;
            check_conversation(router, transaction, reply_id)?;
            let previous_seconds = timers::get_setting(transaction, reply_id)?.seconds;
            insert_notice(transaction, previous_seconds)?;
            timers::set_timer(router, transaction, reply_id, seconds)?;
            Ok::<_, ClientError>(reconcile_value(router, transaction, (reply_id, SharedValue::Timer), None)?)
        })?;
        self.transmit_instructions(Vec::from_iter(id), timeout).await
    }
}
