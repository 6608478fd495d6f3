//! The [hints](super::hints) that a relay has received.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gullwing_protocol::define_bytes_type;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::time::Epoch;
use parking_lot::RwLock;
use tokio::time::Instant;

use crate::store::GroupId;

/// The most hinted mailboxes of one group, at about 40 bytes each. More become one hint for the whole group.
const MAX_MAILBOX_COUNT: usize = 512;

define_bytes_type!(
    /// The start of a mailbox address.
    redacted AddressTag, 8
);

impl From<&MailboxAddress> for AddressTag {
    fn from(address: &MailboxAddress) -> Self {
        Self(std::array::from_fn(|index| address.0[index]))
    }
}

#[derive(Default)]
struct GroupHints {
    group_time: Option<Instant>,
    mailbox_times: BTreeMap<AddressTag, Instant>,
    /// Those of `mailbox_times` whose subscribers have not been told.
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
    /// Records a hint of `time` for `mailboxes`, or for the whole group. Returns the mailboxes that it has recorded.
    fn insert_hint<'a>(&mut self, mailboxes: Option<&'a [AddressTag]>, time: Instant) -> &'a [AddressTag] {
        let Some(tags) = mailboxes.filter(|tags| self.mailbox_times.len() + tags.len() <= MAX_MAILBOX_COUNT) else {
            self.group_time = self.group_time.max(Some(time));
            self.mailbox_times.retain(|_, mailbox_time| *mailbox_time > time);
            self.new_mailboxes.retain(|tag| self.mailbox_times.contains_key(tag));
            return &[];
        };
        for &tag in tags {
            let mailbox_time = self.mailbox_times.entry(tag).or_insert(time);
            *mailbox_time = time.max(*mailbox_time);
        }
        tags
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
    /// Returns the seconds since the newest hint for `address`, saturating.
    pub fn get_age_s(&self, group: GroupId, address: &MailboxAddress, now: Instant) -> u16 {
        let get_time = |hints: &GroupHints| {
            let is_restored = hints.recovery.as_ref().is_some_and(|recovery| recovery.awaited_members.is_empty());
            let start_time = (!is_restored).then_some(self.created_at);
            hints.mailbox_times.get(&address.into()).copied().max(hints.group_time).max(start_time)
        };
        let time = self.groups.read().get(&group).map_or(Some(self.created_at), get_time);
        time.and_then(|time| now.duration_since(time).as_secs().try_into().ok()).unwrap_or(u16::MAX)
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

    /// Records a hint for `mailboxes`, or for the whole `group`.
    pub(super) fn add_hint(&self, group: GroupId, mailboxes: Option<&[AddressTag]>) {
        let mut groups = self.groups.write();
        let hints = groups.entry(group).or_default();
        let tags = hints.insert_hint(mailboxes, Instant::now());
        hints.new_mailboxes.extend(tags);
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
        hints.insert_hint(mailboxes, self.created_at);
        if let Some(recovery) = &mut hints.recovery {
            recovery.awaited_members.remove(&peer);
            recovery.answered_members.insert(peer);
        }
    }

    pub(super) fn remove_epochs_before(&self, epoch: Epoch) {
        self.groups.write().retain(|group, _| group.epoch >= epoch);
    }
}
