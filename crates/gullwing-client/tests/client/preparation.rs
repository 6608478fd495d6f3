//! The fetch of tomorrow's address ahead of the rollover.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::PollMode::Routine;
use tokio::time::{Instant, sleep};

use crate::network::{FIRST_EPOCH, TestNetwork};
use crate::user::{User, create_conversation};

/// Waits until `minute_count` minutes before the first rollover.
async fn wait_until_minute(network: &TestNetwork, minute_count: u64) {
    let time = network.genesis.parameters.calendar.get_start(FIRST_EPOCH + 1) - Duration::from_mins(minute_count);
    sleep(time.saturating_duration_since(network.get_time())).await;
    network.publish_directory(&[]);
}

/// Makes a routine poll, and returns how many relays it asked about tomorrow's address.
async fn count_prepared_relays(network: &TestNetwork, user: &User) -> usize {
    network.lock().nodes.storage.fetched_epochs.clear();
    assert!(user.run_poll(Routine).await.answer_count > 0);
    user.suspend();
    network.lock().nodes.storage.fetched_epochs.values().filter(|epochs| epochs.contains(&(FIRST_EPOCH + 1))).count()
}

#[tokio::test(start_paused = true)]
async fn a_suspended_phone_opens_no_channel_in_the_rollover() {
    let (network, _, bob) = create_conversation();
    for (minute_count, expected_count) in [(50, 0), (36, 0), (25, 3), (10, 0)] {
        wait_until_minute(&network, minute_count).await;
        assert_eq!(count_prepared_relays(&network, &bob).await, expected_count, "minute_count={minute_count}");
    }
    let take_channel_ids = || {
        let observations = std::mem::take(&mut network.lock().nodes.observations);
        BTreeSet::from_iter(observations.into_iter().flat_map(|observation| observation.channel_ids))
    };
    let old_ids = take_channel_ids();
    wait_until_minute(&network, 0).await;
    assert_eq!(count_prepared_relays(&network, &bob).await, 3);
    let ids = take_channel_ids();
    assert!(ids.len() == 4 && ids.is_subset(&old_ids), "{} channels", ids.len());
}

#[tokio::test(start_paused = true)]
async fn frequent_polls_prepare_once_at_a_time_that_does_not_depend_on_the_mailbox() {
    let mut all_minutes = BTreeSet::new();
    for seed in 10..22 {
        let (network, _, bob) = create_conversation();
        let (bob, mut minutes) = (User::open(&network, bob.store.clone(), seed), Vec::new());
        for minute_count in (3..=60).rev() {
            wait_until_minute(&network, minute_count).await;
            minutes.extend((count_prepared_relays(&network, &bob).await > 0).then_some(minute_count));
        }
        assert!(matches!(minutes[..], [3..=35]), "seed={seed}, minutes={minutes:?}");
        all_minutes.extend(minutes);
    }
    assert!(all_minutes.len() >= 5, "{all_minutes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_process_that_has_just_started_prepares_nothing() {
    let (network, _, bob) = create_conversation();
    wait_until_minute(&network, 20).await;
    assert_eq!(count_prepared_relays(&network, &User::open(&network, bob.store.clone(), 3)).await, 0);
}

#[tokio::test(start_paused = true)]
async fn each_poll_prepares_at_most_one_mailbox() {
    let (network, _, bob) = create_conversation();
    bob.create_mailbox("second").unwrap();
    for (minute_count, expected_count) in [(33, 3), (22, 3), (11, 0)] {
        wait_until_minute(&network, minute_count).await;
        assert_eq!(count_prepared_relays(&network, &bob).await, expected_count, "minute_count={minute_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_preparation_neither_fails_nor_repeats_the_poll() {
    let (network, alice, bob) = create_conversation();
    wait_until_minute(&network, 20).await;
    alice.save_text("bob", "text").await;
    let relays = network.genesis.directory.relays.iter().filter(|relay| relay.class.phase == (FIRST_EPOCH + 1).phase());
    network.set_silent_relays(&Vec::from_iter(relays.map(|relay| relay.index)));
    let start_time = Instant::now();
    let report = bob.run_poll(Routine).await;
    assert_eq!((report.delivered.len(), report.retry_deadline), (1, None));
    assert!(start_time.elapsed() < Duration::from_secs(4), "elapsed={:?}", start_time.elapsed());
    assert!(bob.draw_poll_delay(Duration::from_hours(24_000)) > Duration::from_hours(1));
}
