//! What silent and lying holders cost a fetch.

use std::time::Duration;

use gullwing_client::Event;
use gullwing_client::PollMode::Routine;
use tokio::time::{sleep, timeout};

use crate::network::DAY;
use crate::possible_holders::get_placement;
use crate::user::create_conversation;

#[tokio::test(start_paused = true)]
async fn silent_members_of_an_old_epoch_do_not_delay_the_events_of_a_follower() {
    let (network, alice, bob) = create_conversation();
    sleep(DAY).await;
    bob.import_directory(&network.publish_directory(&[]).encode_file()).unwrap();
    alice.save_text("bob", "hello").await;
    network.set_silent_relays(&get_placement(&network, &bob).preference_list[..5]);
    let events = bob.record_events();
    let mut follower = std::pin::pin!(bob.follow());
    timeout(Duration::from_secs(2), &mut follower).await.unwrap_err();
    assert!(events.try_iter().any(|event| matches!(event, Event::Delivered(_))));
}

#[tokio::test(start_paused = true)]
async fn holders_whose_requests_failed_before_any_response_are_asked_again() {
    let mut answered_count = 0;
    for outage_duration in (8..24).map(|index| Duration::from_millis(500) * index) {
        let (network, alice, bob) = create_conversation();
        alice.save_text("bob", "hello").await;
        network.lock().faults.dropping_guards =
            network.genesis.directory.relays.iter().map(|relay| relay.index).collect();
        let end_outage = async {
            sleep(outage_duration).await;
            network.lock().faults.dropping_guards.clear();
        };
        let (report, ()) = tokio::join!(bob.run_poll(Routine), end_outage);
        assert_eq!(report.delivered.len(), report.answer_count.min(1), "outage_duration={outage_duration:?}");
        answered_count += report.answer_count.min(1);
    }
    assert!(answered_count > 0);
}
