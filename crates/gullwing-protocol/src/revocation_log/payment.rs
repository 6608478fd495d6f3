//! The payment of one blind token towards an entry.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::identity::Revocation;
use crate::network_id::NetworkId;
use crate::refusal::Refusal;
use crate::signature::{Signature, verify_signature};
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

    /// Verifies the signatures of the revocation and of the token's one-time key.
    pub(crate) fn verify_signatures(&self, network_id: &NetworkId) -> Result<(), Refusal> {
        let id = self.revocation.verify(network_id).map_err(|_| Refusal::Invalid)?;
        verify_signature(&self.token.one_time_key, PAYMENT_LABEL, &(network_id, id), &self.signature)
            .map_err(|_| Refusal::Invalid)
    }
}
