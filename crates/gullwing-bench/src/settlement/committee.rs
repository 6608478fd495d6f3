//! Validator processes whose calendar moves only when the benchmark sets it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use gullwing_ledger::get_claim_opening;
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_runtime::clock::Clock;
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use tokio::process::Child;
use tokio_util::sync::CancellationToken;

use crate::channel::Channel;
use crate::process::{ChildKind, spawn_child};

#[derive(Default)]
pub(super) struct SteppedClock(AtomicU64);

impl SteppedClock {
    pub(crate) fn set_time(&self, time: Timestamp) {
        self.0.store(time.0, Ordering::Relaxed);
    }
}

impl Clock for SteppedClock {
    fn now(&self) -> Timestamp {
        Timestamp(self.0.load(Ordering::Relaxed))
    }
}

/// The main function of a validator process. `channel` carries its data directory, and then each new time.
pub(crate) async fn run_stepped_validator(mut channel: Channel) -> anyhow::Result<()> {
    let (data_directory, clock) = (channel.receive_message::<String>().await?, Arc::new(SteppedClock::default()));
    let host = Host { clock: clock.clone(), ..Host::default() };
    let follow_calendar = async {
        while let Ok(time) = channel.receive_message().await {
            clock.set_time(time);
        }
    };
    tokio::select! {
        result = gullwing_validator::run_validator(Path::new(&data_directory), host, CancellationToken::new()) => Ok(result?),
        () = follow_calendar => Ok(()),
    }
}

/// The running validators. Dropping it kills them.
pub(super) struct Committee {
    pub client: LedgerClient,
    processes: Vec<(Child, Channel)>,
}

impl Committee {
    /// Starts the validators at the opening of the first claim window.
    pub(crate) async fn start(genesis: &Genesis, data_directories: &[PathBuf]) -> anyhow::Result<Self> {
        let client = LedgerClient::without_identity(Arc::new(genesis.clone()), Host::default());
        let mut committee = Self { client, processes: Vec::new() };
        for (index, data_directory) in data_directories.iter().enumerate() {
            let (child, mut channel) = spawn_child(ChildKind::SteppedValidator, format!("validator-{index}"))?;
            channel.send_message(&data_directory.to_string_lossy()).await?;
            committee.processes.push((child, channel));
        }
        committee.set_time(get_claim_opening(&genesis.parameters, Epoch(0))).await?;
        Ok(committee)
    }

    pub(crate) async fn set_time(&mut self, time: Timestamp) -> anyhow::Result<()> {
        for (_, channel) in &mut self.processes {
            channel.send_message(&time).await?;
        }
        Ok(())
    }
}
