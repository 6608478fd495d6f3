//! Each decoder accepts only the canonical encoding of a value, and no input makes it panic.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::cover::CoverRequest;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::request::{ChannelBinding, FIRST_PAGE_LENGTH, FragmentForm, Refusal, Request, Response};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::token::{BlindSignature, IssuerKey, Modulus, TokenId, TokenVerifier};
use gullwing_protocol::voucher::Voucher;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::fixture::{EPOCH, Fixture, NETWORK_ID, RELAY_ID, create_rng};

struct Sample {
    encoding: Vec<u8>,
    reencode_bytes: fn(&[u8]) -> Option<Vec<u8>>,
}

fn build_sample<T: BorshSerialize + BorshDeserialize>(value: &T) -> Sample {
    Sample {
        encoding: encode_value(value),
        reencode_bytes: |bytes| Some(encode_value(&borsh::from_slice::<T>(bytes).ok()?)),
    }
}

static SAMPLES: LazyLock<Vec<Sample>> = LazyLock::new(|| {
    let fixture = Fixture::new();
    let (fragments, record, token_id) = (fixture.seal_part(), fixture.build_record(), TokenId([6; 32]));
    let epoch_key = fixture.recipient.derive_epoch_key(&NETWORK_ID, EPOCH);
    let authorization = epoch_key.sign_authorization(&ChannelBinding([5; 32]));
    let pending = fixture.verifier.blind_token(&mut create_rng()).unwrap();
    let voucher = Voucher::generate(&RELAY_ID, &mut create_rng());
    let (tombstone, receipt) =
        (epoch_key.sign_tombstone((&record.manifest).into()), Some(record.receipt.clone().into()));
    let (issuer_key_id, blinded_tokens) = (pending.issuer_key_id(), vec![pending.blinded_token()]);
    vec![
        build_sample(&Request::Put(fragments[0].clone().into())),
        build_sample(&Request::Fetch {
            authorization: authorization.clone(),
            start: token_id.into(),
            last_byte: u8::MAX,
            limit: 8,
            lease_s: 60,
            cover: Default::default(),
            form: FragmentForm::Compact,
        }),
        build_sample(&Request::AcknowledgeCompact(tombstone.clone(), record.receipt.clone().into())),
        build_sample(&Request::Acknowledge { authorization, tombstone, receipt }),
        build_sample(&Request::SubmitReceipt(record.into())),
        build_sample(&Request::IssueTokens { voucher: voucher.secret, issuer_key_id, blinded_tokens }),
        build_sample(&Response::Push(FragmentForm::Full.convert_fragment(&fragments[0], fixture.parameters.coding))),
        build_sample(&FragmentForm::Compact.convert_fragment(&fragments[4], fixture.parameters.coding)),
        build_sample(&FragmentForm::Compact.build_cover(1, fixture.parameters.coding)),
        build_sample(&Response::FetchEnd {
            fragment_count: 1,
            next_start: Some(token_id.into()),
            status: Default::default(),
            hint_age_s: 9,
        }),
        build_sample(&Response::Tokens {
            signatures: vec![BlindSignature([1; 256])],
            remaining_count: 2,
            bound_epoch: None,
        }),
        build_sample(&Response::Refused(Refusal::CatchingUp)),
        build_sample(&ContactLink { voucher: Some(voucher), ..fixture.route.into() }),
        build_sample(&fixture.open_fragments(&fragments).unwrap().receipt_signer),
        build_sample(&(fixture.sender, fixture.key_chain.advertise_key(EPOCH), fixture.key_chain)),
        build_sample(&(fixture.token, pending)),
        build_sample(&fixture.part),
    ]
});

proptest! {
    #[test]
    fn decodes_only_canonical_encodings(index: Index, removed_count in 0..3usize, inserted in vec(any::<u8>(), 0..3), noise: Vec<u8>) {
        for Sample { encoding, reencode_bytes } in &*SAMPLES {
            prop_assert_eq!(reencode_bytes(encoding), Some(encoding.clone()));
            let offset = index.index(encoding.len());
            prop_assert_eq!(reencode_bytes(&encoding[..offset]), None);
            let edited = [&encoding[..offset], &inserted, encoding.get(offset + removed_count..).unwrap_or_default()].concat();
            for bytes in [&edited, &noise] {
                prop_assert!(reencode_bytes(bytes).is_none_or(|reencoded| reencoded == *bytes));
            }
        }
    }

    #[test]
    fn an_arbitrary_modulus_and_signature_yield_no_token(modulus: [u8; 256], signature: [u8; 256]) {
        let token = TokenVerifier::new(&IssuerKey { epoch: EPOCH, modulus: Modulus(modulus) })
            .and_then(|verifier| verifier.finalize_token(&verifier.blind_token(&mut create_rng())?, &BlindSignature(signature)));
        prop_assert!(token.is_err());
    }

    #[test]
    fn parses_only_hexadecimal_ids_of_the_exact_length(text in "[0-9a-f]{62,66}|[0-9a-f]{63}[g-zé]") {
        let is_valid = text.len() == 64 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        prop_assert_eq!(text.parse::<NodeId>().ok().map(|id| id.to_string()), is_valid.then_some(text));
    }
}

#[test]
fn abbreviates_only_a_fetch_that_it_can_restore() {
    let epoch_key = Fixture::new().recipient.derive_epoch_key(&NETWORK_ID, EPOCH);
    for variant in 0..6 {
        let pushes = (variant == 1).then_some(std::time::Duration::from_secs(1));
        let fetch = Request::Fetch {
            authorization: epoch_key.sign_authorization(&ChannelBinding([5; 32])),
            start: TokenPrefix([u8::from(variant == 2); 16]),
            last_byte: u8::MAX - u8::from(variant == 3),
            limit: FIRST_PAGE_LENGTH + u16::from(variant == 4),
            lease_s: u16::from(variant == 5),
            cover: CoverRequest::new(3, pushes),
            form: FragmentForm::Full,
        };
        let request = fetch.clone().abbreviate();
        assert_eq!(matches!(request, Request::FetchFirstPage { .. }), variant == 0, "variant={variant}");
        assert_eq!(request.expand(), fetch);
    }
}
