//! The keys that consecutive envelopes of one mailbox have in common.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshSerialize;
use parking_lot::Mutex;
use subtle::ConstantTimeEq as _;

use crate::encryption::EncryptionKey;
use crate::hash::compute_hash;
use crate::kem::KeyPair;
use crate::secret::Secret;

/// The most cached agreements, and the most cached verifications. Each cache is emptied when it is full.
const MAX_ENTRY_COUNT: usize = 4096;

/// It is never stored, and lasts for one send or one visit.
#[derive(Default)]
pub(crate) struct DecryptionCache {
    shared_secrets: Mutex<BTreeMap<EncryptionKey, Box<Secret>>>,
    verified_hashes: Mutex<BTreeSet<[u8; 32]>>,
    last_key_pair: Mutex<Option<Box<KeyPair>>>,
}

impl DecryptionCache {
    /// Returns whether `verify` has accepted `value` before, or does now. Each type `T` must have one such function.
    pub(crate) fn verify_once<T: BorshSerialize>(&self, value: &T, verify: impl FnOnce() -> bool) -> bool {
        let hash = compute_hash("gullwing/v4/verified-value", &(std::any::type_name::<T>(), value));
        let mut hashes = self.verified_hashes.lock();
        if hashes.len() == MAX_ENTRY_COUNT {
            hashes.clear();
        }
        hashes.contains(&hash) || (verify() && hashes.insert(hash))
    }

    pub(crate) fn get_or_compute_shared_secret(
        &self,
        peer: &EncryptionKey,
        compute: impl FnOnce() -> Secret,
    ) -> Secret {
        let mut secrets = self.shared_secrets.lock();
        if secrets.len() == MAX_ENTRY_COUNT {
            secrets.clear();
        }
        Secret::clone(secrets.entry(*peer).or_insert_with(|| Box::new(compute())))
    }

    /// Returns the first result of `open` with one of `private_keys`, starting with the key that last had one.
    pub(crate) fn try_keys<T>(&self, private_keys: &[Secret], open: impl Fn(&KeyPair) -> Option<T>) -> Option<T> {
        let mut last_key_pair = self.last_key_pair.lock();
        let last_index = last_key_pair
            .as_ref()
            .and_then(|pair| private_keys.iter().position(|key| key.as_bytes().ct_eq(pair.as_secret_bytes()).into()));
        last_index.and(last_key_pair.as_deref()).and_then(&open).or_else(|| {
            let mut other_keys = private_keys.iter().enumerate().filter(|(index, _)| Some(*index) != last_index);
            other_keys.find_map(|(_, key)| {
                let key_pair = KeyPair::new(key.clone());
                open(&key_pair).inspect(|_| *last_key_pair = Some(Box::new(key_pair)))
            })
        })
    }
}

impl Clone for DecryptionCache {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl std::fmt::Debug for DecryptionCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("<redacted>")
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn tries_the_last_successful_key_first_unless_it_is_no_candidate() {
        let cache = DecryptionCache::default();
        for (candidates, correct_key, expected_order) in
            [([1, 2], 2, vec![1, 2]), ([1, 2], 2, vec![2]), ([1, 3], 2, vec![1, 3]), ([1, 2], 1, vec![2, 1])]
        {
            let order = RefCell::new(Vec::new());
            let result = cache.try_keys(&candidates.map(|byte| Secret::new([byte; 32])), |key_pair| {
                order.borrow_mut().push(key_pair.as_secret_bytes()[0]);
                (key_pair.as_secret_bytes()[0] == correct_key).then_some(())
            });
            assert_eq!((result.is_some(), order.into_inner()), (candidates.contains(&correct_key), expected_order));
        }
    }
}
