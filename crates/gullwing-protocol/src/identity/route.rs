//! The mailbox at which one generation of an identity receives.

use borsh::{BorshDeserialize, BorshSerialize};
use subtle::ConstantTimeEq as _;

use super::{Certificate, Credentials, Endorsement, IdentityId};
use crate::hash::compute_truncated_hash;
use crate::mailbox::MailboxKeys;
use crate::signature::{Signature, verify_signature};

const ROUTE_LABEL: &str = "gullwing/v4/route";

/// A mailbox, and its rank among those that one generation has named.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Route {
    /// A higher revision replaces a lower one.
    pub revision: u32,
    /// The mailbox. A route does not prove that its signer holds it.
    #[borsh(deserialize_with = "MailboxKeys::deserialize_trusted")]
    pub mailbox: MailboxKeys,
}

/// A route with all that authenticates it, so that it can travel over any channel. The order is arbitrary, and only
/// serves to break ties.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedRoute {
    pub(crate) certificate: Certificate,
    pub(crate) endorsement: Option<Endorsement>,
    pub(crate) route: Route,
    /// Absent in an implicit route. It covers `endorsement`, so nobody can attach another identity as a predecessor.
    pub(crate) signature: Option<Signature>,
}

/// Shows the signer of a route that the sender of an envelope has it. Without the route's signature it cannot be
/// computed, so the holder of two links cannot test whether they have one owner.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RouteProof {
    /// The revision of the route.
    pub revision: u32,
    tag: [u8; 8],
}

impl RouteProof {
    /// Returns whether this is the result of [`SignedRoute::compute_proof`] for `route`.
    pub fn is_proof_of(&self, route: &SignedRoute) -> bool {
        self.revision == route.route.revision && self.tag.ct_eq(&route.compute_proof().tag).into()
    }
}

impl SignedRoute {
    /// Returns the implicit route: generation 0 of the mailbox with `keys` receives there, with revision 0.
    pub fn from_mailbox(keys: &MailboxKeys) -> Self {
        let route = Route { revision: 0, mailbox: *keys };
        Self { certificate: Certificate::from_mailbox(keys), endorsement: None, route, signature: None }
    }

    /// Returns the signer's certificate.
    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// Returns the endorsement of the signer's identity.
    pub fn endorsement(&self) -> Option<&Endorsement> {
        self.endorsement.as_ref()
    }

    /// Returns the route.
    pub fn route(&self) -> &Route {
        &self.route
    }

    /// Returns the proof for an envelope that is sealed to this route.
    pub fn compute_proof(&self) -> RouteProof {
        RouteProof { revision: self.route.revision, tag: compute_truncated_hash("gullwing/v5/route-proof", self) }
    }

    /// Returns the `recipient_id` of such an envelope. For generation 1 it is the id of the generation 0 that has
    /// endorsed it, which a backup from before the recovery code recognizes too.
    pub fn get_recipient_id(&self) -> IdentityId {
        let endorsement = self.endorsement.filter(|_| self.certificate.generation() == 1);
        endorsement.map_or(self.certificate, |endorsement| endorsement.predecessor()).identity_id()
    }

    /// Returns whether this is a result of [`Self::from_mailbox`].
    pub fn is_implicit(&self) -> bool {
        self.signature.is_none()
    }

    /// Returns this route without its mailbox and its signature. The result fails [`Self::is_valid`], and only states
    /// which device has replaced its routes of lower revisions.
    pub fn redact_mailbox(&self) -> Self {
        Self { route: Route { mailbox: MailboxKeys::REDACTED, ..self.route }, signature: None, ..*self }
    }

    /// Returns whether this is a result of [`Self::redact_mailbox`].
    pub fn is_redacted(&self) -> bool {
        self.route.mailbox == MailboxKeys::REDACTED
    }

    /// Like [`Self::is_valid`], but a redacted route needs only a valid certificate and endorsement.
    pub fn is_valid_or_redacted(&self) -> bool {
        self.certificate.is_valid_with(self.endorsement()) && (self.is_redacted() || self.is_route_valid())
    }

    /// Verifies everything but the certificate and the endorsement.
    pub(crate) fn is_route_valid(&self) -> bool {
        let Self { certificate, endorsement, route, signature } = self;
        route.mailbox.is_valid()
            && match signature {
                None => *self == Self::from_mailbox(&route.mailbox),
                Some(signature) => {
                    let statement = (certificate, endorsement, route);
                    verify_signature(&certificate.device_key().0, ROUTE_LABEL, &statement, signature).is_ok()
                }
            }
    }

    /// Verifies all keys and signatures.
    pub fn is_valid(&self) -> bool {
        self.certificate.is_valid_with(self.endorsement()) && self.is_route_valid()
    }
}

impl std::fmt::Debug for SignedRoute {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SignedRoute({:?}, revision={})", self.certificate, self.route.revision)
    }
}

impl Credentials {
    /// Signs `route`, unless it is the implicit one. The result is deterministic.
    pub fn sign_route(&self, route: Route) -> SignedRoute {
        let Self { secret, certificate, endorsement } = self;
        let is_implicit = (certificate.generation(), route.revision) == (0, 0)
            && *certificate == Certificate::from_mailbox(&route.mailbox);
        let sign = || secret.0.sign_statement((ROUTE_LABEL, (certificate, endorsement, route)));
        SignedRoute {
            certificate: *certificate,
            endorsement: *endorsement,
            route,
            signature: (!is_implicit).then(sign),
        }
    }
}
