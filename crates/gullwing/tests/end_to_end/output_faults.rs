//! `receive` loses its output, or is ended while it has unprinted messages.

use std::io::{BufRead as _, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::TestNetwork;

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
