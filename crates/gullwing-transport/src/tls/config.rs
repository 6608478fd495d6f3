//! The rustls configuration of both ends of a link.

use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};

use aws_lc_rs::signature::Ed25519KeyPair;
use gullwing_protocol::signature::{NodeId, SigningKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoClientAuth, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    ServerConfig, SignatureScheme,
};

use super::version::MISMATCH_ERROR;
use crate::link::LinkProtocol;

/// The only ALPN identifier. The `ClientHello` is cleartext, so it has that of HTTP/2, and no version.
pub(super) const ALPN_IDENTIFIER: &[u8] = b"h2";

/// The DER encoding of an Ed25519 `SubjectPublicKeyInfo` (RFC 8410), without the key.
const ED25519_SPKI_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

/// X25519 only, as in the onion layers. A hybrid ML-KEM exchange would add 2.3 kB to each of a phone's connections.
/// The suites are those with SHA-256, for which processors have instructions.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256, cipher_suite::TLS13_CHACHA20_POLY1305_SHA256];
    Arc::new(CryptoProvider { cipher_suites, kx_groups: vec![kx_group::X25519], ..default_provider() })
});

/// The longest record on a client's link: about one cell. A record is delivered only when it is complete, so a long one
/// would silence a slow link for seconds.
const MAX_CLIENT_RECORD_LENGTH: usize = 1400;

/// The verifier ignores the server's name, and an IP address is never sent as SNI.
pub(super) const SERVER_NAME: Ipv4Addr = Ipv4Addr::UNSPECIFIED;

/// Returns the identity that the other end proved in its finished handshake.
pub(super) fn get_peer_identity(connection: &CommonState) -> Option<NodeId> {
    parse_node_id(connection.peer_certificates()?.first()?)
}

fn parse_node_id(public_key_info: &[u8]) -> Option<NodeId> {
    public_key_info.strip_prefix(&ED25519_SPKI_PREFIX)?.try_into().ok().map(NodeId)
}

pub(super) fn build_certified_key(identity: &SigningKey) -> Arc<CertifiedKey> {
    let document = Ed25519KeyPair::from_seed_unchecked(identity.to_seed().as_ref())
        .and_then(|key_pair| key_pair.to_pkcs8v1().map_err(Into::into))
        .expect("every 32-byte seed is an Ed25519 key");
    let key = rustls::crypto::aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(document.as_ref()))
        .expect("the library parses its own encoding");
    let public_key_info = [ED25519_SPKI_PREFIX.as_slice(), &identity.public_key()].concat();
    Arc::new(CertifiedKey::new(vec![public_key_info.into()], key))
}

pub(super) fn build_client_config(
    identity: Option<Arc<CertifiedKey>>,
    peer: NodeId,
    protocol: LinkProtocol,
) -> Arc<ClientConfig> {
    let max_fragment_size = identity.is_none().then_some(MAX_CLIENT_RECORD_LENGTH);
    let mut config = ClientConfig::builder_with_provider(Arc::clone(&PROVIDER))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(ExpectedNode { id: peer, protocol }))
        .with_client_cert_resolver(Arc::new(OptionalIdentity(identity)));
    config.alpn_protocols = vec![ALPN_IDENTIFIER.into()];
    config.max_fragment_size = max_fragment_size;
    // A session ticket would identify a client across connections.
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

/// The configurations between which a listener chooses by whether the `ClientHello` offers an identity.
#[derive(Clone)]
pub(super) struct ServerConfigs {
    pub for_nodes: Arc<ServerConfig>,
    /// Requests no identity, which lets application data follow the server's first flight.
    pub for_clients: Arc<ServerConfig>,
}

impl ServerConfigs {
    pub(super) fn new(identity: &CertifiedKey, protocol: LinkProtocol) -> Self {
        // A raw key has no OCSP response. That field is encrypted and signed, and arrives in the server's first flight.
        let identity = Arc::new(CertifiedKey { ocsp: Some(protocol.name().into()), ..identity.clone() });
        let build_config = |verifier, max_fragment_size| {
            let mut config = ServerConfig::builder_with_provider(Arc::clone(&PROVIDER))
                .with_protocol_versions(&[&rustls::version::TLS13])
                .expect("the provider supports TLS 1.3")
                .with_client_cert_verifier(verifier)
                .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(Arc::clone(&identity))));
            config.alpn_protocols = vec![ALPN_IDENTIFIER.into()];
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.max_fragment_size = max_fragment_size;
            config.send_tls13_tickets = 0;
            config.send_half_rtt_data = true;
            Arc::new(config)
        };
        Self {
            for_nodes: build_config(Arc::new(AnyNode) as Arc<dyn ClientCertVerifier>, None),
            for_clients: build_config(Arc::new(NoClientAuth), Some(MAX_CLIENT_RECORD_LENGTH)),
        }
    }
}

fn verify_handshake_signature(
    message: &[u8],
    public_key_info: &[u8],
    signature: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let algorithms = &PROVIDER.signature_verification_algorithms;
    verify_tls13_signature_with_raw_key(message, &public_key_info.into(), signature, algorithms)
}

/// The methods that the server and client verifier traits have in common.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_handshake_signature(message, key, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct ExpectedNode {
    id: NodeId,
    protocol: LinkProtocol,
}

impl ServerCertVerifier for ExpectedNode {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        protocol_name: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if parse_node_id(key) != Some(self.id) {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        if protocol_name != self.protocol.name().as_bytes() {
            return Err(MISMATCH_ERROR.into());
        }
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

/// Accepts any identity. The receiver of a link decides what its peer may do.
#[derive(Debug)]
struct AnyNode;

impl ClientCertVerifier for AnyNode {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_node_id(key).ok_or(CertificateError::BadEncoding)?;
        Ok(ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}

#[derive(Debug)]
struct OptionalIdentity(Option<Arc<CertifiedKey>>);

impl ResolvesClientCert for OptionalIdentity {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }

    fn only_raw_public_keys(&self) -> bool {
        self.0.is_some()
    }

    fn has_certs(&self) -> bool {
        self.0.is_some()
    }
}
