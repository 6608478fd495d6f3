//! The update of the revocation log that precedes the opening of an envelope.

use std::time::Duration;

use gullwing_client::PollMode::{Full, Routine};
use gullwing_client::store::Transaction;
use gullwing_client::{RecoveryCode, RecoveryOptions};
use gullwing_protocol::identity::RevocationId;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::groups::{create_users, get_code, list_team_texts, poll_users, write_to_team};
use crate::lost_devices::REVOCATION_DELAY;
use crate::moves::{flush_outbox, take_envelopes};
use crate::network::TestNetwork;
use crate::revocation_log::LogFault;
use crate::user::{TIMEOUT, User, create_conversation, create_recoverable_contacts};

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
async fn no_envelope_is_opened_before_the_lookups_however_short_the_polls_are() {
    for (timeout_s, has_wrong_proofs) in [(1, false), (2, false), (5, false), (20, true)] {
        let (network, alice, thief, code) = create_recoverable_contacts();
        for seed in 10..70 {
            let contact = User::new(&network, seed);
            contact.set_first_recovery_code(&RecoveryCode::generate(&mut StdRng::seed_from_u64(seed))).unwrap();
            alice.add_contact(&format!("contact {seed}"), &contact.get_link(None).unwrap()).unwrap();
        }
        alice.run_poll(Routine).await;
        alice.suspend();
        thief.recover_identity(&code, 3).await;
        take_envelopes(&network);
        network.certify_revocations(&Vec::from_iter((0..5000_u128).map(|index| RevocationId(index.to_le_bytes()))));
        network.lock().nodes.chunk_length = 1000;
        sleep(REVOCATION_DELAY).await;
        thief.save_text("alice", "forged").await;
        if has_wrong_proofs {
            network.set_fault_everywhere(&LogFault::WrongProof);
            let report = alice.run_poll(Full).await;
            assert!(report.delivered.is_empty() && !report.is_complete, "{report:?}");
            network.lock().nodes.log.faults.clear();
        }
        for _ in 0..10 {
            alice.poll(Routine, Duration::from_secs(timeout_s)).await.ok();
        }
        let senders = alice.list_history(None).unwrap().into_iter().map(|message| message.revoked_contact);
        assert_eq!(Vec::from_iter(senders), [Some("bob".to_owned())], "timeout_s={timeout_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_proof_with_an_older_certificate_of_the_same_entries_is_accepted() {
    let (network, alice, _bob, _) = create_long_log().await;
    let replica = Box::new(network.lock().nodes.log.replica.clone());
    let carol = User::new(&network, 3);
    carol.set_first_recovery_code(&RecoveryCode::generate(&mut StdRng::seed_from_u64(3))).unwrap();
    sleep(REVOCATION_DELAY).await;
    network.publish_directory(&[]);
    let sender = User::new(&network, 4);
    sender.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    sender.save_text("alice", "stores the newer certificate").await;
    // A relay that restarts has saved only the first certificate of its entries.
    network.set_fault_everywhere(&LogFault::Stale(replica));
    sender.add_contact("carol", &carol.get_link(None).unwrap()).unwrap();
    sender.save_text("carol", "needs a lookup").await;
}

#[tokio::test(start_paused = true)]
async fn guards_that_withhold_the_log_cannot_stop_a_delivery_while_it_is_confirmed() {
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
async fn guards_that_withhold_certified_entries_delay_a_delivery_until_one_serves_them() {
    let (network, alice, bob) = create_conversation();
    network.certify_revocations(&[RevocationId([0; _])]);
    bob.run_poll(Routine).await;
    bob.suspend();
    alice.save_text("bob", "hello").await;
    // The entries do not fit a greeting.
    network.certify_revocations(&Vec::from_iter((1..100_u128).map(|index| RevocationId(index.to_le_bytes()))));
    network.set_fault_everywhere(&LogFault::Silent);
    sleep(REVOCATION_DELAY).await;
    let report = bob.run_poll(Routine).await;
    assert!(report.delivered.is_empty() && !report.is_complete, "{report:?}");
    network.lock().nodes.log.faults.clear();
    sleep(REVOCATION_DELAY).await;
    assert_eq!(bob.receive_texts(Routine).await, ["hello"]);
}

#[tokio::test(start_paused = true)]
async fn no_envelope_is_opened_during_the_download_of_a_segment() {
    for timeout_s in [5, 10, 20] {
        let (network, alice, thief, code) = create_recoverable_contacts();
        alice.run_poll(Routine).await;
        alice.suspend();
        thief.recover_identity(&code, 3).await;
        take_envelopes(&network);
        network.certify_revocations(&Vec::from_iter((0..4000_u128).map(|index| RevocationId(index.to_le_bytes()))));
        network.lock().nodes.chunk_length = 1000;
        sleep(REVOCATION_DELAY).await;
        thief.save_text("alice", "forged").await;
        network.lock().faults.byte_duration = Duration::from_micros(500);
        for _ in 0..20 {
            alice.poll(Routine, Duration::from_secs(timeout_s)).await.ok();
        }
        let senders = alice.list_history(None).unwrap().into_iter().map(|message| message.revoked_contact);
        assert_eq!(Vec::from_iter(senders), [Some("bob".to_owned())], "timeout_s={timeout_s}");
    }
}

/// The seed decides whether the member list precedes the texts in the listing.
#[tokio::test(start_paused = true)]
async fn a_long_log_admits_no_revoked_device_of_an_unnamed_member() {
    for (seed, has_member_list) in (0..8).map(|seed| (seed, seed % 4 == 0)) {
        let network = TestNetwork::new();
        network.certify_revocations(&Vec::from_iter((0..5000_u128).map(|index| RevocationId(index.to_le_bytes()))));
        network.lock().nodes.chunk_length = 1000;
        let [gusta, bob, carol, dave] = create_users(&network);
        gusta.create_group("team", &["bob", "carol", "dave"], TIMEOUT).await.unwrap();
        for user in [&dave, &bob, &carol] {
            user.run_poll(Full).await;
            user.accept_group("team", TIMEOUT).await.unwrap();
        }
        poll_users(&[&gusta, &bob, &carol]).await;
        if has_member_list {
            dave.run_poll(Full).await;
        }
        dave.suspend();
        let thief = carol.copy_identity(10 + seed);
        // The thief writes first, so that Dave's envelopes are the same as if it ignored the log.
        write_to_team(&thief, "forged").await;
        write_to_team(&bob, "authentic").await;
        let id = carol.get_link(None).unwrap().certificate().revocation_id();
        assert_eq!(id, get_code(2).derive_default_recovery_key().compute_revocation_id(1));
        network.certify_revocations(&[id]);
        sleep(REVOCATION_DELAY).await;
        dave.run_poll(Full).await;
        assert_eq!(list_team_texts(&dave), ["authentic"], "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_missing_proof_delays_only_the_messages_of_its_contact() {
    let (network, alice, bob, _) = create_long_log().await;
    let carol = User::new(&network, 3);
    carol.set_first_recovery_code(&get_code(3)).unwrap();
    carol.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    carol.save_text("alice", "from carol").await;
    bob.save_text("alice", "from bob").await;
    alice.add_contact("carol", &carol.get_link(None).unwrap()).unwrap();
    network.set_fault_everywhere(&LogFault::WrongProof);
    assert_eq!(alice.receive_texts(Routine).await, ["from bob"]);
    // The address of the deferred envelope must stay open after its epoch.
    for _ in 0..3 {
        let report = alice.run_poll(Full).await;
        assert!(report.delivered.is_empty() && !report.is_complete, "{report:?}");
        sleep(network.genesis.parameters.calendar.epoch_duration()).await;
        network.publish_directory(&[]);
    }
    network.lock().nodes.log.faults.clear();
    assert_eq!(alice.receive_texts(Routine).await, ["from carol"]);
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

/// Returns the contacts of [`create_recoverable_contacts`] on a log that no client stores whole. Alice has Bob's status.
async fn create_long_log() -> (TestNetwork, User, User, RecoveryCode) {
    let (network, alice, bob, code) = create_recoverable_contacts();
    network.certify_revocations(&Vec::from_iter((0..5000_u128).map(|index| RevocationId(index.to_le_bytes()))));
    network.lock().nodes.chunk_length = 1000;
    alice.save_text("bob", "looks up the contact").await;
    (network, alice, bob, code)
}

#[tokio::test(start_paused = true)]
async fn no_recovery_of_a_contact_causes_a_lookup() {
    for seed in 0..8 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (network, alice, backup, code) = create_long_log().await;
        let mut devices = vec![backup.copy_identity(10)];
        for index in 0..4 {
            for count in 0..rng.random_range(1..=2) {
                devices.push(backup.recover_identity(&code, 20 + 2 * index + count).await);
            }
            if rng.random() {
                take_envelopes(&network);
            }
            sleep(REVOCATION_DELAY).await;
            let (owner, thieves) = devices.split_last().unwrap();
            for (device, revoked_contact) in [(thieves.last().unwrap(), Some("bob")), (owner, None)] {
                device.save_text("alice", "hello").await;
                network.lock().nodes.log.observers.clear();
                let [delivery] = alice.run_poll(Routine).await.delivered.try_into().unwrap();
                assert_eq!(delivery.message.revoked_contact.as_deref(), revoked_contact, "seed={seed}");
                assert!(network.lock().nodes.log.observers.is_empty(), "a lookup followed the entry: seed={seed}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_announcement_that_precedes_its_revocation_causes_no_lookup() {
    let (network, alice, backup, code) = create_long_log().await;
    network.lock().nodes.log.is_ledger_stopped = true;
    let bob = backup.restore_identity(3);
    bob.mint_tokens(2);
    assert!(!bob.recover(&code, &RecoveryOptions::default(), TIMEOUT).await.unwrap().is_certified);
    flush_outbox(&bob).await;
    network.lock().nodes.log.observers.clear();
    alice.run_poll(Routine).await;
    alice.save_text("bob", "reply").await;
    assert!(network.lock().nodes.log.observers.is_empty());
}

/// The first recovery is never certified. Contacts rely on the order when they take a generation for unrevoked.
#[tokio::test(start_paused = true)]
async fn the_generations_of_an_identity_are_revoked_in_ascending_order() {
    let (network, _alice, phone, code) = create_recoverable_contacts();
    let first_link = phone.create_mailbox("work").unwrap();
    network.certify_revocations(&[]);
    network.lock().nodes.log.is_ledger_stopped = true;
    let second_phone = phone.restore_identity(3);
    second_phone.mint_tokens(4);
    assert!(!second_phone.recover(&code, &RecoveryOptions::default(), TIMEOUT).await.unwrap().is_certified);
    let second_link = second_phone.get_link(Some("work")).unwrap();
    let [first_id, second_id] = [first_link, second_link].map(|link| link.certificate().revocation_id());

    let (bob, options) = (User::new(&network, 4), RecoveryOptions { links: vec![second_link], ..Default::default() });
    network.lock().nodes.log.observers.clear();
    bob.mint_tokens(4);
    assert!(!bob.recover(&code, &options, TIMEOUT).await.unwrap().is_certified);
    let is_submitted = |id| network.lock().nodes.log.observers.contains_key(&id);
    assert_eq!([first_id, second_id].map(is_submitted), [true, false]);
    network.lock().nodes.log.is_ledger_stopped = false;
    bob.run_recovery(&code, &options).await;
    assert!(is_submitted(second_id));
}

#[tokio::test(start_paused = true)]
async fn a_text_that_precedes_its_invitation_is_shown_only_after_the_lookup_of_its_sender() {
    let network = TestNetwork::new();
    network.certify_revocations(&Vec::from_iter((0..5000_u128).map(|index| RevocationId(index.to_le_bytes()))));
    network.lock().nodes.chunk_length = 1000;
    let [gusta, bob, carol, lost_device] = create_users(&network);
    let backup = lost_device.copy_identity(20);
    gusta.create_group("team", &["bob", "carol", "dave"], TIMEOUT).await.unwrap();
    for user in [&lost_device, &bob, &carol] {
        user.run_poll(Full).await;
        user.accept_group("team", TIMEOUT).await.unwrap();
    }
    poll_users(&[&gusta, &bob, &carol, &lost_device]).await;
    write_to_team(&carol.copy_identity(21), "forged").await;
    write_to_team(&bob, "authentic").await;
    network.certify_revocations(&[carol.get_link(None).unwrap().certificate().revocation_id()]);
    sleep(REVOCATION_DELAY).await;
    let dave = crate::consent::restore_backup(&backup, 22);
    let events = dave.record_events();
    for _ in 0..6 {
        poll_users(&[&dave, &gusta]).await;
        dave.accept_group("team", TIMEOUT).await.ok();
        sleep(Duration::from_mins(15)).await;
    }
    let unflagged_texts = events.try_iter().filter_map(|event| match event {
        gullwing_client::Event::Delivered(delivery) if !delivery.message.may_be_forged => Some(delivery.message.body),
        _ => None,
    });
    assert_eq!(Vec::from_iter(unflagged_texts.filter(|text| !text.is_empty())), [b"authentic"]);
}
