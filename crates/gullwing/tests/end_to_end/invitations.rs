//! Joining with one link.

use gullwing::provision::Role;
use gullwing_client::Invitation;
use serde_json::json;

use crate::daemon::start_daemon;
use crate::harness::{TestClient, TestNetwork, assert_error, run_with_input};

fn prepare_newcomer(network: &TestNetwork, name: &str) -> TestClient {
    TestClient { name: name.to_owned(), data_directory: network.path().join(format!("client-{name}")) }
}

fn create_invitation(network: &TestNetwork, inviter: &TestClient, name: &str) -> String {
    let arguments = ["invite", "--single-use", "--name", name, "--voucher", &network.create_voucher(100)];
    inviter.run_command(&arguments)[0]["link"].as_str().unwrap().to_owned()
}

#[test]
fn a_newcomer_joins_with_one_link_while_its_first_source_is_down() {
    let mut network = TestNetwork::start(&[]);
    let (gusta, bob) = (network.create_client("gusta"), prepare_newcomer(&network, "bob"));
    let link = create_invitation(&network, &gusta, "bob");
    let invitation = Invitation::parse(&link).unwrap();
    assert!(network.list_ids(Role::Validator).contains(&invitation.sources[0].id));
    network.kill_nodes(&[invitation.sources[0].id]);

    let foreign = Invitation { network_id: gullwing_client::NetworkId([0; 32]), ..invitation }.encode();
    assert_error(&bob.get_output(&["join", &foreign, "--name", "gusta"]), "another network");
    assert_error(&bob.get_output(&["join", &link, "--name", " "]), "invalid name");
    assert!(!bob.data_directory.exists());
    assert_error(&gusta.get_output(&["contact", "accept", "bob"]), "nobody has joined");
    let pasted_text = format!("Welcome!\n> {}\n> {}", &link[..100], &link[100..]);
    let output = run_with_input(&mut bob.build_command(&["join", "--name", "gusta"]), pasted_text.as_bytes());
    assert!(output.status.success(), "{output:?}");

    let [notice] = gusta.run_command(&["receive"]).try_into().unwrap();
    assert_eq!((&notice["notice"]["type"], &notice["suggested_name"]), (&json!("joined"), &json!("bob")));
    assert!(notice["from"].as_str().unwrap().starts_with("stranger-"), "{notice}");
    assert_eq!(gusta.run_command(&["contact", "accept", "bob"]), [json!({"name": "bob"})]);
    gusta.send_text("bob", "welcome");
    assert_eq!(bob.run_command(&["receive"])[0]["from"], "gusta");
}

#[test]
fn a_restore_cancels_the_invitations() {
    let network = TestNetwork::start(&[]);
    let (gusta, bob) = (network.create_client("gusta"), network.create_client("bob"));
    let (link, backup) = (create_invitation(&network, &gusta, "bob"), network.path().join("backup"));
    gusta.run_command(&["backup", backup.to_str().unwrap()]);
    let restored = prepare_newcomer(&network, "restored");
    restored.run_command(&["restore", backup.to_str().unwrap()]);
    let (_daemon, mut connection) = start_daemon(&bob);
    assert_eq!(connection.call_method("join", json!({"link": link, "name": "gusta"}))["status"], "saved");
    assert_eq!(restored.run_command(&["receive"])[0]["notice"]["type"], "invitation_refused");
    assert_error(&restored.get_output(&["contact", "accept", "bob"]), "nobody has joined");
}
