//! A tip line beside a private mailbox.

use std::time::Duration;

use gullwing_client::PollMode::{Full, Routine};
use gullwing_client::{ClientError, Event};
use tokio::time::{Instant, sleep, timeout};

use crate::network::{HOUR, TestNetwork};
use crate::user::{TIMEOUT, User};

const SEED_COUNT: u64 = 12;

/// Returns a reporter, and a source that knows both its mailboxes.
fn create_users(network: &TestNetwork, seed: u64) -> (User, User) {
    let (reporter, source) = (User::new(network, seed), User::new(network, 100));
    reporter.create_mailbox("tips").unwrap();
    source.add_contact("tips", &reporter.publish_mailbox("tips").unwrap()).unwrap();
    source.add_contact("reporter", &reporter.get_link(None).unwrap()).unwrap();
    (reporter, source)
}

#[tokio::test(start_paused = true)]
async fn a_poll_of_one_mailbox_does_not_wait_and_leaves_the_others_alone() {
    for seed in 0..SEED_COUNT {
        let network = TestNetwork::new();
        let (reporter, source) = create_users(&network, seed);
        source.save_text("tips", "tip").await;
        source.save_text("reporter", "private").await;
        let start_time = Instant::now();
        let report = reporter.poll_mailbox("tips", Full, TIMEOUT).await.unwrap();
        assert!(report.is_complete && start_time.elapsed() < Duration::from_secs(5), "seed={seed}");
        assert_eq!(reporter.list_received_texts(), ["tip"]);
        assert_eq!(reporter.get_status().unwrap().last_complete_poll, None);
        assert!(matches!(reporter.poll_mailbox("other", Full, TIMEOUT).await, Err(ClientError::UnknownMailbox(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_of_one_mailbox_does_not_serve_a_concurrent_poll_of_all() {
    let network = TestNetwork::new();
    let (reporter, source) = create_users(&network, 1);
    reporter.poll_mailbox("tips", Full, TIMEOUT).await.unwrap();
    source.save_text("reporter", "private").await;
    let poll_tips = || reporter.poll_mailbox("tips", Full, TIMEOUT);
    let (.., report) = tokio::join!(poll_tips(), poll_tips(), reporter.run_poll(Full));
    assert_eq!(report.delivered.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_follower_delivers_each_tip_within_the_interval_of_its_mailbox() {
    for seed in 0..SEED_COUNT {
        let network = TestNetwork::new();
        let (reporter, source) = create_users(&network, seed);
        let events = reporter.record_events();
        let send_tips = async {
            for index in 0..4 {
                source.save_text("tips", "tip").await;
                sleep(Duration::from_secs(60)).await;
                let count = events.try_iter().filter(|event| matches!(event, Event::Delivered(_))).count();
                assert_eq!(count, 1, "seed={seed}, index={index}");
            }
        };
        // The first tip is waiting when the follower starts.
        let (_, ()) = tokio::join!(timeout(Duration::from_secs(300), reporter.follow()), send_tips);
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_of_all_mailboxes_delays_no_tip_of_a_follower() {
    for (seed, poll_delay_s) in (0..SEED_COUNT).zip([1, 30].into_iter().cycle()) {
        let network = TestNetwork::new();
        let (reporter, source) = create_users(&network, seed);
        let names = ["a", "b", "c", "d"];
        for name in names {
            reporter.create_mailbox(name).unwrap();
            source.add_contact(name, &reporter.publish_mailbox(name).unwrap()).unwrap();
        }
        // The follower starts after an earlier session, and its deferrals have ended.
        reporter.run_poll(Full).await;
        sleep(HOUR).await;
        let send_tips = async {
            sleep(Duration::from_secs(poll_delay_s)).await;
            reporter.run_poll(Routine).await;
            for name in names {
                source.save_text(name, name).await;
            }
            sleep(Duration::from_secs(60)).await;
            assert_eq!(reporter.list_received_texts().len(), names.len(), "seed={seed}");
        };
        tokio::select! {
            biased;
            result = reporter.follow() => panic!("the follower has ended: {result:?}"),
            () = send_tips => {}
        }
    }
}
