use gullwing_protocol::directory::{Direction, OperatorClass};
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::Epoch;

use super::*;
use crate::history::{CompletePoll, Inventory, SavedEnvelope};
use crate::timeline::RelayInstance;

/// Device 0 sends to device 1 at 10 s, and relays 0 to 4 have acknowledged at 11 s.
fn build_history(delivery_times_s: &[f64]) -> History {
    let relays = (0..5).map(|index| RelayInstance { index, generation: 0 }).collect();
    let envelopes = [SavedEnvelope { id: Digest(3), epoch: Epoch(0), relays }].into();
    let save = Some(Save { time: Time::from_seconds(11.0), id: Digest(1), envelopes });
    let build_delivery = |&time_s| {
        let time = Time::from_seconds(time_s);
        Delivery { time, device: 1, id: Digest(1), payload: Digest(2), envelopes: [Digest(3)].into() }
    };
    History {
        messages: vec![SentMessage {
            time: Time::from_seconds(10.0),
            sender: 0,
            recipient: 1,
            payload: Digest(2),
            save,
        }],
        deliveries: delivery_times_s.iter().map(build_delivery).collect(),
        ..History::default()
    }
}

/// The load ends at 100 s and the drain at 120 s. Relays 10 to 12 are the recipient's guards and middles.
fn compute_verdict(history: &History, workload_text: &str, poll_s: f64) -> Verdict {
    let workload = Workload::parse_partial(workload_text).unwrap();
    let class = OperatorClass { phase: Epoch(1).phase(), direction: Direction::Receive };
    let forwarders = [10, 11, 12].map(|relay: u8| Forwarder {
        relay: relay.into(),
        operator: AccountId([relay; 32]),
        class,
        lifetime: Time::ZERO..Time::MAX,
    });
    let conditions = Conditions {
        rules: &Rules::new(&workload, Coding { required_count: 3, fragment_count: 5 }),
        timeline: &Timeline::new(&workload),
        forwarders: &forwarders,
        list_polls: &|_| vec![Time::from_seconds(poll_s)],
    };
    check_history(history, &conditions)
}

#[test]
fn measures_a_correct_history() {
    let verdict = compute_verdict(&build_history(&[22.0]), "first_rollover_s = 5", 20.0);
    assert_eq!(verdict.violations, Violations::default());
    assert_eq!(verdict.counts, Counts { scheduled: 1, saved: 1, delivered: 1, ..Counts::default() });
    let Latencies { send_to_saved, rollover_send_to_saved, poll_to_delivered, send_to_delivered } = verdict.latencies;
    let percentiles = [send_to_saved, rollover_send_to_saved, poll_to_delivered, send_to_delivered];
    assert_eq!(percentiles.map(|latency| (latency.p99.unwrap() / 1000.0).round()), [1.0, 1.0, 2.0, 12.0]);
}

#[test]
fn lists_a_delivery_that_is_over_10_s_after_its_first_qualifying_poll() {
    assert_eq!(compute_verdict(&build_history(&[30.0]), "", 20.0).slow_deliveries, []);
    let expected = (0, Time::from_seconds(20.0)..Time::from_seconds(31.0));
    assert_eq!(compute_verdict(&build_history(&[31.0]), "", 20.0).slow_deliveries, [expected]);
}

#[test]
fn excludes_the_warmup_the_drain_and_earlier_deliveries_from_latency() {
    assert_eq!(compute_verdict(&build_history(&[22.0]), "warmup_s = 11", 20.0).latencies, Latencies::default());
    assert_eq!(compute_verdict(&build_history(&[102.0]), "", 101.0).latencies.poll_to_delivered.count, 0);
    assert_eq!(compute_verdict(&build_history(&[19.0]), "", 20.0).latencies.poll_to_delivered.count, 0);
}

#[test]
fn attributes_a_save_to_the_range_of_the_sender_and_a_delivery_to_that_of_the_recipient() {
    let events = ["[1, 5]", "[0, 1]", "[1, 5]"].map(|range| format!("{{kind = 'block_udp', device_range = {range}}}"));
    let verdict = compute_verdict(&build_history(&[22.0]), &format!("event = [{}]", events.join(",")), 20.0);
    let counts =
        verdict.range_latencies.iter().map(|(range, _)| (range.send_to_saved.count, range.poll_to_delivered.count));
    assert_eq!(counts.collect::<Vec<_>>(), [(0, 1), (1, 0)]);
}

#[test]
fn attributes_a_save_to_the_period_of_the_send_and_a_delivery_to_that_of_the_poll() {
    let text = "event = [{kind = 'rate', start_s = 10.5, end_s = 21, value = 1}]";
    let periods = compute_verdict(&build_history(&[22.0]), text, 20.0).periods;
    let counts = periods.iter().map(|period| (period.send_to_saved_ms.count, period.poll_to_delivered_ms.count));
    assert_eq!(counts.collect::<Vec<_>>(), [(1, 0), (0, 1), (0, 0)]);
}

