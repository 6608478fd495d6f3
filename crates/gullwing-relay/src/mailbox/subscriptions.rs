//! Leases on mailboxes. They end by time only, so a relay does not learn when a client disconnects.

use std::collections::BTreeMap;
use std::time::Duration;

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::time::Epoch;
use tokio::time::Instant;

use super::FragmentRoute;
use crate::cache::FairCache;
use crate::replication::AddressTag;
use crate::store::GroupId;

pub(super) const MAX_LEASE: Duration = Duration::from_secs(900);
/// Another subscriber to the same half replaces the oldest, which is normally a circuit that the same client has abandoned.
const MAX_SUBSCRIBERS_PER_HALF: usize = 4;

struct Lease {
    route: FragmentRoute,
    expires_at: Instant,
}

pub(super) struct Subscriptions(FairCache<(Epoch, MailboxAddress), Vec<Lease>>);

impl Subscriptions {
    pub(super) fn new() -> Self {
        Self(FairCache::new())
    }

    /// Starts or renews the lease of the channel of `route`, which comes from `middle`.
    pub(super) fn add_lease(
        &mut self,
        middle: RelayIndex,
        mailbox: (Epoch, MailboxAddress),
        route: FragmentRoute,
        duration: Duration,
        now: Instant,
    ) {
        let lease = Lease { route, expires_at: now + duration.min(MAX_LEASE) };
        let Some(leases) = self.0.get_mut(&mailbox) else { return self.0.insert(middle, mailbox, vec![lease]) };
        leases.retain(|lease| lease.route.request.channel != route.request.channel && lease.expires_at > now);
        let mut free_slots = 1..MAX_SUBSCRIBERS_PER_HALF;
        leases.retain(|lease| lease.route.push_half != route.push_half || free_slots.next().is_some());
        leases.insert(0, lease);
    }

    /// Returns the routes whose leases on `mailbox` are in force.
    pub(super) fn get_subscribers(
        &mut self,
        mailbox: (Epoch, MailboxAddress),
        now: Instant,
    ) -> impl Iterator<Item = FragmentRoute> {
        let leases = self.0.get_mut(&mailbox).into_iter().flatten();
        leases.filter(move |lease| lease.expires_at > now).map(|lease| lease.route)
    }

    /// Returns the routes whose leases on any of `mailboxes` are in force. It visits every lease.
    ///
    /// A mailbox counts only with its own group. A guard could otherwise mark a subscriber through a group that it stores.
    pub(super) fn find_subscribers(
        &self,
        mailboxes: &BTreeMap<AddressTag, Vec<GroupId>>,
        group_count: u32,
        now: Instant,
    ) -> Vec<FragmentRoute> {
        let entries = self.0.iter().filter(|&(&(epoch, ref address), _)| {
            mailboxes.get(&address.into()).is_some_and(|groups| {
                groups.contains(&GroupId { epoch, group: compute_placement_group(epoch, address, group_count) })
            })
        });
        entries.flat_map(|(_, leases)| leases).filter(|lease| lease.expires_at > now).map(|lease| lease.route).collect()
    }

    pub(super) fn remove_expired(&mut self, now: Instant) {
        self.0.remove_expired(now);
    }

    /// Erases the address of each mailbox whose leases have ended. It visits every lease.
    pub(super) fn erase_ended_leases(&mut self, now: Instant) {
        self.0.sweep_entries(|leases| leases.iter().any(|lease| lease.expires_at > now));
    }
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::directory::PlacementGroup;
    use gullwing_protocol::request::FragmentForm;
    use gullwing_transport::onion::SequenceNumber;

    use super::*;
    use crate::channels::ChannelHandle;
    use crate::mailbox::RequestId;

    #[test]
    fn a_hint_reaches_only_subscribers_of_its_own_group() {
        let (mut subscriptions, address, now) = (Subscriptions::new(), MailboxAddress([0; 32]), Instant::now());
        let request = RequestId { channel: ChannelHandle(1), number: SequenceNumber(0) };
        let route = FragmentRoute { request, form: FragmentForm::Compact, push_half: None };
        subscriptions.add_lease(RelayIndex(0), (Epoch(1), address), route, MAX_LEASE, now);
        let PlacementGroup(own_group) = compute_placement_group(Epoch(1), &address, 2);
        for (epoch, group, expected_count) in [(1, own_group, 1), (0, own_group, 0), (1, 1 - own_group, 0)] {
            let mailboxes =
                [((&address).into(), vec![GroupId { epoch: Epoch(epoch), group: PlacementGroup(group) }])].into();
            assert_eq!(subscriptions.find_subscribers(&mailboxes, 2, now).len(), expected_count, "epoch={epoch}");
        }
    }

    #[test]
    fn keeps_one_lease_per_channel_until_it_expires() {
        let (mut subscriptions, now) = (Subscriptions::new(), Instant::now());
        let mailbox = (Epoch(0), MailboxAddress([0; 32]));
        for channel in [1, 2, 3, 4, 5, 5] {
            let request = RequestId { channel: ChannelHandle(channel), number: SequenceNumber(0) };
            subscriptions.add_lease(
                RelayIndex(0),
                mailbox,
                FragmentRoute { request, form: FragmentForm::Compact, push_half: None },
                Duration::MAX,
                now,
            );
        }
        let channels: Vec<_> =
            subscriptions.get_subscribers(mailbox, now).map(|route| route.request.channel.0).collect();
        assert_eq!(channels, [5, 4, 3, 2]);
        assert_eq!(subscriptions.get_subscribers(mailbox, now + MAX_LEASE).count(), 0);
    }
}
