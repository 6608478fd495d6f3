use std::collections::BTreeSet;

use super::*;
use crate::random::{Stream, derive_rng};
use crate::time::Time;

fn list_messages(text: &str) -> Vec<ScheduledMessage> {
    let workload = Workload::parse_partial(text).unwrap();
    MessageSchedule::new(&workload, &Timeline::new(&workload)).collect()
}

/// Asserts that a Poisson or binomial count is within four standard deviations of `expected`.
#[track_caller]
fn assert_count<T>(items: impl IntoIterator<Item = T>, expected: f64) {
    let count = items.into_iter().count() as f64;
    assert!((count - expected).abs() <= 4.0 * expected.sqrt(), "count is {count}, expected about {expected}");
}

#[test]
fn depends_on_the_seed_only() {
    assert_eq!(list_messages("seed = 7"), list_messages("seed = 7"));
    assert_ne!(list_messages("seed = 7"), list_messages("seed = 8"));
    assert_ne!(build_payload(7, 0, 16), build_payload(7, 1, 16));
}

#[test]
fn multiplies_overlapping_rates() {
    let messages = list_messages(
        "event = [{kind = 'rate', start_s = 20, end_s = 60, value = 2}, {kind = 'rate', start_s = 40, value = 3},
                  {kind = 'rate', start_s = 60, end_s = 80, value = 0}]",
    );
    for (period, factor) in [1.0, 2.0, 6.0, 0.0, 3.0, 0.0].into_iter().enumerate() {
        assert_count(messages.iter().filter(|message| message.time.0 / 20_000_000 == period as u64), 2000.0 * factor);
    }
}

#[test]
fn follows_the_size_histogram() {
    let messages = list_messages("message_size_bytes = [[0.2, 2], [0.8, 4]]");
    for (length, expected) in [(0, 0.0), (1, 1000.0), (2, 1000.0), (3, 4000.0), (4, 4000.0), (5, 0.0)] {
        assert_count(messages.iter().filter(|message| message.length == length), expected);
    }
}

#[test]
fn draws_devices_by_zipf_weight() {
    let rng = &mut derive_rng(1, Stream::Ranking, 0);
    let ranking = Ranking::new(3, 1.0, rng);
    let mut counts = [0; 3];
    (0..11_000).for_each(|_| counts[ranking.draw_device(rng) as usize] += 1);
    counts.sort();
    counts.into_iter().zip([2000.0, 3000.0, 6000.0]).for_each(|(count, expected)| assert_count(0..count, expected));
}

#[test]
fn draws_distinct_contacts_under_a_steep_exponent() {
    let ranking = Ranking::new(50, 30.0, &mut derive_rng(1, Stream::Ranking, 0));
    let contacts: BTreeSet<u32> = ranking.draw_contacts(0, derive_rng(1, Stream::Contacts, 0)).collect();
    assert_eq!(contacts, (1..50).collect());
}

#[test]
fn starts_conversations_with_contacts_only() {
    let messages = list_messages("conversation_mean_messages = 1\ncontact_count = 2");
    let pairs: BTreeSet<_> = messages.iter().map(|message| (message.sender, message.recipient)).collect();
    assert_eq!(pairs.len(), 200);
    assert!(pairs.iter().all(|(sender, recipient)| sender != recipient));
}

#[test]
fn reverses_half_of_the_follow_ups() {
    let messages = list_messages("device_count = 100000\nconversation_gap_s = 0");
    let pairs = messages.iter().zip(&messages[1..]);
    assert_count(pairs.clone().filter(|(first, second)| first.sender == second.sender), 3750.0);
    assert_count(pairs.filter(|(first, second)| first.sender == second.recipient), 3750.0);
}

#[test]
fn directs_new_conversations_to_hot_recipients() {
    let messages = list_messages(
        "device_count = 100000\nconversation_mean_messages = 1
         event = [{kind = 'hot_recipient', end_s = 50, device_range = [5, 7], value = 0.4}]",
    );
    assert_count(messages.iter().filter(|message| message.recipient == 6), 1000.0);
}

#[test]
fn sends_from_eligible_devices_only() {
    let messages = list_messages(
        "event = [{kind = 'offline', start_s = 20, end_s = 40, device_range = [0, 100]},
                  {kind = 'offline', start_s = 55, device_range = [1, 100]}]",
    );
    assert!(!messages.iter().any(|message| (15.0..40.0).contains(&message.time.as_seconds())));
    let late_messages = messages.iter().filter(|message| message.time.as_seconds() > 50.0);
    assert!(late_messages.clone().all(|message| message.sender == 0));
    assert_count(late_messages, 5000.0);
}

#[test]
fn schedules_periodic_and_extra_polls() {
    let workload = Workload::parse_partial(
        "poll_interval_s = [[1, 10]]\nfirst_rollover_s = 60\nrollover_window_s = 10
         event = [{kind = 'offline', start_s = 20, end_s = 40, device_range = [0, 1]}]",
    )
    .unwrap();
    let polls = draw_polls(&workload, &Timeline::new(&workload), 0).polls;
    let count_polls = |period| polls.iter().filter(|poll| poll.time.0 / 10_000_000 == period).count();
    assert_eq!((0..13).map(count_polls).collect::<Vec<_>>(), [1, 1, 0, 0, 2, 1, 2, 1, 1, 1, 3, 3, 0]);
    assert!(polls.iter().all(|poll| poll.kind == PollKind::Routine || poll.time >= Time::from_seconds(100.0)));
}

#[test]
fn only_a_suspended_app_polls_by_the_fast_calendar() {
    for (interval_s, expected_count) in [(900, 4), (50, 2)] {
        let event = "event = [{kind = 'fast_forward', end_s = 100, value = 0.972_222_222}]";
        let workload = Workload::parse_partial(&format!("poll_interval_s = [[1, {interval_s}]]\n{event}")).unwrap();
        let polls = draw_polls(&workload, &Timeline::new(&workload), 0).polls;
        assert_eq!(polls.iter().filter(|poll| poll.time < workload.get_load_end()).count(), expected_count);
    }
}
