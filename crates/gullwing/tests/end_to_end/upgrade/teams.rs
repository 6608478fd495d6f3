//! The clients of `write-teams`, which were upgraded with memberships, files and timers in every stage.

use serde_json::Value;

use super::conversations::check_listings;
use super::{OFFSET_FILE_VARIABLE, extract_network, get_client, rerun_at_stop_time};
use crate::harness::{TestClient, TestNetwork, wait_until};

const FIXTURE_NAME: &str = "teams-v4";
const NAMES: [&str; 10] = ["gusta", "bob", "carol", "dave", "erin", "heidi", "ivan", "judy", "kim", "stranger"];

/// Lets each of `clients` poll, often enough for an acceptance to become a member list and for that to be answered.
fn run_polls(clients: &[TestClient]) {
    for client in clients.iter().cycle().take(3 * clients.len()) {
        for record in client.run_command(&["receive"]) {
            assert!(record["status"] != "missing" && record["reason"] != "conflict", "{}: {record}", client.name);
        }
    }
}

/// Returns the texts and file names in the history, sorted. Asserts that each file is the one that was sent.
fn list_contents(network: &TestNetwork, client: &TestClient) -> Vec<String> {
    let describe = |record: Value| match record["file"]["name"].as_str() {
        Some(name) => {
            let path = network.path().join("exported-file");
            client.run_command(&["history", "export", record["id"].as_str().unwrap(), path.to_str().unwrap()]);
            assert!(std::fs::read(&path).unwrap() == std::fs::read(network.path().join(name)).unwrap(), "{name}");
            std::fs::remove_file(path).unwrap();
            Some(name.to_owned())
        }
        None => record["text"].as_str().map(str::to_owned),
    };
    let mut contents = Vec::from_iter(client.run_command(&["history"]).into_iter().filter_map(describe));
    contents.sort();
    contents
}

fn check_upgrade(is_restored: bool) {
    let network = TestNetwork::start_in(extract_network(FIXTURE_NAME), &[]);
    let clients = NAMES.map(|name| get_client(&network, name));
    let [gusta, bob, carol, dave, erin, heidi, ivan, judy, kim, stranger] = &clients;
    if is_restored {
        // Gusta and Carol keep their stores, because a backup omits their disappearing message.
        for client in [bob, erin, heidi, judy] {
            std::fs::remove_dir_all(&client.data_directory).unwrap();
            client.run_command(&["restore", network.path().join(format!("backup-{}", client.name)).to_str().unwrap()]);
        }
    }
    clients.iter().for_each(|client| check_listings(network.path(), client));
    wait_until("the directory is current", || stranger.get_output(&["receive"]).status.success());

    run_polls(&clients[..9]);
    for invitee in [erin, ivan] {
        invitee.run_command(&["group", "accept", "team"]);
    }
    run_polls(&clients[..9]);
    bob.send_text("team", "after the upgrade");
    carol.send_text("gusta", "still disappearing");
    run_polls(&clients[..9]);

    let settled = ["settled from bob", "settled from dave", "settled from gusta", "settled-file"];
    let later = ["waiting from carol", "pending from gusta", "after the upgrade"];
    let timed = ["disappearing", "still disappearing", "waiting-file"];
    for (client, mut expected) in [
        (gusta, [&settled[..], &later, &timed, &["partly-fetched-file", "pending-file"]].concat()),
        (bob, [&settled[..], &later, &["partly-fetched-file"]].concat()),
        (carol, [&settled[..], &later, &timed].concat()),
        (heidi, [&settled[..], &later, &["pending-file"]].concat()),
        (dave, settled.to_vec()),
        (kim, [&settled[..], &["waiting from carol"]].concat()),
        (erin, vec!["settled from gusta", "pending from gusta", "after the upgrade"]),
        (judy, vec!["settled from gusta", "pending from gusta", "after the upgrade"]),
        (ivan, vec!["pending from gusta", "after the upgrade"]),
    ] {
        expected.sort_unstable();
        assert_eq!(list_contents(&network, client), expected, "{}", client.name);
    }
    let reply = gusta.run_command(&["history"]).into_iter().find(|record| record["text"] == "still disappearing");
    assert!(reply.unwrap()["expires_at_ms"].is_u64());

    // Dave was removed under 0.4.0, so he cannot tell whether Gusta showed the text that she now acknowledges.
    gusta.send_text("dave", "goodbye");
    assert_eq!(dave.receive_texts(), ["goodbye"]);
    let text = dave.run_command(&["history"]).into_iter().find(|record| record["text"] == "settled from dave");
    assert_eq!(text.unwrap()["confirmed_count"], 0);

    let frank = get_client(&network, "frank");
    let invitation = std::fs::read_to_string(network.path().join("invitation-frank")).unwrap();
    frank.run_command(&["join", &invitation, "--name", "gusta"]);
    assert!(gusta.run_command(&["receive"]).iter().any(|record| record["notice"]["type"] == "joined"));
}

#[test]
#[ignore = "needs Debian's libfaketime"]
fn stores_and_backups_of_format_4_keep_their_groups_files_timers_and_invitations() {
    if std::env::var_os(OFFSET_FILE_VARIABLE).is_none() {
        return rerun_at_stop_time(FIXTURE_NAME);
    }
    for is_restored in [false, true] {
        println!("is_restored={is_restored}");
        check_upgrade(is_restored);
    }
}
