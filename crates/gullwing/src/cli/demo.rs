//! The `demo` command: one message, from its send to its settled credit, or two users in the app.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use gullwing_client::{Client, ClientOptions, Genesis, PollMode, RecoveryCode, SendStatus};
use gullwing_ledger::report::{ClaimState, Query};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::files::{NETWORK_FILE_NAME, read_genesis};
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use serde_json::json;
use tokio_util::sync::CancellationToken;

use super::output::{Output, show_progress};
use super::ui::serve_and_show;
use crate::localnet::{LocalNetwork, LocalNetworkOptions, VOUCHER_FILE_NAME};
use crate::monitoring_client::fetch_metric;
use crate::process::{watch_hangup_signal, watch_termination_signals};
use crate::provision::Role;
use crate::ui::{AppServer, LaunchFiles};

const INTERRUPTION: &str = "the demo was interrupted";
const MESSAGE: &str = "The convoy reached the clinic.";
/// The smallest network, which starts fastest.
const RELAY_COUNT: u16 = 24;
const PASSPHRASE: &str = "demo";
/// Credit settles about 18 epochs after a token's issue.
const EPOCH_SECONDS: u32 = 2;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Args)]
pub(super) struct DemoArguments {
    /// Open the app for two users instead
    #[arg(long)]
    ui: bool,
    /// With --ui, start no browser, and print the two URLs
    #[arg(long, requires = "ui")]
    no_open: bool,
}

pub(super) async fn run_demo(output: Output, arguments: DemoArguments) -> anyhow::Result<()> {
    let shutdown = watch_termination_signals()?;
    // The nodes would outlive a closed terminal.
    watch_hangup_signal(&shutdown)?;
    let directory = tempfile::Builder::new().prefix("gullwing-demo-").tempdir()?;
    let progress = show_progress("Starting a local network");
    let options = LocalNetworkOptions {
        relay_count: Some(RELAY_COUNT),
        epoch_seconds: (!arguments.ui).then_some(EPOCH_SECONDS),
        ..Default::default()
    };
    let mut network = LocalNetwork::start(directory.path(), &options).await?;
    let steps = async {
        shutdown.run_until_cancelled(network.wait_until_ready()).await.context(INTERRUPTION)??;
        drop(progress);
        if arguments.ui {
            return run_demo_apps(directory.path(), arguments.no_open, &shutdown).await;
        }
        let genesis = Arc::new(read_genesis(&directory.path().join(NETWORK_FILE_NAME))?);
        let mut demo = Demo { network: &mut network, directory: directory.path(), genesis, output };
        shutdown.run_until_cancelled(demo.run_steps()).await.context(INTERRUPTION)?
    };
    let result = steps.await;
    network.stop().await;
    result
}

/// Serves the apps of two new contacts on the local network in `directory`, until the shutdown or the closing of both.
async fn run_demo_apps(directory: &Path, no_open: bool, shutdown: &CancellationToken) -> anyhow::Result<()> {
    let genesis = read_genesis(&directory.join(NETWORK_FILE_NAME))?;
    let voucher = std::fs::read_to_string(directory.join(VOUCHER_FILE_NAME))?.parse()?;
    let create_client = async |name| {
        let client =
            Client::create(&directory.join(name), PASSPHRASE, genesis.clone(), ClientOptions::default()).await?;
        client.set_first_recovery_code(&RecoveryCode::generate(&mut rand::rng()))?;
        client.redeem_voucher(&voucher).await.map(|()| client)
    };
    let (alice, bob) = tokio::try_join!(create_client("Alice"), create_client("Bob"))?;
    alice.add_contact("Bob", &bob.get_link(None)?)?;
    bob.add_contact("Alice", &alice.get_link(None)?)?;
    eprintln!("Alice and Bob have the passphrase {PASSPHRASE:?}. Ctrl-C deletes them and their network.");
    let serve_user = async |name, client| {
        let (data_directory, shutdown) = (directory.join(name), shutdown.child_token());
        let server = AppServer::bind(&data_directory, ClientOptions::default(), shutdown.clone()).await?;
        server.unlock(client)?;
        serve_and_show(server, &LaunchFiles::create(&data_directory)?, no_open, Some(name), &shutdown).await
    };
    let (alice_result, bob_result) = tokio::join!(serve_user("Alice", alice), serve_user("Bob", bob));
    alice_result.and(bob_result)
}

struct Demo<'a> {
    network: &'a mut LocalNetwork,
    directory: &'a Path,
    genesis: Arc<Genesis>,
    output: Output,
}

