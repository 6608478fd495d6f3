//! Mistakes that an operator can make with a data directory.

use std::fs;

use gullwing_protocol::genesis::{Genesis, GroupKey};
use gullwing_runtime::files::{NETWORK_FILE_NAME, write_toml};
use gullwing_transport::host::Host;
use gullwing_validator::{InitOptions, init_validator, read_group_key, run_key_generation, run_validator};
use tempfile::TempDir;

use crate::{allocate_address, build_test_genesis};

async fn found_single_validator() -> (TempDir, Genesis) {
    let directory = tempfile::tempdir().unwrap();
    let consensus_address = allocate_address();
    let options = InitOptions {
        listen_address: allocate_address(),
        advertised_address: allocate_address(),
        consensus_listen_address: consensus_address.clone(),
        consensus_advertised_address: consensus_address,
        metrics_address: allocate_address(),
    };
    let founders = vec![init_validator(directory.path(), &options).unwrap()];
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
    fs::write(state_directory.join("format.toml"), "format_version = 2").unwrap();
    assert_start_fails(&directory, "format_version=2").await;
    assert_eq!(state_directory.read_dir().unwrap().count(), 1);
}

#[tokio::test]
async fn names_an_occupied_port_a_foreign_state_a_foreign_key_and_a_missing_key() {
    let (directory, genesis) = found_single_validator().await;
    let network_path = directory.path().join(NETWORK_FILE_NAME);
    let _occupant = std::net::TcpListener::bind(&genesis.validators[0].consensus_address).unwrap();
    assert_start_fails(&directory, "cannot listen on consensus address").await;
    write_toml(&network_path, &Genesis { treasury: 1, ..genesis.clone() }).unwrap();
    assert_start_fails(&directory, "belongs to another network").await;
    write_toml(&network_path, &Genesis { group_key: GroupKey([1; 96]), ..genesis }).unwrap();
    assert_start_fails(&directory, "not for the group key").await;
    fs::remove_file(directory.path().join("key-share.key")).unwrap();
    assert_start_fails(&directory, "run the key generation").await;
}
