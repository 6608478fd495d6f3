//! The dealings, acknowledgements and logs of a resharing.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use gullwing_consensus::{Dealer, KeyShare, ResharingRound};

const SEED: [u8; 32] = [1; 32];

static KEY_SHARE: LazyLock<KeyShare> = LazyLock::new(|| KeyShare::derive_for_single_validator(SEED));
static ROUND: LazyLock<ResharingRound> = LazyLock::new(|| ResharingRound {
    group_key: KEY_SHARE.get_group_key(),
    number: 1,
    next_term: 1,
    dealers: KEY_SHARE.list_validators(),
    players: KEY_SHARE.list_validators(),
});

/// Returns the only dealer, and its dealing for itself.
fn start_dealer() -> (Dealer, Vec<u8>) {
    let dealer = ROUND.start_dealer(&SEED, &KEY_SHARE, &SEED).unwrap();
    let dealing = dealer.get_unacknowledged_dealings()[&ROUND.players[0]].to_vec();
    (dealer, dealing)
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let ((mut dealer, dealing), validator) = (start_dealer(), ROUND.players[0]);
    let share = ROUND.derive_key_share(&SEED, &BTreeMap::from([(validator, dealing)]), [(validator, bytes)]).unwrap();
    share.inspect(|share| assert_eq!(share.get_group_key(), ROUND.group_key)).is_some()
        | ROUND.acknowledge_dealing(&SEED, &validator, bytes).is_ok()
        | dealer.record_acknowledgement(&validator, bytes).is_ok()
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let ((mut dealer, dealing), validator) = (start_dealer(), ROUND.players[0]);
    let acknowledgement = ROUND.acknowledge_dealing(&SEED, &validator, &dealing).unwrap();
    dealer.record_acknowledgement(&validator, &acknowledgement).unwrap();
    vec![dealing, acknowledgement, dealer.into_log()]
}
