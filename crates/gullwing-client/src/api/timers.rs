//! Disappearing messages.

use std::time::Duration;

use gullwing_protocol::message::Instruction;

use super::groups::get_administration;
use crate::contacts::find_contact;
use crate::messaging::content::queue_instruction;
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
        let (router, now) = (self.router(), self.router().now());
        let id = self.store().write(|transaction| {
            let contact = find_contact(transaction, name)?;
            let reply_id = contact.get_reply_conversation().id;
            check_conversation(router, transaction, reply_id)?;
            for conversation in contact.conversations.iter().filter(|other| other.id != reply_id && other.is_used) {
                timers::set_timer(transaction, conversation.id, seconds, now)?;
            }
            let instruction = Instruction::Timer(timers::set_timer(transaction, reply_id, seconds, now)?);
            Ok::<_, ClientError>(queue_instruction(router, transaction, (reply_id, None), &instruction, None)?)
        })?;
        self.transmit_instructions(vec![id], timeout).await
    }
}
