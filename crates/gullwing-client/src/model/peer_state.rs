//! What one conversation knows about the other end.
//!
//! Each envelope and link is a [`PeerState`], and a conversation's state is the merge of all that it has seen. The merge
//! is commutative, associative and idempotent, so no order of arrival changes the result, and nothing is reverted.

use std::cmp::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::identity::{Certificate, SignedRoute};
use gullwing_protocol::time::Epoch;

use super::ids::MailboxId;

/// One device seals no replaced revision this many epochs after the replacement: a seal is valid for one epoch, and
/// two epochs are open around a rollover.
const COPY_DETECTION_EPOCH_COUNT: u32 = 2;

/// The join-semilattice of one identity's certificates and routes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerState {
    /// The certificate of the highest generation.
    certificate: Certificate,
    /// Whether that generation has a second device key, or generation 1 a second device that has only generation 0.
    has_second_key: bool,
    /// The route of the highest generation and revision. It may be of an earlier generation than `certificate`.
    route: Option<SignedRoute>,
    activity: Option<Activity>,
}

/// The epochs in which the device of the highest generation has sealed envelopes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Activity {
    /// That of `revision`, which may be 0 on the device of generation 1.
    generation: u16,
    /// The highest revision. It is not signed, so it selects no route.
    revision: u32,
    first_epoch: Epoch,
    last_epoch: Epoch,
    /// The last epoch of any lower revision of that device.
    last_replaced_epoch: Option<Epoch>,
}

/// The device and mailbox for which an envelope is sealed. A new revision of the same mailbox does not change it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerVersion {
    pub mailbox_id: MailboxId,
    /// The result of [`get_device_generation`].
    pub generation: u16,
}

/// Why a [`PeerState`] has no route to which an envelope may be sealed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum RouteError {
    Revoked,
    Conflict,
    NoRoute,
}

/// Returns the generation of `certificate`, with 0 counted as 1: a new recovery code leaves both on one device.
fn get_device_generation(certificate: &Certificate) -> u16 {
    certificate.generation().max(1)
}

impl From<&SignedRoute> for PeerVersion {
    fn from(route: &SignedRoute) -> Self {
        Self { mailbox_id: (&route.route().mailbox).into(), generation: get_device_generation(route.certificate()) }
    }
}

impl From<Certificate> for PeerState {
    fn from(certificate: Certificate) -> Self {
        Self { certificate, has_second_key: false, route: None, activity: None }
    }
}

impl From<SignedRoute> for PeerState {
    fn from(route: SignedRoute) -> Self {
        Self { route: Some(route), ..Self::from(*route.certificate()) }
    }
}

impl Activity {
    fn merge(self, other: Self) -> Self {
        let get_rank = |activity: &Self| (activity.generation.max(1), activity.revision, activity.generation);
        let (low, high) = if get_rank(&self) <= get_rank(&other) { (self, other) } else { (other, self) };
        let last_replaced_epoch = low.last_replaced_epoch.max(high.last_replaced_epoch);
        if low.generation.max(1) < high.generation {
            high
        } else if low.revision < high.revision {
            Self { last_replaced_epoch: last_replaced_epoch.max(Some(low.last_epoch)), ..high }
        } else {
            let (first_epoch, last_epoch) =
                (low.first_epoch.min(high.first_epoch), low.last_epoch.max(high.last_epoch));
            Self { first_epoch, last_epoch, last_replaced_epoch, ..high }
        }
    }
}

impl PeerState {
    /// Adds the fact that the holder of this state's certificate sealed an envelope with `revision` in `epoch`.
    pub(crate) fn with_activity(self, revision: u32, epoch: Epoch) -> Self {
        let generation = self.certificate.generation();
        let activity =
            Activity { generation, revision, first_epoch: epoch, last_epoch: epoch, last_replaced_epoch: None };
        self.merge(Self { activity: Some(activity), ..self })
    }

    /// Returns only what concerns the identity as a whole, which all conversations with it share.
    pub(crate) fn without_route(self) -> Self {
        Self { route: None, activity: None, ..self }
    }

