//! The resident memory and the restart time of a relay process, with an empty store and with a full one.

use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use gullwing::monitoring_client::{fetch_metric, fetch_text};
use gullwing::ports::PortAllocator;
use gullwing_protocol::genesis::{
    FoundingIssuer, FoundingRelay, Genesis, GenesisPlan, GroupKey, Parameters, build_genesis,
};
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::token::IssuerKeyId;
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_relay::init_relay;
use gullwing_relay::store::{Replica as _, SlotStore, Store as _, StoreLimits};
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::disk::SystemDisk;
use gullwing_runtime::files::{NETWORK_FILE_NAME, STATE_DIRECTORY_NAME, write_toml};
use rand::rngs::StdRng;
use rustix::fs::{Advice, fadvise};
use rustix::process::Signal;
use serde::Serialize;

use super::synthetic::{acknowledge_fragment, generate_bytes, generate_fragment};
use crate::records::Usage;

/// The epochs from a token's issue to its settlement. There is one issuer key per epoch.
const ISSUER_KEY_COUNT: u64 = 19;
/// About the number of groups of one epoch in which one of 3,000 relays is a member.
const GROUP_COUNT: u32 = 64;
const FRAGMENTS_PER_MAILBOX: u64 = 32;
const COMMIT_LENGTH: u64 = 8192;

/// The options of `gullwing-bench full-store`.
#[derive(Debug, clap::Args)]
pub struct FullStoreOptions {
    /// The `gullwing` executable. Defaults to the one beside this executable.
    #[arg(long)]
    executable: Option<PathBuf>,
    /// The number of fragments, and of tombstones. The defaults need 10 GB in the temporary directory.
    #[arg(long, default_value_t = 3_000_000)]
    fragment_count: u64,
    /// The number of receipts of each of 19 issuer keys.
    #[arg(long, default_value_t = 400_000)]
    receipts_per_key: u64,
    /// For how long the relay runs after it is healthy. The default includes anti-entropy rounds of every group.
    #[arg(long, default_value_t = 40)]
    run_seconds: u64,
}

/// One start of the relay.
#[derive(Debug, Serialize)]
pub struct Restart {
    case: &'static str,
    /// Until `/health` succeeds, which includes about 2 s of waiting for the peers, none of which answers.
    healthy_after_s: f64,
    peak_resident_mib: f64,
    fragment_count: u64,
    tombstone_count: u64,
    receipt_count: u64,
}

/// Creates a network whose first relay is in `directory/0`. Every other node has the address of `silent_peer`.
fn create_network(directory: &Path, addresses: NodeAddresses, silent_peer: &TcpListener) -> anyhow::Result<Genesis> {
    let addresses = NodeAddresses { advertised: silent_peer.local_addr()?.to_string(), ..addresses };
    let mut identities = (0..25)
        .map(|index| init_relay(&directory.join(index.to_string()), &addresses, None))
        .collect::<Result<Vec<_>, _>>()?;
    let calendar = Calendar::new(Timestamp(0), 86_400_000);
    let first_epoch = calendar.get_oldest_retained_epoch(SystemClock.now());
    let keys = vec![TokenSigner::generate(first_epoch).public_key().clone()];
    let genesis = build_genesis(GenesisPlan {
        parameters: Parameters { group_count: GROUP_COUNT, ..Parameters::new(calendar) },
        timestamp: calendar.get_start(first_epoch),
        group_key: GroupKey([0; 96]),
        validators: Vec::new(),
        issuers: vec![FoundingIssuer { node: identities.remove(24).node, keys, escrow: 1, balance: 0 }],
        relays: identities
            .into_iter()
            .map(|identity| FoundingRelay { node: identity.node, operator: identity.operator })
            .collect(),
        treasury: 0,
    })?;
    write_toml(&directory.join("0").join(NETWORK_FILE_NAME), &genesis)?;
    Ok(genesis)
}

