//! Every duration that routing uses.

use std::ops::RangeInclusive;
use std::time::Duration;

use gullwing_runtime::backoff::Backoff;

/// Its timeout is at least 60 ms above the estimate, and at least 180 ms. Below that, scheduling and fsync delays would
/// cause most timeouts.
pub(crate) type RoundTripEstimator = gullwing_runtime::round_trip::RoundTripEstimator<60, 180>;

/// The timers. They are the same for all clients, so that they identify none.
pub(crate) struct Timers;

/// Opening a link.
impl Timers {
    /// The assumed round-trip time to a guard before one was measured: that of a good mobile network.
    pub const LINK_ROUND_TRIP: Duration = Duration::from_millis(150);
    /// The time allowed for an overdue probe, and the least for a connection and for an operation's wait for one.
    pub const LINK_TIMEOUT: Duration = Duration::from_secs(10);
    /// The most time allowed for a connection, on a network whose connections are that slow.
    pub const MAX_CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);
    /// How often a dial that has timed out checks that it is still awaited.
    pub const AWAITED_LINK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
    /// The longest timeout of a dial or a handshake. With its backoff, it leaves time for the fallback to TCP.
    pub const MAX_STEP_TIMEOUT: Duration = Duration::from_secs(2);
    /// The longest backoff before the next guard is dialed. It ends within a query's timeout, and the retry budget
    /// limits the rate.
    pub const MAX_HEDGE_BACKOFF: Duration = Duration::from_secs(5);
    /// Without a recent round-trip time, only the primary guards are dialed for this long: the link may just be slow.
    pub const PRIMARY_GUARD_PERIOD: Duration = Duration::from_millis(750);
    /// A link that closes sooner after opening counts as a failure of its guard.
    pub const MIN_LINK_LIFETIME: Duration = Duration::from_secs(1);
    /// A follower's link that ends sooner counts as evicted by a guard at its connection limit. The replacement of one
    /// that lasts longer adds less load than the renewals of its subscriptions.
    pub const MIN_PUSH_LINK_LIFETIME: Duration = Duration::from_secs(120);
    /// The age at which a poll replaces a TCP link by trying datagrams again, for each link that would skip them.
    pub const FALLBACK_LIFETIME: Duration = Duration::from_secs(60);
    /// The scheduling delay of a device that the margins of a request's timeout cover.
    pub const USUAL_SCHEDULING_DELAY: Duration = Duration::from_millis(15);
    /// The most that a busy device's scheduling delay adds to a timer, unless a handshake is expected to wait longer.
    pub const MAX_SCHEDULING_ALLOWANCE: Duration = Self::LINK_TIMEOUT;
    /// For how long a relay that failed is tried after the others. The directory lists it as inactive by then.
    pub const FAILURE_MEMORY: Duration = Duration::from_secs(120);
    /// The intervals at which a failed sample gains a relay. Blocking a client for a day exposes it to under 20 more.
    pub const SAMPLE_GROWTH: Backoff = Backoff::new(Duration::from_millis(500), Duration::MAX);
}

/// Retrying after an overloaded guard has refused the client.
impl Timers {
    /// The longest random delay of an operation whose wait for the retry budget has ended early.
    pub const MAX_RESUMPTION_DELAY: Duration = Duration::from_secs(2);
    /// For an operation for which a user waits.
    pub const FOREGROUND_RETRY: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(4));
    /// For a background operation after mild congestion.
    pub const SHORT_BACKGROUND_RETRY: RangeInclusive<Duration> = Duration::from_millis(400)..=Duration::from_secs(1);
    /// The same after severe congestion. No operation waits this long for a link, so the refused one fails at once.
    pub const LONG_BACKGROUND_RETRY: RangeInclusive<Duration> = Self::LINK_TIMEOUT..=Duration::from_secs(18);
}

/// Following the queueing delay that guards report.
impl Timers {
    /// A guard that reports this queueing delay, or a device with this scheduling delay, is overloaded.
    pub const LONG_QUEUEING_DELAY: Duration = Duration::from_millis(150);
    /// Bounds how much one guard can slow its own replacement by reporting a delay.
    pub const MAX_UNCONFIRMED_DELAY: Duration = Duration::from_millis(200);
    /// The same for several guards.
    pub const MAX_REPORTED_DELAY: Duration = Duration::from_secs(1);
    /// The same for guards whose responses really are that late.
    pub const MAX_QUEUEING_DELAY: Duration = Duration::from_secs(4);
    /// The most by which the allowance for queues exceeds their expected total.
    pub const MAX_QUEUEING_MARGIN: Duration = Duration::from_secs(5);
    /// A report below this shows that the queues are empty.
    pub const SHORT_QUEUEING_DELAY: Duration = Duration::from_millis(15);
    /// The delay that a refusal counts as.
    pub const REFUSAL_DELAY: Duration = Duration::from_millis(400);
    /// For how long the shortest round trip is the reference. The device may have moved to a slower network.
    pub const MIN_ROUND_TRIP_LIFETIME: Duration = Duration::from_mins(10);
    /// The time between the probes that find the end of the congestion, while the window is closed.
    pub const CONGESTION_PROBE_INTERVAL: Duration = Duration::from_secs(4);
    /// The window opens once after this time, so that guards which only claim a delay cannot stop the device.
    pub const MAX_CLOSED_WINDOW_DURATION: Duration = Duration::from_secs(60);
    /// For how long a reported delay is held, and the time in which it then decays to half.
    pub const DELAY_HALF_LIFE: Duration = Duration::from_secs(30);
}

