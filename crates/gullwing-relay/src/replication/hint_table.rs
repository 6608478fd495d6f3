//! The [hints](super::hints) that a relay has received.
//!
//! A hint cannot be verified, and makes clients ask every member. So the consecutive hints of one member count only after
//! delays that double. Until then clients ask one more of the first n relays, which covers the one displaced fragment.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::define_bytes_type;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::hint::HintStatus;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::time::Epoch;
use parking_lot::RwLock;
use tokio::time::Instant;

use crate::store::GroupId;

/// The most hinted mailboxes of one group, at about 70 bytes each. More become one hint for the whole group.
const MAX_MAILBOX_COUNT: usize = 512;

/// The time from a member's first hint until its second counts.
const FIRST_REPETITION_DELAY: Duration = Duration::from_mins(1);

define_bytes_type!(
    /// The start of a mailbox address.
    redacted AddressTag, 8
);

impl From<&MailboxAddress> for AddressTag {
    fn from(address: &MailboxAddress) -> Self {
        Self(std::array::from_fn(|index| address.0[index]))
    }
}

/// The newest hint that counts.
#[derive(Clone, Copy)]
struct Hint {
    time: Instant,
    /// Absent for a hint that stands for those of several members.
    sender: Option<RelayIndex>,
    /// How many consecutive hints of `sender` have counted before it.
    repetition_count: u8,
    /// Whether `sender` has sent another since, which counts from [`Self::get_repetition_time`].
    is_repeated: bool,
}

impl Hint {
    fn new(time: Instant, sender: Option<RelayIndex>) -> Self {
        Self { time, sender, repetition_count: 0, is_repeated: false }
    }

    fn get_repetition_time(self) -> Instant {
        self.time + FIRST_REPETITION_DELAY * (1 << self.repetition_count.min(16))
    }

    fn count_repetition(self, time: Instant) -> Self {
        Self { time, repetition_count: self.repetition_count.saturating_add(1), is_repeated: false, ..self }
    }

    /// Returns the hint that counts at `now`.
    fn advance_to(self, now: Instant) -> Self {
        let time = self.get_repetition_time();
        if self.is_repeated && time <= now { self.count_repetition(time) } else { self }
    }

    /// Returns the hint that counts after `sender` has followed `previous` with one at `now`.
    fn add_successor(previous: Option<Self>, sender: RelayIndex, now: Instant) -> Self {
        match previous.map(|hint| hint.advance_to(now)).filter(|hint| hint.sender == Some(sender)) {
            Some(hint) if now < hint.get_repetition_time() => Self { is_repeated: true, ..hint },
            Some(hint) => hint.count_repetition(now),
            None => Self::new(now, Some(sender)),
        }
    }
}

#[derive(Default)]
struct GroupHints {
    group_hint: Option<Hint>,
    /// Those that are not older than `group_hint`.
    mailbox_hints: BTreeMap<AddressTag, Hint>,
    /// Those of `mailbox_hints` whose subscribers have not been told.
    new_mailboxes: BTreeSet<AddressTag>,
    /// `None` for a group that the relay joined after its catch-up.
    recovery: Option<Recovery>,
}

/// The progress in restoring the hints that a previous process has accepted.
#[derive(Default)]
struct Recovery {
    answered_members: BTreeSet<RelayIndex>,
    /// The other active members.
    awaited_members: BTreeSet<RelayIndex>,
}

impl GroupHints {
    /// Records the hint of `sender` at `now` for `mailboxes`, or for the whole group. At most one member has a repeated
    /// hint for any mailbox.
    fn add_hint(&mut self, mailboxes: Option<&[AddressTag]>, sender: RelayIndex, now: Instant) {
        let is_rival = |hint: &Hint| hint.sender != Some(sender) && hint.advance_to(now).is_repeated;
        let Some(tags) = mailboxes.filter(|tags| self.has_capacity(tags)) else {
            let previous = self.group_hint.filter(|_| !self.mailbox_hints.values().any(is_rival));
            let hint = *self.group_hint.insert(Hint::add_successor(previous, sender, now));
            if !hint.is_repeated {
                self.mailbox_hints.clear();
                self.new_mailboxes.clear();
            }
            return;
        };
        for &tag in tags {
            let previous = self.mailbox_hints.get(&tag).copied().or(self.group_hint);
            let hint = Hint::add_successor(previous.filter(|_| !self.group_hint.iter().any(is_rival)), sender, now);
            self.mailbox_hints.insert(tag, hint);
            self.new_mailboxes.extend((!hint.is_repeated).then_some(tag));
        }
    }

