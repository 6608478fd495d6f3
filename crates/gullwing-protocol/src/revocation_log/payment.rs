//! The payment of one blind token towards an entry.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::directory::DirectoryView;
use crate::genesis::NetworkId;
use crate::identity::Revocation;
use crate::request::Refusal;
use crate::signature::{Signature, verify_signature};
use crate::time::Epoch;
use crate::token::{SpendableToken, Token};

const PAYMENT_LABEL: &str = "gullwing/v4/revocation-payment";

/// A revocation with one of the tokens that pay for it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RevocationPayment {
    /// The requested entry.
    pub revocation: Revocation,
    /// A token of any listed issuer.
    pub token: Token,
    /// The signature of the entry by the token's one-time key, so that no relay can spend the token on another.
    pub signature: Signature,
}

impl RevocationPayment {
    /// Spends `token` on `revocation`.
    pub fn new(revocation: Revocation, token: &SpendableToken, network_id: &NetworkId) -> Self {
        let signature = token.sign_statement((PAYMENT_LABEL, (network_id, revocation.compute_id())));
        Self { revocation, token: token.token().clone(), signature }
    }

    /// Verifies the three signatures, and that the token is valid in `epoch` according to `view`.
    pub fn verify(&self, view: &DirectoryView, epoch: Epoch) -> Result<(), Refusal> {
        let key = view.get_issuer_key(&self.token.issuer_key_id).ok_or(Refusal::UnknownIssuerKey)?;
        if key.is_suspended {
            return Err(Refusal::IssuerSuspended);
        }
        key.verifier.verify_token(&self.token, epoch, view.parameters())?;
        let id = self.revocation.verify(view.network_id()).map_err(|_| Refusal::Invalid)?;
        verify_signature(&self.token.one_time_key, PAYMENT_LABEL, &(view.network_id(), id), &self.signature)
            .map_err(|_| Refusal::Invalid)
    }
}
