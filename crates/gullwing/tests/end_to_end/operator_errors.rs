//! What each kind of node does after an operator's mistake.

use std::fs;
use std::path::Path;
use std::process::Output;

use gullwing::localnet::LOG_FILE_NAME;
use gullwing::provision::Role;
use rustix::process::Signal;

use crate::harness::{TestNetwork, assert_error, build_command, parse_records, wait_until};

const ROLES: [Role; 3] = [Role::Relay, Role::Validator, Role::Issuer];
const NOBODY_USER_ID: u32 = 65_534;

fn run_command(data_directory: &Path, arguments: &str) -> Output {
    build_command().arg("--json").arg("--data-dir").arg(data_directory).args(arguments.split(' ')).output().unwrap()
}

fn init_node(role: Role) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let options = if role == Role::Validator { " --consensus-advertise 127.0.0.1:2" } else { "" };
    parse_records(
        &run_command(directory.path(), &format!("{} init --advertise 127.0.0.1:1{options}", role.as_str())),
        0,
    );
    directory
}

fn read_log(data_directory: &Path) -> String {
    fs::read_to_string(data_directory.join(LOG_FILE_NAME)).unwrap()
}

#[test]
fn each_node_survives_the_reload_signals() {
    let network = TestNetwork::start(&[]);
    for id in ROLES.map(|role| network.list_ids(role)[0]) {
        let local = network.get_node(id);
        for signal in [Signal::HUP, Signal::USR1, Signal::USR2] {
            network.signal_nodes(&[id], signal);
            let expected_text = format!("ignoring signal {}:", signal.as_raw());
            wait_until("the node logs the signal", || read_log(&local.node.data_directory).contains(&expected_text));
        }
        wait_until("the node is healthy", || local.check_health().is_ok());
    }
}

#[test]
fn each_node_warns_of_an_emptied_directory_and_refuses_an_unmounted_one() {
    let mut network = TestNetwork::start(&[]);
    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    for (role, name) in [(Role::Relay, "state"), (Role::Validator, "state"), (Role::Issuer, "vouchers")] {
        let id = network.list_ids(role)[0];
        let data_directory = network.get_node(id).node.data_directory.clone();
        let (path, volume_path) = (data_directory.join(name), volume.path().join(role.as_str()));
        assert!(!read_log(&data_directory).contains("is empty although"));
        network.kill_nodes(&[id]);
        // A symbolic link changes the file system as a mount does, and needs no privilege.
        fs::remove_dir_all(&path).and_then(|()| fs::create_dir(&volume_path)).unwrap();
        std::os::unix::fs::symlink(&volume_path, &path).unwrap();
        network.restart_nodes(&[id]);
        assert!(read_log(&data_directory).contains(&format!("{name} is empty although this node has run before")));

        network.kill_nodes(&[id]);
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
        assert_error(&run_command(&data_directory, &format!("{} run", role.as_str())), "is not mounted");
        if role == Role::Issuer {
            assert_error(&run_command(&data_directory, "issuer voucher"), "is not mounted");
        }
        assert_eq!(path.read_dir().unwrap().count(), 0);
        fs::remove_dir(&path).and_then(|()| std::os::unix::fs::symlink(&volume_path, &path)).unwrap();
        network.restart_nodes(&[id]);
    }
}

#[test]
fn each_node_rejects_an_edited_address_that_a_resolver_would_misread() {
    for role in ROLES {
        let directory = init_node(role);
        let path = directory.path().join("config.toml");
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"127.0.0.1:1\"", "\"0127.0.0.1:1\"")).unwrap();
        let output = run_command(directory.path(), &format!("{} run", role.as_str()));
        assert_error(&output, "config.toml: invalid advertised_address \"0127.0.0.1:1\"");
    }
}

#[test]
fn no_command_writes_to_the_directory_of_another_users_node() {
    let commands =
        [&["run", "claim", "retire"][..], &["run", "restart-ledger --height 1"], &["run", "voucher", "write-off"]];
    for (role, commands) in ROLES.into_iter().zip(commands) {
        let directory = init_node(role);
        let path = directory.path().join("identity.key");
        if rustix::process::geteuid().is_root() {
            std::os::unix::fs::chown(&path, Some(NOBODY_USER_ID), None).unwrap();
        } else {
            // Only root can give a file away, but root owns this one.
            fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink("/etc/passwd", &path)).unwrap();
        }
        for command in commands {
            let output = run_command(directory.path(), &format!("{} {command}", role.as_str()));
            assert_error(&output, "identity.key: the node belongs to uid");
        }
    }
}

/// A path of the wrong file type fails at the same calls as one without permission, and also for root.
#[test]
fn a_validator_names_the_consensus_file_that_it_cannot_access() {
    let mut network = TestNetwork::start(&[]);
    let id = network.list_ids(Role::Validator)[0];
    let data_directory = network.get_node(id).node.data_directory.clone();
    let [log_path, metadata_path] =
        ["nullify-votes", "blocks-metadata"].map(|name| data_directory.join("state/consensus").join(name));
    wait_until("the validator has opened its archive", || metadata_path.exists());
    network.kill_nodes(&[id]);
    fs::remove_file(&log_path).and_then(|()| fs::create_dir(&log_path)).unwrap();
    assert_error(&run_command(&data_directory, "validator run"), log_path.to_str().unwrap());
    // That start has removed the archive's metadata.
    fs::write(&metadata_path, "").unwrap();
    assert_error(&run_command(&data_directory, "validator run"), metadata_path.to_str().unwrap());
}
