//! Mistakes that an operator can make with a data directory.

use std::fs;
use std::path::Path;
use std::time::Duration;

use futures::future::try_join;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_ledger::api::{Frame, Request, Response};
use gullwing_ledger::executor::SerialExecutor;
use gullwing_ledger::report::{BalanceReport, Query};
use gullwing_ledger::transaction::{Action, Decision, Proposal, Transaction};
use gullwing_ledger::{Ledger, Rules};
use gullwing_protocol::genesis::{Genesis, GroupKey};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::AccountId;
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::files::{
    CONFIG_FILE_NAME, NETWORK_FILE_NAME, create_file, read_genesis, read_identity, write_toml,
};
use gullwing_transport::host::Host;
use gullwing_transport::link::{LinkProtocol, Network as _};
use gullwing_transport::tls::TlsNetwork;
use gullwing_validator::{
    ValidatorAddresses, cast_vote, init_validator, prepare_restart, read_group_key, run_key_generation, run_validator,
};
use sha2::{Digest as _, Sha256};
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;

use crate::committee::{fetch_monitoring_page, wait_until};
use crate::{allocate_address, build_test_genesis};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v1");

async fn found_single_validator() -> (TempDir, Genesis) {
    let directory = tempfile::tempdir().unwrap();
    let (api_address, consensus_address) = (allocate_address(), allocate_address());
    let node = NodeAddresses { listen: api_address.clone(), advertised: api_address, metrics: allocate_address() };
    let addresses = ValidatorAddresses {
        node,
        consensus_listen: consensus_address.clone(),
        consensus_advertised: consensus_address,
    };
    let founders = vec![init_validator(directory.path(), &addresses).unwrap()];
    let genesis = build_test_genesis(run_key_generation(directory.path(), None, &founders).await.unwrap(), founders);
    write_toml(&directory.path().join(NETWORK_FILE_NAME), &genesis).unwrap();
    (directory, genesis)
}

async fn assert_start_fails(directory: &TempDir, expected_text: &str) {
    let error = run_validator(directory.path(), Host::default(), Default::default()).await.unwrap_err().to_string();
    assert!(error.contains(expected_text), "{error}");
}

#[tokio::test]
async fn never_replaces_the_key_share_of_a_founded_network() {
    let (directory, genesis) = found_single_validator().await;
    let error = run_key_generation(directory.path(), None, &genesis.validators).await.unwrap_err();
    assert!(error.to_string().contains("is not replaced"));
    assert_eq!(read_group_key(directory.path()).unwrap().0, genesis.group_key);
}

#[tokio::test]
async fn refuses_a_newer_state_format_and_changes_nothing() {
    let (directory, _) = found_single_validator().await;
    let state_directory = directory.path().join("state");
    fs::create_dir(&state_directory).unwrap();
    fs::write(state_directory.join("format.toml"), "format_version = 3").unwrap();
    assert_start_fails(&directory, "format_version=3").await;
    assert_eq!(state_directory.read_dir().unwrap().count(), 1);
}

#[tokio::test]
async fn raises_the_state_format_so_that_earlier_releases_refuse_it() {
    let (directory, genesis) = found_single_validator().await;
    let path = directory.path().join("state/format.toml");
    let _occupant = std::net::TcpListener::bind(&genesis.validators[0].consensus_address).unwrap();
    assert_start_fails(&directory, "cannot listen on consensus address").await;
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("format_version = 2", "format_version = 1")).unwrap();
    assert_start_fails(&directory, "cannot listen on consensus address").await;
    assert!(fs::read_to_string(&path).unwrap().contains("format_version = 2"));
}

