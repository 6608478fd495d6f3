//! Vouchers and tokens.

use gullwing_protocol::token::SpendableToken;
use gullwing_protocol::voucher::Voucher;

use crate::{Client, ClientError};

impl Client {
    /// Stores a voucher, from which tokens are fetched as needed. Each envelope costs one token.
    pub fn add_voucher(&self, voucher: &Voucher) -> Result<(), ClientError> {
        Ok(self.wallet().add_voucher(*voucher)?)
    }

    /// Checks `voucher` with its issuer, stores it, and fetches tokens if few are left. An unknown or exhausted voucher
    /// is not stored. If the issuer is unreachable, the call fails and the voucher is stored for later use.
    pub async fn redeem_voucher(&self, voucher: &Voucher) -> Result<(), ClientError> {
        self.wallet().check_and_add_voucher(*voucher).await?;
        self.refill_tokens().await?;
        // A refill takes nothing from a small quota, and the first message should not depend on the issuer.
        self.prefetch_tokens(1).await
    }

    /// Fails unless the issuer confirms that `voucher` can pay. It stores nothing.
    pub async fn check_voucher(&self, voucher: &Voucher) -> Result<(), ClientError> {
        Ok(self.wallet().check_voucher(*voucher).await.map(drop)?)
    }

    /// Returns whether `voucher` pays for this user's messages. Anyone could spend it if it were in a published link.
    pub fn has_voucher(&self, voucher: &Voucher) -> Result<bool, ClientError> {
        Ok(self.wallet().has_voucher(voucher)?)
    }

    /// Stores tokens that were obtained elsewhere.
    pub fn import_tokens(&self, tokens: Vec<SpendableToken>) -> Result<(), ClientError> {
        Ok(self.wallet().import_tokens(&tokens)?)
    }

    /// Returns the number of tokens that are valid now.
    pub fn count_tokens(&self) -> Result<usize, ClientError> {
        Ok(self.wallet().get_token_count()?)
    }

    /// Redeems the stored vouchers until `token_count` tokens are held.
    pub async fn prefetch_tokens(&self, token_count: usize) -> Result<(), ClientError> {
        Ok(self.wallet().prefetch(token_count).await?)
    }

    /// Fetches a batch of tokens if few are left, so that sends do not depend on an issuer. A saved message starts
    /// this in the background; await it before suspending or exiting.
    pub async fn refill_tokens(&self) -> Result<(), ClientError> {
        Ok(self.wallet().refill().await?)
    }
}
