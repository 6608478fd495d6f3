//! Fragments without a manifest.

use gullwing_protocol::coding::validate_coding;
use gullwing_protocol::compact::{CompactFragment, PossessionProof, ProofNonce};
use gullwing_protocol::envelope::{UnverifiedEnvelope, open_compact_fragments};
use gullwing_protocol::fragment::{Fragment, verify_fragment, verify_put};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::request::{FragmentForm, Response, ServedFragment};

use crate::fixture::{EPOCH, Fixture, NETWORK_ID, list_subsets};

fn open_compact_forms(fixture: &Fixture, fragments: &[Fragment]) -> Option<UnverifiedEnvelope> {
    let (coding, group) = (fixture.parameters.coding, fixture.build_input().group);
    let fragments: Vec<_> = fragments.iter().map(|fragment| CompactFragment::new(fragment, coding)).collect();
    let key = fixture.recipient.derive_epoch_key(&NETWORK_ID, EPOCH);
    open_compact_fragments(&fragments, coding, &key, group, &fixture.recipient, &fixture.key_chain)
}

#[test]
fn any_k_fragments_determine_the_manifest_and_have_the_length_of_cover_in_every_coding() {
    let mut fixture = Fixture::new();
    let codings = (0..=255)
        .flat_map(|fragment_count| (0..=255).map(move |required_count| Coding { required_count, fragment_count }));
    for coding in codings.filter(|&coding| validate_coding(coding).is_ok()) {
        fixture.parameters.coding = coding;
        let fragments = fixture.seal_part();
        let subsets = list_subsets(&fragments, coding.required_count);
        for subset in subsets.iter().rev().step_by(subsets.len().div_ceil(10)) {
            assert_eq!(open_compact_forms(&fixture, subset).unwrap().manifest(), &fragments[0].manifest, "{coding:?}");
        }
        for form in [FragmentForm::Compact, FragmentForm::Full, FragmentForm::Proof(ProofNonce([1; _]))] {
            let lengths = [form.convert_fragment(&fragments[0], coding), form.build_cover(0, coding)]
                .map(|fragment| encode_value(&fragment).len());
            assert_eq!(lengths[0], lengths[1], "{coding:?}, {form:?}");
        }
    }
}

#[test]
fn rejects_a_compact_fragment_with_any_modified_byte() {
    let fixture = Fixture::new();
    let coding = fixture.parameters.coding;
    for fragment in fixture.seal_part() {
        let verify_encoding = |bytes: &[u8]| {
            let compact = borsh::from_slice::<CompactFragment>(bytes).ok()?;
            verify_put(compact.attach_manifest(&fragment.manifest, coding)?, &fixture.verifier, &fixture.parameters)
                .ok()
        };
        let mut bytes = encode_value(&CompactFragment::new(&fragment, coding));
        assert_eq!(verify_encoding(&bytes).as_deref(), Some(&fragment));
        for offset in 0..bytes.len() {
            bytes[offset] ^= 1;
            assert!(verify_encoding(&bytes).is_none(), "index={}, offset={offset}", fragment.index);
            bytes[offset] ^= 1;
        }
    }
}

#[test]
fn rejects_a_one_time_key_whose_signature_is_valid_for_every_manifest() {
    let mut fixture = Fixture::new();
    let (mut token, key) = (encode_value(&fixture.token), fixture.token.token().one_time_key);
    let offset = token.windows(key.len()).position(|bytes| bytes == key).unwrap();
    // The point with y = 0 has order 4.
    token[offset..][..key.len()].fill(0);
    fixture.token = borsh::from_slice(&token).unwrap();
    assert!(open_compact_forms(&fixture, &fixture.seal_part()).is_none());
}

#[test]
fn a_proof_needs_the_shard_and_the_nonce_and_is_no_longer_than_a_page_summary() {
    let (fixture, nonce) = (Fixture::new(), ProofNonce([1; _]));
    let (coding, fragments) = (fixture.parameters.coding, fixture.seal_part());
    let siblings =
        Vec::from_iter(fragments[1..4].iter().map(|sibling| verify_fragment(sibling.clone(), coding).unwrap()));
    for mut fragment in fragments {
        let proof = PossessionProof::new(&fragment, nonce);
        assert!(proof.rebuild_fragment(nonce, &siblings, coding).as_ref() == Some(&fragment));
        assert!(proof.rebuild_fragment(ProofNonce([2; _]), &siblings, coding).is_none());
        assert!(proof.rebuild_fragment(nonce, &siblings[..2], coding).is_none());
        assert_eq!(encode_value(&Response::Fragment(ServedFragment::Proof(proof))).len(), 24);
        fragment.data[100] ^= 1;
        assert!(PossessionProof::new(&fragment, nonce).rebuild_fragment(nonce, &siblings, coding).is_none());
    }
}