#[test]
fn an_impairment_postpones_neither_a_qualifying_poll_nor_the_deletion_deadline() {
    let with_value =
        ["jitter", "loss", "burst_loss", "bandwidth", "slow_disk"].map(|kind| format!("'{kind}', value = 1"));
    for kind in with_value.into_iter().chain(["'block_udp'".to_owned()]) {
        let text = format!("day_length_s = 60\nevent = [{{relay_range = [0, 24], kind = {kind}}}]");
        assert_eq!(compute_verdict(&build_history(&[]), &text, 20.0).violations.lost, 1, "{kind}");
        let mut history = build_history(&[22.0]);
        history.inventories.push(Inventory { relay: 0, fragments: vec![(Digest(3), 0)] });
        assert_eq!(compute_verdict(&history, &text, 20.0).violations.late_deletion, 1, "{kind}");
    }
}

#[test]
fn distinguishes_lost_from_pending() {
    for (workload_text, poll_s, is_lost) in [
        ("", 20.0, true),
        ("", 11.0, false),
        ("", 110.0, true),
        ("", 110.1, false),
        ("day_length_s = 10\nrollover_window_s = 1", 71.0, true),
        ("day_length_s = 10\nrollover_window_s = 1", 71.1, false),
        ("event = [{kind = 'crash', relay_range = [0, 2], start_s = 12}]", 20.0, true),
        ("event = [{kind = 'crash', relay_range = [0, 3], start_s = 12, end_s = 20}]", 20.0, true),
        ("event = [{kind = 'crash', relay_range = [0, 3], start_s = 29}]", 20.0, false),
        ("event = [{kind = 'pause', relay_range = [0, 3], start_s = 29}]", 20.0, false),
        ("event = [{kind = 'wipe', relay_range = [0, 3], start_s = 12, end_s = 13}]", 20.0, false),
        ("event = [{kind = 'wipe', relay_range = [0, 3], end_s = 10.5}]", 20.0, true),
        ("event = [{kind = 'destroy', relay_range = [0, 3], start_s = 12, end_s = 13}]", 20.0, false),
        ("event = [{kind = 'discard_writes', relay_range = [0, 3], end_s = 12}]", 20.0, false),
        ("event = [{kind = 'discard_writes', relay_range = [0, 3], start_s = 12}]", 20.0, true),
        ("event = [{kind = 'corrupt_reads', relay_range = [0, 3]}]", 20.0, false),
        ("event = [{kind = 'partition', relay_range = [0, 3], start_s = 12}]", 20.0, false),
        ("event = [{kind = 'partition', relay_range = [2, 12], device_range = [1, 2]}]", 20.0, true),
        ("event = [{kind = 'crash', relay_range = [10, 12]}]", 20.0, false),
        ("event = [{kind = 'offline', device_range = [1, 2], start_s = 29}]", 20.0, false),
        ("event = [{kind = 'delay', relay_range = [0, 24], value = 500}]", 20.0, true),
    ] {
        let verdict = compute_verdict(&build_history(&[]), workload_text, poll_s);
        let expected = (u64::from(is_lost), u64::from(!is_lost));
        assert_eq!((verdict.violations.lost, verdict.counts.pending), expected, "{workload_text}, poll_s={poll_s}");
    }
}

#[test]
fn detects_a_repeated_acknowledging_relay() {
    let mut history = build_history(&[22.0]);
    history.messages[0].save.as_mut().unwrap().envelopes[0].relays[4].index = 0;
    assert_eq!(compute_verdict(&history, "", 20.0).violations, Violations { false_saved: 1, ..Violations::default() });
}

#[test]
fn detects_duplicate_deliveries_of_saved_and_unsaved_messages() {
    let mut history = build_history(&[22.0, 23.0]);
    let expected = Violations { duplicate_delivery: 1, ..Violations::default() };
    assert_eq!(compute_verdict(&history, "", 20.0).violations, expected);
    history.messages[0].save = None;
    let verdict = compute_verdict(&history, "", 20.0);
    assert_eq!((verdict.violations, verdict.latencies.send_to_saved.p50), (expected, None));
}

#[test]
fn detects_a_wrong_payload_device_or_id() {
    let mutations: [fn(&mut Delivery); 3] =
        [|delivery| delivery.payload.0 += 1, |delivery| delivery.device += 1, |delivery| delivery.id.0 += 1];
    for mutate_delivery in mutations {
        let mut history = build_history(&[22.0]);
        mutate_delivery(&mut history.deliveries[0]);
        let expected = Violations { corrupt_delivery: 1, lost: 1, ..Violations::default() };
        assert_eq!(compute_verdict(&history, "", 20.0).violations, expected);
    }
}

#[test]
fn starts_the_deletion_deadline_after_the_delivery_and_the_last_fault() {
    for (delivery_s, pause_end_s, late_count) in [(104.0, 104, 1), (106.0, 104, 0), (104.0, 106, 0)] {
        let mut history = build_history(&[delivery_s]);
        history.inventories.push(Inventory { relay: 0, fragments: vec![(Digest(3), 0), (Digest(4), 0)] });
        let text =
            format!("day_length_s = 60\nevent = [{{kind = 'pause', relay_range = [0, 1], end_s = {pause_end_s}}}]");
        let verdict = compute_verdict(&history, &text, 20.0);
        assert_eq!((verdict.counts.undeleted_fragments, verdict.violations.late_deletion), (1, late_count));
    }
}

