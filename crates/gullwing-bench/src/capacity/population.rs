//! The devices of a capacity measurement. They share one process, so that a delivery can release the next send.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::{StreamExt as _, TryStreamExt as _, stream};
use gullwing_client::{Client, ClientError, DirectoryCache, Event, PollMode};
use gullwing_protocol::mailbox::MailboxKeys;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::CapacityOptions;
use crate::devices::{NetworkAccess, ResumptionControl, build_environment, derive_mailbox};
use crate::history::Delivery;
use crate::machine::MachineState;
use crate::records::Records;
use crate::timeline::Endpoint;

pub(super) const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_POLL_COUNT: usize = 8;
/// Recipients subscribe in batches of this size, one batch per millisecond. A rate that saturates the servers makes
/// guards refuse recipients, whose messages then block the closed loop.
const SUBSCRIPTION_BATCH_SIZE: usize = 2;
/// The time for the last subscriptions and their first polls to complete.
const SUBSCRIPTION_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Population {
    pub(super) options: CapacityOptions,
    pub(super) machine: Arc<MachineState>,
    pub(super) access: Arc<NetworkAccess>,
    /// The recipients, then the senders.
    pub(super) devices: Vec<(Client, MailboxKeys)>,
    pub(super) records: Arc<Mutex<Records>>,
    /// Notified after each save and each delivery.
    pub(super) progress: Arc<Notify>,
    pub(super) resumption: Arc<ResumptionControl>,
}

impl Population {
    pub(super) fn create(
        options: &CapacityOptions,
        machine: Arc<MachineState>,
        access: Arc<NetworkAccess>,
    ) -> anyhow::Result<Arc<Self>> {
        let directory_cache = DirectoryCache::new(Arc::clone(&access.genesis));
        let host = machine.emulator().build_server_host(Endpoint::Service);
        let (records, progress) = (Arc::<Mutex<Records>>::default(), Arc::new(Notify::new()));
        let resumption = Arc::<ResumptionControl>::default();
        let create_device = |index| {
            let secret = derive_mailbox(options.seed, index);
            let keys = *secret.keys();
            let environment = resumption.attach_to(build_environment(host.clone(), &directory_cache));
            let client = Client::with_mailbox(environment, secret)?;
            let (emulator, records, progress) =
                (Arc::clone(machine.emulator()), Arc::clone(&records), Arc::clone(&progress));
            client.set_event_handler(move |event| {
                if let Event::Delivered(delivery) = event {
                    let record = Delivery::new(emulator.clock.now(), index, &delivery);
                    records.lock().deliveries.push(record);
                    progress.notify_one();
                }
            });
            Ok((client, keys))
        };
        let devices =
            (0..options.mailbox_count + options.sender_count).map(create_device).collect::<anyhow::Result<_>>()?;
        Ok(Arc::new(Self { options: options.clone(), machine, access, devices, records, progress, resumption }))
    }

    pub(super) fn get_sender_indexes(&self) -> Range<u32> {
        self.options.mailbox_count..self.devices.len() as u32
    }

    fn list_recipients(&self) -> impl Iterator<Item = Client> {
        self.devices[..self.options.mailbox_count as usize].iter().map(|(client, _)| client.clone())
    }

    pub(super) fn read_server_cpu_s(&self) -> f64 {
        self.machine.read_usage().iter().map(|usage| usage.cpu_s).sum()
    }

    /// Has `poll_count` recipients connect, poll and disconnect, and returns the server CPU microseconds per poll.
    pub(super) async fn measure_empty_polls(&self) -> anyhow::Result<f64> {
        self.measure_polls(Client::suspend).await
    }

    /// Like [`Self::measure_empty_polls`], on connections that are already open.
    pub(super) async fn measure_connected_polls(&self) -> anyhow::Result<f64> {
        self.measure_polls(|_| {}).await?;
        let cpu_us = self.measure_polls(|_| {}).await?;
        // This closes the connections at a rate that the guards admit.
        self.measure_empty_polls().await?;
        Ok(cpu_us)
    }

    async fn measure_polls(&self, finish_poll: fn(&Client)) -> anyhow::Result<f64> {
        let poll_count = self.options.poll_count.min(self.options.mailbox_count);
        let start_s = self.read_server_cpu_s();
        let poll_once = |client: Client| async move {
            ensure!(
                client.poll(PollMode::Routine, OPERATION_TIMEOUT).await?.retry_deadline.is_none(),
                "an empty poll did not complete"
            );
            finish_poll(&client);
            Ok(())
        };
        stream::iter(self.list_recipients().take(poll_count as usize))
            .map(|client| async move { tokio::spawn(poll_once(client)).await? })
            .buffer_unordered(CONCURRENT_POLL_COUNT)
            .try_collect::<()>()
            .await?;
        Ok(((self.read_server_cpu_s() - start_s) * 1e6 / f64::from(poll_count)).round())
    }

    /// Starts the task of each recipient, which ends only with an error.
    pub(super) async fn start_receivers(&self) -> JoinSet<Result<(), ClientError>> {
        let mut receivers = JoinSet::new();
        for client in self.list_recipients() {
            receivers.spawn(receive_messages(client, self.options.poll_interval_ms.map(Duration::from_millis)));
            if receivers.len().is_multiple_of(SUBSCRIPTION_BATCH_SIZE) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
        tokio::time::sleep(SUBSCRIPTION_DELAY).await;
        receivers
    }
}

async fn receive_messages(client: Client, poll_interval: Option<Duration>) -> Result<(), ClientError> {
    let Some(interval) = poll_interval else { return client.follow().await };
    tokio::time::sleep(interval.mul_f64(rand::random())).await;
    loop {
        tokio::join!(client.poll(PollMode::Routine, OPERATION_TIMEOUT), tokio::time::sleep(interval)).0?;
    }
}
