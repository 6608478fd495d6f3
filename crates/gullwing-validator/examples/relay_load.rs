//! Measures four validator processes under the heartbeats, probes, queries and directory polls of 3,000 relays, with
//! default parameters. Then silences 150 relays, resumes them, and reports how soon the directory follows.
//!
//! `cargo run --release -p gullwing-validator --example relay_load`. Linux only. Needs 16,000 file descriptors.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt as _;
use futures::future::try_join_all;
use gullwing_ledger::report::Query;
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::directory::{DirectoryView, NodeDescriptor, OnionKey};
use gullwing_protocol::genesis::{FoundingRelay, Genesis, GenesisPlan, Parameters, build_genesis};
use gullwing_protocol::signature::{AccountId, NodeId, SigningKey};
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::files::{NETWORK_FILE_NAME, write_toml};
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use gullwing_transport::link::{LinkProtocol, Network as _};
use gullwing_transport::tls::TlsNetwork;
use gullwing_validator::{ValidatorAddresses, init_validator, run_key_generation, run_validator};
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

const RELAY_COUNT: usize = 3000;
const SILENCED_COUNT: usize = 150;
const HOST: &str = "127.77.0.1";
const RAMP_DURATION: Duration = Duration::from_secs(15);
const MEASUREMENT_DURATION: Duration = Duration::from_secs(120);
/// Shorter than the interval of a real relay's registration and claim checks together.
const QUERY_INTERVAL: Duration = Duration::from_secs(30);

type SharedDirectory = watch::Sender<Arc<DirectoryView>>;

#[tokio::main(worker_threads = 8)]
async fn main() -> anyhow::Result<()> {
    if let Some(data_directory) = std::env::args_os().nth(1) {
        return Ok(run_validator(data_directory.as_ref(), Host::default(), Default::default()).await?);
    }
    let root = tempfile::tempdir()?;
    let data_directories: Vec<_> = (0..4).map(|index| root.path().join(index.to_string())).collect();
    let keys: Vec<_> = (0..RELAY_COUNT).map(|_| SigningKey::generate(&mut rand::rng())).collect();
    let genesis = Arc::new(found_network(&data_directories, &keys).await?);
    let spawn_validator = |directory| Command::new(std::env::current_exe()?).arg(directory).kill_on_drop(true).spawn();
    let validators: Vec<_> = data_directories.iter().map(spawn_validator).collect::<Result<_, _>>()?;

    let directory = SharedDirectory::new(DirectoryView::from_genesis(&genesis));
    let spawn_relay = |index: usize| {
        AbortOnDropHandle::new(tokio::spawn(run_relay(genesis.clone(), index, keys[index].clone(), directory.clone())))
    };
    let mut relays: Vec<_> = (0..RELAY_COUNT).map(spawn_relay).collect();
    sleep(2 * RAMP_DURATION).await;
    try_join_all(validators.iter().map(print_usage)).await?;
    print_directory_delay(&directory, RELAY_COUNT).await?;
    relays.truncate(RELAY_COUNT - SILENCED_COUNT);
    print_directory_delay(&directory, relays.len()).await?;
    relays.extend((relays.len()..RELAY_COUNT).map(spawn_relay));
    print_directory_delay(&directory, RELAY_COUNT).await
}

async fn found_network(data_directories: &[PathBuf], relay_keys: &[SigningKey]) -> anyhow::Result<Genesis> {
    let mut validators = Vec::new();
    for (index, directory) in data_directories.iter().enumerate() {
        let [api, consensus, metrics] = [9000, 9100, 9200].map(|port| format!("{HOST}:{}", port + index));
        let node = NodeAddresses { listen: api.clone(), advertised: api, metrics };
        let addresses =
            ValidatorAddresses { node, consensus_listen: consensus.clone(), consensus_advertised: consensus };
        validators.push(init_validator(directory, &addresses)?);
    }
    let started_at = Instant::now();
    let group_key =
        try_join_all(data_directories.iter().map(|path| run_key_generation(path, None, &validators))).await?[0];
    println!("key generation: {:.2?}", started_at.elapsed());
    let relays = relay_keys.iter().map(SigningKey::public_key).zip(10_000..).map(|(key, port)| FoundingRelay {
        node: NodeDescriptor { id: NodeId(key), onion_key: OnionKey(key), address: format!("{HOST}:{port}") },
        operator: AccountId(key),
    });
    let genesis = build_genesis(GenesisPlan {
        parameters: Parameters::new(Calendar::new(Timestamp(0), 86_400_000)),
        timestamp: Host::default().clock.now(),
        group_key,
        validators,
        relays: relays.collect(),
        issuers: Vec::new(),
        treasury: 0,
    })?;
    data_directories.iter().try_for_each(|directory| write_toml(&directory.join(NETWORK_FILE_NAME), &genesis))?;
    Ok(genesis)
}

/// Makes one relay's requests. Each relay fetches and verifies every directory version, but all share one copy.
async fn run_relay(genesis: Arc<Genesis>, index: usize, key: SigningKey, directory: SharedDirectory) {
    sleep(RAMP_DURATION.mul_f64(rand::random())).await;
    let network = Arc::new(TlsNetwork::for_node(Host::default().sockets, &key));
    let probes =
        network.listen(&genesis.directory.relays[index].node.address, LinkProtocol::Cells, None).await.unwrap();
    let ledger = LedgerClient::new(genesis, network, Host::default().clock, &mut rand::make_rng());
    let follow_directory = async {
        let mut current = directory.borrow().clone();
        loop {
            match ledger.fetch_directory(&current).await {
                Ok(Some(view)) if view.version() > directory.borrow().version() => drop(directory.send_replace(view)),
                Ok(Some(_)) => {}
                Ok(None) => continue,
                Err(_) => sleep(RAMP_DURATION).await,
            }
            current = directory.borrow().clone();
        }
    };
    let query_state = async {
        loop {
            let _ = ledger.query_state(Query::Relays(KeyPrefix::from_key(key.public_key()))).await;
            sleep(QUERY_INTERVAL).await;
        }
    };
    tokio::join!(probes.count(), ledger.send_heartbeats(), follow_directory, query_state);
}

async fn print_usage(validator: &Child) -> anyhow::Result<()> {
    let path = Path::new("/proc").join(validator.id().expect("the validator is running").to_string()).join("stat");
    let read_fields = || -> anyhow::Result<Vec<f64>> {
        Ok(std::fs::read_to_string(&path)?.split(' ').map(|field| field.parse().unwrap_or(0.0)).collect())
    };
    let before = read_fields()?;
    sleep(MEASUREMENT_DURATION).await;
    let after = read_fields()?;
    // See proc_pid_stat(5): user time and system time in clock ticks, and resident pages.
    let cpu_seconds =
        (after[13] + after[14] - before[13] - before[14]) / rustix::param::clock_ticks_per_second() as f64;
    let resident_mib = after[23] * rustix::param::page_size() as f64 / f64::from(1 << 20);
    println!(
        "validator: {:.1}% of a core, {resident_mib:.0} MiB",
        100.0 * cpu_seconds / MEASUREMENT_DURATION.as_secs_f64()
    );
    Ok(())
}

async fn print_directory_delay(directory: &SharedDirectory, active_count: usize) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let count_active = |view: &DirectoryView| view.directory().relays.iter().filter(|relay| relay.is_active()).count();
    directory.subscribe().wait_for(|view| count_active(view) == active_count).await?;
    println!("{active_count} relays active after {:.0?}", started_at.elapsed());
    Ok(())
}
