//! Name resolution, and the race between a node's IPv6 and IPv4 addresses (RFC 8305).

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use itertools::Itertools as _;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::socket::Sockets;

/// The time after which the next address is tried too.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// A prefetched result serves all attempts to open one link.
const PREFETCH_LIFETIME: Duration = Duration::from_secs(10);

struct Resolution {
    address: String,
    candidates: Vec<String>,
    expires_at: Instant,
}

pub(crate) struct Dialer {
    sockets: Arc<dyn Sockets>,
    prefetched: Mutex<Vec<Resolution>>,
    /// Whether IPv6 won the last race. The winner is tried first, so that a dead path delays only one connection.
    prefers_ipv6: Mutex<Option<bool>>,
}

fn is_ipv6(candidate: &str) -> bool {
    candidate.starts_with('[')
}

impl Dialer {
    pub(crate) fn new(sockets: Arc<dyn Sockets>) -> Self {
        Self { sockets, prefetched: Mutex::default(), prefers_ipv6: Mutex::default() }
    }

    /// Resolves `address` for the following calls of [`Self::race_candidates`].
    pub(crate) async fn prefetch_address(&self, address: &str) -> io::Result<()> {
        let (candidates, now) = (self.sockets.resolve_candidates(address).await?, Instant::now());
        let mut prefetched = self.prefetched.lock();
        prefetched.retain(|resolution| resolution.address != address && now < resolution.expires_at);
        if candidates != [address] {
            prefetched.push(Resolution {
                address: address.to_owned(),
                candidates,
                expires_at: now + PREFETCH_LIFETIME,
            });
        }
        Ok(())
    }

    /// Returns the candidates of `address` with alternating families.
    async fn list_candidates(&self, address: &str) -> io::Result<Vec<String>> {
        let is_usable =
            |resolution: &&Resolution| resolution.address == address && Instant::now() < resolution.expires_at;
        let prefetched = self.prefetched.lock().iter().find(is_usable).map(|resolution| resolution.candidates.clone());
        let candidates = match prefetched {
            Some(candidates) => candidates,
            None => self.sockets.resolve_candidates(address).await?,
        };
        let prefers_ipv6 = self.prefers_ipv6.lock().or(candidates.first().map(|candidate| is_ipv6(candidate)));
        let (preferred, others): (Vec<_>, Vec<_>) =
            candidates.into_iter().partition(|candidate| Some(is_ipv6(candidate)) == prefers_ipv6);
        Ok(preferred.into_iter().interleave(others).collect())
    }

    /// Calls `connect` with one candidate of `address` after another, without cancelling the earlier calls. Returns
    /// the first success or refusal for overload, and otherwise the last error.
    pub(crate) async fn race_candidates<T, F: Future<Output = io::Result<T>>>(
        &self,
        address: &str,
        connect: impl Fn(String) -> F,
    ) -> io::Result<T> {
        let mut candidates = self.list_candidates(address).await?.into_iter();
        let has_both_families = !candidates.as_slice().iter().map(|candidate| is_ipv6(candidate)).all_equal();
        let (mut attempts, mut last_error) = (FuturesUnordered::new(), io::ErrorKind::AddrNotAvailable.into());
        loop {
            if let Some(candidate) = candidates.next() {
                let (is_ipv6, attempt) = (is_ipv6(&candidate), connect(candidate));
                attempts.push(async move { (is_ipv6, attempt.await) });
            }
            let outcome = tokio::select! {
                biased;
                outcome = attempts.next() => outcome,
                () = sleep(ATTEMPT_DELAY), if candidates.len() > 0 => continue,
            };
            match outcome {
                None => return Err(last_error),
                Some((_, Err(error))) if error.kind() != io::ErrorKind::ResourceBusy => last_error = error,
                Some((is_ipv6, result)) => {
                    if has_both_families {
                        *self.prefers_ipv6.lock() = Some(is_ipv6);
                    }
                    return result;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;

    use super::*;

    const LOOKUP_DURATION: Duration = Duration::from_secs(2);

    struct DualStackResolver;

    #[async_trait]
    impl Sockets for DualStackResolver {
        async fn resolve_candidates(&self, _: &str) -> io::Result<Vec<String>> {
            sleep(LOOKUP_DURATION).await;
            Ok(["[2001:db8::1]:1", "[2001:db8::2]:1", "192.0.2.1:1"].map(String::from).into())
        }
    }

    /// IPv4 answers in 100 ms. IPv6 fails at once with `ipv6_error`, or is silent.
    async fn measure_race_ms(dialer: &Dialer, ipv6_error: Option<io::ErrorKind>) -> io::Result<u128> {
        let start = Instant::now();
        let connect = |candidate: String| async move {
            match (is_ipv6(&candidate), ipv6_error) {
                (false, _) => sleep(Duration::from_millis(100)).await,
                (true, None) => std::future::pending().await,
                (true, Some(kind)) => return Err(kind.into()),
            }
            Ok(start.elapsed().as_millis())
        };
        dialer.race_candidates("relay.test:1", connect).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_family_delays_only_the_first_connection_and_a_prefetched_lookup_none() {
        let dialer = Dialer::new(Arc::new(DualStackResolver));
        dialer.prefetch_address("relay.test:1").await.unwrap();
        assert_eq!(measure_race_ms(&dialer, None).await.unwrap(), 350);
        assert_eq!(measure_race_ms(&dialer, None).await.unwrap(), 100);
        sleep(PREFETCH_LIFETIME).await;
        assert_eq!(measure_race_ms(&dialer, None).await.unwrap(), LOOKUP_DURATION.as_millis() + 100);
    }

    #[tokio::test(start_paused = true)]
    async fn tries_the_next_address_at_once_after_a_failure_but_not_after_a_refusal_for_overload() {
        let dialer = Dialer::new(Arc::new(DualStackResolver));
        dialer.prefetch_address("relay.test:1").await.unwrap();
        assert!(measure_race_ms(&dialer, Some(io::ErrorKind::ResourceBusy)).await.is_err());
        assert_eq!(measure_race_ms(&dialer, Some(io::ErrorKind::NetworkUnreachable)).await.unwrap(), 100);
    }
}
