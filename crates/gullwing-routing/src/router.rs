//! One client's access to the network.

use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::{Direction, DirectoryView, GuardHalf, OperatorClass};
use gullwing_protocol::genesis::{Genesis, NetworkId};
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::{Epoch, Phase, Timestamp};
use gullwing_runtime::clock::Clock;
use gullwing_runtime::store::{Store, StoreError, Table};
use gullwing_transport::link::{Network, VersionMismatch};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::budget::Priority;
use crate::certified_time::CertifiedTime;
use crate::circuit_id::{CircuitId, CircuitKey};
use crate::clock::ClockOffset;
use crate::context::Context;
use crate::device_network::DeviceNetwork;
use crate::directory::{DirectoryCache, load_directory};
use crate::directory_pushes::ServedVersions;
use crate::driver::{Shared, SharedOwner, spawn_task};
use crate::error::RoutingError;
use crate::exchange::Exchange;
use crate::guard_link::{GuardLink, Transport};
use crate::guard_set::GuardSet;
use crate::link_table::LinkTable;
use crate::options::RoutingOptions;
use crate::sample::Samples;
use crate::state::State;
use crate::timers::Timers;

/// A copy of [`Context::late_delivery`].
const LATE_DELIVERY: Table<(), (Epoch, Timestamp)> = Table::local("late_delivery");
/// When a catch-up last asked each operator, by the start of its key.
const POLLED_OPERATORS: Table<u64, Timestamp> = Table::local("polled_operators");

/// The dependencies of a client or [`Router`], for a load generator or simulator that substitutes them.
pub struct Environment {
    /// The device's calendar clock.
    pub clock: Arc<dyn Clock>,
    /// Opens links to guards.
    pub network: Arc<dyn Network>,
    /// All state that survives a restart.
    pub store: Arc<dyn Store>,
    /// The source of all randomness.
    pub rng: StdRng,
    /// The network's genesis and directory, which the clients of one process can share.
    pub directory_cache: Arc<DirectoryCache>,
    /// The routing policy.
    pub routing_options: RoutingOptions,
}

/// One client's access to the network. It runs one task per open guard link and one during a directory update, so a
/// suspended client has no task and no timer. Dropping the last clone and exchange stops all tasks.
#[derive(Clone)]
pub struct Router(Arc<SharedOwner>);

impl Router {
    /// Loads the routing state from the store, or creates it. Opens no connection.
    pub fn open(environment: Environment) -> Result<Self, StoreError> {
        let Environment { clock, network, store, mut rng, directory_cache, routing_options: options } = environment;
        let directory = load_directory(&*store, &directory_cache)?;
        let clock_offset = ClockOffset::load(&*store)?;
        let samples = Samples::load_or_create(&*store, &directory, &mut rng)?;
        let links = LinkTable::new(DeviceNetwork::load(&*store)?, options.uses_datagrams);
        let late_delivery = store.read(|transaction| LATE_DELIVERY.get(transaction, &()))?;
        let shared = Arc::new_cyclic(|shared| {
            let shared = shared.clone();
            let context = Context {
                now: Instant::now(),
                device_time: clock.now(),
                options: options.clone(),
                clock_offset,
                clock_checked_at: None,
                clock_verified_at: None,
                clock_disputed_at: None,
                clock_confirmed_at: None,
                certified_time: CertifiedTime { timestamp: directory.timestamp(), instant: Instant::now() },
                samples,
                guard_half: GuardHalf(rng.random()),
                links,
                refusals: Default::default(),
                may_seal_early: false,
                revocations: Default::default(),
                circuits: Default::default(),
                contacts: Default::default(),
                late_delivery,
                dial_budget_start: Timestamp(u64::MAX),
                stale_poll_time: Timestamp(u64::MAX),
                last_status_time: None,
                clock_task: None,
                synchronization_task: None,
                recovery_task: None,
                start_task: Box::new(move |task| spawn_task(shared.upgrade().expect("the state is locked"), task)),
                has_changed: false,
                served_versions: ServedVersions::new(directory_cache.genesis().directory.timestamp),
                directory,
                rng,
            };
            let (state, (changes, revocation_arrivals, download_lock, spawner)) =
                (Mutex::new(State::new(context)), Default::default());
            Shared {
                clock,
                network,
                store,
                directory_cache,
                options,
                state,
                changes,
                revocation_arrivals,
                download_lock,
                spawner,
            }
        });
        Ok(Self(Arc::new(SharedOwner(shared))))
    }