#[tokio::test]
async fn names_an_occupied_port_a_foreign_state_a_foreign_key_and_a_damaged_key() {
    let (directory, genesis) = found_single_validator().await;
    let network_path = directory.path().join(NETWORK_FILE_NAME);
    let _occupant = std::net::TcpListener::bind(&genesis.validators[0].consensus_address).unwrap();
    assert_start_fails(&directory, "cannot listen on consensus address").await;
    write_toml(&network_path, &Genesis { treasury: 1, ..genesis.clone() }).unwrap();
    assert_start_fails(&directory, "belongs to another network").await;
    write_toml(&network_path, &Genesis { group_key: GroupKey([1; 96]), ..genesis }).unwrap();
    assert_start_fails(&directory, "not for the group key").await;
    fs::write(directory.path().join("key-share.key"), "damaged").unwrap();
    assert_start_fails(&directory, "key-share.key: unsupported key share format").await;
}

/// Copies with mode 0600, which the key files need and Git does not record.
fn copy_privately(source: &Path, target: &Path) {
    if source.is_file() {
        return create_file(target, &fs::read(source).unwrap()).unwrap();
    }
    fs::create_dir_all(target).unwrap();
    source
        .read_dir()
        .unwrap()
        .flatten()
        .for_each(|entry| copy_privately(&entry.path(), &target.join(entry.file_name())));
}

async fn fetch_balances(genesis: &Genesis, address: &str) -> Option<Vec<BalanceReport>> {
    let network = TlsNetwork::for_client(Host::default().sockets);
    let mut link = network.connect(genesis.validators[0].id, address, LinkProtocol::Ledger).await.ok()?;
    let request = Frame { request_id: 0, body: Request::Query { query: Query::Balances, min_height: 0 } };
    link.sink.send(encode_value(&request).into()).await.ok()?;
    let Frame { body: Response::Answer(answer), .. } = borsh::from_slice(&link.stream.next().await?.ok()?).unwrap()
    else {
        return None;
    };
    Some(answer.verify(&Query::Balances, &genesis.compute_network_id(), &genesis.group_key).unwrap().balances)
}