impl Demo<'_> {
    async fn run_steps(&mut self) -> anyhow::Result<()> {
        let (relay_count, validator_count) = (self.genesis.directory.relays.len(), self.genesis.validators.len());
        self.output.print_record(
            &json!({"step": "started", "relay_count": relay_count, "validator_count": validator_count}),
            format!(
                "Started {relay_count} relays, {validator_count} validators and an issuer, each its own process. \
                 A day lasts {EPOCH_SECONDS} s."
            ),
        )?;
        let (alice, bob) = tokio::try_join!(self.create_client("alice"), self.create_client("bob"))?;
        let holders = self.send_message(&alice, &bob).await?;
        let killed = &holders[..holders.len() - usize::from(self.genesis.parameters.coding.required_count)];
        self.kill_relays(killed).await?;
        self.receive_message(&bob).await?;
        self.show_deletion(killed).await?;
        self.show_credit().await
    }

    async fn create_client(&self, name: &str) -> anyhow::Result<Client> {
        let genesis = Genesis::clone(&self.genesis);
        Ok(Client::create(&self.directory.join(name), PASSPHRASE, genesis, ClientOptions::default()).await?)
    }

    async fn send_message(&self, alice: &Client, bob: &Client) -> anyhow::Result<Vec<NodeId>> {
        alice.add_voucher(&std::fs::read_to_string(self.directory.join(VOUCHER_FILE_NAME))?.parse()?)?;
        alice.add_contact("bob", &bob.get_link(None)?)?;
        let report = alice.send("bob", MESSAGE.as_bytes(), STEP_TIMEOUT).await?;
        ensure!(report.status == SendStatus::Saved, "the send is pending: {:?}", report.pending_reason);
        self.output.print_record(
            &json!({"step": "saved", "text": MESSAGE, "relays": report.relays}),
            format!("Alice sent {MESSAGE:?} It is saved on relays {}.", format_ids(&report.relays)),
        )?;
        Ok(report.relays)
    }

    async fn kill_relays(&mut self, ids: &[NodeId]) -> anyhow::Result<()> {
        for &id in ids {
            self.network.kill_node(id).await?;
        }
        Ok(self
            .output
            .print_record(&json!({"step": "killed", "relays": ids}), format!("Killed relays {}.", format_ids(ids)))?)
    }

    async fn receive_message(&self, bob: &Client) -> anyhow::Result<()> {
        let poll = async || Ok(bob.poll(PollMode::Full, REQUEST_TIMEOUT).await?.delivered.pop());
        let text = String::from_utf8(wait_until("the message", poll).await?.message.body)?;
        ensure!(text == MESSAGE, "received {text:?}, expected {MESSAGE:?}");
        Ok(self.output.print_record(&json!({"step": "delivered", "text": text}), format!("Bob received {text:?}"))?)
    }

    async fn show_deletion(&mut self, killed: &[NodeId]) -> anyhow::Result<()> {
        killed.iter().try_for_each(|&id| self.network.restart_node(id))?;
        self.network.wait_until_ready().await?;
        wait_until("the deletion", async || Ok((self.count_stored_fragments().await? == 0).then_some(()))).await?;
        let text = "Restarted the killed relays. Every fragment is erased, theirs too.";
        Ok(self.output.print_record(&json!({"step": "erased"}), text)?)
    }

    async fn count_stored_fragments(&self) -> anyhow::Result<u64> {
        let relays = self.network.nodes().iter().filter(|local| local.node.role == Role::Relay);
        let urls: Vec<_> = relays.map(|local| local.metrics_url.clone()).collect();
        let count = move || urls.iter().map(|url| fetch_metric(url, "gullwing_relay_stored_fragments")).sum();
        tokio::task::spawn_blocking(count).await?
    }

    async fn show_credit(&self) -> anyhow::Result<()> {
        let ledger = LedgerClient::without_identity(Arc::clone(&self.genesis), Host::default());
        let query_paid_relays = async || {
            let mut relays = ledger.query_state(Query::Relays(KeyPrefix::ALL)).await?.relays;
            relays.retain(|relay| relay.claims.iter().any(|claim| matches!(claim.state, ClaimState::Paid { .. })));
            Ok((!relays.is_empty()).then_some(relays))
        };
        for relay in wait_until("the claims, the audit and the settlement", query_paid_relays).await? {
            let (id, credit) = (relay.node.id, relay.settled_credit);
            let text = format!("Relay {id:.8} proved its receipt. Settled credit: {credit} (0.9, rounded at random).");
            self.output.print_record(&json!({"step": "credited", "relay": id, "credit": credit}), text)?;
        }
        Ok(())
    }
}

async fn wait_until<T>(subject: &str, mut poll: impl AsyncFnMut() -> anyhow::Result<Option<T>>) -> anyhow::Result<T> {
    let _progress = show_progress(format!("Waiting for {subject}"));
    let wait = async {
        loop {
            if let Some(value) = poll().await? {
                return Ok(value);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(STEP_TIMEOUT, wait).await.with_context(|| format!("waited {STEP_TIMEOUT:?} for {subject}"))?
}

fn format_ids(ids: &[NodeId]) -> String {
    ids.iter().map(|id| format!("{id:.8}")).collect::<Vec<_>>().join(", ")
}
