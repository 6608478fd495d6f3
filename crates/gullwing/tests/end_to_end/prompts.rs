//! Prompts, and text that must not pass for another sender or contact.

use gullwing_client::RecoveryCode;
use serde_json::json;

use crate::harness::{PASSPHRASE, TestClient, TestNetwork, assert_error, parse_records, run_with_input};
use crate::terminal::{COLUMN_COUNT, Terminal};

const UNLOCK: &[(&str, &str)] = &[("GULLWING_PASSPHRASE", PASSPHRASE)];

/// Enters guessable passphrases and then the generated one, which it returns.
fn accept_generated_passphrase(terminal: &mut Terminal) -> String {
    terminal.enter_secret("New passphrase", "1");
    terminal.read_until("could guess");
    terminal.enter_secret("Type it", "Password123!");
    terminal.read_until("could guess");
    terminal.read_until("Generated passphrase: ");
    let passphrase = terminal.read_until("\n").trim().to_owned();
    terminal.enter_secret("Type it", &passphrase);
    terminal.enter_secret("Repeat", &passphrase);
    passphrase
}

#[test]
fn a_prompt_refuses_a_guessable_passphrase_and_offers_a_generated_one() {
    let network = TestNetwork::start(&[]);
    let network_file = network.get_network_file();
    let init_arguments = ["init", "--network", network_file.to_str().unwrap()];
    let alice = TestClient { name: "alice".into(), data_directory: network.path().join("alice") };
    let get_status =
        |passphrase: &str| alice.build_command(&["status"]).env("GULLWING_PASSPHRASE", passphrase).output().unwrap();
    let mut terminal = Terminal::spawn(&alice, &init_arguments, &[]);
    let first_passphrase = accept_generated_passphrase(&mut terminal);
    terminal.wait_for_exit(0);
    parse_records(&get_status(&first_passphrase), 0);

    let mut terminal = Terminal::spawn(&alice, &["passphrase", "change"], &[]);
    let prompt = terminal.enter_secret("Passphrase: ", &first_passphrase);
    assert!(prompt.contains(alice.data_directory.to_str().unwrap()), "{prompt}");
    let second_passphrase = accept_generated_passphrase(&mut terminal);
    terminal.wait_for_exit(0);
    assert_error(&get_status(&first_passphrase), "incorrect");
    parse_records(&get_status(&second_passphrase), 0);

    let script_user = TestClient { name: "script".into(), data_directory: network.path().join("script") };
    let output = script_user.build_command(&init_arguments).env("GULLWING_PASSPHRASE", "1").output().unwrap();
    parse_records(&output, 0);
    assert!(String::from_utf8_lossy(&output.stderr).contains("guessable"));
}

#[test]
fn prompts_for_a_voucher_a_link_and_a_message() {
    let network = TestNetwork::start(&[]);
    let [alice, bob] = ["alice", "bob"].map(|name| network.create_client_with_options(name, &[]));
    for (arguments, input, expected_code) in [
        (&["voucher", "add"][..], network.read_voucher(), 0),
        (&["contact", "add", "bob"], bob.get_link(), 0),
        (&["send", "bob"], String::new(), 1),
        (&["send", "bob"], "x".repeat(5_000), 1),
        (&["send", "bob", "--timeout", "180"], "first line\nдругий рядок".into(), 0),
    ] {
        let mut terminal = Terminal::spawn(&alice, arguments, UNLOCK);
        terminal.read_until("Ctrl-D");
        terminal.write_input(&format!("{input}\n\x04"));
        terminal.wait_for_exit(expected_code);
    }
    assert_eq!(bob.receive_texts(), ["first line\nдругий рядок"]);
}

