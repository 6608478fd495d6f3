//! The coordinator's connection to one agent.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context as _, anyhow, ensure};
use borsh::BorshDeserialize;
use gullwing_transport::socket::{Sockets as _, SystemSockets};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use super::protocol::{Greeting, PROTOCOL_VERSION, Request, RequestId, Response};
use crate::channel::Channel;
use crate::emulation::get_unix_time_us;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// After this, a request is repeated on a new connection, because TCP is slow to recover from a partition.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_CLOCK_OFFSET_US: u64 = 250_000;

/// Sends requests to one agent, one at a time.
pub(crate) struct AgentClient {
    address: String,
    channel: Mutex<Option<Channel>>,
}

async fn open_channel(address: &str) -> io::Result<(Channel, Greeting)> {
    let mut channel = Channel::new(SystemSockets::default().connect(address).await?);
    let greeting = channel.receive_message().await?;
    Ok((channel, greeting))
}

impl AgentClient {
    /// Checks the version and clock of the agent at `address`. Also returns the address on which it listens.
    pub(crate) async fn connect(address: String) -> anyhow::Result<(Self, IpAddr)> {
        let earliest_us = get_unix_time_us() - MAX_CLOCK_OFFSET_US;
        let result = async { timeout(CONNECT_TIMEOUT, open_channel(&address)).await? }.await;
        let (channel, Greeting { version, unix_time_us, listen_ip }) =
            result.with_context(|| format!("cannot reach the agent at {address}"))?;
        ensure!(
            version == PROTOCOL_VERSION,
            "agent {address} has protocol version {version}, expected {PROTOCOL_VERSION}"
        );
        ensure!(
            (earliest_us..get_unix_time_us() + MAX_CLOCK_OFFSET_US).contains(&unix_time_us),
            "the clock of agent {address} differs from this machine's by more than {MAX_CLOCK_OFFSET_US} microseconds"
        );
        Ok((Self { address, channel: Mutex::new(Some(channel)) }, listen_ip))
    }

    /// Has the agent execute `request` once, reconnecting as needed for up to `duration`.
    pub(crate) async fn call<T: BorshDeserialize>(&self, request: &Request, duration: Duration) -> anyhow::Result<T> {
        let (id, deadline) = (rand::random(), Instant::now() + duration);
        let attempts = async {
            let mut channel = self.channel.lock().await;
            loop {
                match timeout(ATTEMPT_TIMEOUT, self.exchange_messages(&mut channel, id, request)).await {
                    Ok(Ok(response)) => return response,
                    _ => tokio::time::sleep(RETRY_DELAY).await,
                }
            }
        };
        let response = timeout_at(deadline, attempts).await.unwrap_or(Err(format!("no answer within {duration:?}")));
        Ok(borsh::from_slice(&response.map_err(|error| anyhow!("agent {}: {error}", self.address))?)?)
    }

    /// Leaves `idle_channel` empty if it fails or is cancelled.
    async fn exchange_messages(
        &self,
        idle_channel: &mut Option<Channel>,
        id: RequestId,
        request: &Request,
    ) -> io::Result<Response> {
        let mut channel = match idle_channel.take() {
            Some(channel) => channel,
            None => open_channel(&self.address).await?.0,
        };
        channel.send_message(&(id, request)).await?;
        let response = channel.receive_message().await?;
        *idle_channel = Some(channel);
        Ok(response)
    }
}
