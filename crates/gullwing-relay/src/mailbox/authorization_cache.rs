//! The authorization that was last verified on a channel.
//!
//! It names a mailbox, which a seized relay must not reveal. So an idle channel keeps only its digest, which still spares
//! the next poll a signature's verification.

use std::time::Duration;

use gullwing_protocol::mailbox::{AuthorizationDigest, MailboxAuthorization, VerifiedAuthorization};
use tokio::time::Instant;

/// For how long after its last use or lease a request may omit the authorization.
const RETENTION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct AuthorizationCache {
    /// With the end of its last use. The allocator zeroes the box.
    recent: Option<Box<(VerifiedAuthorization, Instant)>>,
    digest: Option<AuthorizationDigest>,
}

impl AuthorizationCache {
    /// Returns the authorization of a request that omits it.
    pub(super) fn get_recent(&self) -> Option<&VerifiedAuthorization> {
        self.recent.as_deref().map(|(authorization, _)| authorization)
    }

    /// Returns `authorization` if it is the one that was last verified.
    pub(super) fn find_verified(&self, authorization: &MailboxAuthorization) -> Option<VerifiedAuthorization> {
        match self.get_recent() {
            Some(recent) => (**recent == *authorization).then(|| recent.clone()),
            None => self.digest?.recognize_authorization(authorization),
        }
    }

    /// Keeps `authorization` until [`RETENTION`] after `end_time`, or after the later end of an earlier use.
    pub(super) fn record_use(&mut self, authorization: &VerifiedAuthorization, end_time: Instant) {
        match self.recent.as_deref_mut() {
            Some((recent, last_time)) if recent == authorization => *last_time = end_time.max(*last_time),
            _ => self.recent = Some(Box::new((authorization.clone(), end_time))),
        }
    }

    pub(super) fn erase_if_idle(&mut self, now: Instant) {
        if let Some(recent) = self.recent.take_if(|recent| now >= recent.1 + RETENTION) {
            self.digest = Some(recent.0.compute_digest());
        }
    }
}
