//! The [hints](super::hints) that a relay has received.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gullwing_protocol::define_bytes_type;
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
}

/// When a peer last reported a displaced fragment of each mailbox. Clones share their content.
#[derive(Clone)]
pub struct HintTable {
    /// Counts as a hint for every mailbox, because a restart loses the earlier hints.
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
        let get_time = |hints: &GroupHints| hints.mailbox_times.get(&address.into()).copied().max(hints.group_time);
        let time = self.groups.read().get(&group).and_then(get_time).unwrap_or(self.created_at);
        now.duration_since(time).as_secs().try_into().unwrap_or(u16::MAX)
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
        let (mut groups, now) = (self.groups.write(), Instant::now());
        let hints = groups.entry(group).or_default();
        match mailboxes.filter(|tags| hints.mailbox_times.len() + tags.len() <= MAX_MAILBOX_COUNT) {
            Some(tags) => {
                hints.mailbox_times.extend(tags.iter().map(|&tag| (tag, now)));
                hints.new_mailboxes.extend(tags);
            }
            None => *hints = GroupHints { group_time: Some(now), ..GroupHints::default() },
        }
    }

    pub(super) fn remove_epochs_before(&self, epoch: Epoch) {
        self.groups.write().retain(|group, _| group.epoch >= epoch);
    }
}
