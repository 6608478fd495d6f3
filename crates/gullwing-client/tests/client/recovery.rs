//! The owner's side of a recovery.

use std::time::Duration;

use gullwing_client::PollMode::Full;
use gullwing_client::{ClientError, RecoveryCode, RecoveryOptions, Retirement};
use itertools::iproduct;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::time::{sleep, timeout};

use crate::contacts::move_alice;
use crate::identity::receive_message;
use crate::lost_devices::REVOCATION_DELAY;
use crate::move_backlogs::move_to_mailbox;
use crate::moves::{flush_outbox, get_contact, retire_mailbox, send_delayed_messages, take_envelopes, writes_to};
use crate::network::{HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_mutual_contacts, create_recoverable_contacts};

fn get_generation(user: &User, mailbox: &str) -> u16 {
    user.get_link(Some(mailbox)).unwrap().certificate().generation()
}

/// Returns a new user that has the link of `mailbox` of `bob`, and that he has added there as `name`.
fn create_contact(network: &TestNetwork, bob: &User, mailbox: &str, name: &str, seed: u64) -> User {
    let user = User::new(network, seed);
    user.add_contact_to_mailbox("bob", &bob.get_link(Some(mailbox)).unwrap(), Some("default")).unwrap();
    bob.add_contact_to_mailbox(name, &user.get_link(None).unwrap(), Some(mailbox)).unwrap();
    user
}

#[tokio::test(start_paused = true)]
async fn the_code_alone_recovers_the_default_identity_again_and_again() {
    let (network, alice, mut lost_device, code) = create_recoverable_contacts();
    retire_mailbox(&lost_device, "default", "new").await;
    for generation in 2..5 {
        let bob = User::new(&network, 10 + u64::from(generation));
        assert_eq!(bob.plan_recovery(&RecoveryOptions::default()).unwrap().recipients, [""; 0]);
        bob.run_recovery(&code, &RecoveryOptions::default()).await;
        assert_eq!((get_generation(&bob, "default"), bob.list_mailboxes().unwrap().len()), (generation, 1));
        sleep(REVOCATION_DELAY).await;
        lost_device.save_text("alice", "forged").await;
        assert_eq!(receive_message(&alice).await.revoked_contact.as_deref(), Some("bob"));
        // Writing to her needs only her link, and she follows without a new one.
        bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        bob.save_text("alice", "recovered").await;
        assert_eq!(receive_message(&alice).await.contact, "bob");
        alice.save_text("bob", "reply").await;
        assert_eq!(bob.receive_texts(Full).await, ["reply"]);
        lost_device = bob;
    }
}

#[tokio::test(start_paused = true)]
async fn the_code_alone_locks_out_the_generation_0_that_a_contact_has_pinned() {
    let (network, alice, phone) = create_mutual_contacts();
    let (old_copy, code) = (phone.copy_identity(3), phone.create_recovery_code().unwrap());
    flush_outbox(&phone).await;
    alice.run_poll(Full).await;
    User::new(&network, 4).run_recovery(&code, &RecoveryOptions::default()).await;
    sleep(REVOCATION_DELAY).await;
    old_copy.save_text("alice", "forged").await;
    assert_eq!(receive_message(&alice).await.revoked_contact.as_deref(), Some("bob"));
}

