//! What both ends learn about a message.

use std::time::Duration;

use gullwing_bench::simulate::world::Backup;
use gullwing_client::{DeliveryState, Event, PollMode, RecoveryOptions, SendOptions};
use gullwing_testnet::network::Machine;
use tokio::time::{sleep, timeout};

use crate::fixture::{TIMEOUT, run_all_seeds};

/// Exceeds the longest random delay of a confirmation or a repeat.
const REACTION_TIMEOUT: Duration = Duration::from_secs(660);

#[test]
fn a_following_contact_confirms_on_request() {
    run_all_seeds(async |mut fixture| {
        let [mut alice_events, mut bob_events] = fixture.follow_mailboxes();
        let options = SendOptions { requests_confirmation: true, ..SendOptions::default() };
        let id = fixture.alice.send_message("bob", b"alert", &options, TIMEOUT).await.unwrap()[0].id;
        assert_eq!(bob_events.receive_text(TIMEOUT).await.as_deref(), Some("alert"));
        let select_state = |event| match event {
            Event::DeliveryChanged(message) => Some((message.id, message.delivery?)),
            _ => None,
        };
        assert_eq!(alice_events.find_event(REACTION_TIMEOUT, select_state).await, Some((id, DeliveryState::Confirmed)));
    });
}

#[test]
fn a_message_whose_holders_all_lose_their_disks_is_reported_and_sent_again() {
    run_all_seeds(async |mut fixture| {
        let report = fixture.save_text("lost", TIMEOUT).await;
        for &relay in &report.relays {
            let machine = fixture.find_machine(relay);
            fixture.world.crash_machine(machine);
            fixture.world.restore_backup(machine, Backup::default());
            fixture.world.start_machine(machine);
        }
        sleep(TIMEOUT).await;
        fixture.save_text("next", TIMEOUT).await;
        let [_, mut events] = fixture.follow_mailboxes();
        assert_eq!(events.receive_text(TIMEOUT).await.as_deref(), Some("next"));
        let select_id = |event| if let Event::Missing(message) = event { message.id } else { None };
        assert_eq!(events.find_event(REACTION_TIMEOUT, select_id).await, Some(report.id));
        fixture.bob.send("alice", b"reply", TIMEOUT).await.unwrap();
        assert_eq!(events.receive_text(REACTION_TIMEOUT).await.as_deref(), Some("lost"));
    });
}

#[test]
fn a_follower_concludes_a_move_before_its_next_round() {
    run_all_seeds(async |fixture| {
        fixture.save_text("unconfirmed", TIMEOUT).await;
        let (sender, events) = std::sync::mpsc::channel();
        fixture.alice.set_event_handler(move |event| drop(sender.send(event)));
        let announce_move = async {
            sleep(Duration::from_secs(20)).await;
            fixture.bob.create_mailbox("new").unwrap();
            fixture.bob.move_contact("alice", "new").unwrap();
            fixture.bob.retry_outbox(TIMEOUT).await.unwrap();
        };
        tokio::join!(timeout(Duration::from_secs(35), fixture.alice.follow()), announce_move).0.unwrap_err();
        let get_state = |event| if let Event::DeliveryChanged(message) = event { message.delivery } else { None };
        assert_eq!(events.try_iter().find_map(get_state), Some(DeliveryState::FormerMailbox));
    });
}

#[test]
fn a_thiefs_pushed_move_replaces_no_recovery_at_a_follower() {
    run_all_seeds(async |mut fixture| {
        let (machine, mut rng) = (Machine::Client(1), fixture.world.fork_rng());
        let code = fixture.bob.create_recovery_code().unwrap();
        fixture.bob.retry_outbox(TIMEOUT).await.unwrap();
        fixture.alice.poll(PollMode::Full, TIMEOUT).await.unwrap();
        let owner_backup = fixture.world.take_backup(machine, &mut rng);
        fixture.bob.create_mailbox("stolen").unwrap();
        fixture.bob.move_contact("alice", "stolen").unwrap();
        fixture.bob.enqueue_message("alice", b"has the earliest timestamp").unwrap();
        let thief_backup = fixture.world.take_backup(machine, &mut rng);
        let mut restore_client = |backup| {
            fixture.world.crash_machine(machine);
            fixture.world.restore_backup(machine, backup);
            fixture.world.start_machine(machine);
            fixture.world.get_client(1).unwrap()
        };
        let announce_moves = async {
            sleep(Duration::from_secs(10)).await;
            let owner = restore_client(owner_backup);
            let report = owner.recover(&code, &RecoveryOptions::default(), TIMEOUT).await.unwrap();
            assert!(report.is_certified, "{report:?}");
            owner.retry_outbox(TIMEOUT).await.unwrap();
            sleep(Duration::from_secs(10)).await;
            restore_client(thief_backup).retry_outbox(TIMEOUT).await.unwrap();
            report.link.unwrap()
        };
        let (_, link) = tokio::join!(timeout(Duration::from_secs(150), fixture.alice.follow()), announce_moves);
        let [contact, thief] = fixture.alice.list_contacts().unwrap().try_into().unwrap();
        assert_eq!((contact.name.as_str(), contact.link.unwrap().mailbox()), ("bob", link.mailbox()));
        assert_eq!(thief.revoked_contact.as_deref(), Some("bob"));
    });
}
