//! The next hops that respond, but late. A senders' guard reports them like silent ones, so that sends avoid them.
//!
//! A late scheduled probe or a hint only makes a relay a suspect. It is listed once another of this relay's own round
//! trips to it is late. A busy host delays a few packets of every relay, so a monitor needs more evidence for a hint, which
//! every guard of the network must verify.

use std::collections::BTreeMap;
use std::time::Duration;

use gullwing_protocol::directory::RelayIndex;
use tokio::time::Instant;

/// A suspect is forgotten after this many timely probes in a row. A starved host delays only some of its packets.
const TIMELY_PROBE_COUNT: u8 = 4;
/// The same before it is listed.
const INITIAL_PROBE_COUNT: u8 = 2;
/// A monitor lists a relay after this many further late probes, or once their delays add up to [`MONITOR_DELAY_SUM`].
const MONITOR_LATE_PROBE_COUNT: u32 = 3;
const MONITOR_DELAY_SUM: Duration = Duration::from_millis(450);
/// A probe without a response within this time counts as timely. Silence is left to the failure detector.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// The time between the probes of a listed relay, and its growth with the network. All senders' guards probe it, and
/// together they send it fewer bytes than the puts that it is spared.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_INTERVAL_PER_RELAY: Duration = Duration::from_micros(1600);
/// At most this share of the network is listed. If more relays are slow, avoiding them would overload the others.
const CAPACITY_DIVISOR: usize = 16;
const MIN_CAPACITY: usize = 3;
/// The time between one monitor's hints about a relay that stays slow.
const HINT_INTERVAL: Duration = Duration::from_secs(30);

struct Suspect {
    is_listed: bool,
    remaining_probe_count: u8,
    /// The sum of delays that further probes must show before it is listed.
    missing_delay: Duration,
    probed_at: Instant,
    is_awaited: bool,
    /// When a hint is due, if a scheduled probe has found it late.
    hint_time: Option<Instant>,
}

impl Suspect {
    fn record_late_probe(&mut self, delay: Duration) {
        self.missing_delay = self.missing_delay.saturating_sub(delay.max(MONITOR_DELAY_SUM / MONITOR_LATE_PROBE_COUNT));
        self.is_listed = self.missing_delay.is_zero();
        self.remaining_probe_count = if self.is_listed { TIMELY_PROBE_COUNT } else { INITIAL_PROBE_COUNT };
    }
}

#[derive(Default)]
pub(super) struct SlowRelays {
    suspects: BTreeMap<RelayIndex, Suspect>,
}

impl SlowRelays {
    /// Adds `relay`, which the caller probes at `now`. Only a monitor sends hints.
    pub(super) fn add_suspect(&mut self, relay: RelayIndex, is_monitor: bool, now: Instant) {
        let suspect = self.suspects.entry(relay).or_insert(Suspect {
            is_listed: false,
            remaining_probe_count: INITIAL_PROBE_COUNT,
            missing_delay: MONITOR_DELAY_SUM * is_monitor.into(),
            probed_at: now,
            is_awaited: true,
            hint_time: None,
        });
        suspect.hint_time = suspect.hint_time.or(is_monitor.then_some(now));
    }

    pub(super) fn is_suspect(&self, relay: RelayIndex) -> bool {
        self.suspects.contains_key(&relay)
    }

    pub(super) fn is_listed(&self, relay: RelayIndex) -> bool {
        self.suspects.get(&relay).is_some_and(|suspect| suspect.is_listed)
    }

    pub(super) fn list_relays(&self) -> impl Iterator<Item = RelayIndex> {
        self.suspects.iter().filter(|(_, suspect)| suspect.is_listed).map(|(&relay, _)| relay)
    }

    /// Returns the relays to probe at `now`. `get_delay` returns the queueing delay of a round trip after the given time.
    pub(super) fn handle_tick(
        &mut self,
        get_delay: impl Fn(RelayIndex, Instant) -> Option<Duration>,
        relay_count: usize,
        now: Instant,
    ) -> Vec<RelayIndex> {
        let (interval, mut due_relays) =
            (MIN_PROBE_INTERVAL.max(PROBE_INTERVAL_PER_RELAY * relay_count as u32), Vec::new());
        let mut free_count =
            MIN_CAPACITY.max(relay_count / CAPACITY_DIVISOR).saturating_sub(self.list_relays().count());
        self.suspects.retain(|&relay, suspect| {
            if suspect.is_awaited {
                match get_delay(relay, suspect.probed_at) {
                    None if now < suspect.probed_at + PROBE_TIMEOUT => return true,
                    None | Some(Duration::ZERO) => suspect.remaining_probe_count -= 1,
                    Some(_) if !suspect.is_listed && free_count == 0 => return false,
                    Some(delay) => {
                        let was_listed = suspect.is_listed;
                        suspect.record_late_probe(delay);
                        free_count -= usize::from(suspect.is_listed && !was_listed);
                    }
                }
            }
            let is_kept = suspect.remaining_probe_count > 0;
            suspect.is_awaited = is_kept && (!suspect.is_listed || now >= suspect.probed_at + interval);
            if suspect.is_awaited {
                suspect.probed_at = now;
                due_relays.push(relay);
            }
            is_kept
        });
        due_relays
    }

