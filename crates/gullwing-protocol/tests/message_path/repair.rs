use gullwing_protocol::coding::multiply_shard;
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::repair::{PairwiseKey, RepairError, RepairSession, combine_terms, compute_masked_term};
use gullwing_protocol::signature::{NodeId, SigningKey};

use crate::fixture::{Fixture, list_subsets};

/// Returns the identity of the holder of fragment `index`.
fn derive_identity(index: u8) -> SigningKey {
    SigningKey::from_seed(&[index; 32])
}

fn derive_id(index: u8) -> NodeId {
    NodeId(derive_identity(index).public_key())
}

fn build_session(missing_index: u8, helpers: &[Fragment]) -> RepairSession {
    let helpers = helpers.iter().map(|fragment| (derive_id(fragment.index), fragment.index)).collect();
    RepairSession { requester: derive_id(100), missing_index, helpers, nonce: [0; 16] }
}

fn compute_term(session: &RepairSession, coding: Coding, fragment: &Fragment) -> Result<Vec<u8>, RepairError> {
    let get_key = |peer: &NodeId| PairwiseKey::derive(&derive_identity(fragment.index), peer);
    compute_masked_term(session, coding, &derive_id(fragment.index), fragment, get_key)
}

#[test]
fn rebuilds_each_shard_from_each_set_of_k_others() {
    let mut fixture = Fixture::new();
    for (required_count, fragment_count) in [(2, 4), (3, 5), (4, 7)] {
        let coding = Coding { required_count, fragment_count };
        fixture.parameters.coding = coding;
        let fragments = fixture.seal_part();
        for helpers in list_subsets(&fragments, required_count) {
            for missing in fragments.iter().filter(|fragment| !helpers.contains(fragment)) {
                let session = build_session(missing.index, &helpers);
                let terms: Vec<_> =
                    helpers.iter().map(|helper| compute_term(&session, coding, helper).unwrap()).collect();
                assert_eq!(combine_terms(coding, &terms), missing.data);
            }
        }
    }
}

#[test]
fn masks_each_term_for_one_session_only() {
    let fixture = Fixture::new();
    let (coding, fragments) = (fixture.parameters.coding, fixture.seal_part());
    let session = build_session(4, &fragments[..3]);
    let term = compute_term(&session, coding, &fragments[0]).unwrap();
    let is_unmasked =
        |bytes: &Vec<u8>| (0..=u8::MAX).any(|coefficient| multiply_shard(coefficient, &fragments[0].data) == *bytes);
    assert!(!is_unmasked(&term));
    let other_sessions = [
        RepairSession { nonce: [1; 16], ..session.clone() },
        RepairSession { requester: derive_id(101), ..session.clone() },
        RepairSession { missing_index: 3, ..session.clone() },
        build_session(4, &[0, 1, 3].map(|index| fragments[index].clone())),
    ];
    for other_session in other_sessions {
        let other_term = compute_term(&other_session, coding, &fragments[0]).unwrap();
        assert!(!is_unmasked(&combine_terms(coding, &[term.clone(), other_term])));
    }
}

#[test]
fn rejects_a_session_that_would_reveal_a_stored_shard() {
    let fixture = Fixture::new();
    let (coding, fragments) = (fixture.parameters.coding, fixture.seal_part());
    let edits: [fn(&mut RepairSession); 7] = [
        |session| session.missing_index = 0,
        |session| session.missing_index = 5,
        |session| session.helpers[2].0 = session.helpers[1].0,
        |session| session.helpers[1].0 = session.requester,
        |session| session.helpers[0].1 = 3,
        |session| session.helpers[1].0 = NodeId([0; 32]),
        |session| session.helpers.truncate(1),
    ];
    for edit_session in edits {
        let mut session = build_session(4, &fragments[..3]);
        edit_session(&mut session);
        assert!(compute_term(&session, coding, &fragments[0]).is_err(), "{session:?}");
    }
}