#[test]
fn starts_the_deletion_deadline_at_the_first_qualifying_poll_only_for_a_seal_saved_after_the_delivery() {
    for (delivery_s, poll_s, late_count) in
        [(10.5, 5.0, 0), (10.5, 104.0, 1), (10.5, 106.0, 0), (12.0, 5.0, 1), (12.0, 106.0, 1)]
    {
        let mut history = build_history(&[delivery_s]);
        history.deliveries[0].envelopes = [Digest(7)].into();
        history.inventories.push(Inventory { relay: 0, fragments: vec![(Digest(3), 0)] });
        let verdict = compute_verdict(&history, "day_length_s = 60", poll_s);
        assert_eq!((verdict.counts.undeleted_fragments, verdict.violations.late_deletion), (1, late_count));
    }
}

#[test]
fn excuses_a_fragment_only_if_a_rollback_undid_its_last_delivery_and_it_cannot_be_rebuilt() {
    let text = "day_length_s = 60\nevent = [{kind = 'rollback', device_range = [1, 2], start_s = 21, end_s = 30}]";
    for (delivery_times_s, indexes, late_count) in
        [(&[22.0][..], [0, 1, 1], 0), (&[22.0], [0, 1, 2], 3), (&[20.5], [0, 1, 1], 3), (&[22.0, 40.0], [0, 1, 1], 3)]
    {
        let mut history = build_history(delivery_times_s);
        let build_inventory = |(relay, index)| Inventory { relay, fragments: vec![(Digest(3), index)] };
        history.inventories.extend((0..).zip(indexes).map(build_inventory));
        assert_eq!(compute_verdict(&history, text, 20.0).violations.late_deletion, late_count);
    }
}

#[test]
fn a_part_that_a_rolled_back_recipient_cannot_complete_is_due_from_the_poll_that_closes_its_epoch() {
    let text = "day_length_s = 60\nevent = [{kind = 'rollback', device_range = [1, 2], start_s = 21, end_s = 30}]";
    for (delivery_s, other_index_count, poll_s, late_count) in [
        (22.0, 0, 20.0, 0),
        (22.0, 2, 20.0, 0),
        (22.0, 3, 20.0, 6),
        (20.5, 0, 20.0, 3),
        (22.0, 2, 101.0, 3),
        (22.0, 2, 106.0, 0),
    ] {
        let mut history = build_history(&[delivery_s]);
        let save = history.messages[0].save.as_mut().unwrap();
        save.envelopes = [3, 4].map(|id| SavedEnvelope { id: Digest(id), ..save.envelopes[0].clone() }).into();
        history.deliveries[0].envelopes = [Digest(3), Digest(4)].into();
        let mut fragments = Vec::from_iter((0..3).map(|index| (Digest(3), index)));
        fragments.extend((0..other_index_count).map(|index| (Digest(4), index)));
        history.inventories.push(Inventory { relay: 0, fragments });
        assert_eq!(compute_verdict(&history, text, poll_s).violations.late_deletion, late_count);
    }
}

#[test]
fn a_complete_poll_must_return_or_report_each_recoverable_message() {
    let count_violations = |delivery_s: f64, pending_count: u32, workload_text: &str| {
        let (start, end) = (Time::from_seconds(20.0), Time::from_seconds(21.0));
        let complete_polls = vec![CompletePoll { device: 1, start, end, pending_count }];
        let history = History { complete_polls, ..build_history(&[delivery_s]) };
        compute_verdict(&history, workload_text, 20.0).violations.false_complete
    };
    assert_eq!(
        [count_violations(20.5, 0, ""), count_violations(50.0, 1, ""), count_violations(50.0, 0, "")],
        [0, 0, 1]
    );
    let build_event = |kind| format!("[[event]]\nkind = '{kind}'\nstart_s = 15\nend_s = 40\nrelay_range = [0, 5]");
    assert_eq!(["crash", "wipe"].map(|kind| count_violations(50.0, 0, &build_event(kind))), [1, 0]);
}

#[test]
fn a_rollback_excuses_only_the_writes_of_its_interval() {
    let build_event =
        |start_s, range| format!("[[event]]\nkind = 'rollback'\nstart_s = {start_s}\nend_s = 30\n{range}");
    let count_duplicates = |start_s| {
        let event = build_event(start_s, "device_range = [1, 2]");
        compute_verdict(&build_history(&[22.0, 40.0, 50.0]), &event, 20.0).violations.duplicate_delivery
    };
    assert_eq!([21, 23].map(count_duplicates), [1, 2]);
    let count_losses = |start_s| {
        compute_verdict(&build_history(&[]), &build_event(start_s, "relay_range = [0, 3]"), 40.0).violations.lost
    };
    assert_eq!([9, 12].map(count_losses), [0, 1]);
}
