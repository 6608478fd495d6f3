//! Stateless proof that a client receives datagrams at its source address.

use std::net::SocketAddr;

use aws_lc_rs::hmac;
use tokio::time::Instant;

use crate::datagram::packet::{Cookie, SessionId};

/// A cookie is valid in the period of its issue and in the next.
const PERIOD_S: u64 = 10;

pub(super) struct CookieKey {
    key: hmac::Key,
    created_at: Instant,
}

impl CookieKey {
    pub(super) fn generate() -> Self {
        Self { key: hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>()), created_at: Instant::now() }
    }

    fn get_period_index(&self, now: Instant) -> u64 {
        (now - self.created_at).as_secs() / PERIOD_S
    }

    pub(super) fn issue_cookie(&self, id: SessionId, source: SocketAddr, now: Instant) -> Cookie {
        let tag = hmac::sign(&self.key, &encode_input(id, source, self.get_period_index(now)));
        tag.as_ref().try_into().expect("a cookie has the length of SHA-256")
    }

    pub(super) fn is_valid(&self, cookie: &Cookie, id: SessionId, source: SocketAddr, now: Instant) -> bool {
        let period_index = self.get_period_index(now);
        (period_index.saturating_sub(1)..=period_index)
            .any(|period_index| hmac::verify(&self.key, &encode_input(id, source, period_index), cookie).is_ok())
    }
}

fn encode_input(id: SessionId, source: SocketAddr, period_index: u64) -> Vec<u8> {
    borsh::to_vec(&(id, source, period_index)).expect("a vector accepts every write")
}
