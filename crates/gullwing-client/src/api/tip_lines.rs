//! Opening a published mailbox in one step.

use gullwing_protocol::mailbox::MailboxSecret;

use crate::identities::{self, MailboxRecord};
use crate::{Client, ClientError, ContactLink, Voucher};

impl Client {
    /// Like [`Client::create_mailbox`] and [`Client::check_and_publish_mailbox`], but a failure leaves no mailbox.
    pub async fn create_published_mailbox(
        &self,
        name: &str,
        voucher: Option<Voucher>,
    ) -> Result<ContactLink, ClientError> {
        if let Some(voucher) = voucher {
            self.wallet().publish_voucher(voucher).await?;
        }
        let secret = MailboxSecret::generate(&mut self.router().fork_rng());
        self.store().write(|transaction| {
            let mailbox = identities::create_mailbox(self.router(), transaction, name, secret)?;
            let mailbox = MailboxRecord { is_published: true, voucher, ..mailbox };
            identities::save_mailbox(transaction, &mailbox)?;
            identities::build_link(transaction, Some(&mailbox.name))
        })
    }
}
