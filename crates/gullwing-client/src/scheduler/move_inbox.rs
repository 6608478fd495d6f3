//! The calls of a receiver that only the notices of moves need.

use gullwing_delivery::moves::MoveInbox;
use gullwing_protocol::envelope::{OpenedEnvelope, open_with_former_mailbox};
use gullwing_protocol::fragment::VerifiedFragment;
use gullwing_protocol::message::MessageKind;

use super::inbox::ClientInbox;
use crate::contacts::find_owner;
use crate::mailboxes::{MAILBOX_SECRETS, MailboxId, MailboxSecrets};
use crate::store::{StoreError, Transaction};

impl MoveInbox for ClientInbox<'_> {
    fn may_have_held_messages(&self) -> Result<bool, StoreError> {
        self.client.may_have_held_messages()
    }

    /// Any envelope but a moved contact's stays undecryptable, or its sender could test whether two mailboxes have one
    /// owner.
    fn open_answer(
        &self,
        transaction: &mut dyn Transaction,
        mailbox_id: MailboxId,
        secrets: &MailboxSecrets,
        fragments: &[VerifiedFragment],
    ) -> Result<Option<(OpenedEnvelope, MailboxId)>, StoreError> {
        let coding = self.client.parameters().coding;
        for (id, former) in MAILBOX_SECRETS.list(transaction)?.into_iter().filter(|(id, _)| *id != mailbox_id) {
            let Ok(envelope) = open_with_former_mailbox(fragments, coding, &secrets.secret, &former.secret) else {
                continue;
            };
            let mut knows_move = false;
            for keys in envelope.previous_sender.iter().chain(&envelope.earlier_senders) {
                let endpoints = find_owner(transaction, keys.into())?.into_iter().flat_map(|contact| contact.endpoints);
                knows_move |= endpoints
                    .into_iter()
                    .any(|endpoint| endpoint.mailboxes.contains(&id) && endpoint.mailboxes.contains(&mailbox_id));
            }
            return Ok((knows_move && envelope.part.kind == MessageKind::Control).then_some((envelope, id)));
        }
        Ok(None)
    }
}
