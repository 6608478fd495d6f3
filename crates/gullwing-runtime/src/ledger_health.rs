//! What a relay or issuer can tell about the ledger from its newest certified directory.

use std::time::Duration;

use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::time::{Epoch, Timestamp};
use prometheus_client::metrics::gauge::Gauge;
use serde::{Deserialize, Serialize};

/// The ledger counts as stopped once this many directory versions are overdue by `STOP_MARGIN`.
const MISSED_VERSION_COUNT: u64 = 3;
const STOP_MARGIN: Duration = Duration::from_secs(10);

/// Whether the ledger runs, and how long the network works without it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerHealth {
    /// Whether directory versions have stopped arriving.
    pub is_stopped: bool,
    /// The age of the newest directory version.
    pub directory_age_s: u64,
    /// The time until the last escrowed token key expires, after which no message can be sent.
    pub messaging_remaining_s: u64,
}

impl LedgerHealth {
    /// `own_key_epoch` is the epoch of an escrowed key that `directory` may not list yet.
    pub fn new(directory: &DirectoryView, own_key_epoch: Option<Epoch>, now: Timestamp) -> Self {
        let (parameters, content) = (directory.parameters(), directory.directory());
        let issuers =
            content.issuers.iter().filter(|issuer| !content.settings.suspended_issuers.contains(&issuer.index));
        let key_epoch = issuers.flat_map(|issuer| &issuer.keys).map(|key| key.epoch).chain(own_key_epoch).max();
        let expiry =
            key_epoch.map_or(now, |epoch| parameters.calendar.get_start(epoch + parameters.token_lifetime_epochs));
        let age = now.saturating_duration_since(directory.timestamp());
        Self {
            is_stopped: age
                > Duration::from_millis(MISSED_VERSION_COUNT * parameters.directory_interval_ms) + STOP_MARGIN,
            directory_age_s: age.as_secs(),
            messaging_remaining_s: expiry.saturating_duration_since(now).as_secs(),
        }
    }

    /// Describes a stopped ledger.
    pub fn describe_outage(&self) -> Option<String> {
        let (age, remaining) = (format_seconds(self.directory_age_s), format_seconds(self.messaging_remaining_s));
        self.is_stopped.then(|| {
            format!("the ledger is stopped or unreachable: the newest directory is {age} old, and messaging lasts for {remaining} more")
        })
    }
}

fn format_seconds(seconds: u64) -> String {
    if seconds < 7200 { format!("{seconds} s") } else { format!("{} h", seconds / 3600) }
}

crate::define_metrics! {
    /// The metrics of a [`LedgerHealth`].
    pub struct LedgerMetrics {
        ledger_stopped: Gauge = "1 while no new directory version arrives",
        directory_age_seconds: Gauge = "The age of the newest directory version",
        messaging_remaining_seconds: Gauge = "The time until the last escrowed token key expires",
    }
}

impl LedgerMetrics {
    /// Sets the metrics to `health`.
    pub fn record_health(&self, health: &LedgerHealth) {
        self.ledger_stopped.set(health.is_stopped.into());
        self.directory_age_seconds.set(health.directory_age_s as i64);
        self.messaging_remaining_seconds.set(health.messaging_remaining_s as i64);
    }
}