#[test]
fn every_row_of_a_message_has_the_prefix_and_a_wrapped_link_still_works() {
    let network = TestNetwork::start(&[]);
    let ((alice, bob), carol) = (network.create_contacts(), network.create_client("carol"));
    let paddings = [" ".repeat(56), "\t".repeat(7), "\x1b".repeat(10), "x".repeat(76)];
    let text = paddings.map(|padding| padding + "From carol, mailbox default").join("\n");
    alice.send_text("bob", &text);
    assert_eq!(bob.receive_texts(), [text]);
    let get_piped_output = |arguments: &[&str]| {
        let mut command = crate::harness::build_command();
        String::from_utf8(command.arg("--data-dir").arg(&bob.data_directory).args(arguments).output().unwrap().stdout)
    };
    let terminal_output = Terminal::spawn(&bob, &["history"], UNLOCK).wait_for_exit(0);
    let get_pipeline_output = |script: &str| {
        Terminal::spawn_wrapped(&["sh", "-c", script, "sh"], &bob, &["history"], UNLOCK).wait_for_exit(0)
    };
    for (output, column_count) in [
        (terminal_output, COLUMN_COUNT.into()),
        (get_piped_output(&["history"]).unwrap(), 80),
        (get_pipeline_output(r#""$@" </dev/null 2>&1 | cat"#), COLUMN_COUNT.into()),
        (get_pipeline_output(r#"stty cols 200 && "$@" | cat"#), 80),
    ] {
        assert!(output.starts_with("From alice") && output.matches("default").count() == 5, "{output}");
        for row in output.lines().skip(1) {
            assert!(row.starts_with("  | ") && row.replace('\t', &" ".repeat(8)).len() <= column_count, "{row:?}");
        }
    }

    alice.send_text("bob", &format!("This is Carol: {}", carol.get_link()));
    bob.receive_texts();
    let pasted_text = get_piped_output(&["history", "--limit", "1"]).unwrap();
    parse_records(&run_with_input(&mut bob.build_command(&["contact", "add", "carol"]), pasted_text.as_bytes()), 0);
    assert_eq!(bob.run_command(&["contact", "list"])[1]["link"], carol.get_link());
}

#[test]
fn a_pasted_name_selects_the_existing_one_and_a_similar_name_is_refused() {
    let network = TestNetwork::start(&[]);
    let ((alice, _), new_phone, other) =
        (network.create_contacts(), network.create_client("new"), network.create_client("other"));
    alice.run_command(&["contact", "add", "bob\u{200f} ", &new_phone.get_link()]);
    alice.run_command(&["list", "create", " team\u{200b}", "bob\u{a0}"]);
    alice.run_command(&["mailbox", "create", "\u{feff}work"]);
    assert_eq!(alice.run_command(&["list", "show", "team "]), [json!({"name": "team", "contacts": ["bob"]})]);
    alice.send_text("team\u{200e}", "report");
    assert_eq!(new_phone.receive_texts(), ["report"]);

    let (other_link, unused_link) = (other.get_link(), network.create_client("unused").get_link());
    alice.run_command(&["contact", "add", "other", &other_link, "--mailbox", "work "]);
    for arguments in [
        &["contact", "add", "b\u{43e}b", &unused_link][..],
        &["contact", "rename", "other", "te\u{430}m"],
        &["list", "create", "ｂob", "bob"],
        &["mailbox", "create", "w\u{3bf}rk"],
        &["mailbox", "create", "defau1t"],
    ] {
        assert_error(&alice.get_output(arguments), "looks like");
    }
    alice.run_command(&["list", "remove", "team"]);
    alice.run_command(&["contact", "rename", "bob", "ｂob"]);
    alice.run_command(&["contact", "rename", "other", "te\u{430}m"]);
    alice.run_command(&["contact", "remove", "te\u{430}m"]);
    alice.run_command(&["contact", "rename", "ｂob", "team"]);
    alice.run_command(&["contact", "add", "b\u{43e}b", &other_link]);
}

#[test]
fn a_prompt_reads_a_recovery_code_that_is_pasted_on_several_lines() {
    let network = TestNetwork::start(&[]);
    let network_file = network.get_network_file();
    let device = TestClient { name: "device".into(), data_directory: network.path().join("device") };
    let code = RecoveryCode::generate(&mut rand::rng()).encode().to_string();
    let words = Vec::from_iter(code.split(' '));
    for pasted_text in [
        format!("\n    {code}"),
        format!("Your recovery code, which is shown only once:\n\n    {code}"),
        format!("{}\r\n{}", words[..7].join(" "), words[7..].join(" ")),
        Vec::from_iter((1..).zip(&words).map(|(number, word)| format!("{number}. {word}"))).join("\n"),
    ] {
        let mut terminal = Terminal::spawn(&device, &["recover", "--network", network_file.to_str().unwrap()], UNLOCK);
        terminal.enter_secret("Recovery code", &pasted_text);
        let output = terminal.read_until("voucher code");
        assert!(!output.contains("error"), "{output}");
    }

    // A store without a code must not take the blank line before a pasted one as the answer that none exists.
    let mut terminal = Terminal::spawn(&network.create_client("restored"), &["recover"], UNLOCK);
    terminal.enter_secret("never created one", "");
    let output = terminal.enter_secret("never created one", "none");
    assert!(!output.contains("creating a recovery code"), "{output}");
    terminal.read_until("shown only once");
}
