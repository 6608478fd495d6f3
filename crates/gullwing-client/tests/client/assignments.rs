//! The assignment of relays to the addresses of a catch-up, on networks of several sizes.

use std::time::Duration;

use gullwing_client::Event;
use gullwing_client::PollMode::{self, Full, Immediate, Routine};
use itertools::Itertools as _;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::network::TestNetwork;
use crate::receive::save_daily_texts;
use crate::user::User;

/// Returns `user_count` users on `relay_count` relays, each with a message from each of the last `day_count` days.
async fn create_absent_users(relay_count: u16, user_count: u64, day_count: usize) -> (TestNetwork, Vec<User>) {
    let list_length = if relay_count > 60 { 14 } else { (relay_count / 3).min(10) as u8 };
    let network =
        TestNetwork::with_relay_count(relay_count, |parameters| parameters.preference_list_length = list_length);
    let users = (0..user_count).map(|seed| User::new(&network, seed)).collect_vec();
    let send_texts = async |(seed, user): (u64, &User)| {
        let sender = User::new(&network, seed);
        sender.add_contact("bob", &user.get_link(None).unwrap()).unwrap();
        save_daily_texts(&sender, day_count).await
    };
    futures::future::join_all((user_count..).zip(&users).map(send_texts)).await;
    network.publish_directory(&[]);
    (network, users)
}

/// Asserts that each of `envelope_count` envelopes is paid for and erased, except at fewer than k holders that were not
/// asked. The scripted relays pass no tombstone on to those.
pub fn assert_acknowledged_by_asked_holders(network: &TestNetwork, envelope_count: usize) {
    let nodes = &network.lock().nodes;
    assert_eq!(nodes.count_fragments() + nodes.storage.receipts.len(), 5 * envelope_count);
    let counts = nodes.fragments.values().flatten().counts_by(|fragment| fragment.manifest.public.token.compute_id());
    assert!(counts.values().all(|&count| count < 3), "an envelope can still be rebuilt");
}

async fn check_catch_ups_without_a_wait(mode: PollMode) {
    let (network, users) = create_absent_users(3_000, 40, 7).await;
    for (seed, user) in users.iter().enumerate() {
        let start = Instant::now();
        network.lock().nodes.storage.fetched_epochs.clear();
        let report = user.run_poll(mode).await;
        assert!(report.retry_deadline.is_none() && report.delivered.len() == 7, "seed={seed}: {report:?}");
        assert!(start.elapsed() < Duration::from_secs(5), "seed={seed}");
        let has_one_epoch = network.lock().nodes.storage.fetched_epochs.values().all(|epochs| epochs.len() == 1);
        assert!(has_one_epoch, "seed={seed}: one relay was asked for the addresses of two epochs");
    }
    assert_acknowledged_by_asked_holders(&network, 7 * users.len());
    let unpaid_count = network.lock().nodes.count_fragments();
    println!("{mode:?}: unpaid_count={unpaid_count}");
    assert!(unpaid_count < 5 * 7 * users.len() / 50, "unpaid_count={unpaid_count}");
}

#[tokio::test(start_paused = true)]
async fn an_immediate_poll_shows_each_relay_of_a_large_network_one_address() {
    check_catch_ups_without_a_wait(Immediate).await;
}

#[tokio::test(start_paused = true)]
async fn a_rare_routine_poll_shows_each_relay_of_a_large_network_one_address() {
    check_catch_ups_without_a_wait(Routine).await;
}

/// Returns how many messages 20 users have when their full polls start to wait, and how many of them wait for messages.
async fn count_deliveries_before_the_wait(relay_count: u16, day_count: usize) -> (usize, usize) {
    let (mut delivered_count, mut waiting_count) = (0, 0);
    for user in create_absent_users(relay_count, 20, day_count).await.1 {
        let (sender, mut waits) = mpsc::unbounded_channel();
        user.set_event_handler(move |event| {
            if let Event::Waiting(wait) = event {
                sender.send(wait).ok();
            }
        });
        tokio::select! {
            Some(wait) = waits.recv() => waiting_count += usize::from(wait.may_deliver_messages),
            _ = user.run_poll(Full) => {}
        }
        delivered_count += user.list_received_texts().len();
    }
    (delivered_count, waiting_count)
}

/// Without a matching, the first address of each phase takes five of its eight relays, and 20 messages arrive.
#[tokio::test(start_paused = true)]
async fn two_addresses_of_one_phase_share_its_relays_so_that_both_deliver_before_the_wait() {
    let (delivered_count, _) = count_deliveries_before_the_wait(24, 3).await;
    assert!(delivered_count > 30, "delivered_count={delivered_count}");
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement"]
async fn measure_deliveries_before_the_wait() {
    for (relay_count, day_count) in itertools::iproduct!([24, 60, 150, 300, 900], [3, 4, 7]) {
        let (delivered_count, waiting_count) = count_deliveries_before_the_wait(relay_count, day_count).await;
        println!(
            "{relay_count} relays, {day_count} days: {delivered_count} of {} delivered, {waiting_count} of 20 wait",
            20 * day_count
        );
    }
}
