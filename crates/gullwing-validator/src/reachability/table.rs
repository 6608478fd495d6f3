//! What this validator has observed of each registered relay, and the vote that follows.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use gullwing_ledger::api::{RelayFault, get_heartbeat_interval};
use gullwing_protocol::address_prefix::{AddressPrefix, MAX_RELAYS_PER_PREFIX};
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::signature::NodeId;
use tokio::time::Instant;

use super::record::ForwardingRecord;

/// The consecutive missed heartbeats, or failed probes, after which a relay is unreachable.
const MAX_FAILURE_COUNT: u32 = 3;
/// Keeps a short directory interval from turning a scheduling delay into a departure.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(6);
/// The shortest time between probes of a reachable relay, in heartbeat intervals.
const PROBE_PERIOD: f64 = 20.0;
/// Each relay's is longer by up to this. Relays that were probed together, as after an outage, would otherwise stay so.
const PROBE_PERIOD_SPREAD: f64 = 4.0;

#[derive(Default)]
struct Observation {
    address: String,
    /// This validator's vote in the ledger.
    is_attested: bool,
    last_heartbeat_at: Option<Instant>,
    /// `None` while a probe is running.
    next_probe_at: Option<Instant>,
    /// Whether the last probe succeeded, and the relay has not been silent since.
    is_probe_current: bool,
    failed_probe_count: u32,
    /// The reason that the last probe failed.
    probe_fault: Option<RelayFault>,
    /// Where the last successful probe reached the relay. The inner value is `None` for a private address.
    prefix: Option<Option<AddressPrefix>>,
    forwarding: ForwardingRecord,
}

impl Observation {
    fn has_heartbeat_within(&self, duration: Duration, now: Instant) -> bool {
        self.last_heartbeat_at.is_some_and(|time| now - time < duration)
    }

    fn find_fault(&self) -> Option<RelayFault> {
        let probe_fault = self.probe_fault.filter(|_| self.failed_probe_count >= MAX_FAILURE_COUNT);
        probe_fault.or(self.forwarding.is_excluded().then_some(RelayFault::NotForwarding))
    }
}

pub(crate) struct RelayTable {
    relays: BTreeMap<NodeId, Observation>,
    founding_addresses: BTreeMap<NodeId, String>,
    /// The relays that this validator could not dial since it last reached any.
    unreached_relays: BTreeSet<NodeId>,
    heartbeat_interval: Duration,
    silence_timeout: Duration,
    reviewed_at: Instant,
    /// Since when this validator has been able to receive heartbeats without interruption.
    observing_since: Instant,
}

