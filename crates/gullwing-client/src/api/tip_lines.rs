//! Opening a published mailbox in one step, and checking its voucher.

use gullwing_protocol::mailbox::MailboxSecret;

use crate::identities::{self, MailboxRecord};
use crate::{Client, ClientError, ContactLink, ErrorKind, Voucher};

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

    /// Asks the issuer whether the voucher in the link of the mailbox `name` can still pay, today or on a later day.
    /// Returns `None` if the link has none. Calls for two mailboxes that are close in time link them at the issuer.
    pub async fn check_published_voucher(&self, name: &str) -> Result<Option<bool>, ClientError> {
        let mailbox = self.store().read(|transaction| identities::find_mailbox_in_use(transaction, Some(name)))?;
        let Some(voucher) = mailbox.voucher else { return Ok(None) };
        match self.wallet().publish_voucher(voucher).await.map_err(ClientError::from) {
            Err(error) if error.kind() == ErrorKind::VoucherRequired => Ok(Some(false)),
            result => result.map(|()| Some(true)),
        }
    }
}
