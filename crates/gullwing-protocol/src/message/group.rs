//! What the administrator of a group and each member tell each other.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::define_bytes_type;
use crate::hash::compute_truncated_hash;
use crate::identity::SignedRoute;
use crate::time::Timestamp;

define_bytes_type!(
    /// Identifies one invitation to a group. A member that is added again has another.
    redacted MembershipId, 16
);
define_bytes_type!(
    /// The preimage of a [`MembershipId`]. Only the administrator has it, until it ends that membership.
    redacted RemovalSecret, 16
);

impl RemovalSecret {
    /// Returns the membership that this secret ends.
    pub fn derive_membership_id(&self) -> MembershipId {
        MembershipId(compute_truncated_hash("gullwing/v4/membership-id", self))
    }
}

/// The permanent end of a membership. Anyone can verify it, so members can tell a restored administrator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Removal {
    /// Names the membership.
    pub secret: RemovalSecret,
    /// What the member wrote until then still belongs to the group.
    pub time: Timestamp,
}

/// A member that has accepted its invitation.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberEntry {
    /// The membership.
    pub id: MembershipId,
    /// The version of its last change.
    pub version: u32,
    /// What the administrator calls it.
    pub name: String,
    /// Not verified by the decoder. It is redacted unless the member has permitted the recipient to get its mailbox.
    pub route: SignedRoute,
}

/// What the administrator has decided, apart from the members.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupSettings {
    /// The name that the administrator suggests.
    pub name: String,
    /// After how many seconds the group's messages disappear.
    pub timer_seconds: Option<u32>,
    /// Whether whoever accepts the invitation starts with immediate confirmations.
    pub confirms_immediately: bool,
}

/// The changes that one invitee or member has not been sent yet. An invitee gets no member.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupUpdate {
    /// Increases at each restore. With the generation of the envelope, which ranks first, it identifies an *era*. The whole
    /// list of a later era replaces all members.
    pub era_start: Timestamp,
    /// Orders `membership_id` and `settings` within the era.
    pub version: u32,
    /// The recipient's own membership.
    pub membership_id: MembershipId,
    /// The current settings.
    pub settings: GroupSettings,
    /// New and changed members.
    pub members: Vec<MemberEntry>,
    /// Ended memberships, perhaps the recipient's.
    pub removals: Vec<Removal>,
    /// How much of the member list it has.
    #[borsh(deserialize_with = "read_appended_field")]
    pub scope: ListScope,
    /// For each membership of the recipient or of `members` that follows an ended one, a time up to its invitation. Its
    /// member gives no message an earlier timestamp.
    #[borsh(deserialize_with = "read_appended_field")]
    pub starts: Vec<(MembershipId, Timestamp)>,
    /// The time of the invitation of each of `members` that was invited after the recipient, which sends it no earlier message.
    #[borsh(deserialize_with = "read_appended_field")]
    pub invitations: Vec<(MembershipId, Timestamp)>,
}

impl GroupUpdate {
    /// Returns whether it removes its recipient.
    pub fn ends_membership(&self) -> bool {
        self.removals.iter().any(|removal| removal.secret.derive_membership_id() == self.membership_id)
    }
}

/// How much of the member list a [`GroupUpdate`] has.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ListScope {
    /// Release 0.4.0 did not say.
    #[default]
    Unknown,
    /// The changes since the previous update, or nothing.
    Changes,
    /// A part of the whole list. All parts have the same version, and the first has all removals.
    Part {
        /// Below `count`.
        index: u8,
        /// The number of parts.
        count: u8,
        /// The latest [`MemberReport::requested_at`] that the administrator had received.
        requested_at: Timestamp,
    },
}

/// Reads a field that follows the end of an instruction of release 0.4.0, in which it has its default value.
fn read_appended_field<T: BorshDeserialize + Default>(reader: &mut impl Read) -> io::Result<T> {
    let mut first_byte = [0];
    match reader.read(&mut first_byte)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first_byte.as_slice().chain(reader)),
    }
}

/// The answer to an invitation, which is repeated in each era and whenever either end has another route.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberReport {
    /// The sender's membership.
    pub membership_id: MembershipId,
    /// False if the sender has declined or left, which is final.
    pub is_member: bool,
    /// The removals that the sender knows.
    pub removals: Vec<Removal>,
    /// That of the sender's latest update.
    #[borsh(deserialize_with = "read_appended_field")]
    pub era_start: Timestamp,
    /// Since when the sender waits for the whole list, because it may lack updates.
    #[borsh(deserialize_with = "read_appended_field")]
    pub requested_at: Option<Timestamp>,
    /// The sender's own route, and those of recovered members that the list lacks. Not verified by the decoder.
    #[borsh(deserialize_with = "read_appended_field")]
    pub routes: Vec<SignedRoute>,
    /// The only members to which the administrator may list the sender's own mailbox. Absent for all, also later ones.
    #[borsh(deserialize_with = "read_appended_field")]
    pub permitted_ids: Option<Vec<MembershipId>>,
}