    pub(crate) fn shared(&self) -> &Shared {
        &self.0
    }

    /// Returns the corrected calendar time, which is never before the directory's timestamp. It may be wrong by any
    /// amount, so an irreversible step needs [`Self::get_checked_time`].
    pub fn now(&self) -> Timestamp {
        self.0.read_context(|context| context.correct_time(self.0.clock.now()))
    }

    /// Returns the epoch that contains [`Self::now`].
    pub fn get_current_epoch(&self) -> Epoch {
        self.genesis().parameters.calendar.get_epoch(self.now())
    }

    /// Returns this client's newest verified directory.
    pub fn get_directory(&self) -> Arc<DirectoryView> {
        self.0.get_directory()
    }

    /// Returns the network's founding document.
    pub fn genesis(&self) -> &Arc<Genesis> {
        self.0.directory_cache.genesis()
    }

    /// Returns the routing policy.
    pub fn options(&self) -> &RoutingOptions {
        &self.0.options
    }

    /// Returns the network's id.
    pub fn network_id(&self) -> NetworkId {
        self.0.directory_cache.network_id()
    }

    /// Returns an independent generator seeded from the router's.
    pub fn fork_rng(&self) -> StdRng {
        self.0.update_context(|context| StdRng::from_rng(&mut context.rng))
    }

    /// Returns the error of a guard that has recently refused this client's version of the wire protocol.
    pub fn get_version_mismatch(&self) -> Option<VersionMismatch> {
        self.0.update_context(|context| context.refusals.get_mismatch(context.now))
    }

    /// Closes every connection. Circuits keep their keys, and the next request reconnects.
    pub fn suspend(&self) {
        self.0.spawner.record_suspension();
        self.0.update_context(Context::stop_tasks);
    }

