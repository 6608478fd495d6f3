//! The dealings and logs of a resharing, without a network.

use std::collections::BTreeMap;

use gullwing_consensus::{KeyShare, ResharingRound, ValidatorKey, sign_with_shares};

use crate::key_generation::{generate_key_shares, get_identity_seed, get_validator_key};

/// Validator 4 replaces validator 0.
const PLAYERS: [usize; 4] = [1, 2, 3, 4];

struct TestRound {
    round: ResharingRound,
    shares: Vec<KeyShare>,
    dealings: BTreeMap<usize, BTreeMap<ValidatorKey, Vec<u8>>>,
    logs: Vec<(ValidatorKey, Vec<u8>)>,
}

impl TestRound {
    async fn new() -> Self {
        let shares = generate_key_shares().await;
        let round = ResharingRound {
            group_key: shares[0].get_group_key(),
            number: 1,
            next_term: 1,
            dealers: shares[0].list_validators(),
            players: PLAYERS.map(get_validator_key).into(),
        };
        Self { round, shares, dealings: BTreeMap::new(), logs: Vec::new() }
    }

    fn publish_log(&mut self, index: usize, reached_players: &[usize]) {
        let key = get_validator_key(index);
        let mut dealer =
            self.round.start_dealer(&get_identity_seed(index), &self.shares[index], &rand::random()).unwrap();
        for &player in reached_players {
            let dealing = dealer.get_unacknowledged_dealings()[&get_validator_key(player)].to_vec();
            let acknowledgement = self.round.acknowledge_dealing(&get_identity_seed(player), &key, &dealing).unwrap();
            dealer.record_acknowledgement(&get_validator_key(player), &acknowledgement).unwrap();
            self.dealings.entry(player).or_default().insert(key, dealing);
        }
        self.logs.push((key, dealer.into_log()));
    }

    fn derive_key_share(&self, player: usize) -> Option<KeyShare> {
        let logs = self.logs.iter().map(|(dealer, log)| (*dealer, &log[..]));
        self.round.derive_key_share(&get_identity_seed(player), &self.dealings[&player], logs).unwrap()
    }
}

#[tokio::test]
async fn new_shares_make_the_same_signature_but_do_not_combine_with_old_ones() {
    let mut test = TestRound::new().await;
    (1..4).for_each(|index| test.publish_log(index, &PLAYERS));
    let shares =
        PLAYERS.map(|player| KeyShare::decode_file(&test.derive_key_share(player).unwrap().encode_file()).unwrap());
    assert_eq!(sign_with_shares(&shares[1..], [1; 32]).unwrap(), sign_with_shares(&test.shares, [1; 32]).unwrap());
    assert_eq!(shares[0].get_term(), 1);
    for old_share in &test.shares {
        assert_eq!(sign_with_shares(&[&shares[..2], std::slice::from_ref(old_share)].concat(), [1; 32]), None);
    }
}

#[tokio::test]
async fn ignores_a_log_that_reveals_a_dealing_or_copies_another() {
    let mut test = TestRound::new().await;
    test.publish_log(0, &PLAYERS[1..]);
    (1..3).for_each(|index| test.publish_log(index, &PLAYERS));
    test.logs.push((get_validator_key(0), test.logs[1].1.clone()));
    assert!(test.derive_key_share(4).is_none());
    test.publish_log(3, &PLAYERS);
    assert!(test.derive_key_share(4).is_some());
}

#[tokio::test]
async fn refuses_a_dealing_of_another_group_key() {
    let (test, other) = (TestRound::new().await, TestRound::new().await);
    let dealer = other.round.start_dealer(&get_identity_seed(1), &other.shares[1], &[0; 32]).unwrap();
    let dealing = &dealer.get_unacknowledged_dealings()[&get_validator_key(4)];
    let error = test.round.acknowledge_dealing(&get_identity_seed(4), &get_validator_key(1), dealing).unwrap_err();
    assert!(error.to_string().contains("another committee or group key"), "{error}");
}
