//! A line of the daemon's JSON-RPC, whose methods run on an offline client.

#[path = "../../../crates/gullwing/src/daemon/groups.rs"]
mod groups;
#[allow(dead_code)]
#[path = "../../../crates/gullwing/src/daemon/json_rpc.rs"]
mod json_rpc;
#[expect(dead_code, reason = "no input may name a path")]
#[path = "../../../crates/gullwing/src/daemon/methods.rs"]
mod methods;
#[path = "../../../crates/gullwing/src/daemon/recovery.rs"]
mod recovery;

use tokio::time::{Duration, timeout};

use crate::client::{SAMPLE_RECORDS, open_client};
use crate::run_future;

const PARSE_ERROR_CODE: i32 = -32_700;

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let Ok(line) = str::from_utf8(bytes) else { return false };
    run_future(async {
        let client = open_client(&SAMPLE_RECORDS).unwrap();
        let data_directory = tempfile::tempdir().unwrap();
        let call = json_rpc::handle_line(line, |method, parameters| {
            // A path would let the input read and write the fuzzing machine's files.
            methods::call_method(&client, data_directory.path(), methods::PathAccess::Denied, method, parameters)
        });
        let Ok(Some(output)) = timeout(Duration::from_secs(60), call).await else { return false };
        for response in output.as_array().map_or(std::slice::from_ref(&output), Vec::as_slice) {
            assert!(response.get("id").is_some());
            assert_ne!(response.get("result").is_some(), response["error"]["code"].is_i64());
        }
        output["error"]["code"] != PARSE_ERROR_CODE
    })
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    include_str!("requests.jsonl").lines().map(Vec::from).collect()
}