    /// Spawns `task`. After the next [`Self::suspend`], its requests fail instead of reconnecting.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        self.0.spawner.spawn_task(task)
    }

    /// Starts an exchange on the circuit `key`. Nothing is sent before [`Exchange::next_event`].
    pub fn open_exchange(&self, key: CircuitKey) -> Exchange {
        self.open_exchange_in_half(key, self.0.read_context(|context| context.guard_half))
    }

    /// Like [`Self::open_exchange`], through the send guards of `half`.
    pub fn open_exchange_in_half(&self, key: CircuitKey, half: GuardHalf) -> Exchange {
        let guard_set = GuardSet::new(self.select_class(key.epoch(), key.direction()), half);
        Exchange::new(self.0.clone(), CircuitId { key, guard_set })
    }

    /// Like [`Self::open_exchange`], through the guards and middles of `phase`, which must not store the epoch of
    /// `key`.
    pub fn open_exchange_in_phase(&self, key: CircuitKey, phase: Phase) -> Exchange {
        let half = self.0.read_context(|context| context.guard_half);
        let guard_set = GuardSet::new(OperatorClass { phase, direction: key.direction() }, half);
        Exchange::new(self.0.clone(), CircuitId { key, guard_set })
    }

    /// Makes later token requests and synchronizations use the send guards of `half`.
    pub fn set_default_guard_half(&self, half: GuardHalf) {
        self.0.update_context(|context| context.guard_half = half);
    }

    /// Returns the class of the guards for the mailboxes of `epoch`.
    pub fn select_class(&self, epoch: Epoch, direction: Direction) -> OperatorClass {
        self.0.update_context(|context| context.select_class(epoch, direction))
    }

    /// Waits until a newer directory has replaced the class through which a send would start now.
    pub async fn wait_for_send_class_replacement(&self) {
        let epoch = self.get_current_epoch();
        let class = self.select_class(epoch, Direction::Send);
        let is_replaced = |context: &mut Context| {
            context.find_substitute_phase(class, epoch).is_some()
                && context.select_class(epoch, class.direction) != class
        };
        self.0.wait_until(is_replaced).await;
    }

    /// Returns the operators of the guards that a send would connect to now, and after a delivery from
    /// `delivery_epoch`.
    pub fn list_reply_guard_operators(&self, delivery_epoch: Option<Epoch>) -> Vec<AccountId> {
        self.0.update_context(|context| context.list_reply_guard_operators(delivery_epoch))
    }

    /// Records that a message of `epoch` was delivered. If the forwarding phase stored it, sends avoid that phase for a
    /// while, because a holder of the message could otherwise see the reply leave the client.
    /// A later message from the phase that they use instead ends that.
    pub fn record_delivery(&self, epoch: Epoch) -> Result<(), StoreError> {
        let Some(delivery) = self.0.update_context(|context| context.record_delivery(epoch)) else { return Ok(()) };
        self.0.store.write(|transaction| LATE_DELIVERY.put(transaction, &(), &delivery))
    }

    /// Stores which operators were asked about past epochs, so that the sends of other processes avoid them as middles.
    pub fn save_polled_operators(&self) -> Result<(), StoreError> {
        let (operators, now) = self.0.update_context(|context| {
            (context.contacts.list_polled_operators(context.get_epoch(), context.now), context.get_time())
        });
        if operators.is_empty() {
            return Ok(());
        }
        self.0.store.write(|transaction| {
            POLLED_OPERATORS.delete_matching(transaction, |_, &time| time + Timers::CONVERSATION_WINDOW <= now)?;
            operators.iter().try_for_each(|(operator, age)| {
                let time = POLLED_OPERATORS.get(transaction, operator)?.unwrap_or_default().clamp(now - *age, now);
                POLLED_OPERATORS.put(transaction, operator, &time)
            })
        })
    }

    /// Reads what [`Self::save_polled_operators`] has stored. Call it before a send.
    pub fn load_polled_operators(&self) -> Result<(), StoreError> {
        let operators = self.0.store.read(|transaction| POLLED_OPERATORS.list(transaction))?;
        self.0.update_context(|context| {
            for (operator, time) in operators {
                let age = context.get_time().saturating_duration_since(time);
                if age < Timers::CONVERSATION_WINDOW {
                    context.contacts.insert_stored_poll(operator, context.now.checked_sub(age).unwrap_or(context.now));
                }
            }
        });
        Ok(())
    }

    /// Waits until a send guard of `half` is connected and, if it disputes the clock, until the clock is corrected.
    /// It also [confirms](Self::confirm_revocations) the revocation log, in the same round trip.
    ///
    /// A resumed link, or one that has been silent, may have failed. If `may_seal_early` and the log is confirmed, it
    /// counts as connected nonetheless. That holds only once between two responses, so the caller risks one seal if the
    /// device has silently lost its network. Otherwise its guard must first respond.
    pub async fn connect_for_send(&self, half: GuardHalf, may_seal_early: bool) -> Result<(), RoutingError> {
        let set = GuardSet::new(self.select_class(self.get_current_epoch(), Direction::Send), half);
        let calendar = &self.genesis().parameters.calendar;
        let connection = async {
            self.0.update_context(|context| {
                context.links.discard_idle_statuses(set, context.now);
                context.request_suffixes(set);
            });
            let status = self
                .0
                .wait_for_status(set, set.get_dial_count(), |time, now| now.has_jumped_since(time, calendar))
                .await?;
            if self.0.read_context(|context| context.is_clock_disputed(&status)) {
                self.0.wait_until(|context| context.clock_task.is_none()).await;
            }
            self.0.confirm_log(set).await
        };
        tokio::select! {
            biased;
            () = self.0.wait_until(|context| context.take_early_seal(set)), if may_seal_early => Ok(()),
            result = connection => result,
        }
    }

    /// Waits until an operation with `priority` may be repeated after `failure_count` consecutive failures: for its own
    /// backoff, and then for the device's retry budget. Cancel-safe.
    pub async fn wait_for_retry(&self, priority: Priority, failure_count: u32) {
        if failure_count > 0 {
            sleep(self.0.update_context(|context| priority.draw_backoff(failure_count, &mut context.rng))).await;
        }
        loop {
            let change = self.0.changes.notified();
            let retry_time = self.0.update_context(|context| {
                let retry_time = context.get_retry_time(priority);
                if retry_time.is_none() {
                    context.links.budget.record_retry(context.now);
                }
                retry_time
            });
            let Some(retry_time) = retry_time else { return };
            if timeout_at(retry_time, change).await.is_ok() && self.draw_retry_delay(priority, 0).is_zero() {
                // The connection that has refilled the budget must not set the time of another address's requests.
                sleep(self.fork_rng().random_range(Duration::ZERO..Timers::MAX_RESUMPTION_DELAY)).await;
            }
        }
    }

    /// Returns the delay of [`Self::wait_for_retry`] as far as it is known now, for a caller with its own timer.
    pub fn draw_retry_delay(&self, priority: Priority, failure_count: u32) -> Duration {
        self.0.update_context(|context| {
            let budget_delay = context.get_retry_time(priority).map_or(Duration::ZERO, |time| time - context.now);
            priority.draw_backoff(failure_count, &mut context.rng).max(budget_delay)
        })
    }

    /// Lets the next directory recovery dial as many relays as if only explicit polls had tried to. Call it at the start
    /// of one. Background work spends that budget during an outage, and would leave too little to find a relay after it.
    pub fn restore_recovery_budget(&self) {
        self.0.update_context(Context::restore_dial_budget);
    }

    /// Returns when the retry budget lets a follower that guards have evicted connect again, unless that is now.
    pub fn get_reconnection_time(&self) -> Option<Instant> {
        self.0.update_context(|Context { links, now, .. }| {
            let has_link = links.iter().any(|link| link.set.class.direction == Direction::Receive);
            links.budget.get_reconnection_time(*now).filter(|_| !has_link)
        })
    }

    /// Waits until a link to a guard for one of `directions` is open.
    pub async fn wait_for_open_link(&self, directions: &[Direction]) {
        let is_selected = |link: &GuardLink| link.opened_at.is_some() && directions.contains(&link.set.class.direction);
        self.0.wait_until(|context| context.links.iter().any(is_selected)).await;
    }

    /// Returns by how much slow connections have raised the connection timeout above its minimum.
    pub fn get_connection_allowance(&self) -> Duration {
        let timeout = self.0.read_context(|context| context.links.network.get_connection_timeout());
        timeout.saturating_sub(Timers::LINK_TIMEOUT)
    }

    /// If no connection was completed since `start_time`, waits for the dials with which a running recovery
    /// distinguishes a slow network from a failed one.
    pub async fn wait_for_connection_measurement(&self, start_time: Instant) {
        self.0
            .wait_until(|context| context.recovery_task.is_none() || !context.links.network.may_be_slow(start_time))
            .await;
    }

    /// Closes the open links to the classes that satisfy `is_selected`, unless an exchange, a probe or a directory
    /// download is using them.
    pub fn close_idle_links(&self, is_selected: impl Fn(OperatorClass) -> bool) {
        let Ok(_download_lock) = self.0.download_lock.try_lock() else { return };
        self.0.update_state(|State { context, exchanges, .. }| {
            context.has_changed = context.links.close_matching(|link| {
                let is_used = exchanges.iter().any(|exchange| exchange.circuit_id.guard_set.class == link.set.class);
                is_selected(link.set.class)
                    && !is_used
                    && link.opened_at.is_some()
                    && link.get_probe_deadline().is_none()
            });
        });
    }

    /// Replaces the datagram sessions with receive guards, for a caller that subscribes.
    pub fn require_pushes(&self) -> PushRequirement {
        self.0.update_context(|Context { links, has_changed, .. }| {
            links.push_requirement_count += 1;
            *has_changed = links.close_matching(|link| {
                link.set.class.direction == Direction::Receive && link.transport != Transport::Tcp
            });
        });
        PushRequirement(self.clone())
    }

    /// Asks a guard for its status, corrects the clock and updates the directory. The same happens in the
    /// background whenever a guard link is in use.
    pub async fn synchronize(&self) -> Result<(), RoutingError> {
        self.synchronize_through(Direction::Receive).await
    }

    /// Like [`Self::synchronize`], through the current epoch's guard for `direction`.
    pub async fn synchronize_through(&self, direction: Direction) -> Result<(), RoutingError> {
        self.0.synchronize_in_class(self.select_class(self.get_current_epoch(), direction)).await
    }

    /// Like [`Self::synchronize`], through a guard that stores neither the current epoch nor `other_epoch`.
    pub async fn synchronize_outside_storage(&self, other_epoch: Option<Epoch>) -> Result<(), RoutingError> {
        self.0.synchronize_in_class(self.select_class_outside_storage(other_epoch)).await
    }

    /// Asks up to two spares of the guard of [`Self::synchronize_outside_storage`] for a newer directory, while the
    /// current one `is_overdue`.
    pub async fn update_from_spare_guard(
        &self,
        other_epoch: Option<Epoch>,
        is_overdue: impl Fn() -> bool,
    ) -> Result<(), RoutingError> {
        self.0.update_from_spare_guard(self.select_class_outside_storage(other_epoch), is_overdue).await
    }

    fn select_class_outside_storage(&self, other_epoch: Option<Epoch>) -> OperatorClass {
        let epochs: Vec<_> = other_epoch.into_iter().chain([self.get_current_epoch()]).collect();
        let phase = self.genesis().parameters.calendar.select_forwarding_phase(self.now(), &epochs);
        let phase = phase.expect("two epochs exclude at most two phases");
        OperatorClass { phase, direction: Direction::Receive }
    }

    /// Asks guards other than the receive guard for a newer directory, which that guard may lack or withhold.
    pub async fn compare_directories(&self) -> Result<(), RoutingError> {
        self.0.compare_directories().await
    }

    /// Returns whether the directory is so old that the validators are down, or the guards lack newer versions.
    pub fn is_directory_stale(&self) -> bool {
        self.0.update_context(|context| context.is_directory_stale())
    }

    /// Waits until the clock is corrected by the status that a guard sends ahead of its responses. Call it only after a
    /// response: it sends nothing, and waits only briefly for a status that was lost or not requested.
    pub async fn wait_for_clock_check(&self) {
        tokio::time::timeout(Timers::CLOCK_CHECK_TIMEOUT, self.0.wait_until(|context| context.is_clock_checked()))
            .await
            .ok();
        self.0.wait_until(|context| context.clock_task.is_none()).await;
    }

    /// Returns whether a guard has contradicted the clock, and its correction has not ended.
    pub fn is_correcting_clock(&self) -> bool {
        self.0.read_context(|context| context.clock_task.is_some())
    }

    /// Returns the phase that replaces `phase` for the polls of `epoch`, if its receive class has no path.
    pub fn find_substitute_phase(&self, phase: Phase, epoch: Epoch) -> Option<Phase> {
        let class = OperatorClass { phase, direction: Direction::Receive };
        self.0.read_context(|context| context.find_substitute_phase(class, epoch))
    }

    /// Waits for the end of a background synchronization, download or directory recovery, which [`Self::suspend`] would abort.
    pub async fn wait_for_synchronization(&self) {
        self.0
            .wait_until(|context| {
                [
                    &context.clock_task,
                    &context.synchronization_task,
                    &context.recovery_task,
                    &context.revocations.download_task,
                ]
                .iter()
                .all(|task| task.is_none())
            })
            .await;
    }

    /// Returns when a directory download last received a chunk.
    pub fn get_last_chunk_time(&self) -> Option<Instant> {
        self.0.state.lock().last_chunk_time
    }

    /// Verifies a certified directory file, and uses it if it is newer than the current directory.
    pub fn import_directory(&self, file: &[u8]) -> Result<(), RoutingError> {
        self.0.install_directory(DirectoryView::decode_file(self.genesis(), file)?, None)
    }

    /// Returns the current directory as a certified file.
    pub fn export_directory(&self) -> Vec<u8> {
        self.get_directory().encode_file()
    }
}

/// Makes the links to receive guards use TCP until it is dropped. A NAT forgets an idle UDP flow within a minute,
/// and would then drop pushes.
pub struct PushRequirement(Router);

impl Drop for PushRequirement {
    fn drop(&mut self) {
        self.0.0.update_context(|context| context.links.push_requirement_count -= 1);
    }
}
