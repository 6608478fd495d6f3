//! Disappearing messages.

use std::time::Duration;

use gullwing_client::PollMode::Full;
use gullwing_client::{
    Client, ClientError, ClientOptions, Event, Notice, RecipientReport, RecoveryOptions, SendOptions, SendStatus,
};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::consent::{exchange_messages, restore_backup};
use crate::files::{build_file, count_records, save_file};
use crate::groups::{create_team, create_users, get_code, list_team_texts, poll_users, write_to_team};
use crate::moves::{create_tip_line, deliver_envelopes, get_contact, pad_text, take_envelopes};
use crate::network::{DAY, HOUR, TestNetwork};
use crate::store::PASSPHRASE;
use crate::user::{TIMEOUT, User, create_mutual_contacts};

const TIMER_SECONDS: Option<u32> = Some(3600);

async fn set_timer(user: &User, name: &str, seconds: Option<u32>) {
    user.mint_tokens(2);
    assert!(
        user.set_timer(name, seconds, TIMEOUT).await.unwrap().iter().all(|report| report.status == SendStatus::Saved)
    );
}

fn list_texts(client: &Client) -> Vec<String> {
    let messages = client.list_history(None).unwrap().into_iter().filter(|message| message.notice.is_none());
    messages.map(|message| String::from_utf8(message.body).unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_timer_counts_from_the_save_and_from_the_delivery_and_applies_to_both_ends() {
    let (_network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "kept").await;
    set_timer(&alice, "bob", TIMER_SECONDS).await;
    alice.save_text("bob", "secret").await;
    save_file(&alice, "bob", &build_file(20_000)).await;
    sleep(2 * HOUR).await;
    assert_eq!((list_texts(&alice), count_records(&alice, "file_chunks")), (vec!["kept".into()], 0));

    let notices =
        Vec::from_iter(bob.run_poll(Full).await.delivered.into_iter().filter_map(|other| other.message.notice));
    assert_eq!(notices, [Notice::TimerChanged { seconds: TIMER_SECONDS }]);
    bob.save_text("alice", "reply").await;
    sleep(HOUR / 2).await;
    assert_eq!(list_texts(&bob), ["kept", "secret", "", "reply"]);
    // A follower erases them without any call that reads the history.
    timeout(HOUR, bob.follow()).await.unwrap_err();
    assert_eq!(["message_bodies", "file_chunks"].map(|table| count_records(&bob, table)), [2, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_pending_message_outlasts_its_timer_by_at_most_a_day() {
    let (network, alice, _bob) = create_mutual_contacts();
    set_timer(&alice, "bob", Some(1)).await;
    network.lock().faults.is_device_offline = true;
    assert_eq!(alice.send("bob", b"offline", TIMEOUT).await.unwrap().status, SendStatus::Pending);
    sleep(HOUR).await;
    assert_eq!(list_texts(&alice), ["offline"]);
    sleep(DAY).await;
    assert_eq!((list_texts(&alice).len(), alice.list_outbox().unwrap().len()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn both_ends_agree_on_the_last_setting_in_any_order_of_arrival() {
    let (network, alice, bob) = create_mutual_contacts();
    let mut envelopes = Vec::new();
    for (user, name, seconds) in [(&alice, "bob", Some(5)), (&bob, "alice", None), (&alice, "bob", Some(7))] {
        set_timer(user, name, seconds).await;
        envelopes.splice(..0, take_envelopes(&network));
        sleep(Duration::from_secs(1)).await;
    }
    deliver_envelopes(&network, &alice, &envelopes).await;
    deliver_envelopes(&network, &bob, &envelopes).await;
    assert_eq!([get_contact(&alice, "bob").timer_seconds, get_contact(&bob, "alice").timer_seconds], [Some(7); 2]);
    assert!(matches!(alice.set_timer("bob", Some(0), TIMEOUT).await, Err(ClientError::InvalidTimer)));
}

#[tokio::test(start_paused = true)]
async fn the_timer_of_an_administrator_applies_to_the_messages_of_all_members() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    assert!(matches!(bob.set_timer("team", TIMER_SECONDS, TIMEOUT).await, Err(ClientError::NotAdministrator(_))));
    set_timer(&gusta, "team", TIMER_SECONDS).await;
    bob.run_poll(Full).await;
    write_to_team(&bob, "secret").await;
    poll_users(&[&gusta, &carol]).await;
    assert_eq!([&gusta, &carol].map(list_team_texts), [["secret"]; 2]);
    sleep(HOUR).await;
    assert_eq!([&gusta, &bob, &carol].map(|user| list_texts(user).len()), [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_timer_that_follows_an_invitation_applies_to_the_first_message_of_the_invitee() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_users(&network);
    gusta.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    gusta.set_timer("team", TIMER_SECONDS, TIMEOUT).await.unwrap();
    bob.run_poll(Full).await;
    bob.accept_group("team", TIMEOUT).await.unwrap();
    write_to_team(&bob, "secret").await;
    gusta.run_poll(Full).await;
    assert_eq!(list_team_texts(&gusta), ["secret"]);
    // Bob's entry is pending until he has the member list.
    bob.run_poll(Full).await;
    sleep(HOUR).await;
    assert_eq!([&gusta, &bob].map(|user| list_texts(user).len()), [0; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_nothing_of_a_disappearing_message_and_the_store_keeps_it() {
    let (network, directory) = (TestNetwork::new(), tempfile::tempdir().unwrap());
    let (alice, bob) = (User::create_on_disk(&network, &directory.path().join("alice")), User::new(&network, 2));
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    bob.save_text("alice", "kept").await;
    set_timer(&bob, "alice", Some(u32::MAX)).await;
    bob.save_text("alice", "secret").await;
    save_file(&bob, "alice", &build_file(100)).await;
    let name = alice.run_poll(Full).await.delivered.remove(0).message.contact;
    alice.enqueue_message(&name, b"pending").unwrap();
    bob.save_text("alice", &pad_text("incomplete")).await;
    deliver_envelopes(&network, &alice, &take_envelopes(&network)[..1]).await;
    assert_eq!(count_records(&alice, "partial_messages_v4"), 1);

    let (backup, path) = (alice.create_backup(PASSPHRASE).await.unwrap(), directory.path().join("restored"));
    let restored = Client::restore_backup(&path, PASSPHRASE, backup, ClientOptions::default()).await.unwrap();
    assert_eq!(list_texts(&alice), ["kept", "secret", "", "pending"]);
    assert_eq!((list_texts(&restored), restored.list_outbox().unwrap().len()), (vec!["kept".into()], 0));
    let store = gullwing_client::store::SqliteStore::open(&path, PASSPHRASE).unwrap();
    for (table, expected_count) in [("message_bodies", 2), ("file_chunks", 0), ("partial_messages_v4", 0)] {
        let count = <dyn gullwing_client::store::Store>::read(&store, |transaction| transaction.count_records(table));
        assert_eq!(count.unwrap(), expected_count, "{table}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_send_reports_the_save_of_a_message_that_has_disappeared_and_sends_nothing() {
    let network = crate::network::TestNetwork::new();
    let [gusta, _bob, _carol] = crate::groups::create_team(&network).await;
    for (name, other_name) in [("bob", "carol"), ("team", "bob")] {
        gusta.set_timer(name, Some(60), TIMEOUT).await.unwrap();
        let options = SendOptions { idempotency_key: Some(name.into()), ..SendOptions::default() };
        let send_text = async |name| {
            let reports = gusta.send_message(name, b"text", &options, TIMEOUT).await?.into_iter();
            let describe_report =
                |other: RecipientReport| (other.contact, other.list, other.id, other.result.unwrap().status);
            Ok::<_, ClientError>(Vec::from_iter(reports.map(describe_report)))
        };
        let (reports, token_count) = (send_text(name).await.unwrap(), gusta.count_tokens().unwrap());
        sleep(HOUR).await;
        assert!(gusta.list_history(Some(name)).unwrap().iter().all(|message| message.body.is_empty()));
        assert_eq!((send_text(name).await.unwrap(), gusta.count_tokens().unwrap()), (reports, token_count));
        assert!(matches!(send_text(other_name).await, Err(ClientError::IdempotencyKeyConflict(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn the_timer_of_a_group_starts_once_no_copy_is_pending() {
    for is_withdrawn in [false, true] {
        let network = TestNetwork::new();
        let [gusta, _bob, lost_device] = create_team(&network).await;
        set_timer(&gusta, "team", Some(60)).await;
        poll_users(&[&lost_device]).await;
        User::new(&network, 20).run_recovery(&get_code(2), &RecoveryOptions::default()).await;
        sleep(HOUR).await;
        assert_eq!(write_to_team(&gusta, "secret").await, 1);
        sleep(HOUR).await;
        assert_eq!(list_texts(&gusta), ["secret"]);
        if is_withdrawn {
            gusta.block_contact("carol").unwrap();
        } else {
            let carol = lost_device.recover_identity(&get_code(2), 21).await;
            carol.mint_tokens(10);
            poll_users(&[&gusta]).await;
            // The timer can end while the poll waits to acknowledge the message.
            let (sender, mut deliveries) = mpsc::unbounded_channel();
            carol.set_event_handler(move |event| {
                if matches!(event, Event::Delivered(_)) {
                    let _ = sender.send(());
                }
            });
            let list_texts_at_delivery = async {
                timeout(HOUR, deliveries.recv()).await.unwrap();
                list_team_texts(&carol)
            };
            let (texts, team_texts) = tokio::join!(carol.receive_texts(Full), list_texts_at_delivery);
            assert_eq!([texts, team_texts], [["secret"]; 2]);
            sleep(Duration::from_secs(60)).await;
        }
        assert_eq!(list_texts(&gusta), [""; 0], "is_withdrawn={is_withdrawn}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_timer_applies_only_to_the_identity_that_has_set_it() {
    let (_network, alice, bob) = create_mutual_contacts();
    create_tip_line(&alice, &bob);
    for (name, is_set) in [("tip-line", false), ("alice", true), ("tip-line", false)] {
        bob.save_text(name, "text").await;
        alice.run_poll(Full).await;
        if is_set {
            set_timer(&alice, "bob", TIMER_SECONDS).await;
        }
        assert_eq!(get_contact(&alice, "bob").timer_seconds.is_some(), is_set);
    }
}

#[tokio::test(start_paused = true)]
async fn both_ends_agree_on_the_timer_again_after_either_has_lost_it() {
    for fault in ["own recovery", "restore", "old disk", "recovery without a backup", "block", "replaced link"] {
        let network = TestNetwork::new();
        let [mut gusta, mut bob] = create_users(&network);
        let backup = bob.copy_without_tokens(20);
        network.lock().faults.is_device_offline = fault == "block";
        gusta.set_timer("bob", TIMER_SECONDS, TIMEOUT).await.unwrap();
        network.lock().faults.is_device_offline = false;
        if !["own recovery", "block"].contains(&fault) {
            bob.run_poll(Full).await;
            bob.save_text("gusta", "confirms the timer").await;
            gusta.run_poll(Full).await;
        }
        sleep(HOUR).await;
        match fault {
            "own recovery" => gusta = gusta.recover_identity(&get_code(0), 21).await,
            "restore" => bob = restore_backup(&backup, 21),
            "old disk" => bob = backup,
            "block" => gusta.block_contact("bob").and_then(|()| gusta.unblock_contact("bob")).unwrap(),
            _ => {
                bob = User::new(&network, 21);
                match fault {
                    "replaced link" => gusta.add_contact("bob", &bob.get_link(None).unwrap()).unwrap(),
                    _ => bob.run_recovery(&get_code(1), &RecoveryOptions::default()).await,
                }
                bob.add_contact("gusta", &gusta.get_link(None).unwrap()).unwrap();
            }
        }
        gusta.mint_tokens(10);
        if !["own recovery", "restore"].contains(&fault) {
            bob.save_text("gusta", "has no timer").await;
        }
        exchange_messages(&[&bob, &gusta]).await;
        exchange_messages(&[&bob, &gusta]).await;
        assert_eq!(get_contact(&bob, "gusta").timer_seconds, TIMER_SECONDS, "fault={fault}");
        let token_count = gusta.count_tokens().unwrap();
        bob.save_text("gusta", "has the timer").await;
        exchange_messages(&[&gusta]).await;
        assert_eq!(gusta.count_tokens().unwrap(), token_count, "fault={fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stranger_that_has_lost_the_timer_gets_it_only_with_the_next_reply() {
    let (_network, alice, bob) = crate::user::create_conversation();
    let backup = alice.copy_identity(3);
    alice.save_text("bob", "tip").await;
    let name = bob.run_poll(Full).await.delivered.remove(0).message.contact;
    set_timer(&bob, &name, TIMER_SECONDS).await;
    alice.run_poll(Full).await;
    alice.save_text("bob", "confirms the timer").await;
    bob.run_poll(Full).await;
    let alice = restore_backup(&backup, 4);
    alice.save_text("bob", "has no timer").await;
    exchange_messages(&[&bob, &alice]).await;
    assert_eq!((get_contact(&alice, "bob").timer_seconds, bob.list_outbox().unwrap()), (None, vec![]));
    bob.save_text(&name, "reply").await;
    alice.run_poll(Full).await;
    assert_eq!(get_contact(&alice, "bob").timer_seconds, TIMER_SECONDS);
}