    /// Returns the listed relays of which this one is a monitor, if a hint about one is due and `admit_hint` holds.
    pub(super) fn take_due_hint(&mut self, admit_hint: impl FnOnce() -> bool, now: Instant) -> Vec<RelayIndex> {
        if !self.suspects.values().any(|suspect| suspect.is_listed && suspect.hint_time.is_some_and(|time| time <= now))
            || !admit_hint()
        {
            return Vec::new();
        }
        let mut relays = Vec::new();
        for (&relay, suspect) in self.suspects.iter_mut().filter(|(_, suspect)| suspect.is_listed) {
            relays.extend(suspect.hint_time.as_mut().map(|time| *time = now + HINT_INTERVAL).map(|()| relay));
        }
        relays
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELAY: RelayIndex = RelayIndex(1);
    const TICK: Duration = Duration::from_millis(100);

    /// Returns the ticks of a minute in which a suspect is listed, and its probes. `get_delay_ms` takes the tick.
    fn run_minute(relay_count: usize, get_delay_ms: fn(u32) -> Option<u64>) -> (usize, usize) {
        let (mut relays, start) = (SlowRelays::default(), Instant::now());
        relays.add_suspect(RELAY, false, start);
        (1..=600).fold((0, 0), |(listed_count, probe_count), tick| {
            let (get_delay, now) = (|_, _| get_delay_ms(tick).map(Duration::from_millis), start + TICK * tick);
            let due_count = relays.handle_tick(get_delay, relay_count, now).len();
            assert!(relays.take_due_hint(|| true, now).is_empty(), "a hint was forwarded");
            (listed_count + relays.list_relays().count(), probe_count + due_count)
        })
    }

    #[test]
    fn lists_a_suspect_only_while_its_own_probes_are_late() {
        assert_eq!(run_minute(60, |_| Some(0)), (0, 1));
        assert_eq!(run_minute(60, |_| None), (0, 1));
        assert_eq!(run_minute(60, |_| Some(1)), (600, 60));
        assert_eq!(run_minute(3000, |_| Some(1)), (600, 12));
        assert_eq!(run_minute(60, |tick| Some((tick < 100).into())), (130, 13));
        assert_eq!(run_minute(60, |tick| Some((tick / 10 % 3 == 0).into())), (600, 60));
    }

    #[test]
    fn a_monitor_sends_a_hint_only_after_frequent_or_long_delays() {
        for (delays_ms, expected) in [([1, 0, 1, 0, 0], false), ([1, 0, 1, 0, 1], true), ([450, 0, 0, 0, 0], true)] {
            let (mut relays, now) = (SlowRelays::default(), Instant::now());
            relays.add_suspect(RELAY, true, now);
            for delay in delays_ms.map(Duration::from_millis) {
                relays.handle_tick(|_, _| Some(delay), 3000, now);
            }
            assert_eq!(!relays.take_due_hint(|| true, now).is_empty(), expected, "delays_ms={delays_ms:?}");
        }
    }

    #[test]
    fn bounds_the_list_and_repeats_a_monitors_hint() {
        let (mut relays, now) = (SlowRelays::default(), Instant::now());
        (0..1000).for_each(|index| relays.add_suspect(RelayIndex(index), index == RELAY.0, now));
        assert!(relays.take_due_hint(|| true, now).is_empty());
        relays.handle_tick(|_, _| Some(MONITOR_DELAY_SUM), 3000, now);
        assert_eq!(relays.list_relays().count(), 3000 / CAPACITY_DIVISOR);
        let hints = [(false, 0), (true, 0), (true, 29), (true, 30)]
            .map(|(is_admitted, time_s)| relays.take_due_hint(|| is_admitted, now + Duration::from_secs(time_s)));
        assert_eq!(hints, [vec![], vec![RELAY], vec![], vec![RELAY]]);
    }
}