    /// Returns the least upper bound of two states of one identity, or of an identity and its generation 0.
    pub(crate) fn merge(self, other: Self) -> Self {
        let (certificate, has_second_key) = match self.certificate.generation().cmp(&other.certificate.generation()) {
            Ordering::Less => (other.certificate, other.has_second_key),
            Ordering::Greater => (self.certificate, self.has_second_key),
            Ordering::Equal => (
                self.certificate.max(other.certificate),
                self.has_second_key || other.has_second_key || self.certificate != other.certificate,
            ),
        };
        let get_rank = |route: &SignedRoute| (route.certificate().generation(), *route.route(), *route);
        let route = self.route.into_iter().chain(other.route).max_by_key(get_rank);
        let activity = self.activity.into_iter().chain(other.activity).reduce(Activity::merge);
        Self { certificate, has_second_key, route, activity }
    }

    /// Like [`Self::merge`], and records a conflict if generation 0 has named another mailbox after generation 1. Its
    /// signer may be a thief, or the owner with a backup from before the recovery code, who then no longer receives at
    /// the route of generation 1.
    pub(crate) fn merge_and_compare(self, other: Self) -> Self {
        let merged = self.merge(other);
        // A route that has lost to one with the same mailbox has left only its revision.
        let activity = merged.activity.filter(|activity| activity.generation == 0);
        let contests_route = |selected: &SignedRoute, route: SignedRoute| {
            let revision = match route.certificate().generation() {
                0 => Some(route.route().revision),
                _ => activity.filter(|_| self.route == Some(route)).map(|activity| activity.revision),
            };
            revision > Some(selected.route().revision) && route.route().mailbox != selected.route().mailbox
        };
        let selected = merged.get_current_route().filter(|selected| selected.certificate().generation() == 1);
        let is_contested = selected.is_some_and(|selected| {
            self.route.into_iter().chain(other.route).any(|route| contests_route(selected, route))
        });
        Self { has_second_key: merged.has_second_key || is_contested, ..merged }
    }

    /// Discards what the devices of a conflict have said, if the user vouches for the `certificate` of one of them.
    pub(crate) fn resolve_conflict(self, certificate: &Certificate) -> Self {
        match (certificate.generation(), self.certificate.generation()) {
            (0, 1) if self.has_conflict() => self.certificate.into(),
            (generation, other) if generation == other && self.has_conflict() => (*certificate).into(),
            _ => self,
        }
    }

    pub(crate) fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// Returns the latest route, even if nothing may be sealed to it.
    pub(crate) fn last_route(&self) -> Option<&SignedRoute> {
        self.route.as_ref()
    }

    /// Returns the latest route, unless a later generation has replaced its device.
    pub(crate) fn get_current_route(&self) -> Option<&SignedRoute> {
        self.route.as_ref().filter(|route| !self.supersedes(route.certificate()))
    }

    /// Returns whether a later generation has replaced the device of `certificate`.
    pub(crate) fn supersedes(&self, certificate: &Certificate) -> bool {
        get_device_generation(certificate) < self.certificate.generation()
    }

    /// Returns whether two devices use the current generation.
    pub(crate) fn has_conflict(&self) -> bool {
        let has_running_copy = |activity: Activity| {
            activity.generation.max(1) == get_device_generation(&self.certificate)
                && activity.last_replaced_epoch >= Some(activity.first_epoch + COPY_DETECTION_EPOCH_COUNT)
        };
        self.has_second_key || self.activity.is_some_and(has_running_copy)
    }

    /// Returns the route to which envelopes may be sealed. `is_revoked` consults the revocation log.
    pub(crate) fn select_route<E>(
        &self,
        mut is_revoked: impl FnMut(&Certificate) -> Result<bool, E>,
    ) -> Result<Result<&SignedRoute, RouteError>, E> {
        Ok(match self.get_current_route() {
            _ if is_revoked(&self.certificate)? => Err(RouteError::Revoked),
            _ if self.has_conflict() => Err(RouteError::Conflict),
            None => Err(RouteError::NoRoute),
            Some(route) if *route.certificate() != self.certificate && is_revoked(route.certificate())? => {
                Err(RouteError::Revoked)
            }
            Some(route) => Ok(route),
        })
    }
}

#[cfg(test)]
mod tests;
