//! The errors of routing.

use std::sync::Arc;

use gullwing_protocol::directory::DirectoryError;
use gullwing_protocol::revocation_log::LogError;
use gullwing_runtime::store::StoreError;
use gullwing_transport::cell::ForwardFailure;
use gullwing_transport::link::VersionMismatch;
use gullwing_transport::onion::OnionError;

/// The reason that a request, a directory update or a directory import failed.
#[derive(Debug, Clone, thiserror::Error)]
pub enum RoutingError {
    /// No guard of the sample accepted a connection.
    #[error("no guard relay is reachable: check the network connection, or import a newer directory file")]
    NoGuard,
    /// No guard accepted a connection, and at least one has another version of the wire protocol.
    #[error("no guard relay accepted the connection: {0}")]
    Version(VersionMismatch),
    /// Guards answer, but refuse new work.
    #[error("the network is overloaded: try again later")]
    Overloaded,
    /// The directory has no active middle whose operator differs from the guard's.
    #[error("the directory lists no usable middle relay")]
    NoMiddle,
    /// The destination is not in the directory.
    #[error("the destination is not in the directory")]
    UnknownDestination,
    /// No complete response arrived.
    #[error("the request timed out")]
    Timeout,
    /// Relays refused to forward the request.
    #[error("the request was not forwarded: {0}")]
    NotForwarded(#[from] ForwardFailure),
    /// The request cannot be sealed.
    #[error("the request cannot be sealed: {0}")]
    Onion(#[from] OnionError),
    /// A directory update or file does not verify.
    #[error("the directory was rejected: {0}")]
    Directory(Arc<DirectoryError>),
    /// A part of the revocation log does not verify.
    #[error("the revocation log was rejected: {0}")]
    RevocationLog(#[from] LogError),
    /// The relays that were asked lack the revocation log, or have an older one than this client.
    #[error("no relay has answered with a current proof from the revocation log: try again later")]
    NoRevocationProof,
    /// The payments are stored, and a later submission repeats them.
    #[error("the validators have not certified the revocation, and may be down: try again later")]
    NotCertified,
    /// The routing state cannot be read or persisted.
    #[error(transparent)]
    Store(Arc<StoreError>),
}

impl RoutingError {
    /// Returns whether no guard took the request, so that one to another destination would fail too.
    pub fn is_guard_failure(&self) -> bool {
        matches!(self, Self::NoGuard | Self::Version(_) | Self::Overloaded)
    }
}

impl From<DirectoryError> for RoutingError {
    fn from(error: DirectoryError) -> Self {
        Self::Directory(Arc::new(error))
    }
}

impl From<StoreError> for RoutingError {
    fn from(error: StoreError) -> Self {
        Self::Store(Arc::new(error))
    }
}
