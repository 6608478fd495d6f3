//! Identities that outlast a device.
//!
//! A [`RecoveryCode`], which no device stores, certifies one device key per generation and revokes earlier generations.
//! The device key authenticates envelopes, and signs the [`Route`] at which the identity receives.
//!
//! The Borsh decoders of this module verify nothing, because they also read authenticated local storage. Parsing a link
//! and opening an envelope verify what they return.

mod certificate;
mod device;
mod recovery;
mod revocation;
mod route;
mod vouched_stream;

pub use self::certificate::{Certificate, DeviceKey, Endorsement, IdentityId};
pub use self::device::{Credentials, DeviceSecret};
pub use self::recovery::{IdentitySeed, RecoveryCode, RecoveryCodeError, RecoveryKey};
pub use self::revocation::{Revocation, RevocationId};
pub use self::route::{Route, RouteProof, SignedRoute};
pub use self::vouched_stream::VouchedStream;
