//! A command loses its output, or is ended while it has unprinted messages.

use std::io::{BufRead as _, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use gullwing_client::store::{SqliteStore, Store, StoreError, Transaction};
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{PASSPHRASE, TestNetwork, assert_error, parse_records};

fn create_closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

#[test]
fn the_next_receive_prints_what_a_failed_one_did_not() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let texts = ["1", "2", "3"];
    let send_texts = || texts.map(|text| alice.send_text("bob", text));
    for arguments in [&["receive"][..], &["receive", "--follow"]] {
        send_texts();
        let status = bob.build_command(arguments).stdout(create_closed_pipe()).status().unwrap();
        assert_eq!(status.code(), Some(1));
        assert_eq!(bob.receive_texts(), texts);
    }
    send_texts();
    let output = bob.build_command(&["receive"]).stderr(create_closed_pipe()).output().unwrap();
    assert_eq!((output.status.code(), output.stdout.lines().count()), (Some(0), 3));

    // Each line exceeds the capacity of a pipe, so the signal arrives while the first one is being written.
    let long_text = "\u{1}".repeat(15_000);
    for (signal, expected_count) in [(Signal::KILL, 2), (Signal::HUP, 3)] {
        (0..3).for_each(|_| _ = alice.send_text("bob", &long_text));
        let mut process = bob.build_command(&["receive"]).stdout(Stdio::piped()).spawn().unwrap();
        let mut stdout = BufReader::with_capacity(1, process.stdout.take().unwrap());
        stdout.fill_buf().unwrap();
        kill_process(Pid::from_child(&process), signal).unwrap();
        if signal == Signal::KILL {
            process.wait().unwrap();
        }
        let printed_count = stdout.lines().filter(|line| line.as_ref().unwrap().ends_with('}')).count();
        process.wait().unwrap();
        assert_eq!(printed_count + bob.receive_texts().len(), expected_count, "signal={signal:?}");
    }
    assert!(bob.receive_texts().is_empty());
}

