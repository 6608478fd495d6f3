//! What the polls and subscriptions of one client share.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_routing::Router;
use gullwing_runtime::store::{Store, StoreError};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::address::AddressId;
use super::backlog_locks::BacklogLocks;
use super::key_cache::KeyCache;
use super::poll_gate::PollGate;
use super::preparation::Preparations;
use super::recent_listings::RecentListings;
use crate::inbox::{Inbox, Mailbox, MailboxId};

/// The state that outlasts a poll. A client has one.
pub struct ReceiveState {
    router: Router,
    store: Arc<dyn Store>,
    /// Has one more reference for each follower.
    followers: Arc<()>,
    pub(super) poll_gate: PollGate,
    pub(super) backlog_locks: BacklogLocks,
    pub(super) key_cache: KeyCache,
    pub(super) preparations: Mutex<Preparations>,
    pub(super) recent_listings: RecentListings,
    /// When a round last asked other guards for a newer directory.
    pub(super) directories_compared_at: Mutex<Option<Timestamp>>,
    /// Each has a receiver for every deferred fetch that is running for its address.
    pub(super) running_fetches: Mutex<BTreeMap<AddressId, watch::Sender<()>>>,
}

impl ReceiveState {
    /// Creates the state of a client with `router` and `store`.
    pub fn new(router: Router, store: Arc<dyn Store>) -> Self {
        Self {
            preparations: Mutex::new(Preparations::new(router.now())),
            router,
            store,
            followers: Arc::default(),
            poll_gate: PollGate::default(),
            backlog_locks: BacklogLocks::default(),
            key_cache: KeyCache::default(),
            recent_listings: RecentListings::default(),
            directories_compared_at: Mutex::default(),
            running_fetches: Mutex::default(),
        }
    }

    /// Marks the client as staying online until the result is dropped.
    pub fn register_follower(&self) -> Arc<()> {
        Arc::clone(&self.followers)
    }

    /// Returns whether a result of [`Self::register_follower`] exists.
    pub fn is_following(&self) -> bool {
        Arc::strong_count(&self.followers) > 1
    }

    /// Returns the oldest epoch that is retained by the clock or by the certified time.
    pub fn get_oldest_certified_epoch(&self) -> Epoch {
        let time = self.router().now().min(self.router().get_directory().timestamp());
        self.parameters().calendar.get_oldest_retained_epoch(time)
    }

    pub(super) fn router(&self) -> &Router {
        &self.router
    }

    pub(super) fn store(&self) -> &dyn Store {
        &*self.store
    }

    pub(super) fn parameters(&self) -> &Parameters {
        &self.router.genesis().parameters
    }
}

/// Fetches envelopes into an [`Inbox`]. Any number can share one [`ReceiveState`].
pub struct Receiver<'a> {
    state: &'a ReceiveState,
    pub(super) inbox: &'a dyn Inbox,
}

impl<'a> Receiver<'a> {
    /// Creates a receiver for the mailboxes of `inbox`.
    pub fn new(state: &'a ReceiveState, inbox: &'a dyn Inbox) -> Self {
        Self { state, inbox }
    }

    pub(super) fn list_mailboxes(&self) -> Result<Vec<Mailbox>, StoreError> {
        self.store().read(|transaction| self.inbox.list_mailboxes(transaction))
    }

    pub(super) fn find_mailbox(&self, id: MailboxId) -> Result<Option<Mailbox>, StoreError> {
        self.store().read(|transaction| self.inbox.find_mailbox(transaction, id))
    }
}

impl Deref for Receiver<'_> {
    type Target = ReceiveState;

    fn deref(&self) -> &ReceiveState {
        self.state
    }
}