#[tokio::test]
#[ignore = "overwrites the fixtures, which is only right before their format version is released"]
async fn writes_the_fixtures() {
    let (directory, _) = found_single_validator().await;
    let shutdown = CancellationToken::new();
    let grant_units = async |nonce, account_byte, amount| {
        let decision = Decision::Grant {
            account: AccountId(gullwing_protocol::signature::SigningKey::from_seed(&[account_byte; 32]).public_key()),
            amount,
        };
        while cast_vote(directory.path(), Host::default(), Proposal { nonce, decision: decision.clone() })
            .await
            .is_err()
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let grant_around_snapshot = async {
        let _stop_on_drop = shutdown.drop_guard_ref();
        grant_units(0, 7, 10).await;
        for nonce in (1..).take_while(|_| !directory.path().join("state/snapshot").exists()) {
            grant_units(nonce, 8, 1).await;
        }
        grant_units(u64::MAX, 7, 5).await;
        Ok(())
    };
    try_join(run_validator(directory.path(), Host::default(), shutdown.clone()), grant_around_snapshot).await.unwrap();
    fs::remove_file(directory.path().join(CONFIG_FILE_NAME)).unwrap();
    fs::remove_dir_all(FIXTURE_DIRECTORY).unwrap();
    copy_privately(directory.path(), FIXTURE_DIRECTORY.as_ref());
}

/// The fixture is a committee of one that granted 10 units before its snapshot and 5 units after it.
/// Returns a copy of it, and its API address.
fn copy_fixture(metrics_address: &str) -> (TempDir, String) {
    let directory = tempfile::tempdir().unwrap();
    copy_privately(FIXTURE_DIRECTORY.as_ref(), directory.path());
    let api_address = allocate_address();
    let unused_addresses = ["advertised", "consensus_listen", "consensus_advertised"]
        .map(|name| format!("{name}_address = {:?}\n", allocate_address()));
    fs::write(
        directory.path().join(CONFIG_FILE_NAME),
        format!(
            "listen_address = {api_address:?}\nmetrics_address = {metrics_address:?}\n{}",
            unused_addresses.concat()
        ),
    )
    .unwrap();
    (directory, api_address)
}

async fn assert_fixture_resumes((directory, api_address): &(TempDir, String)) {
    let genesis = read_genesis(&directory.path().join(NETWORK_FILE_NAME)).unwrap();
    let shutdown = CancellationToken::new();
    let wait_for_balances = async {
        let _stop_on_drop = shutdown.drop_guard_ref();
        loop {
            if let Some(balances) = fetch_balances(&genesis, api_address).await {
                return Ok(balances);
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let run = try_join(run_validator(directory.path(), Host::default(), shutdown.clone()), wait_for_balances);
    let ((), balances) = tokio::time::timeout(Duration::from_secs(180), run).await.unwrap().unwrap();
    assert_eq!(balances.iter().find(|entry| entry.account == "07".repeat(32)).unwrap().balance, 15);
}

#[tokio::test]
async fn resumes_from_a_version_1_data_directory() {
    assert_fixture_resumes(&copy_fixture(&allocate_address())).await;
}

/// Release 0.2.0 lowered the watermark to the requested height, so the stored blocks may be incomplete.
#[tokio::test]
async fn reports_lost_blocks_after_a_restart_request_of_an_earlier_release_lapses() {
    let (metrics_address, shutdown) = (allocate_address(), CancellationToken::new());
    let fixture = copy_fixture(&metrics_address);
    fs::write(fixture.0.path().join("watermark"), "gullwing-watermark-v1 0 0").unwrap();
    let fetch_health = async {
        let (_stop_on_drop, mut health) = (shutdown.drop_guard_ref(), String::new());
        wait_until("the replay ends", async || {
            health = fetch_monitoring_page(&metrics_address, "/health").await;
            health.starts_with("ok") || health.contains("has lost")
        })
        .await;
        Ok(health)
    };
    let run = try_join(run_validator(fixture.0.path(), Host::default(), shutdown.clone()), fetch_health);
    let ((), health) = run.await.unwrap();
    assert!(health.contains("has lost"), "{health}");
    prepare_restart(fixture.0.path(), health.split(['=', ',']).nth(1).unwrap().parse().unwrap()).unwrap();
    assert_fixture_resumes(&fixture).await;
}

#[tokio::test]
async fn a_restart_cannot_precede_the_removal_of_a_relay_by_an_earlier_release() {
    let fixture = copy_fixture(&allocate_address());
    let (path, snapshot_path) = (fixture.0.path(), fixture.0.path().join("state/snapshot"));
    let (genesis, snapshot) = (read_genesis(&path.join(NETWORK_FILE_NAME)).unwrap(), fs::read(&snapshot_path).unwrap());
    // The state lies between a position of 48 bytes and a checksum of 32.
    let mut ledger = Ledger::decode_snapshot(&genesis, &snapshot[48..snapshot.len() - 32]).unwrap();
    let vote = Action::Vote(Proposal { nonce: 0, decision: Decision::EjectRelay(genesis.directory.relays[0].node.id) });
    let votes = [Transaction::sign(vote, &read_identity(path).unwrap(), &genesis.compute_network_id())];
    for _ in 0..30 {
        ledger.apply_block_with_rules(Rules::V2, ledger.timestamp() + Duration::from_mins(1), &votes, &SerialExecutor);
    }
    let content = [&snapshot[..48], &ledger.encode_snapshot()].concat();
    let checksum = Sha256::new_with_prefix(b"gullwing/v1/snapshot").chain_update(&content).finalize();
    fs::write(snapshot_path, [&content[..], &checksum[..]].concat()).unwrap();

    let shutdown = CancellationToken::new();
    let wait_for_handover = async {
        let _stop_on_drop = shutdown.drop_guard_ref();
        wait_until("the chain ends", async || path.join("handover").exists()).await;
        Ok(())
    };
    try_join(run_validator(path, Host::default(), shutdown.clone()), wait_for_handover).await.unwrap();
    assert_fixture_resumes(&fixture).await;
    assert!(prepare_restart(path, ledger.height() - 1).is_err(), "a restart can undo the removal");
}
