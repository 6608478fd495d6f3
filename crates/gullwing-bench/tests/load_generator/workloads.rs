//! The workloads that fit a small machine.

use super::*;

fn list_workloads(directory: &str) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(get_workload_path(directory)).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "toml")).collect()
}

#[test]
fn parses_every_workload() {
    let paths = [".", "day", "faults", "recovery", "scaling"].map(list_workloads).concat();
    assert!(paths.len() > 20);
    paths.iter().for_each(|path| drop(gullwing_bench::workload::Workload::read(path).unwrap()));
}

/// Genesis gives relay i the phase i mod 3, and a run starts in an epoch of phase 1.
#[test]
fn every_relay_fault_includes_a_storage_relay_of_its_first_epoch() {
    for path in list_workloads("faults") {
        let workload = gullwing_bench::workload::Workload::read(&path).unwrap();
        for event in workload.list_events().into_iter().filter(|event| !event.relays.is_empty()) {
            let phase = (1 + workload.list_rollovers().filter(|time| *time <= event.interval.start).count()) % 3;
            assert!(event.relays.clone().any(|relay| relay as usize % 3 == phase), "{path:?}: {event:?}");
        }
    }
}

#[test]
fn exits_with_status_2_for_an_invalid_workload() {
    let workload = write_file("unknown_key = 1");
    let output = build_command("run").arg(&workload).output().unwrap();
    assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0));
    assert!(String::from_utf8_lossy(&output.stderr).contains("unknown_key"));
}

#[test]
fn delivers_every_message_of_the_smoke_workload() {
    let report = run_workload(&get_workload_path("smoke.toml"), &[], 0);
    assert_promises_kept(&report);
    assert_eq!(report.counts.delivered, report.counts.scheduled);
    assert!(report.relay_cpu_s > 0.0 && report.bytes_per_device > 0.0 && report.counts.polls > 400);
}

#[test]
fn counts_the_packets_of_every_hop_also_when_circuits_share_none() {
    let report = run_workload(&get_workload_path("smoke.toml"), &["--unshared-packets"], 0);
    assert_eq!(report.counts.delivered, report.counts.scheduled);
    let (load, saved_count) = (&report.whole_run, report.counts.saved);
    for name in ["sent_datagrams.send_guard_middle", "sent_datagrams.send_middle_storage", "device_sent_datagrams.send"]
    {
        assert!(load.counters[name] >= saved_count, "{name}: {load:?}");
    }
    let received_count =
        load.counters["device_received_datagrams.send"] + load.counters["device_received_datagrams.receive"];
    let sent_count = load.counters["sent_datagrams.client_stream"] + load.counters["sent_datagrams.client_handshake"];
    assert!((sent_count / 2..sent_count * 11 / 10).contains(&received_count), "{load:?}");
    assert!(load.unshared_packet_count >= load.packet_count && load.counters["puts"] >= 5 * saved_count, "{load:?}");
}

/// Relay 0 stores three of the past epochs, and the calendar crosses a rollover.
#[test]
fn repairs_stored_messages_and_delivers_while_the_calendar_runs_fast() {
    let workload = write_file(
        "duration_s = 20\nday_length_s = 1440\nfirst_rollover_s = 8\nrollover_window_s = 5\ndevice_count = 100
        relay_count = 30\nmessages_per_s = 10\nstored_messages_per_group = 1\npoll_interval_s = [[0.5, 5], [0.5, 90]]
        event = [{kind = 'fast_forward', end_s = 10, value = 3}, {kind = 'destroy', relay_range = [0, 1], start_s = 1}]",
    );
    let report = run_workload(&workload, &[], 0);
    assert_promises_kept(&report);
    assert_eq!(report.counts.delivered, report.counts.scheduled);
    // No device writes to a relay of phase 0, so every repair is of a stored message.
    assert!(report.whole_run.counters.get("repaired_fragments") > Some(&0), "{report:?}");
}

#[test]
fn keeps_the_promises_under_mixed_faults() {
    assert_promises_kept(&run_workload(&get_workload_path("faults/mixed.toml"), &[], 0));
}

#[test]
fn loses_nothing_in_a_rolling_restart() {
    let report = run_workload(&get_workload_path("faults/rolling-restart.toml"), &[], 0);
    assert_eq!(report.counts.delivered, report.counts.scheduled);
}

#[test]
fn lists_replacement_relays_in_the_directory() {
    let report = run_workload(&get_workload_path("faults/destroy.toml"), &[], 0);
    assert_promises_kept(&report);
    assert_eq!(report.details.active_relay_count, 36);
}

#[test]
fn pays_only_honest_claims() {
    let report = run_workload(&get_workload_path("faults/dishonest.toml"), &["--settle"], 0);
    assert_promises_kept(&report);
    assert!(report.counts.credited_fragments > report.counts.delivered, "{report:?}");
    assert!(report.details.duplicate_receipt_count > 0);
    assert_eq!(report.details.failed_claim_count, 4);
}

#[test]
#[ignore = "takes about half an hour"]
fn keeps_the_promises_under_each_fault() {
    for path in list_workloads("faults") {
        let report = run_workload(&path, &["--settle"], 0);
        assert_promises_kept(&report);
        assert!(report.counts.credited_fragments > 0, "{report:?}");
    }
}

#[test]
fn measures_capacity() {
    let arguments = "--mailbox-count 100 --sender-count 4 --window 16 --max-message-count 200".split(' ');
    let output = build_command("capacity").args(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["saturated"]["counts"]["delivered"], 200);
    assert!(report["messages_per_core_second"].as_f64().unwrap() > 0.0);
}