#[tokio::test(start_paused = true)]
async fn an_old_backup_works_twice() {
    let (_network, alice, backup, code) = create_recoverable_contacts();
    let second_phone = backup.recover_identity(&code, 3).await;
    alice.run_poll(Full).await;
    let bob = backup.recover_identity(&code, 4).await;
    assert_eq!([&second_phone, &bob].map(|device| get_generation(device, "default")), [2, 3]);
    alice.run_poll(Full).await;
    alice.save_text("bob", "secret").await;
    assert_eq!(second_phone.receive_texts(Full).await, [""; 0]);
    assert_eq!(bob.receive_texts(Full).await, ["secret"]);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_is_interrupted_at_any_point_issues_one_generation() {
    let mut interruption_count = 0;
    for delay_ms in (0..).step_by(100) {
        let (network, alice, phone, code) = create_recoverable_contacts();
        let (device, options) = (phone.restore_identity(3), RecoveryOptions::default());
        device.mint_tokens(2);
        if timeout(Duration::from_millis(delay_ms), device.recover(&code, &options, TIMEOUT)).await.is_ok() {
            break;
        }
        interruption_count += 1;
        let bob = User::open(&network, device.store.clone(), 4);
        drop(device);
        bob.run_recovery(&code, &options).await;
        assert_eq!(
            (get_generation(&bob, "default"), bob.list_mailboxes().unwrap().len()),
            (2, 2),
            "delay_ms={delay_ms}"
        );
        alice.run_poll(Full).await;
        assert!(writes_to(&alice, "bob", &bob.get_link(None).unwrap()), "delay_ms={delay_ms}");
    }
    assert!(interruption_count > 2, "interruption_count={interruption_count}");
}

#[tokio::test(start_paused = true)]
async fn a_recovery_stays_pending_until_its_revocation_is_certified() {
    for is_resumed_by_poll in [false, true] {
        let (network, alice, phone, code) = create_recoverable_contacts();
        let (bob, options) = (phone.restore_identity(3), RecoveryOptions::default());
        network.certify_revocations(&[]);
        network.lock().nodes.log.is_ledger_stopped = true;
        bob.mint_tokens(2);
        let report = bob.recover(&code, &options, TIMEOUT).await.unwrap();
        assert!(
            !report.is_certified
                && report.pending_reason.is_some()
                && bob.get_status().unwrap().has_pending_revocations
        );
        assert!(bob.plan_recovery(&options).unwrap().is_resumed);
        // A backup of this device can be lost too, so its restore starts a new recovery.
        assert!(!bob.restore_identity(4).plan_recovery(&options).unwrap().is_resumed);

        network.lock().nodes.log.is_ledger_stopped = false;
        match is_resumed_by_poll {
            true => drop(bob.run_poll(Full).await),
            false => assert_eq!(bob.resume_recovery(&options, TIMEOUT).await.unwrap().link, report.link),
        }
        assert!(!bob.get_status().unwrap().has_pending_revocations);
        take_envelopes(&network);
        alice.run_poll(Full).await;
        assert!(get_contact(&alice, "bob").is_revoked);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_without_the_log_or_with_another_code_changes_no_key() {
    let (network, _alice, phone, code) = create_recoverable_contacts();
    let (bob, options) = (phone.restore_identity(3), RecoveryOptions::default());
    let (link, other_code) = (bob.get_link(None).unwrap(), RecoveryCode::generate(&mut StdRng::seed_from_u64(4)));
    let phone_link = phone.get_link(None).unwrap();
    assert_eq!((link.certificate(), link.mailbox()), (phone_link.certificate(), phone_link.mailbox()));
    assert!(matches!(bob.recover(&other_code, &options, TIMEOUT).await, Err(ClientError::IncorrectRecoveryCode)));
    assert!(matches!(bob.create_recovery_code(), Err(ClientError::RecoveryCodeExists)));
    let foreign_links =
        RecoveryOptions { links: vec![User::new(&network, 5).get_link(None).unwrap()], ..options.clone() };
    assert!(matches!(bob.recover(&code, &foreign_links, TIMEOUT).await, Err(ClientError::UnrecoverableLink)));
    network.lock().faults.is_device_offline = true;
    let report = bob.recover(&code, &options, TIMEOUT).await.unwrap();
    assert!(!report.is_certified && report.link.is_none());
    assert_eq!((bob.get_link(None).unwrap(), bob.list_outbox().unwrap()), (link, vec![]));
}

#[tokio::test(start_paused = true)]
async fn only_the_planned_recipients_get_the_new_link() {
    let (network, alice, phone, code) = create_recoverable_contacts();
    let [abuser, stranger] =
        [("abuser", 3), ("stranger", 4)].map(|(name, seed)| create_contact(&network, &phone, "default", name, seed));
    phone.remove_contact("stranger").unwrap();
    stranger.save_text("bob", "hello").await;
    let stranger_name = receive_message(&phone).await.contact;
    phone.enqueue_message("abuser", b"pending in the backup").unwrap();
    let (bob, options) = (phone.restore_identity(5), RecoveryOptions::default());
    bob.mint_tokens(4);
    bob.run_poll(Full).await;
    assert_eq!(bob.plan_recovery(&options).unwrap().recipients, ["alice", "abuser"]);
    bob.block_contact("abuser").unwrap();
    let plan = bob.plan_recovery(&options).unwrap();
    assert_eq!((plan.recipients, plan.mailboxes), (vec!["alice".to_owned()], vec!["default".to_owned()]));

    bob.run_recovery(&code, &options).await;
    assert!(matches!(bob.send(&stranger_name, b"", TIMEOUT).await, Err(ClientError::ContactWithoutMailbox(_))));
    send_delayed_messages(&bob).await;
    let link = bob.get_link(None).unwrap();
    for (user, is_told) in [(&alice, true), (&abuser, false), (&stranger, false)] {
        assert_eq!(user.receive_texts(Full).await, [""; 0]);
        assert_eq!((writes_to(user, "bob", &link), get_contact(user, "bob").is_revoked), (is_told, !is_told));
    }
    bob.unblock_contact("abuser").unwrap();
    bob.add_contact("stranger", &stranger.get_link(None).unwrap()).unwrap();
    flush_outbox(&bob).await;
    for user in [&abuser, &stranger] {
        user.run_poll(Full).await;
        assert!(writes_to(user, "bob", &link));
    }
}

#[tokio::test(start_paused = true)]
async fn each_mailbox_keeps_its_name_its_settings_and_its_own_identity() {
    let (network, alice, phone, code) = create_recoverable_contacts();
    phone.create_mailbox("tips").unwrap();
    phone.publish_mailbox("tips").unwrap();
    let source = create_contact(&network, &phone, "tips", "source", 3);
    let bob = phone.recover_identity(&code, 4).await;
    let mailboxes = bob.list_mailboxes().unwrap().into_iter().filter(|mailbox| mailbox.last_epoch.is_none());
    let mailboxes = Vec::from_iter(mailboxes.map(|mailbox| (mailbox.name, mailbox.is_default, mailbox.is_published)));
    assert_eq!(mailboxes, [("default".into(), true, false), ("tips".into(), false, true)]);
    for (user, mailbox) in [(&alice, "default"), (&source, "tips")] {
        let (old_link, link) = (phone.get_link(Some(mailbox)).unwrap(), bob.get_link(Some(mailbox)).unwrap());
        assert!(
            old_link.certificate().identity_id() == link.certificate().identity_id()
                && old_link.mailbox() != link.mailbox()
        );
        user.run_poll(Full).await;
        user.save_text("bob", "reply").await;
        assert_eq!(receive_message(&bob).await.mailbox, mailbox);
    }
}

#[tokio::test(start_paused = true)]
async fn the_recovery_of_one_mailbox_includes_those_that_share_an_identity_with_it() {
    let (_network, alice, phone, code) = create_recoverable_contacts();
    move_alice(&phone, "work").await;
    phone.create_mailbox("other").unwrap();
    let bob = phone.restore_identity(3);
    let options = RecoveryOptions { mailbox: Some("default".into()), ..RecoveryOptions::default() };
    assert_eq!(bob.plan_recovery(&options).unwrap().mailboxes, ["default", "work"]);
    bob.run_recovery(&code, &options).await;
    assert_eq!(["default", "work", "other"].map(|mailbox| get_generation(&bob, mailbox)), [2, 2, 1]);
    assert_eq!(bob.get_link(None).unwrap(), bob.get_link(Some("default")).unwrap());
    alice.run_poll(Full).await;
    assert!(writes_to(&alice, "bob", &bob.get_link(Some("work")).unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_link_recovers_a_mailbox_that_the_backup_lacks() {
    let (network, _alice, phone, code) = create_recoverable_contacts();
    let bob = phone.restore_identity(3);
    let link = phone.create_mailbox("later").unwrap();
    let carol = create_contact(&network, &phone, "later", "carol", 4);
    bob.run_recovery(&code, &RecoveryOptions { links: vec![link, link], ..RecoveryOptions::default() }).await;
    carol.run_poll(Full).await;
    assert!(get_contact(&carol, "bob").is_revoked);
    bob.add_contact_to_mailbox("carol", &carol.get_link(None).unwrap(), Some("recovered-1")).unwrap();
    bob.save_text("carol", "recovered").await;
    assert_eq!(receive_message(&carol).await.contact, "bob");
}

#[tokio::test(start_paused = true)]
async fn the_immediate_retirement_of_a_restored_mailbox_is_a_recovery() {
    for is_successor_in_backup in [false, true] {
        let (_network, alice, thief, code) = create_recoverable_contacts();
        if is_successor_in_backup {
            thief.create_mailbox("new").unwrap();
        }
        let bob = thief.restore_identity(3);
        bob.get_link(Some("new")).or_else(|_| bob.create_mailbox("new")).unwrap();
        assert!(!bob.requires_recovery("default", Some("new"), Retirement::Graceful).unwrap());
        let result = bob.retire_mailbox("default", Some("new"), Retirement::Immediate);
        assert!(matches!(result, Err(ClientError::RecoveryRequired(_))));
        let options =
            RecoveryOptions { mailbox: Some("default".into()), successor: Some("new".into()), links: Vec::new() };
        bob.run_recovery(&code, &options).await;
        assert!(matches!(bob.get_link(Some("default")), Err(ClientError::RetiredMailbox(_))));
        assert_eq!(bob.get_link(None).unwrap(), bob.get_link(Some("new")).unwrap());
        alice.run_poll(Full).await;
        alice.save_text("bob", "secret").await;
        assert_eq!(thief.receive_texts(Full).await, [""; 0]);
        assert_eq!(receive_message(&bob).await.mailbox, "new");
    }
}

#[tokio::test(start_paused = true)]
async fn the_immediate_retirement_in_a_backup_without_a_code_recovers_every_mailbox() {
    let network = TestNetwork::new();
    network.certify_revocations(&[]);
    let (alice, thief) = (User::new(&network, 1), User::new(&network, 2));
    alice.add_contact("bob", &thief.create_mailbox("work").unwrap()).unwrap();
    let bob = thief.restore_identity(3);
    ["new", "new-work"].iter().for_each(|name| _ = bob.create_mailbox(name).unwrap());
    let options = RecoveryOptions { mailbox: Some("default".into()), successor: Some("new".into()), links: Vec::new() };
    bob.run_recovery(&RecoveryCode::generate(&mut StdRng::seed_from_u64(0)), &options).await;
    bob.retire_mailbox("work", Some("new-work"), Retirement::Immediate).unwrap();
    alice.mint_tokens(1);
    alice.send("bob", b"secret", TIMEOUT).await.unwrap();
    assert_eq!(thief.receive_texts(Full).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_replaces_the_route_of_a_move_that_its_backup_lacks() {
    let (_network, alice, phone) = create_mutual_contacts();
    let backup = phone.copy_identity(3);
    move_alice(&phone, "later").await;
    alice.run_poll(Full).await;
    sleep(Duration::from_secs(60)).await;
    let bob = backup.restore_identity(4);
    bob.save_text("alice", "restored").await;
    alice.run_poll(Full).await;
    alice.save_text("bob", "reply").await;
    assert_eq!(bob.receive_texts(Full).await, ["reply"]);
}

#[tokio::test(start_paused = true)]
async fn messages_to_oneself_continue_after_a_recovery() {
    let (_network, _alice, phone) = create_mutual_contacts();
    phone.add_contact("me", &phone.get_link(None).unwrap()).unwrap();
    let backup = phone.copy_identity(3);
    let bob = backup.recover_identity(&phone.create_recovery_code().unwrap(), 4).await;
    sleep(REVOCATION_DELAY).await;
    bob.save_text("me", "note").await;
    let message = receive_message(&bob).await;
    assert!(message.contact == "me" && message.mailbox == "default" && !get_contact(&bob, "me").has_conflict);
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_before_the_code_revokes_a_mailbox_that_has_since_ceased_to_be_the_default() {
    let (network, alice, phone) = create_mutual_contacts();
    let bob = phone.restore_identity(3);
    phone.create_mailbox("private").unwrap();
    phone.publish_mailbox("default").unwrap();
    let code = phone.create_recovery_code().unwrap();
    alice.add_contact("bob", &phone.get_link(Some("default")).unwrap()).unwrap();
    // An attempt that reaches no relay must leave nothing that changes the next one.
    network.lock().faults.is_device_offline = true;
    assert!(bob.recover(&code, &RecoveryOptions::default(), TIMEOUT).await.unwrap().link.is_none());
    assert!(!bob.get_status().unwrap().has_recovery_code);
    network.lock().faults.is_device_offline = false;

    bob.run_recovery(&code, &RecoveryOptions::default()).await;
    sleep(REVOCATION_DELAY).await;
    phone.save_text("alice", "forged").await;
    assert_eq!(receive_message(&alice).await.revoked_contact.as_deref(), Some("bob"));
    assert!(get_contact(&alice, "bob").is_revoked);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_locks_out_the_copy_of_a_store_without_a_contact_or_a_code() {
    let network = TestNetwork::new();
    let (alice, first_process) = (User::new(&network, 1), User::new(&network, 2));
    let (thief, bob) = (first_process.copy_identity(3), User::open(&network, first_process.store.clone(), 4));
    bob.run_recovery(&RecoveryCode::generate(&mut StdRng::seed_from_u64(5)), &RecoveryOptions::default()).await;
    alice.add_contact("bob", &thief.get_link(None).unwrap()).unwrap();
    alice.run_poll(Full).await;
    assert!(get_contact(&alice, "bob").is_revoked);

    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    alice.save_text("bob", "secret").await;
    assert_eq!(thief.receive_texts(Full).await, [""; 0]);
    assert_eq!(bob.receive_texts(Full).await, ["secret"]);
}

#[tokio::test(start_paused = true)]
async fn a_link_adds_its_stored_mailbox_to_the_recovery_of_another() {
    let (_network, _alice, phone, code) = create_recoverable_contacts();
    let links = vec![phone.create_mailbox("work").unwrap()];
    phone.create_mailbox("other").unwrap();
    let (bob, options) =
        (phone.restore_identity(3), RecoveryOptions { mailbox: Some("default".into()), successor: None, links });
    assert_eq!(bob.plan_recovery(&options).unwrap().mailboxes, ["default", "work"]);
    bob.run_recovery(&code, &options).await;
    assert_eq!(["default", "work", "other"].map(|mailbox| get_generation(&bob, mailbox)), [2, 2, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_undoes_the_moves_that_followed_a_recovery() {
    for seed in 10..18 {
        let (_network, alice, phone, code) = create_recoverable_contacts();
        let second_phone = phone.recover_identity(&code, seed).await;
        let backup = second_phone.copy_identity(3);
        for mailbox in ["work", "travel"] {
            move_to_mailbox(&second_phone, mailbox).await;
        }
        alice.run_poll(Full).await;
        sleep(HOUR).await;
        let bob = backup.restore_identity(4);
        bob.save_text("alice", "restored").await;
        alice.run_poll(Full).await;
        alice.save_text("bob", "reply").await;
        assert_eq!(bob.receive_texts(Full).await, ["reply"], "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pseudonym_that_its_link_has_recovered_does_not_become_the_default() {
    let (network, _alice, phone, code) = create_recoverable_contacts();
    phone.publish_mailbox("default").unwrap();
    let bob = phone.restore_identity(3);
    phone.add_contact("newsroom", &User::new(&network, 4).publish_mailbox("default").unwrap()).unwrap();
    let links = vec![phone.get_link(Some("pseudonym-1")).unwrap()];
    bob.run_recovery(&code, &RecoveryOptions { links, ..RecoveryOptions::default() }).await;
    bob.add_contact("carol", &User::new(&network, 5).get_link(None).unwrap()).unwrap();
    assert_eq!(get_contact(&bob, "carol").mailbox, "default");
}

#[tokio::test(start_paused = true)]
async fn a_held_message_of_another_identity_leaves_once_the_link_is_added_for_its_mailbox() {
    let (_network, alice, phone, code) = create_recoverable_contacts();
    alice.create_mailbox("work").unwrap();
    alice.add_contact_to_mailbox("bob", &phone.get_link(None).unwrap(), Some("work")).unwrap();
    let bob = phone.recover_identity(&code, 3).await;
    sleep(REVOCATION_DELAY).await;
    alice.mint_tokens(4);
    alice.send("bob", b"held", TIMEOUT).await.unwrap();
    alice.run_poll(Full).await;
    // Bob could recognize the mailbox of a link that he gave only to her default identity.
    for (mailbox, expected_texts) in [(None, &[][..]), (Some("work"), &["held"])] {
        alice.add_contact_to_mailbox("bob", &bob.get_link(None).unwrap(), mailbox).unwrap();
        alice.retry_outbox(TIMEOUT).await.unwrap();
        assert_eq!(bob.receive_texts(Full).await, expected_texts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stranger_that_writes_to_the_new_link_gets_replies() {
    let (network, _alice, phone, code) = create_recoverable_contacts();
    let source = User::new(&network, 3);
    source.add_contact("bob", &phone.get_link(None).unwrap()).unwrap();
    source.save_text("bob", "first").await;
    let name = receive_message(&phone).await.contact;
    let bob = phone.recover_identity(&code, 4).await;
    assert!(matches!(bob.send(&name, b"early", TIMEOUT).await, Err(ClientError::ContactWithoutMailbox(_))));
    source.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    source.save_text("bob", "second").await;
    assert_eq!(receive_message(&bob).await.contact, name);
    bob.save_text(&name, "reply").await;
    assert_eq!(receive_message(&source).await.contact, "bob");
    assert_eq!(bob.get_safety_number(&name).unwrap(), source.get_safety_number("bob").unwrap());
    assert!(!get_contact(&bob, &name).has_unacknowledged_move);
}

#[tokio::test(start_paused = true)]
async fn no_contact_is_moved_to_a_mailbox_that_a_recovery_has_omitted() {
    for (operation, is_restored) in iproduct!(["move", "retire", "unblock", "recover"], [true, false]) {
        let (_network, alice, phone, code) = create_recoverable_contacts();
        phone.create_mailbox("other").unwrap();
        if operation == "unblock" {
            phone.create_mailbox("spare").unwrap();
            phone.publish_mailbox("other").unwrap();
            phone.block_contact("alice").unwrap();
            phone.retire_mailbox("default", Some("other"), Retirement::Graceful).unwrap();
        }
        let bob = if is_restored { phone.restore_identity(3) } else { phone.copy_identity(3) };
        let (mailbox, links) = match operation {
            "unblock" => ("spare", Vec::from_iter(get_contact(&alice, "bob").link)),
            _ => ("default", Vec::new()),
        };
        let options = RecoveryOptions { mailbox: Some(mailbox.into()), successor: None, links };
        bob.run_recovery(&code, &options).await;
        let context = format!("operation={operation}, is_restored={is_restored}");
        match operation {
            "move" => assert!(bob.move_contact("alice", "other").is_err(), "{context}"),
            "retire" => assert!(bob.retire_mailbox("default", Some("other"), Retirement::Graceful).is_err()),
            "unblock" => bob.unblock_contact("alice").unwrap(),
            _ => bob.run_recovery(&code, &RecoveryOptions { successor: Some("other".into()), ..options }).await,
        }
        flush_outbox(&bob).await;
        alice.run_poll(Full).await;
        alice.mint_tokens(1);
        alice.send("bob", b"secret", TIMEOUT).await.unwrap();
        assert_eq!(phone.receive_texts(Full).await, [""; 0], "{context}");

        bob.run_recovery(&code, &RecoveryOptions::default()).await;
        bob.move_contact("alice", "other").unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_recovery_keeps_the_link_that_a_poll_has_certified_within_a_day() {
    for (delay, expected_generation) in [(HOUR, 2), (25 * HOUR, 3)] {
        let (network, _alice, phone, code) = create_recoverable_contacts();
        let (bob, options) = (phone.restore_identity(3), RecoveryOptions::default());
        network.certify_revocations(&[]);
        network.lock().nodes.log.is_ledger_stopped = true;
        bob.mint_tokens(2);
        assert!(!bob.recover(&code, &options, TIMEOUT).await.unwrap().is_certified);
        network.lock().nodes.log.is_ledger_stopped = false;
        bob.run_poll(Full).await;
        sleep(delay).await;
        network.publish_directory(&[]);
        for generation in [expected_generation, expected_generation + 1] {
            bob.run_recovery(&code, &options).await;
            assert_eq!(get_generation(&bob, "default"), generation);
        }
    }
}
