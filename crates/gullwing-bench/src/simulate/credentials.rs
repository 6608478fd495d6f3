//! The simulated issuer's keys and vouchers.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use gullwing_issuer::{Credentials, IssuerError, VoucherId, VoucherTerms};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_protocol::voucher::Voucher;
use parking_lot::Mutex;
use rand::rngs::StdRng;

/// Returns the issuer's key of `epoch`. All epochs and worlds share one modulus, because generating an RSA key
/// is slow and cannot be seeded. The key ids still differ by epoch.
pub fn get_signer(epoch: Epoch) -> Arc<TokenSigner> {
    static SIGNERS: Mutex<BTreeMap<Epoch, Arc<TokenSigner>>> = Mutex::new(BTreeMap::new());
    let parse_key =
        || TokenSigner::from_pkcs8(epoch, include_bytes!("issuer-key.der")).expect("the embedded key is valid").into();
    Arc::clone(SIGNERS.lock().entry(epoch).or_insert_with(parse_key))
}

/// Credentials that survive a simulated crash.
pub(crate) struct MemoryCredentials {
    quotas: Mutex<BTreeMap<VoucherId, u64>>,
    signers: Mutex<BTreeMap<Epoch, Arc<TokenSigner>>>,
}

impl MemoryCredentials {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let keys = genesis.directory.issuers.iter().flat_map(|issuer| &issuer.keys);
        Self {
            quotas: Mutex::default(),
            signers: Mutex::new(keys.map(|key| (key.epoch, get_signer(key.epoch))).collect()),
        }
    }

    pub(crate) fn create_voucher(&self, genesis: &Genesis, token_count: u64, rng: &mut StdRng) -> Voucher {
        let voucher = Voucher::generate(&genesis.directory.issuers[0].node.id, rng);
        self.quotas.lock().insert((&voucher.secret).into(), token_count);
        voucher
    }
}

#[async_trait]
impl Credentials for MemoryCredentials {
    fn find_terms(&self, voucher_id: &VoucherId) -> Result<Option<VoucherTerms>, IssuerError> {
        Ok(self.quotas.lock().get(voucher_id).copied().map(VoucherTerms::from_quota))
    }

    fn find_signer(&self, epoch: Epoch) -> Result<Option<Arc<TokenSigner>>, IssuerError> {
        Ok(self.signers.lock().get(&epoch).cloned())
    }

    async fn create_signer(&self, epoch: Epoch) -> Result<Arc<TokenSigner>, IssuerError> {
        Ok(Arc::clone(self.signers.lock().entry(epoch).or_insert_with(|| get_signer(epoch))))
    }

    fn remove_signer(&self, epoch: Epoch) -> Result<(), IssuerError> {
        self.signers.lock().remove(&epoch);
        Ok(())
    }
}
