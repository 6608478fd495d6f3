//! An identity that is used through the command line.

use std::path::PathBuf;
use std::process::{Command, Output};

use gullwing_client::{Client, ClientOptions};
use gullwing_protocol::signature::NodeId;
use serde_json::Value;

use super::{PASSPHRASE, WAIT_TIMEOUT, build_command, parse_records};

pub struct TestClient {
    pub name: String,
    pub data_directory: PathBuf,
}

fn list_delivered_texts(records: &[Value]) -> Vec<String> {
    let delivered = records.iter().filter(|record| record["status"] == "delivered");
    delivered.map(|record| record["text"].as_str().unwrap().to_owned()).collect()
}

impl TestClient {
    /// Returns `gullwing --data-dir DIR --json ARGUMENTS`.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_command();
        command.arg("--data-dir").arg(&self.data_directory).arg("--json").args(arguments);
        command
    }

    pub fn get_output(&self, arguments: &[&str]) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Asserts that the command succeeds, and returns its JSON lines.
    #[track_caller]
    pub fn run_command(&self, arguments: &[&str]) -> Vec<Value> {
        parse_records(&self.get_output(arguments), 0)
    }

    /// Runs `operation` on this identity through the library.
    pub fn use_library<T>(&self, operation: impl AsyncFnOnce(Client) -> T) -> T {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            operation(Client::open(&self.data_directory, PASSPHRASE, ClientOptions::default()).await.unwrap()).await
        })
    }

    pub fn get_link(&self) -> String {
        self.run_command(&["invite"])[0]["link"].as_str().unwrap().to_owned()
    }

    pub fn add_contact(&self, other: &Self) {
        self.run_command(&["contact", "add", &other.name, &other.get_link()]);
    }

    /// Asserts that the message is saved, and returns the relays that acknowledged it.
    #[track_caller]
    pub fn send_text(&self, contact: &str, text: &str) -> Vec<NodeId> {
        let mut records = self.run_command(&["send", contact, text, "--timeout", &WAIT_TIMEOUT.as_secs().to_string()]);
        assert_eq!(records[0]["status"], "saved");
        serde_json::from_value(records[0]["relays"].take()).unwrap()
    }

    /// Returns the messages that one `receive` delivers.
    #[track_caller]
    pub fn receive_texts(&self) -> Vec<String> {
        list_delivered_texts(&self.run_command(&["receive"]))
    }

    /// Returns the messages that one `receive` delivers while so many relays are down that it is incomplete.
    #[track_caller]
    pub fn receive_texts_in_outage(&self) -> Vec<String> {
        list_delivered_texts(&parse_records(&self.get_output(&["receive"]), 3))
    }

    /// Returns the received messages in the history.
    #[track_caller]
    pub fn list_received_texts(&self) -> Vec<String> {
        list_delivered_texts(&self.run_command(&["history"]))
    }
}
