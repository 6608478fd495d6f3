//! A lost phone's message that waits together with the earlier notice of its owner's move.

use gullwing_client::DeliveryState::Confirmed;
use gullwing_client::Event;
use gullwing_client::PollMode::{Full, Immediate, Routine};
use tokio::time::{sleep, timeout};

use crate::delivery::list_delivery_states;
use crate::moves::{find_sender, get_contact, retire_mailbox, take_envelopes};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_mutual_contacts};

/// Returns Alice, for whom the notice of Bob's move waits. His lost phone has fetched her message, and replied in the
/// next epoch. The notice needs one more round trip than the reply.
async fn save_notice_and_later_reply() -> (TestNetwork, User) {
    let (network, alice, thief) = create_mutual_contacts();
    let bob = thief.copy_identity(3);
    retire_mailbox(&bob, "default", "new").await;
    let mut notice = take_envelopes(&network).remove(0);
    alice.save_text("bob", "urgent").await;
    thief.run_poll(Full).await;
    sleep(DAY).await;
    network.publish_directory(&[]);
    thief.save_text("alice", "forged").await;
    // A corrupt fragment makes the client fetch the notice again in the full form.
    notice.values_mut().flatten().filter(|fragment| fragment.index == 0).for_each(|fragment| fragment.data[0] ^= 1);
    for (relay, fragments) in notice {
        network.lock().nodes.fragments.entry(relay).or_default().extend(fragments);
    }
    alice.suspend();
    (network, alice)
}

#[tokio::test(start_paused = true)]
async fn a_notice_is_opened_before_the_envelopes_of_later_epochs() {
    for mode in [Some(Routine), Some(Full), Some(Immediate), None] {
        let (_network, alice) = save_notice_and_later_reply().await;
        let events = alice.record_events();
        match mode {
            Some(mode) => drop(alice.run_poll(mode).await),
            None => drop(timeout(TIMEOUT, alice.follow()).await),
        }
        let get_sender =
            |event| if let Event::Delivered(delivery) = event { Some(delivery.message.contact) } else { None };
        let senders = Vec::from_iter(events.try_iter().filter_map(get_sender));
        assert!(matches!(&senders[..], [sender] if sender.starts_with("stranger-")), "{mode:?}: {senders:?}");
        assert_ne!(list_delivery_states(&alice), [Confirmed], "{mode:?}");
    }
}

/// Polls while the relays of [`FIRST_EPOCH`] are silent, and then with all relays.
async fn poll_newer_epoch_first(network: &TestNetwork, user: &User) {
    let relays = network.genesis.directory.relays.iter().filter(|relay| relay.class.phase == FIRST_EPOCH.phase());
    network.set_silent_relays(&Vec::from_iter(relays.map(|relay| relay.index)));
    assert_eq!(user.run_poll(Full).await.delivered.len(), 1);
    network.set_silent_relays(&[]);
    sleep(HOUR / 4).await;
    assert!(user.run_poll(Full).await.is_complete);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the lost phone confirmed a message")]
async fn a_lost_phone_confirms_nothing_if_a_later_poll_fetches_the_earlier_notice() {
    let (network, alice) = save_notice_and_later_reply().await;
    poll_newer_epoch_first(&network, &alice).await;
    assert!(find_sender(&alice, "forged").unwrap().starts_with("stranger-"));
    assert_ne!(list_delivery_states(&alice), [Confirmed], "the lost phone confirmed a message");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a later message of the lost phone prevented the move")]
async fn a_later_message_to_another_mailbox_does_not_prevent_a_move() {
    let (network, alice, thief) = create_mutual_contacts();
    let bob = thief.copy_identity(3);
    alice.create_mailbox("second").unwrap();
    alice.move_contact("bob", "second").unwrap();
    alice.mint_tokens(1);
    alice.retry_outbox(TIMEOUT).await.unwrap();
    thief.run_poll(Full).await;
    let link = retire_mailbox(&bob, "default", "new").await;
    sleep(DAY).await;
    network.publish_directory(&[]);
    thief.save_text("alice", "forged").await;
    poll_newer_epoch_first(&network, &alice).await;
    assert!(get_contact(&alice, "bob").link == link, "a later message of the lost phone prevented the move");
}
