//! A line of the daemon's JSON-RPC, whose methods run on an offline client.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/gullwing/src/daemon/json_rpc.rs"]
mod json_rpc;
#[path = "../../crates/gullwing/src/daemon/methods.rs"]
mod methods;
#[allow(dead_code)]
#[path = "../../crates/gullwing/src/records.rs"]
mod records;

use gullwing_fuzz::client::{SAMPLE_RECORDS, open_client};
use gullwing_fuzz::run_future;
use tokio::time::{Duration, timeout};

libfuzzer_sys::fuzz_target!(|line: &str| {
    run_future(async {
        let client = open_client(&SAMPLE_RECORDS).unwrap();
        let call = json_rpc::handle_line(line, |method, parameters| methods::call_method(&client, method, parameters));
        let Ok(Some(output)) = timeout(Duration::from_secs(60), call).await else { return };
        for response in output.as_array().map_or(std::slice::from_ref(&output), Vec::as_slice) {
            assert!(response.get("id").is_some());
            assert_ne!(response.get("result").is_some(), response["error"]["code"].is_i64());
        }
    });
});
