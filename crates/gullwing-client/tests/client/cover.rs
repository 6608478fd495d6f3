//! Cover envelopes.

use gullwing_client::PollMode::Routine;
use tokio::time::sleep;

use crate::network::{HOUR, TestNetwork};
use crate::user::{User, create_conversation};

fn take_cover_count(network: &TestNetwork) -> usize {
    std::mem::take(&mut network.lock().nodes.storage.cover_acknowledgement_count) / 5
}

#[tokio::test(start_paused = true)]
async fn fetches_each_cover_envelope_once_across_restarts_and_reports_none() {
    let (network, _, bob) = create_conversation();
    network.lock().nodes.storage.serves_cover = true;
    for poll_index in 0..96 {
        sleep(HOUR / 4).await;
        let user = User::open(&network, bob.store.clone(), poll_index);
        let report = user.run_poll(Routine).await;
        assert!(report.is_complete && report.delivered.is_empty() && report.pending.is_empty(), "{report:?}");
    }
    let cover_count = take_cover_count(&network);
    assert!((20..60).contains(&cover_count), "cover_count={cover_count}");
    assert_eq!(bob.count_discarded_envelopes().unwrap(), 0);
}

#[tokio::test(start_paused = true)]
async fn real_envelopes_replace_cover_envelopes() {
    for message_count in [0, 3] {
        let (network, alice, bob) = create_conversation();
        network.lock().nodes.storage.serves_cover = true;
        for _ in 0..message_count {
            alice.save_text("bob", "hello").await;
        }
        sleep(11 * HOUR).await;
        assert_eq!(bob.receive_texts(Routine).await.len(), message_count);
        assert_eq!(take_cover_count(&network) + message_count, 8);
    }
}
