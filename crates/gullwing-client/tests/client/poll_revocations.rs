//! The update of the revocation log that precedes the opening of an envelope.

use gullwing_client::PollMode::Routine;
use gullwing_client::store::Transaction;
use gullwing_protocol::identity::RevocationId;
use tokio::time::sleep;

use crate::lost_devices::REVOCATION_DELAY;
use crate::moves::take_envelopes;
use crate::revocation_log::LogFault;
use crate::user::{create_conversation, create_recoverable_contacts};

#[tokio::test(start_paused = true)]
async fn a_poll_after_a_long_absence_looks_up_the_sender_before_it_opens_an_envelope() {
    let (network, alice, thief, code) = create_recoverable_contacts();
    alice.run_poll(Routine).await;
    alice.suspend();
    thief.recover_identity(&code, 3).await;
    take_envelopes(&network);
    // More entries follow the revocation than a device downloads.
    network.certify_revocations(&Vec::from_iter((0..5000_u128).map(|index| RevocationId(index.to_le_bytes()))));
    network.lock().nodes.chunk_length = 1000;
    network.lock().nodes.log.observers.clear();
    sleep(REVOCATION_DELAY).await;
    assert!(alice.run_poll(Routine).await.delivered.is_empty());
    assert!(network.lock().nodes.log.observers.is_empty(), "an empty poll made a lookup");

    thief.save_text("alice", "forged").await;
    let [delivery] = alice.run_poll(Routine).await.delivered.try_into().unwrap();
    assert_eq!(delivery.message.revoked_contact.as_deref(), Some("bob"));
}

#[tokio::test(start_paused = true)]
async fn guards_that_withhold_the_log_cannot_stop_a_delivery() {
    let (network, alice, bob) = create_conversation();
    network.certify_revocations(&[RevocationId([0; _])]);
    bob.run_poll(Routine).await;
    bob.suspend();
    alice.save_text("bob", "hello").await;
    // The entries do not fit a greeting.
    network.certify_revocations(&Vec::from_iter((1..100_u128).map(|index| RevocationId(index.to_le_bytes()))));
    let relays = network.genesis.directory.relays.iter();
    network.lock().nodes.log.faults = relays.map(|relay| (relay.index, LogFault::Silent)).collect();
    assert_eq!(bob.receive_texts(Routine).await, ["hello"]);
}

#[tokio::test(start_paused = true)]
async fn a_long_log_gives_no_name_to_a_revoked_generation_that_the_contact_has_never_seen() {
    let (network, alice, backup, code) = create_recoverable_contacts();
    network.certify_revocations(&Vec::from_iter((0..5000_u128).map(|index| RevocationId(index.to_le_bytes()))));
    network.lock().nodes.chunk_length = 1000;
    alice.run_poll(Routine).await;
    backup.recover_identity(&code, 3).await;
    let thief = backup.recover_identity(&code, 4).await;
    let bob = backup.recover_identity(&code, 5).await;
    take_envelopes(&network);
    sleep(REVOCATION_DELAY).await;
    for (device, revoked_contact) in [(&thief, Some("bob")), (&bob, None)] {
        device.save_text("alice", "hello").await;
        let [delivery] = alice.run_poll(Routine).await.delivered.try_into().unwrap();
        assert_eq!(delivery.message.revoked_contact.as_deref(), revoked_contact);
    }

    alice.remove_contact("bob").unwrap();
    let list_ids = |transaction: &mut dyn Transaction| transaction.list_records("watched_revocations", usize::MAX);
    assert_eq!(alice.store.read(list_ids).unwrap().len(), 1, "expected only her own id");
}
