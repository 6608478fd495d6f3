//! The settlement benchmark at a small size.

use super::*;

#[test]
fn pays_every_claim_through_four_validator_processes() {
    let arguments = ["--relays", "24", "--receipts", "100000", "--audit-budget", "4096"];
    let output = build_command("settlement").args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["inverse_audit_rate"], 32);
    assert_eq!(report["credit"], 90_000);
}
