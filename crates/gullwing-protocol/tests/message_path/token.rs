use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{BlindSignature, BlindedToken, IssuerKey, Modulus, TokenError, TokenVerifier};
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_protocol::verification::VerifyError;

use crate::fixture::{EPOCH, Fixture, create_rng};

#[test]
fn a_blindly_signed_token_is_valid_for_exactly_its_lifetime() {
    let fixture = Fixture::new();
    let generated = TokenSigner::generate(EPOCH);
    let verifier = TokenVerifier::new(generated.public_key()).unwrap();
    let signer = TokenSigner::from_pkcs8(EPOCH, &generated.to_pkcs8()).unwrap();
    let pending = verifier.blind_token(&mut create_rng()).unwrap();
    let token = verifier.finalize_token(&pending, &signer.sign_blinded(&pending.blinded_token()).unwrap()).unwrap();
    let verify_in = |epoch| verifier.verify_token(token.token(), Epoch(epoch), &fixture.parameters);
    assert_eq!((0..40).filter(|&epoch| verify_in(epoch).is_ok()).collect::<Vec<_>>(), Vec::from_iter(20..27));
    assert_eq!(verify_in(27), Err(VerifyError::TokenExpired { key_epoch: EPOCH, epoch: Epoch(27) }));

    let mut forged = token.token().clone();
    forged.issuer_key_id = fixture.verifier.id();
    assert_eq!(fixture.verifier.verify_token(&forged, EPOCH, &fixture.parameters), Err(VerifyError::TokenForged));
}

#[test]
fn rejects_wrong_blind_signatures() {
    let Fixture { verifier, signer, .. } = Fixture::new();
    let mut rng = create_rng();
    let [pending, other] = [(); 2].map(|()| verifier.blind_token(&mut rng).unwrap());
    for signature in
        [signer.sign_blinded(&other.blinded_token()).unwrap(), BlindSignature([0; 256]), BlindSignature([255; 256])]
    {
        assert_eq!(verifier.finalize_token(&pending, &signature).unwrap_err(), TokenError::InvalidSignature);
    }
    assert_eq!(signer.sign_blinded(&BlindedToken(signer.public_key().modulus.0)), Err(TokenError::InvalidBlindedToken));
}

#[test]
fn rejects_short_and_even_moduli() {
    for byte in [0x00, 0x7f, 0xfe] {
        let key = IssuerKey { epoch: EPOCH, modulus: Modulus([byte; 256]) };
        assert_eq!(TokenVerifier::new(&key).unwrap_err(), TokenError::InvalidKey);
    }
    assert_eq!(TokenSigner::from_pkcs8(EPOCH, b"not a key").unwrap_err(), TokenError::InvalidKey);
}