    /// Records a hint of `time`, which precedes all others, for `mailboxes` or for the whole group.
    fn restore_hint(&mut self, mailboxes: Option<&[AddressTag]>, time: Instant) {
        match mailboxes.filter(|tags| self.has_capacity(tags)) {
            _ if self.group_hint.is_some() => {}
            Some(tags) => {
                tags.iter().for_each(|&tag| _ = self.mailbox_hints.entry(tag).or_insert(Hint::new(time, None)))
            }
            None => self.group_hint = Some(Hint::new(time, None)),
        }
    }

    fn has_capacity(&self, tags: &[AddressTag]) -> bool {
        self.mailbox_hints.len() + tags.len() <= MAX_MAILBOX_COUNT
    }
}

/// When a peer last reported a displaced fragment of each mailbox. Clones share their content.
#[derive(Clone)]
pub struct HintTable {
    /// The time of each restored hint. It counts as a hint for every mailbox of a group until all are restored.
    created_at: Instant,
    groups: Arc<RwLock<BTreeMap<GroupId, GroupHints>>>,
}

impl Default for HintTable {
    fn default() -> Self {
        Self { created_at: Instant::now(), groups: Arc::default() }
    }
}

impl HintTable {
    /// Returns the encoded [`HintStatus`] of `address`.
    pub fn get_age_s(&self, group: GroupId, address: &MailboxAddress, now: Instant) -> u16 {
        let groups = self.groups.read();
        let entry = groups.get(&group);
        let recovery = entry.and_then(|entry| entry.recovery.as_ref());
        let start_time =
            recovery.is_none_or(|recovery| !recovery.awaited_members.is_empty()).then_some(self.created_at);
        let hints = entry
            .into_iter()
            .flat_map(|entry| entry.mailbox_hints.get(&address.into()).into_iter().chain(&entry.group_hint));
        let mut hints = hints.map(|hint| hint.advance_to(now));
        let time = hints.clone().map(|hint| hint.time).chain(start_time).max();
        let has_repeated_hint = hints.any(|hint| hint.is_repeated);
        HintStatus { age: time.map(|time| now.duration_since(time)), has_repeated_hint }.encode()
    }

    /// Returns the mailboxes that hints have named since the last call, each with the groups of those hints. A hint for
    /// a whole group is left out, so that its subscribers do not all poll at once.
    pub(crate) fn take_new_mailboxes(&self) -> BTreeMap<AddressTag, Vec<GroupId>> {
        let mut mailboxes = BTreeMap::<_, Vec<_>>::new();
        for (&group, hints) in &mut *self.groups.write() {
            for tag in std::mem::take(&mut hints.new_mailboxes) {
                mailboxes.entry(tag).or_default().push(group);
            }
        }
        mailboxes
    }

    /// Records a hint of `sender` for `mailboxes`, or for the whole `group`.
    pub(super) fn add_hint(&self, group: GroupId, sender: RelayIndex, mailboxes: Option<&[AddressTag]>) {
        self.groups.write().entry(group).or_default().add_hint(mailboxes, sender, Instant::now());
    }

    /// Records the other active members of `group`, and returns whether any has yet to repeat its hints. That applies
    /// only after a call with `starts_recovery`.
    pub(super) fn set_active_peers(
        &self,
        group: GroupId,
        peers: impl Iterator<Item = RelayIndex>,
        starts_recovery: bool,
    ) -> bool {
        let mut groups = self.groups.write();
        if starts_recovery {
            groups.entry(group).or_default().recovery.get_or_insert_default();
        }
        let Some(recovery) = groups.get_mut(&group).and_then(|hints| hints.recovery.as_mut()) else { return false };
        recovery.awaited_members = peers.filter(|peer| !recovery.answered_members.contains(peer)).collect();
        !recovery.awaited_members.is_empty()
    }