impl RelayTable {
    pub(crate) fn new<'a>(parameters: &Parameters, founders: impl IntoIterator<Item = &'a NodeDescriptor>) -> Self {
        let heartbeat_interval = get_heartbeat_interval(parameters);
        let silence_timeout = MIN_SILENCE_TIMEOUT.max(heartbeat_interval * MAX_FAILURE_COUNT);
        let now = Instant::now();
        Self {
            relays: BTreeMap::new(),
            founding_addresses: founders.into_iter().map(|node| (node.id, node.address.clone())).collect(),
            unreached_relays: BTreeSet::new(),
            heartbeat_interval,
            silence_timeout,
            reviewed_at: now,
            observing_since: now,
        }
    }

    pub(super) fn get_review_interval(&self) -> Duration {
        (self.heartbeat_interval / 4).min(Duration::from_secs(2))
    }

    pub(crate) fn contains_relay(&self, relay: &NodeId) -> bool {
        self.relays.contains_key(relay)
    }

    /// Adopts the ledger's relays, addresses and votes.
    pub(crate) fn update_registrations<'a>(&mut self, registrations: impl Iterator<Item = (&'a NodeDescriptor, bool)>) {
        let mut previous = std::mem::take(&mut self.relays);
        let build_observation = |(node, is_attested): (&NodeDescriptor, bool)| {
            let mut observation = Observation { is_attested, ..previous.remove(&node.id).unwrap_or_default() };
            // A new address is probed at once, and resets no failure.
            if observation.address != node.address {
                observation.address.clone_from(&node.address);
                (observation.next_probe_at, observation.is_probe_current) = (Some(Instant::now()), false);
            }
            (node.id, observation)
        };
        self.relays = registrations.map(build_observation).collect();
    }

    pub(crate) fn record_heartbeat(&mut self, relay: &NodeId) {
        let Some(observation) = self.relays.get_mut(relay) else { return };
        let now = Instant::now();
        if !observation.has_heartbeat_within(self.silence_timeout, now) {
            observation.is_probe_current = false;
            observation.next_probe_at = Some(now);
        }
        observation.last_heartbeat_at = Some(now);
    }

    /// Returns up to `max_count` relays that send heartbeats and are due for a probe, with their addresses.
    pub(super) fn start_probes(&mut self, max_count: usize) -> Vec<(NodeId, String)> {
        let now = Instant::now();
        let is_due = |observation: &Observation| {
            observation.next_probe_at.is_some_and(|time| time <= now)
                && observation.has_heartbeat_within(self.silence_timeout, now)
        };
        let mut due: Vec<_> = self.relays.iter_mut().filter(|(_, observation)| is_due(observation)).collect();
        due.sort_by_key(|(_, observation)| observation.next_probe_at);
        let start_probe = |(relay, observation): (&NodeId, &mut Observation)| {
            observation.next_probe_at = None;
            (*relay, observation.address.clone())
        };
        due.into_iter().take(max_count).map(start_probe).collect()
    }

    pub(super) fn record_probe(
        &mut self,
        relay: &NodeId,
        address: &str,
        result: Result<Option<AddressPrefix>, RelayFault>,
    ) {
        let is_conclusive = match result {
            Err(RelayFault::Unreachable | RelayFault::NoPublicAddress) => self.record_dial_failure(relay),
            Err(_) => true,
            Ok(_) => {
                self.unreached_relays.clear();
                true
            }
        };
        let result = result.and_then(|prefix| self.check_prefix(relay, prefix).map(|()| prefix));
        let Some(observation) = self.relays.get_mut(relay).filter(|observation| observation.address == address) else {
            return;
        };
        let is_reachable = result.is_ok();
        (observation.prefix, observation.probe_fault) = (result.ok().or(observation.prefix), result.err());
        observation.is_probe_current = is_reachable;
        observation.failed_probe_count =
            if is_reachable { 0 } else { observation.failed_probe_count.saturating_add(is_conclusive.into()) };
        let period = PROBE_PERIOD + PROBE_PERIOD_SPREAD * f64::from(relay.0[0]) / f64::from(u8::MAX);
        observation.next_probe_at =
            Some(Instant::now() + self.heartbeat_interval.mul_f64(if is_reachable { period } else { 1.0 }));
    }

    /// Returns whether the failure counts. A repeated one does not while other relays fail too and none succeeds, so
    /// a relay that was responsive is probed at once, as a control for this validator's own network.
    fn record_dial_failure(&mut self, relay: &NodeId) -> bool {
        if self.relays.get(relay).is_some_and(|observation| observation.failed_probe_count < MAX_FAILURE_COUNT) {
            let now = Instant::now();
            let controls = self.relays.iter_mut().filter(|(id, other)| {
                *id != relay && other.is_probe_current && other.has_heartbeat_within(self.silence_timeout, now)
            });
            if let Some(next_probe_at) = controls.filter_map(|(_, other)| other.next_probe_at.as_mut()).min() {
                *next_probe_at = now.min(*next_probe_at);
            }
        }
        self.unreached_relays.insert(*relay) || self.unreached_relays.len() == 1
    }

    /// Keeps `relay` from entering a full `prefix`. The ledger has checked a prefix that has only literal addresses. A
    /// founder at its founding address, and a relay that this validator voted for before its start, stay where they are.
    fn check_prefix(&self, relay: &NodeId, prefix: Option<AddressPrefix>) -> Result<(), RelayFault> {
        let is_literal = |observation: &Observation| AddressPrefix::from_address(&observation.address) == prefix;
        // Until its first probe after this validator's start, a listed host name may be in any prefix.
        let may_occupy = |other: &Observation| is_literal(other) || other.address.parse::<SocketAddr>().is_err();
        let occupants = self.relays.values().filter(|other| {
            other.prefix.map_or_else(|| other.is_attested && may_occupy(other), |known| known == prefix)
        });
        let is_exempt = prefix.is_none()
            || self.relays.get(relay).is_none_or(|observation| {
                let is_founder = self.founding_addresses.get(relay) == Some(&observation.address);
                observation.prefix.map_or(observation.is_attested || is_founder, |known| known == prefix)
                    || (is_literal(observation) && occupants.clone().all(is_literal))
            });
        if is_exempt || occupants.count() < MAX_RELAYS_PER_PREFIX { Ok(()) } else { Err(RelayFault::PrefixFull) }
    }

    /// Returns whether `relay` sends heartbeats and accepts links.
    pub(super) fn is_responsive(&self, relay: &NodeId) -> bool {
        self.relays.get(relay).is_some_and(|observation| {
            observation.is_probe_current && observation.has_heartbeat_within(self.silence_timeout, Instant::now())
        })
    }

    pub(super) fn get_record(&mut self, relay: &NodeId) -> Option<&mut ForwardingRecord> {
        self.relays.get_mut(relay).map(|observation| &mut observation.forwarding)
    }

    /// Returns what keeps this validator from voting for `relay` although it sends heartbeats.
    pub(crate) fn find_fault(&self, relay: &NodeId) -> Option<RelayFault> {
        self.relays.get(relay)?.find_fault()
    }

    /// Returns the votes that differ from this validator's votes in the ledger.
    pub(super) fn review_votes(&mut self) -> Vec<(NodeId, bool)> {
        let now = Instant::now();
        // A validator that was stopped, or that no relay reaches, must not mistake its own outage for theirs.
        let outage_timeout = self.silence_timeout / 2;
        let is_isolated = !self.relays.values().any(|relay| relay.has_heartbeat_within(outage_timeout, now));
        if now - std::mem::replace(&mut self.reviewed_at, now) > outage_timeout || is_isolated {
            self.observing_since = now;
        }
        let can_withdraw = now - self.observing_since >= self.silence_timeout;
        let review_vote = |(relay, observation): (&NodeId, &Observation)| {
            let is_working =
                observation.has_heartbeat_within(self.silence_timeout, now) && observation.find_fault().is_none();
            let vote = match observation.is_attested {
                true => !can_withdraw || is_working,
                false => is_working && observation.is_probe_current,
            };
            (vote != observation.is_attested).then_some((*relay, vote))
        };
        self.relays.iter().filter_map(review_vote).collect()
    }
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::directory::OnionKey;
    use gullwing_protocol::time::{Calendar, Timestamp};

    use super::*;

    const SUBJECT: NodeId = NodeId([1; 32]);
    const OTHER: NodeId = NodeId([2; 32]);

    fn build_table(is_subject_attested: bool) -> RelayTable {
        let mut table = RelayTable::new(&Parameters::new(Calendar::new(Timestamp(0), 86_400_000)), []);
        let nodes =
            [SUBJECT, OTHER].map(|id| NodeDescriptor { id, onion_key: OnionKey([0; 32]), address: id.to_string() });
        table.update_registrations(nodes.iter().zip([is_subject_attested, true]));
        table
    }

    /// Runs for up to ten minutes, and returns the second at which the subject's vote first changes.
    async fn find_vote_change(table: &mut RelayTable, senders: &[NodeId], is_subject_reachable: bool) -> Option<u64> {
        for second in 1..600 {
            tokio::time::advance(Duration::from_secs(1)).await;
            if second % 15 == 0 {
                senders.iter().for_each(|relay| table.record_heartbeat(relay));
            }
            for (relay, address) in table.start_probes(10) {
                let is_reachable = relay == OTHER || is_subject_reachable;
                table.record_probe(&relay, &address, is_reachable.then_some(None).ok_or(RelayFault::Unreachable));
            }
            if let Some(&(relay, _)) = table.review_votes().last() {
                assert_eq!(relay, SUBJECT);
                return Some(second);
            }
        }
        None
    }

    #[tokio::test(start_paused = true)]
    async fn attests_a_new_relay_only_with_a_heartbeat_and_a_successful_probe() {
        assert_eq!(find_vote_change(&mut build_table(false), &[OTHER], true).await, None);
        assert_eq!(find_vote_change(&mut build_table(false), &[SUBJECT, OTHER], false).await, None);
        assert_eq!(find_vote_change(&mut build_table(false), &[SUBJECT, OTHER], true).await, Some(15));
    }

    #[tokio::test(start_paused = true)]
    async fn withdraws_the_vote_for_a_silent_or_unreachable_relay() {
        let mut table = build_table(true);
        assert_eq!(find_vote_change(&mut table, &[SUBJECT, OTHER], true).await, None);
        [SUBJECT, OTHER].iter().for_each(|relay| table.record_heartbeat(relay));
        assert_eq!(find_vote_change(&mut table, &[OTHER], true).await, Some(45));
        assert!(find_vote_change(&mut build_table(true), &[SUBJECT, OTHER], false).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn keeps_its_votes_while_it_can_dial_no_relay() {
        let mut table = build_table(true);
        for second in 1..1_200 {
            tokio::time::advance(Duration::from_secs(1)).await;
            // The subject's probes are due 30 s before the other relay's.
            [SUBJECT, OTHER][..if second > 30 { 2 } else { 1 }].iter().for_each(|relay| table.record_heartbeat(relay));
            for (relay, address) in table.start_probes(10) {
                table.record_probe(&relay, &address, (second < 100).then_some(None).ok_or(RelayFault::Unreachable));
            }
            assert_eq!(table.review_votes(), [], "second={second}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn counts_failed_probes_across_address_changes() {
        let mut table = build_table(true);
        for port in 1..=MAX_FAILURE_COUNT {
            let node =
                NodeDescriptor { id: SUBJECT, onion_key: OnionKey([0; 32]), address: format!("a.example:{port}") };
            table.update_registrations([(&node, true)].into_iter());
            assert_eq!(table.find_fault(&SUBJECT), None);
            table.record_probe(&SUBJECT, &node.address, Err(RelayFault::Unreachable));
        }
        assert_eq!(table.find_fault(&SUBJECT), Some(RelayFault::Unreachable));
    }

    #[tokio::test(start_paused = true)]
    async fn limits_the_host_names_in_one_prefix_but_keeps_those_that_are_already_listed() {
        let nodes = Vec::from_iter((0..12).map(|byte| NodeDescriptor {
            id: NodeId([byte; 32]),
            onion_key: OnionKey([0; 32]),
            address: format!("relay-{byte}.example:1"),
        }));
        for (is_attested, expected_count) in [(false, MAX_RELAYS_PER_PREFIX), (true, nodes.len())] {
            let mut table = build_table(false);
            table.update_registrations(nodes.iter().map(|node| (node, is_attested)));
            for node in &nodes {
                table.record_heartbeat(&node.id);
                table.record_probe(&node.id, &node.address, Ok(AddressPrefix::from_address("[2001:db8::1]:1")));
            }
            assert_eq!(nodes.iter().filter(|node| table.is_responsive(&node.id)).count(), expected_count);
        }
    }

    /// Probes 8 unlisted relays with host names and then 4 with `last_host`, all in one prefix. Returns how many pass.
    fn count_accepted_relays(last_host: &str, are_founders: bool) -> usize {
        let nodes = Vec::from_iter((0..12).map(|byte| NodeDescriptor {
            id: NodeId([byte; 32]),
            onion_key: OnionKey([0; 32]),
            address: format!("{}:{}", if byte < 8 { "a.example" } else { last_host }, byte + 1),
        }));
        let parameters = Parameters::new(Calendar::new(Timestamp(0), 86_400_000));
        let mut table = RelayTable::new(&parameters, nodes.iter().filter(|_| are_founders));
        table.update_registrations(nodes.iter().map(|node| (node, false)));
        for node in &nodes {
            table.record_heartbeat(&node.id);
            table.record_probe(&node.id, &node.address, Ok(AddressPrefix::from_address("[2001:db8::1]:1")));
        }
        nodes.iter().filter(|node| table.is_responsive(&node.id)).count()
    }

    #[tokio::test(start_paused = true)]
    async fn refuses_a_relay_that_is_probed_before_the_listed_relays_of_its_full_prefix() {
        let nodes = Vec::from_iter((0..12).map(|byte| NodeDescriptor {
            id: NodeId([byte; 32]),
            onion_key: OnionKey([0; 32]),
            address: format!("{}:{}", if byte == 0 { "[2001:db8::1]" } else { "a.example" }, byte + 1),
        }));
        for (listed_address, expected_count) in [("[2001:db8::1]:1", 8), ("[2001:db9::1]:1", 12)] {
            let mut table = build_table(false);
            table.update_registrations(nodes.iter().map(|node| (node, node.id.0[0] >= 4)));
            for node in nodes.iter().chain(&nodes) {
                let address = if node.id.0[0] >= 4 { listed_address } else { "[2001:db8::1]:1" };
                table.record_heartbeat(&node.id);
                table.record_probe(&node.id, &node.address, Ok(AddressPrefix::from_address(address)));
            }
            assert_eq!(nodes.iter().filter(|node| table.is_responsive(&node.id)).count(), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn counts_host_names_against_a_literal_address() {
        assert_eq!(count_accepted_relays("[2001:db8::1]", false), MAX_RELAYS_PER_PREFIX);
    }

    #[tokio::test(start_paused = true)]
    async fn accepts_an_unlisted_founder_in_a_full_prefix() {
        assert_eq!(count_accepted_relays("b.example", true), 12);
    }

    #[tokio::test(start_paused = true)]
    async fn keeps_its_votes_through_its_own_pause_or_isolation() {
        let mut table = build_table(true);
        assert_eq!(find_vote_change(&mut table, &[SUBJECT, OTHER], true).await, None);
        tokio::time::advance(Duration::from_secs(3600)).await;
        table.record_heartbeat(&OTHER);
        assert_eq!(find_vote_change(&mut table, &[SUBJECT, OTHER], true).await, None);
        assert_eq!(find_vote_change(&mut table, &[], true).await, None);
    }
}
