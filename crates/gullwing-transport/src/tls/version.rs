//! The error and the log line for a peer with another version of the wire protocol.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::{AlertDescription, CertificateError, Error};
use tokio::time::Instant;

use crate::link::{LinkProtocol, VersionMismatch};

/// The result of verifying the key of a listener that names another protocol.
pub(super) const MISMATCH_ERROR: CertificateError = CertificateError::InvalidOcspResponse;
/// Anyone can cause the warning, so it is rate-limited.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct MismatchLog {
    warned_at: Mutex<Option<Instant>>,
}

impl MismatchLog {
    /// Warns that `peer` does not support `protocol`, and returns the error of its link.
    pub(super) fn report_mismatch(&self, peer: &str, protocol: LinkProtocol) -> io::Error {
        let (mismatch, mut warned_at) = (VersionMismatch(protocol), self.warned_at.lock());
        if warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            *warned_at = Some(Instant::now());
            tracing::warn!(peer, "{mismatch}");
        }
        mismatch.into()
    }
}

/// Returns whether either end has ended the handshake because their protocols differ.
pub(super) fn is_mismatch(error: &io::Error) -> bool {
    match error.get_ref().and_then(|source| source.downcast_ref()) {
        Some(Error::InvalidCertificate(error)) => *error == MISMATCH_ERROR,
        // Releases up to wire version 3 name their protocol in ALPN.
        Some(Error::NoApplicationProtocol | Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => true,
        Some(Error::AlertReceived(description)) => *description == MISMATCH_ERROR.into(),
        _ => false,
    }
}