    pub(super) fn is_awaited(&self, group: GroupId, peer: RelayIndex) -> bool {
        let groups = self.groups.read();
        let recovery = groups.get(&group).and_then(|hints| hints.recovery.as_ref());
        recovery.is_some_and(|recovery| recovery.awaited_members.contains(&peer))
    }

    /// Records that `peer` has displaced fragments of only `mailboxes`, or of unspecified ones.
    pub(super) fn restore_hints(&self, group: GroupId, peer: RelayIndex, mailboxes: Option<&[AddressTag]>) {
        let mut groups = self.groups.write();
        let Some(hints) = groups.get_mut(&group) else { return };
        hints.restore_hint(mailboxes, self.created_at);
        if let Some(recovery) = &mut hints.recovery {
            recovery.awaited_members.remove(&peer);
            recovery.answered_members.insert(peer);
        }
    }

    pub(super) fn remove_epochs_before(&self, epoch: Epoch) {
        self.groups.write().retain(|group, _| group.epoch >= epoch);
    }
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::directory::PlacementGroup;
    use itertools::Itertools as _;
    use rand::rngs::StdRng;
    use rand::{RngExt as _, SeedableRng as _};
    use tokio::time::sleep;

    use super::*;

    const GROUP: GroupId = GroupId { epoch: Epoch(1), group: PlacementGroup(0) };
    const ADDRESS: MailboxAddress = MailboxAddress([1; _]);

    fn add_random_hint(table: &HintTable, sender: u32, rng: &mut StdRng) {
        table.add_hint(GROUP, RelayIndex(sender), rng.random_bool(0.7).then_some(&[(&ADDRESS).into()]));
    }

    fn get_status(table: &HintTable) -> HintStatus {
        HintStatus::decode(table.get_age_s(GROUP, &ADDRESS, Instant::now()))
    }

    #[tokio::test(start_paused = true)]
    async fn one_member_causes_few_full_polls_and_pushes_in_a_day() {
        assert_few_full_polls(&[7]).await;
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "false hints widened routine polls")]
    async fn two_colluding_members_cause_few_full_polls_and_pushes_in_a_day() {
        assert_few_full_polls(&[7, 8]).await;
    }

    /// Lets `senders` alternate their hints for a day.
    async fn assert_few_full_polls(senders: &[u32]) {
        let (table, mut rng, interval) = (HintTable::default(), StdRng::seed_from_u64(0), Duration::from_secs(30));
        let (mut new_count, mut push_count) = (0, 0);
        for &sender in senders.iter().cycle().take(2880) {
            add_random_hint(&table, sender, &mut rng);
            sleep(interval).await;
            new_count += usize::from(get_status(&table).age.is_some_and(|age| age <= interval));
            push_count += table.take_new_mailboxes().len();
        }
        assert!(
            new_count <= 40 && push_count <= 20,
            "false hints widened routine polls: new_count={new_count}, push_count={push_count}"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn the_hints_since_the_newest_that_counts_are_reported_and_have_one_sender() {
        for seed in 0..200 {
            let (table, mut rng, mut hints) = (HintTable::default(), StdRng::seed_from_u64(seed), Vec::new());
            for _ in 0..40 {
                let sender = if rng.random_bool(0.7) { 0 } else { rng.random_range(1..3) };
                add_random_hint(&table, sender, &mut rng);
                hints.push((Instant::now(), sender));
                sleep(Duration::from_secs(rng.random_range(1..100))).await;
                let status = get_status(&table);
                let later_hints = hints.iter().filter(|(time, _)| status.age.is_none_or(|age| time.elapsed() < age));
                let sender_count = later_hints.unique_by(|(_, sender)| sender).count();
                assert!(sender_count <= status.has_repeated_hint.into(), "seed={seed}: {status:?}");
            }
        }
    }
}