/// Stores receipts of expired envelopes, then delivered envelopes, then undelivered ones.
async fn fill_store(state_directory: &Path, genesis: &Genesis, options: &FullStoreOptions) -> anyhow::Result<()> {
    let parameters = &genesis.parameters;
    let store = SlotStore::open(
        Arc::new(SystemDisk::open(state_directory)?),
        parameters,
        StoreLimits { capacity_bytes: u64::MAX },
    )
    .await?;
    let current_epoch = parameters.calendar.get_epoch(SystemClock.now());
    let retained_epochs = (0..=parameters.calendar.retention_epochs).map(|age| current_epoch - age);
    let epochs: Vec<_> =
        retained_epochs.filter(|epoch| epoch.phase() == genesis.directory.relays[0].class.phase).collect();
    let expired_count = (ISSUER_KEY_COUNT * options.receipts_per_key).saturating_sub(options.fragment_count);
    let (mut rng, mut address): (StdRng, _) = (rand::make_rng(), MailboxAddress([0; 32]));
    for number in 0..expired_count + 2 * options.fragment_count {
        if number.is_multiple_of(FRAGMENTS_PER_MAILBOX) {
            address = MailboxAddress(generate_bytes(&mut rng));
        }
        let epoch = if number < expired_count { Epoch(0) } else { epochs[usize::from(address.0[0]) % epochs.len()] };
        let fragment = generate_fragment(
            parameters,
            epoch,
            address,
            IssuerKeyId([(number % ISSUER_KEY_COUNT) as u8; 16]),
            &mut rng,
        );
        // Unlike a sender's put, a repair is accepted for a closed epoch.
        store.put_repaired_fragment(&fragment)?;
        if number < expired_count + options.fragment_count {
            acknowledge_fragment(&store, &fragment)?;
        }
        if number.is_multiple_of(COMMIT_LENGTH) {
            store.commit().await?;
            store.run_maintenance(parameters.calendar.get_expiry(Epoch(0))).await?;
        }
    }
    Ok(store.commit().await?)
}

fn evict_page_cache(state_directory: &Path) -> anyhow::Result<()> {
    for entry in std::fs::read_dir(state_directory)? {
        let file = std::fs::File::open(entry?.path())?;
        // Dirty pages would stay.
        file.sync_data()?;
        fadvise(file, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}

/// Starts the relay, measures it, and stops it with `stop_signal`.
async fn measure_restart(
    case: &'static str,
    stop_signal: Signal,
    data_directory: &Path,
    metrics_address: &str,
    options: &FullStoreOptions,
) -> anyhow::Result<Restart> {
    let executable = options.executable.clone().unwrap_or(std::env::current_exe()?.with_file_name("gullwing"));
    let mut command = tokio::process::Command::new(&executable);
    command.arg("--data-dir").arg(data_directory).args(["relay", "run"]).stdout(Stdio::null()).kill_on_drop(true);
    let start = Instant::now();
    let mut relay = command.spawn().with_context(|| format!("cannot start {}", executable.display()))?;
    while fetch_text(&format!("http://{metrics_address}/health")).is_err() {
        ensure!(relay.try_wait()?.is_none(), "the relay exited before it was healthy");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let healthy_after_s = start.elapsed().as_secs_f64();
    tokio::time::sleep(Duration::from_secs(options.run_seconds)).await;
    let read_count =
        |name| fetch_metric(&format!("http://{metrics_address}/metrics"), &format!("gullwing_relay_stored_{name}"));
    let restart = Restart {
        case,
        healthy_after_s,
        peak_resident_mib: relay.id().and_then(Usage::read).context("the relay exited")?.peak_resident_mib,
        fragment_count: read_count("fragments")?,
        tombstone_count: read_count("tombstones")?,
        receipt_count: read_count("receipts")?,
    };
    crate::process::signal_child(&relay, stop_signal)?;
    relay.wait().await?;
    Ok(restart)
}

/// Measures a relay process with an empty store, and with a full one after a crash and after a shutdown.
pub async fn measure_full_store(options: &FullStoreOptions) -> anyhow::Result<Vec<Restart>> {
    let (directory, silent_peer) = (tempfile::tempdir()?, TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?);
    let addresses = PortAllocator::new(Ipv4Addr::LOCALHOST.into()).allocate_node_addresses()?;
    let (data_directory, metrics_address) = (directory.path().join("0"), addresses.metrics.clone());
    let state_directory = data_directory.join(STATE_DIRECTORY_NAME);
    let genesis = create_network(directory.path(), addresses, &silent_peer)?;
    let mut restarts = vec![measure_restart("empty", Signal::TERM, &data_directory, &metrics_address, options).await?];
    // The first run has closed the past epochs.
    std::fs::remove_dir_all(&state_directory)?;
    fill_store(&state_directory, &genesis, options).await?;
    for _ in 0..3 {
        for (case, is_cached, stop_signal) in [
            ("full_uncached_after_crash", false, Signal::TERM),
            ("full_uncached", false, Signal::TERM),
            ("full_cached", true, Signal::KILL),
        ] {
            if !is_cached {
                evict_page_cache(&state_directory)?;
            }
            restarts.push(measure_restart(case, stop_signal, &data_directory, &metrics_address, options).await?);
        }
    }
    Ok(restarts)
}