#[test]
fn a_follower_prints_its_backlog_after_a_writer_has_outlasted_the_lock_timeout() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    (0..2).for_each(|_| _ = alice.send_text("bob", &"\u{1}".repeat(15_000)));
    bob.build_command(&["receive"]).stdout(create_closed_pipe()).status().unwrap();
    let store: Box<dyn Store> = Box::new(SqliteStore::open(&bob.data_directory, PASSPHRASE).unwrap());
    let mut process = bob.build_command(&["receive", "--follow"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut stdout = BufReader::with_capacity(1, process.stdout.take().unwrap());
    stdout.fill_buf().unwrap();
    let mut lines = stdout.lines().map(Result::unwrap).filter(|line| line.contains("delivered"));
    let hold_lock = |_: &mut dyn Transaction| {
        assert!(lines.next().is_some());
        std::thread::sleep(Duration::from_secs(25));
        Ok::<_, StoreError>(())
    };
    store.write(hold_lock).unwrap();
    let second_line = lines.next();
    let exit_status = process.try_wait().unwrap();
    process.kill().unwrap();
    process.wait().unwrap();
    assert!(second_line.is_some() && exit_status.is_none(), "exit_status={exit_status:?}");
}

/// A full disk fails the output and the store together too.
#[test]
fn the_next_receive_prints_a_message_whose_output_failed_while_the_store_was_unwritable() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let text = "\u{1}".repeat(15_000);
    alice.send_text("bob", &text);
    bob.build_command(&["receive"]).stdout(create_closed_pipe()).status().unwrap();
    let store: Box<dyn Store> = Box::new(SqliteStore::open(&bob.data_directory, PASSPHRASE).unwrap());
    let mut process = bob.build_command(&["receive"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut stdout = BufReader::with_capacity(1, process.stdout.take().unwrap());
    stdout.fill_buf().unwrap();
    assert!(bob.receive_texts().is_empty(), "two processes printed the message");
    let hold_lock = |_: &mut dyn Transaction| {
        drop(stdout);
        Ok::<_, StoreError>(process.wait().unwrap())
    };
    store.write(hold_lock).unwrap();
    assert_eq!(process.wait().unwrap().code(), Some(1));
    assert!(bob.receive_texts() == [text], "the message was not printed again");
    assert!(bob.receive_texts().is_empty());
}

#[test]
fn an_interrupted_receive_leaves_its_backlog_to_the_next() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    // Each line exceeds the capacity of a pipe, so the reader determines the rate of the output.
    let texts: Vec<_> = (0..8).map(|index| format!("{index}{}", "\u{1}".repeat(15_000))).collect();
    texts.iter().for_each(|text| _ = alice.send_text("bob", text));
    let mut process = bob.build_command(&["receive"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut stdout = BufReader::new(process.stdout.take().unwrap());
    stdout.fill_buf().unwrap();
    kill_process(Pid::from_child(&process), Signal::INT).unwrap();
    let printed_count = stdout.lines().inspect(|_| std::thread::sleep(Duration::from_millis(700))).count();
    assert_eq!(process.wait().unwrap().code(), Some(3));
    assert!(printed_count < texts.len(), "the signal did not end the output");
    assert!(bob.receive_texts() == texts[printed_count..], "printed_count={printed_count}");
    assert!(bob.receive_texts().is_empty());
}

#[test]
fn the_next_receive_names_the_message_whose_output_was_killed() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    // The second line exceeds the capacity of a pipe.
    for text in ["first", &"\u{1}".repeat(15_000), "third"] {
        alice.send_text("bob", text);
    }
    let mut process = bob.build_command(&["receive"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut stdout = BufReader::with_capacity(1, process.stdout.take().unwrap());
    stdout.read_line(&mut String::new()).unwrap();
    stdout.fill_buf().unwrap();
    process.kill().unwrap();
    process.wait().unwrap();
    let output = bob.get_output(&["receive"]);
    let stderr = String::from_utf8_lossy(&output.stderr);
    let is_named = |record: &serde_json::Value| stderr.contains(record["id"].as_str().unwrap());
    assert_eq!(Vec::from_iter(bob.run_command(&["history"]).iter().map(is_named)), [false, true, false], "{stderr}");
    assert_eq!(parse_records(&output, 0).len(), 1);
}

#[test]
fn creates_no_recovery_code_that_nobody_can_read() {
    let network = TestNetwork::start(&[]);
    let alice = network.create_client("alice");
    let command = alice.build_command(&["recovery", "create"]);
    let has_code = || alice.run_command(&["status"])[0]["has_recovery_code"] == true;
    let build_shell = |script: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).arg(command.get_program()).args(command.get_args());
        shell.env("GULLWING_PASSPHRASE", PASSPHRASE);
        shell
    };
    for script in [r#""$0" "$@" >/dev/null"#, r#""$0" "$@" >&-"#] {
        assert_error(&build_shell(script).output().unwrap(), "stdout is closed or /dev/null");
        assert!(!has_code(), "script={script}");
    }
    assert_error(&build_shell(r#""$0" "$@" 1<"$0""#).output().unwrap(), "stdout is not open for writing");
    assert!(!has_code());
    // The reader exits after the write has succeeded.
    let (reader, writer) = std::io::pipe().unwrap();
    let mut process = alice.build_command(&["recovery", "create"]).stdout(writer).spawn().unwrap();
    while rustix::io::ioctl_fionread(&reader).unwrap() == 0 && process.try_wait().unwrap().is_none() {
        std::thread::sleep(Duration::from_millis(1));
    }
    drop(reader);
    assert_eq!((process.wait().unwrap().code(), has_code()), (Some(1), false));
    alice.run_command(&["recovery", "create"]);
    assert!(has_code());
}

/// A row of `docs/known-issues.md`. A file size limit of zero fails every write, as a full disk does.
#[test]
#[should_panic(expected = "disk of the data directory is full")]
fn reads_the_history_on_a_full_disk_while_no_process_has_the_store_open() {
    let network = TestNetwork::start(&[]);
    let (history, mut shell) = (network.create_client("alice").build_command(&["history"]), Command::new("sh"));
    shell.args(["-c", r#"trap "" XFSZ; ulimit -f 0; exec "$0" "$@""#]).arg(history.get_program());
    parse_records(&shell.args(history.get_args()).env("GULLWING_PASSPHRASE", PASSPHRASE).output().unwrap(), 0);
}