/// Waiting for a response.
impl Timers {
    /// The assumed round-trip time from the guard to a destination before one was measured.
    pub const RELAY_ROUND_TRIP: Duration = Duration::from_millis(200);
    /// The least margin above a send's expected round-trip time.
    pub const SEND_MARGIN: Duration = Duration::from_millis(60);
    /// The same for a fetch, which waits for the tick of each relay and for the middle to combine responses.
    pub const RECEIVE_MARGIN: Duration = Duration::from_millis(130);
    /// By how much a guard's wait for a fetch's response ends before its timeout. It covers two of the guard's ticks.
    pub const RESPONSE_WAIT_MARGIN: Duration = Duration::from_millis(50);
    /// The least margin for an issuer. It reports a quota at once, but signs only after 220 ms and a round trip to the validators.
    pub const ISSUER_MARGIN: Duration = Duration::from_millis(560);
    /// The relays' share of an acknowledgement's timeout. Its response waits for a commit, which can be slow.
    pub const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(2);
    /// Bounds how much a middle can slow its own replacement by responding slowly.
    pub const MAX_RELAY_TIMEOUT: Duration = Duration::from_millis(2500);
    /// The longest assumed transfer of one cell, which corresponds to 22 kbit/s.
    pub const MAX_CELL_TRANSFER: Duration = Duration::from_millis(500);
    /// The window holds what the link delivers in its round trip plus this, for the relays and for queueing.
    pub const WINDOW_DELAY: Duration = Duration::from_millis(500);
    /// For how long arriving responses can postpone the timeout of an attempt.
    pub const MAX_ATTEMPT_DURATION: Duration = Duration::from_secs(120);
    /// For how long a put is retried after its first failure. A new exchange would repeat it, and ignore the
    /// response that is on its way.
    pub const SEND_RETRY_PERIOD: Duration = Duration::from_secs(20);
    /// The same for a fetch or an acknowledgement.
    pub const RECEIVE_RETRY_PERIOD: Duration = Duration::from_millis(4500);
    /// How much longer a background operation waits before it leaves a guard whose session is silent. The move costs
    /// a handshake and new keys at every hop, and a busy guard is often this late.
    pub const BACKGROUND_GUARD_ALLOWANCE: Duration = Duration::from_millis(750);
    /// How much longer its session waits for an acknowledgement, which a busy guard or device delays.
    pub const BACKGROUND_ACKNOWLEDGEMENT_MARGIN: Duration = Duration::from_millis(75);
    /// A send probes a guard that has been silent for this long.
    pub const SEND_LIVENESS: Duration = Duration::from_secs(1);
    /// The least time between two scans of an exchange's timers, for each 64 of its requests.
    pub const SCAN_INTERVAL: Duration = Duration::from_millis(1);
}

/// Keeping each operator to one role.
impl Timers {
    /// For how long after a contact a second one counts as simultaneous.
    pub const OVERLAP_WINDOW: Duration = Duration::from_secs(4);
    /// For how long a middle is reserved for one address. It covers a poll with its failovers.
    pub const MIDDLE_RESERVATION: Duration = Duration::from_secs(30);
    /// For how long after a delivery a send may have been caused by it.
    pub const CONVERSATION_WINDOW: Duration = Duration::from_mins(10);
}

/// The clock and the directory.
impl Timers {
    /// The bounds of the largest clock error that is left uncorrected, which is otherwise half of the calendar's grace.
    pub const CLOCK_TOLERANCE: RangeInclusive<Duration> = Duration::from_millis(20)..=Duration::from_secs(10);
    /// For how long a status that was lost can follow the responses that it preceded.
    pub const CLOCK_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
    /// The least time for which a comparison waits for the other guards after two have agreed.
    pub const CLOCK_COMPARISON_DELAY: Duration = Duration::from_secs(1);
    /// For how long after several guards agreed with the clock one guard cannot make the client ask them again.
    pub const CLOCK_CONFIRMATION: Duration = Duration::from_secs(60);
    /// The time allowed for the next chunk of an update, in addition to the link's probe timeout. Links are reliable,
    /// so an earlier repetition would only queue a second copy on a slow one. The hedge replaces a silent guard.
    pub const CHUNK_TIMEOUT: Duration = Self::LINK_TIMEOUT;
    /// After this time, plus four of its link's round trips, a download is hedged at spare guards.
    pub const DOWNLOAD_HEDGE_DELAY: Duration = Duration::from_secs(2);
    /// The time allowed for each of those, in which it shares a link that may just be slow.
    pub const DOWNLOAD_HEDGE_TIMEOUT: Duration = Duration::from_secs(10);
    /// An update that takes longer is continued in pages after an interruption, and each page takes about this long.
    pub const PAGE_DURATION: Duration = Duration::from_secs(2);
    /// The time allowed for a small update.
    pub const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);
    /// For how long an operation waits for its guards before it starts a directory recovery. It must not follow the
    /// stored connection timeout, which only a recovery can correct once the guards have left.
    pub const RECOVERY_DELAY: Duration = Duration::from_secs(5);
    /// The time between a recovery's dials, which falls through this range while no source responds.
    pub const RECOVERY_DIAL_INTERVAL: RangeInclusive<Duration> = Duration::from_millis(20)..=Duration::from_millis(500);
}

impl Timers {
    /// Returns the extension of the timers of a link with `round_trip_time`. A link that is slower than a good mobile
    /// network also varies more, and one sample cannot show by how much.
    pub fn get_jitter_allowance(round_trip_time: Duration) -> Duration {
        (round_trip_time.saturating_sub(Self::LINK_ROUND_TRIP) * 3 / 2).min(Self::MAX_RELAY_TIMEOUT)
    }
}
