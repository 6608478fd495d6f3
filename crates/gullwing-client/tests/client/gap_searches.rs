//! Full polls of several mailboxes that each have a gap in a sender's numbers.

use std::time::Duration;

use gullwing_client::PollMode::Full;
use itertools::iproduct;
use tokio::time::{Instant, sleep};

use crate::network::{DAY, HOUR, TestNetwork};
use crate::user::User;

const MAILBOX_NAMES: [&str; 3] = ["first", "second", "third"];

/// Loses one message to each mailbox, and saves its successor.
async fn create_gaps(network: &TestNetwork, sender: &User) {
    for name in MAILBOX_NAMES {
        let fragments = network.lock().nodes.fragments.clone();
        sender.save_text(name, "lost").await;
        network.lock().nodes.fragments = fragments;
        sender.save_text(name, name).await;
    }
    sender.suspend();
}

#[tokio::test(start_paused = true)]
async fn a_full_poll_of_three_mailboxes_with_gaps_is_complete_within_the_longest_wait() {
    // The network starts at noon, so two of the offsets are within the grace on either side of a rollover.
    let offsets = [Duration::ZERO, HOUR * 23 / 2, HOUR * 25 / 2];
    let mut failures = Vec::new();
    for (seed, day_count, offset) in iproduct!(2..8, [0, 1, 3], offsets) {
        let network = TestNetwork::new();
        let (alice, bob) = (User::new(&network, 1), User::new(&network, seed));
        for name in MAILBOX_NAMES {
            alice.add_contact(name, &bob.create_mailbox(name).unwrap()).unwrap();
        }
        sleep(offset).await;
        for _ in 0..day_count {
            create_gaps(&network, &alice).await;
            sleep(DAY).await;
        }
        network.publish_directory(&[]);
        create_gaps(&network, &alice).await;
        let (start_time, expected_count) = (Instant::now(), MAILBOX_NAMES.len() * (day_count + 1));
        let report = bob.run_poll(Full).await;
        assert!(start_time.elapsed() < Duration::from_secs(605), "seed={seed}");
        assert_eq!(report.delivered.len(), expected_count, "seed={seed}, day_count={day_count}, offset={offset:?}");
        if !report.is_complete || report.missing.len() != expected_count {
            failures.push((seed, day_count, offset, report.is_complete, report.missing.len()));
        }
    }
    assert!(failures.is_empty(), "{} failures: {failures:?}", failures.len());
}
