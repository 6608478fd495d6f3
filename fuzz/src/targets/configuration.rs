//! The files that operators and founders edit or copy: `config.toml`, keys, the founding plan and node descriptions.

use std::fs;
use std::path::PathBuf;

use gullwing::founding::assemble_genesis;
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::files::{CONFIG_FILE_NAME, IDENTITY_FILE_NAME, create_node_directory, read_key_file, write_toml};
use gullwing_validator::ValidatorAddresses;
use serde_json::json;
use tempfile::TempDir;

use crate::samples::{GENESIS, read_sample_file};

const PLAN_FILE_NAME: &str = "plan.toml";
const DESCRIPTIONS_FILE_NAME: &str = "descriptions.toml";

thread_local! {
    /// A node's data directory, whose `config.toml` is the input. It also holds the samples.
    static DIRECTORY: TempDir = create_directory();
}

fn get_path(name: &str) -> PathBuf {
    DIRECTORY.with(|directory| directory.path().join(name))
}

fn create_directory() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let (path, node) = (directory.path(), NodeAddresses::from_address("node.invalid:1"));
    create_node_directory(path, "").unwrap();
    gullwing_relay::init_relay(&path.join("relay"), &node, None).unwrap();
    gullwing_issuer::init_issuer(&path.join("issuer"), &node).unwrap();
    let addresses =
        ValidatorAddresses { consensus_listen: node.listen.clone(), consensus_advertised: node.listen.clone(), node };
    let validator = gullwing_validator::init_validator(&path.join("validator"), &addresses).unwrap();

    let Genesis { parameters, group_key, directory: nodes, .. } = &*GENESIS;
    let plan = json!({"timestamp": nodes.timestamp, "treasury": 9, "issuer_balance": 9, "issuer_escrow": 9, "parameters": parameters});
    let descriptions = json!({
        "validators": [{"node": validator, "committee": {"group_key": group_key, "members": [validator.id]}}],
        "relays": Vec::from_iter(nodes.relays.iter().map(|relay| json!({"operator": relay.operator, "node": relay.node}))),
        "issuers": Vec::from_iter(nodes.issuers.iter().map(|issuer| json!({"keys": issuer.keys, "node": issuer.node}))),
    });
    write_toml(&path.join(PLAN_FILE_NAME), &plan).unwrap();
    write_toml(&path.join(DESCRIPTIONS_FILE_NAME), &descriptions).unwrap();
    directory
}

fn check_assembly(plan_name: &str, descriptions_name: &str) -> bool {
    let Ok(genesis) = assemble_genesis(&get_path(plan_name), &[get_path(descriptions_name)]) else { return false };
    assert_eq!(Genesis::from_toml(&genesis.to_toml()).unwrap().compute_network_id(), genesis.compute_network_id());
    true
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let data_directory = get_path("");
    fs::write(get_path(CONFIG_FILE_NAME), bytes).unwrap();
    fs::write(get_path("relay").join(CONFIG_FILE_NAME), bytes).unwrap();
    gullwing_relay::read_config(&get_path("relay")).is_ok()
        | gullwing_issuer::describe_issuer(&data_directory).is_ok()
        | gullwing_validator::describe_validator(&data_directory).is_ok()
        | read_key_file(&get_path(CONFIG_FILE_NAME)).is_ok()
        | TokenSigner::from_pkcs8(Epoch(0), bytes).is_ok()
        | check_assembly(CONFIG_FILE_NAME, DESCRIPTIONS_FILE_NAME)
        | check_assembly(PLAN_FILE_NAME, CONFIG_FILE_NAME)
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let names = [
        "relay/config.toml",
        "issuer/config.toml",
        "validator/config.toml",
        IDENTITY_FILE_NAME,
        PLAN_FILE_NAME,
        DESCRIPTIONS_FILE_NAME,
    ];
    let token_key = read_sample_file("gullwing-protocol/tests/message_path/test-issuer-key.der");
    names.into_iter().map(|name| fs::read(get_path(name)).unwrap()).chain([token_key]).collect()
}
