//! Files through the command line and the daemon.

use std::fs;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use rustix::process::Signal;
use serde_json::json;

use crate::daemon::start_daemon;
use crate::harness::{BackgroundProcess, TestNetwork, assert_error, wait_until};

#[test]
fn a_killed_transfer_resumes_and_its_file_is_exported_once() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let (path, copy_path) = (network.path().join("field report.pdf"), network.path().join("copy"));
    let content = Vec::from_iter((0..250_000_u32).flat_map(u32::to_le_bytes));
    fs::write(&path, &content).unwrap();
    let arguments = ["send", "bob", "--file", path.to_str().unwrap()];
    assert_eq!(alice.run_command(&[&arguments[..], &["--dry-run"]].concat())[0]["token_count"], 980);
    assert_error(&alice.get_output(&["send", "bob", "--file", "/dev/zero"]), "too long");

    let mut sender = BackgroundProcess::spawn(&mut alice.build_command(&arguments));
    wait_until("a chunk is saved", || network.sum_relay_metric("stored_fragments") > 100);
    sender.stop_with_signal(Signal::KILL);
    wait_until("the file is saved", || {
        alice.run_command(&["receive"]);
        alice.run_command(&["history"])[0]["status"] == "saved"
    });
    let [record] = bob.run_command(&["receive"]).try_into().unwrap();
    assert_eq!(
        record["file"],
        json!({"name": "field report.pdf", "media_type": "application/pdf", "length": 1_000_000})
    );
    assert!(record.get("text").is_none() && record.get("base64").is_none(), "{record}");
    let export_arguments = ["history", "export", record["id"].as_str().unwrap(), copy_path.to_str().unwrap()];
    bob.run_command(&export_arguments);
    assert!(fs::read(&copy_path).unwrap() == content);
    assert_error(&bob.get_output(&export_arguments), "exists");
    assert_eq!(bob.run_command(&["history", "--search", "REPORT"]).len(), 1);
}

#[test]
fn daemons_exchange_a_file_whose_name_chooses_no_path() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let ((_first, mut sender), (_second, mut recipient)) = (start_daemon(&alice), start_daemon(&bob));
    let base64 = BASE64_STANDARD.encode(vec![7; 50_000]);
    let file = json!({"name": "../../note", "media_type": "audio/ogg; codecs=opus", "base64": base64});
    assert_eq!(sender.call_method("send", json!({"name": "bob", "file": file}))["status"], "saved");
    let record = recipient.wait_for_delivery();
    assert_eq!(record["file"], json!({"name": "note", "media_type": "audio/ogg", "length": 50_000}));
    assert_eq!(recipient.call_method("history.export", json!({"id": record["id"]}))["base64"], base64);
    assert_eq!(
        recipient.get_response("history.export", json!({"id": record["id"], "path": "a"}))["error"]["code"],
        -32602
    );
}

#[test]
fn a_voucher_that_cannot_cover_a_file_is_not_spent_on_it() {
    let network = TestNetwork::start(&[]);
    let (reporter, path) = (network.create_client("reporter"), network.path().join("document"));
    let link = reporter.run_command(&["mailbox", "publish", "default", "--voucher", &network.create_voucher(40)]);
    let source = network.create_client_with_options("source", &[]);
    source.run_command(&["contact", "add", "newsroom", link[0]["link"].as_str().unwrap()]);
    let arguments = ["send", "newsroom", "--file", path.to_str().unwrap()];
    fs::write(&path, vec![1; 50_000]).unwrap();
    assert_error(&source.get_output(&arguments), "exhausted");
    fs::write(&path, vec![1; 38_000]).unwrap();
    assert_eq!(source.run_command(&arguments)[0]["status"], "saved");

    // Another holder spends a shared voucher after this one has learned its quota.
    let voucher = network.create_voucher(500);
    let [first, second] =
        ["first", "second"].map(|name| network.create_client_with_options(name, &["--voucher", &voucher]));
    first.add_contact(&second);
    second.use_library(async |client| client.prefetch_tokens(250).await.unwrap());
    fs::write(&path, vec![1; 400_000]).unwrap();
    assert_error(&first.get_output(&["send", "second", "--file", path.to_str().unwrap()]), "needs 393 tokens");
    assert!(first.run_command(&["history"]).is_empty());
}

#[test]
fn a_blocked_read_delays_no_other_call_and_a_repeated_send_outlasts_a_rename() {
    use std::io::Write as _;

    let network = TestNetwork::start(&[]);
    let (alice, _bob) = network.create_contacts();
    let ((mut daemon, mut connection), path) = (start_daemon(&alice), network.path().join("fifo"));
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    let mut stream = std::os::unix::net::UnixStream::connect(alice.data_directory.join("daemon.sock")).unwrap();
    let parameters = json!({"name": "bob", "file": {"path": path}});
    writeln!(stream, "{}", json!({"jsonrpc": "2.0", "id": 1, "method": "send", "params": parameters})).unwrap();
    // This returns once the daemon has opened the other end.
    let _writer = std::fs::File::options().write(true).open(&path).unwrap();
    writeln!(stream, "{}", json!({"jsonrpc": "2.0", "id": 2, "method": "status"})).unwrap();
    stream.set_read_timeout(Some(crate::harness::WAIT_TIMEOUT)).unwrap();
    let mut responses = serde_json::Deserializer::from_reader(&stream).into_iter::<serde_json::Value>();
    assert!(responses.any(|response| response.unwrap()["id"] == 2));

    let request = json!({"name": "bob", "idempotency_key": "key", "file": {"name": "a.txt", "base64": "AAAA"}});
    let report = connection.call_method("send", request.clone());
    connection.call_method("contact.rename", json!({"name": "bob", "new_name": "robert"}));
    assert_eq!(connection.call_method("send", request)["id"], report["id"]);
    assert_eq!(daemon.terminate(), Some(0));
}
