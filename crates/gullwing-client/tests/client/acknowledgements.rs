//! Polls whose acknowledgements get no response.

use std::time::Duration;

use gullwing_client::PollMode::{Full, Immediate, Routine};
use tokio::time::{sleep, timeout};

use crate::network::{DAY, HOUR};
use crate::possible_holders::{get_placement, move_fragments};
use crate::receive::assert_acknowledged;
use crate::storage::StorageFault;
use crate::user::create_conversation;

#[tokio::test(start_paused = true)]
async fn a_poll_is_incomplete_while_the_holders_can_rebuild_a_delivered_message() {
    for mode in [Full, Immediate] {
        let (network, alice, bob) = create_conversation();
        network.set_storage_fault(&alice.save_text("bob", "hello").await, StorageFault::DropsAcknowledgements);
        let report = bob.run_poll(mode).await;
        assert_eq!((report.delivered.len(), report.is_complete), (1, false), "{mode:?}");
        network.lock().nodes.storage.faults.clear();
        network.publish_directory(&[]);
        assert!(bob.run_poll(mode).await.is_complete);
        assert_acknowledged(&network, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn polls_that_only_repeat_acknowledgements_do_not_block_the_next_poll() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "first").await;
    network.set_storage_fault(&holders[..3], StorageFault::DropsAcknowledgements);
    let poll_after = async |delay_s| {
        sleep(Duration::from_secs(delay_s)).await;
        bob.run_poll(Routine).await
    };
    let receive_second_text = async {
        sleep(Duration::from_secs(8)).await;
        alice.save_text("bob", "second").await;
        timeout(Duration::from_secs(5), bob.run_poll(Full)).await.ok();
        assert_eq!(bob.list_received_texts(), ["first", "second"]);
    };
    tokio::join!(poll_after(0), poll_after(4), receive_second_text);
}

#[tokio::test(start_paused = true)]
async fn erases_the_repaired_fragments_of_holders_that_left_before_their_acknowledgements() {
    for mode in [Routine, Full] {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        sleep(DAY).await;
        network.publish_directory(&[]);
        network.set_storage_fault(&holders, StorageFault::DropsAcknowledgements);
        assert_eq!(bob.receive_texts(Full).await, ["hello"]);
        sleep(HOUR).await;
        network.set_silent_relays(&holders);
        let directory = network.publish_directory(&holders);
        move_fragments(&network, &holders, &get_placement(&network, &bob).preference_list);
        bob.import_directory(&directory.encode_file()).unwrap();
        bob.run_poll(mode).await;
        assert_eq!(network.lock().nodes.count_fragments(), 0, "{mode:?}");
        sleep(HOUR).await;
        network.lock().nodes.storage.acknowledgement_count = 0;
        bob.run_poll(mode).await;
        assert_eq!(network.lock().nodes.storage.acknowledgement_count, 0, "{mode:?}");
    }
}
