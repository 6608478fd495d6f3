//! The two roles in a group.
//!
//! The administrator owns the member list, and sends each member the changes that it lacks. A member merges them, and
//! its state only grows, so no order of arrival undoes a removal or forgets an author.

mod administration;
mod member_list;
mod participation;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::identity::SignedRoute;
use gullwing_protocol::message::{GroupSettings, MembershipId};
use gullwing_protocol::time::Timestamp;
use serde::Serialize;

pub(crate) use self::administration::{Administration, Membership};
pub(crate) use self::participation::Participation;
use super::peer_state::PeerState;

/// The membership of the administrator, which no removal ends.
pub(crate) const ADMINISTRATOR_ID: MembershipId = MembershipId([0; 16]);

/// The user's relation to a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupState {
    /// The user has not answered the invitation. No member has its link.
    Invited,
    /// The user administers the group, or has accepted its invitation.
    Member,
    /// The user has left, declined or closed it.
    Left,
    /// The administrator has removed the user, or closed the group.
    Removed,
}

/// The administrator's generation, and when it has started to number its changes anew.
pub(crate) type Era = (u16, Timestamp);

/// The device's generation, with 0 counted as 1, and the revision of a route.
pub(crate) type RouteRank = (u16, u32);

pub(crate) fn get_route_rank(route: &SignedRoute) -> RouteRank {
    (route.certificate().generation().max(1), route.route().revision)
}

/// Which end of a conversation has returned with an old disk, as its peer's header claims.
#[derive(Clone, Copy)]
pub(crate) enum Rollback {
    Local,
    Peer,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Role {
    Administrator(Administration),
    Member(Box<Participation>),
}

/// Another party of a group, now or earlier.
#[derive(Clone)]
pub(crate) struct Party {
    pub id: MembershipId,
    pub peer: PeerState,
    /// Present if the route in `peer` is redacted. The member may have retired the mailbox of any lower one.
    pub min_route_rank: Option<RouteRank>,
    /// What the administrator calls it. Empty for the administrator.
    pub name: String,
    pub is_joined: bool,
    /// Whether the user's messages to it wait, because the list may lack its removal.
    pub is_held: bool,
    /// If it follows an ended membership of the same member, the earliest timestamp of its messages.
    pub started_at: Option<Timestamp>,
    pub removed_at: Option<Timestamp>,
}

impl Role {
    pub(crate) fn get_state(&self) -> GroupState {
        match self {
            Self::Administrator(administration) if administration.is_closed() => GroupState::Left,
            Self::Administrator(_) => GroupState::Member,
            Self::Member(participation) => participation.get_state(),
        }
    }

    pub(crate) fn settings(&self) -> &GroupSettings {
        match self {
            Self::Administrator(administration) => administration.settings(),
            Self::Member(participation) => participation.settings(),
        }
    }

    pub(crate) fn list_parties(&self) -> Vec<Party> {
        match self {
            Self::Administrator(administration) => administration.list_parties(),
            Self::Member(participation) => participation.list_parties(),
        }
    }

    /// Returns the times of the invitations and of the ends of memberships that this device has chosen.
    pub(crate) fn list_membership_times(&mut self) -> Vec<&mut Timestamp> {
        match self {
            Self::Administrator(administration) => {
                let memberships = administration.memberships.values_mut();
                memberships.flat_map(|other| other.invited_at.iter_mut().chain(&mut other.removed_at)).collect()
            }
            Self::Member(participation) => participation.list_leaving_times(),
        }
    }

    /// Returns the parties to which the user writes now.
    pub(crate) fn list_recipients(&self) -> Vec<Party> {
        let mut parties = if self.get_state() == GroupState::Member { self.list_parties() } else { Vec::new() };
        parties.retain(|party| party.removed_at.is_none());
        parties
    }

    /// Returns the [`Party::started_at`] that the others have for the user.
    pub(crate) fn get_own_start(&self) -> Option<Timestamp> {
        match self {
            Self::Administrator(_) => None,
            Self::Member(participation) => participation.get_start(participation.membership_id()),
        }
    }

    /// Returns false while the member list may lack members and removals that the administrator has.
    pub(crate) fn has_whole_list(&self) -> bool {
        match self {
            Self::Administrator(_) => true,
            Self::Member(participation) => participation.has_whole_list(),
        }
    }

    /// Returns the latest time of writing of a message that the user is shown, if it is shown any.
    pub(crate) fn get_reading_end(&self) -> Option<Timestamp> {
        match self {
            Self::Administrator(_) => Some(Timestamp(u64::MAX)),
            Self::Member(participation) => participation.get_reading_end(),
        }
    }
}
