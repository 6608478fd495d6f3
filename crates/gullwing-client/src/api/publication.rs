//! The publication of a link whose voucher is known to pay.

use crate::{Client, ClientError, ContactLink, Voucher};

impl Client {
    /// Calls [`Client::publish_mailbox`] once the issuer has confirmed that the link's voucher has quota left. That is
    /// `voucher`, or else the one that the mailbox was published with. Without either, it needs no network.
    pub async fn check_and_publish_mailbox(
        &self,
        name: &str,
        voucher: Option<Voucher>,
    ) -> Result<ContactLink, ClientError> {
        if let Some(voucher) = voucher.or(self.get_link(Some(name))?.voucher) {
            self.wallet().check_voucher(voucher).await?;
        }
        self.publish_mailbox(name, voucher)
    }
}
