//! The routes that release 0.4.0 has signed, which it did not record.

use serde_json::json;

use super::extract_network;
use crate::harness::TestClient;

#[test]
fn the_recovery_of_a_mailbox_of_format_4_covers_its_identity() {
    let directory = extract_network("teams-v4");
    let heidi = TestClient { name: "heidi".to_owned(), data_directory: directory.path().join("client-heidi") };
    assert_eq!(heidi.run_command(&["recover", "--dry-run", "--mailbox", "default"])[0]["recipients"], json!(["gusta"]));
}
