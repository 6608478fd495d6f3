//! Each deliberate bug trips its violation counter.

use super::*;

fn run_defect(defect: &str, drain_s: u32, arguments: &[&str]) -> Report {
    let workload = write_file(&format!(
        "duration_s = 2\ndrain_s = {drain_s}\nday_length_s = 120\ndevice_count = 20\nrelay_count = 24
         messages_per_s = 10\ndevice_rtt_ms = 10\nrelay_rtt_ms = 0\npoll_interval_s = [[1, 900]]"
    ));
    run_workload(&workload, &[&["--defect", defect], arguments].concat(), 1)
}

#[test]
fn detects_false_saves() {
    let report = run_defect("save-early", 6, &[]);
    assert_eq!(report.violations.false_saved, report.counts.scheduled);
}

#[test]
fn detects_lost_messages() {
    assert!(run_defect("drop-fragments", 6, &[]).violations.lost > 0);
}

#[test]
fn detects_duplicate_deliveries() {
    let report = run_defect("deliver-twice", 6, &[]);
    assert_eq!(report.violations, Violations { duplicate_delivery: report.counts.delivered, ..Violations::default() });
}

#[test]
fn detects_corrupt_deliveries() {
    assert!(run_defect("corrupt-payloads", 6, &[]).violations.corrupt_delivery > 0);
}

#[test]
fn detects_unauthorized_fetches() {
    assert_eq!(run_defect("leak-mailbox-secret", 6, &[]).violations.unauthorized_fetch, 1);
}

#[test]
fn detects_invalid_credit() {
    let report = run_defect("pay-twice", 6, &["--settle"]);
    let invalid_credit = report.counts.credited_fragments / 2;
    assert_eq!(report.violations, Violations { invalid_credit, ..Violations::default() });
}

#[test]
fn detects_late_deletion() {
    assert!(run_defect("ignore-tombstones", 22, &[]).violations.late_deletion > 0);
}
