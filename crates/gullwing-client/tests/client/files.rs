//! Files.

mod shares;
mod transit;

use std::time::Duration;

use gullwing_client::PollMode::Full;
use gullwing_client::store::StoreError;
use gullwing_client::{
    ClientError, DeliveryState, FileInfo, MAX_FILE_LENGTH, Message, MessageId, Notice, OutgoingFile, SendOptions,
    SendStatus,
};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::message::{CHUNK_LENGTH, FileChunk, MessageKind, MessageSeed, split_message};
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{Rng as _, SeedableRng as _};
use tokio::time::{Instant, sleep, timeout};

use crate::absences::{exchange_messages, refill_tokens, skip_days};
use crate::groups::{create_team, poll_users};
use crate::identity::store_part;
use crate::moves::{deliver_envelopes, take_envelopes};
use crate::network::{HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts, create_recoverable_contacts};

pub fn build_file(length: usize) -> OutgoingFile {
    let mut content = vec![0; length];
    StdRng::seed_from_u64(length as u64).fill_bytes(&mut content);
    OutgoingFile { name: "../photos/road.JPG".into(), media_type: None, content }
}

/// Saves `file` with exactly the tokens that it is said to cost, and returns the id of its first message.
pub async fn save_file(user: &User, name: &str, file: &OutgoingFile) -> MessageId {
    user.mint_tokens(user.compute_file_cost(name, file.content.len()).unwrap());
    let reports = user.send_file(name, file, &SendOptions::default(), TIMEOUT).await.unwrap();
    assert!(reports.iter().all(|report| report.result.as_ref().unwrap().status == SendStatus::Saved), "{reports:?}");
    reports[0].id
}

pub fn count_records(user: &User, table: &str) -> usize {
    user.store.read(|transaction| transaction.count_records(table)).unwrap()
}

fn get_last_message(user: &User) -> Message {
    user.list_history(None).unwrap().pop().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_file_of_any_length_costs_what_was_announced_and_leaves_nothing_after_its_deletion() {
    let (_network, alice, bob) = create_mutual_contacts();
    bob.save_text("alice", "hello").await;
    alice.run_poll(Full).await;
    for length in [0, 1, 1000, 1001, CHUNK_LENGTH, CHUNK_LENGTH + 1, 100_000] {
        let file = build_file(length);
        let id = save_file(&alice, "bob", &file).await;
        assert_eq!((alice.count_tokens().unwrap(), alice.list_outbox().unwrap().len()), (0, 0), "length={length}");
        let [delivery] = bob.run_poll(Full).await.delivered.try_into().unwrap();
        let expected_info =
            FileInfo { name: "road.JPG".into(), media_type: "image/jpeg".into(), length: length as u64 };
        assert_eq!((delivery.message.id, delivery.message.file), (id, Some(expected_info)));
        for user in [&alice, &bob] {
            assert!(user.read_file(id).unwrap() == file.content, "length={length}");
            user.delete_message(id).unwrap();
            assert_eq!(["file_chunks", "files", "unlisted_messages"].map(|table| count_records(user, table)), [0; 3]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_past_a_limit_is_refused_before_it_costs_a_token() {
    let (_network, alice, _bob) = create_conversation();
    alice.mint_tokens(20);
    let send_file = async |length| alice.send_file("bob", &build_file(length), &SendOptions::default(), TIMEOUT).await;
    assert!(matches!(send_file(MAX_FILE_LENGTH + 1).await, Err(ClientError::FileTooLong)));
    assert!(matches!(send_file(30_000).await, Err(ClientError::TooFewTokens { token_count: 31, available_count: 20 })));
    assert_eq!((alice.count_tokens().unwrap(), alice.count_messages().unwrap()), (20, 0));
}

#[tokio::test(start_paused = true)]
async fn a_file_is_delivered_with_its_last_envelope_in_any_order_and_confirmed_only_then() {
    for seed in 0..4 {
        let (network, alice, bob) = create_mutual_contacts();
        let file = build_file(CHUNK_LENGTH + 2000);
        let id = save_file(&alice, "bob", &file).await;
        let mut envelopes = take_envelopes(&network);
        envelopes.shuffle(&mut StdRng::seed_from_u64(seed));
        let last_envelopes = envelopes.split_off(envelopes.len() - 1);
        deliver_envelopes(&network, &bob, &envelopes).await;
        assert!(bob.count_messages().unwrap() == 0 && bob.read_file(id).is_err(), "seed={seed}");
        for (envelopes, expected_state) in
            [(&[][..], DeliveryState::Unconfirmed), (&last_envelopes, DeliveryState::Confirmed)]
        {
            deliver_envelopes(&network, &bob, envelopes).await;
            bob.save_text("alice", "reply").await;
            alice.run_poll(Full).await;
            assert_eq!(alice.list_history(None).unwrap()[0].delivery, Some(expected_state), "seed={seed}");
        }
        assert!(bob.read_file(id).unwrap() == file.content, "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_transfer_resumes_in_another_process_after_a_rollover_and_pays_once_for_each_confirmed_chunk() {
    check_resumed_transfer(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_transfer_that_resumes_after_a_rollover_pays_at_most_twice_for_each_unconfirmed_chunk() {
    check_resumed_transfer(false).await;
}

async fn check_resumed_transfer(is_confirmed: bool) {
    let (network, alice, bob) = create_mutual_contacts();
    let (file, options) = (build_file(40 * CHUNK_LENGTH), SendOptions::default());
    let cost = alice.compute_file_cost("bob", file.content.len()).unwrap();
    alice.mint_tokens(2 * cost);
    network.lock().faults.byte_duration = Duration::from_micros(20);
    timeout(Duration::from_secs(30), alice.send_file("bob", &file, &options, TIMEOUT)).await.unwrap_err();
    alice.suspend();
    let (alice, message) = (User::open(&network, alice.store.clone(), 7), get_last_message(&alice));
    assert!(
        message.is_pending && (10..30).contains(&(message.saved_length.unwrap() as usize / CHUNK_LENGTH)),
        "{:?}",
        message.saved_length
    );
    assert_eq!(alice.list_outbox().unwrap().len(), 1);
    assert_eq!(bob.run_poll(Full).await.delivered, []);

    network.lock().faults.byte_duration = Duration::ZERO;
    if is_confirmed {
        bob.save_text("alice", "reply").await;
    }
    skip_days(&network, 1).await;
    poll_users(&[&alice, &bob]).await;
    assert!(alice.list_outbox().unwrap().is_empty() && bob.read_file(message.id).unwrap() == file.content);
    let renewed_count = if is_confirmed { 0 } else { message.saved_length.unwrap() as usize / CHUNK_LENGTH };
    let token_count = alice.count_tokens().unwrap();
    assert!(token_count + 16 * (3 + renewed_count) >= cost, "token_count={token_count} renewed_count={renewed_count}");
}

#[tokio::test(start_paused = true)]
async fn a_lost_chunk_is_repeated_by_itself() {
    let (network, alice, bob) = create_mutual_contacts();
    let file = build_file(3 * CHUNK_LENGTH);
    let id = save_file(&alice, "bob", &file).await;
    let mut envelopes = take_envelopes(&network);
    envelopes.truncate(envelopes.len() - 2);
    deliver_envelopes(&network, &bob, &envelopes).await;
    assert!(!bob.run_poll(Full).await.pending.is_empty());
    skip_days(&network, 10).await;
    refill_tokens(&network, &alice, 40);
    exchange_messages(&network, [&bob, &alice]).await;
    assert!(bob.read_file(id).unwrap() == file.content);
}

#[tokio::test(start_paused = true)]
async fn a_resend_gives_a_recovered_contact_the_whole_file() {
    let (_network, alice, lost_device, code) = create_recoverable_contacts();
    let (file, backup) = (build_file(2 * CHUNK_LENGTH), lost_device.copy_identity(9));
    let id = save_file(&alice, "bob", &file).await;
    lost_device.run_poll(Full).await;
    let bob = backup.recover_identity(&code, 10).await;
    alice.run_poll(Full).await;
    alice.mint_tokens(33);
    assert_eq!(alice.resend_message(id, TIMEOUT).await.unwrap().status, SendStatus::Saved);
    bob.run_poll(Full).await;
    assert!(bob.read_file(id).unwrap() == file.content);
}

#[tokio::test(start_paused = true)]
async fn the_progress_of_an_incoming_file_grows_until_its_delivery_and_only_a_member_sees_it() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = crate::groups::create_users(&network);
    gusta.create_group("team", &["bob", "carol"], TIMEOUT).await.unwrap();
    poll_users(&[&bob, &carol]).await;
    bob.accept_group("team", TIMEOUT).await.unwrap();
    poll_users(&[&gusta, &bob]).await;
    save_file(&gusta, "team", &build_file(2 * CHUNK_LENGTH + 1)).await;
    let mut states = Vec::new();
    for envelope in take_envelopes(&network) {
        for user in [&bob, &carol] {
            deliver_envelopes(&network, user, std::slice::from_ref(&envelope)).await;
        }
        assert_eq!(carol.list_incoming_files().unwrap(), []);
        for file in bob.list_incoming_files().unwrap() {
            assert_eq!(
                (&*file.contact, file.group.as_deref(), file.total_length),
                ("gusta", Some("team"), 3 * CHUNK_LENGTH)
            );
            states.push(file.received_length / CHUNK_LENGTH);
        }
    }
    assert!(states.is_sorted() && states.contains(&1) && states.contains(&2), "{states:?}");
    assert!(bob.list_incoming_files().unwrap().is_empty() && get_last_message(&bob).file.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_chunk_without_a_count_shows_progress_and_completes_its_file() {
    let (network, alice, bob) = create_mutual_contacts();
    let file = build_file(100);
    let descriptor_id = save_file(&alice, "bob", &file).await;
    let envelopes = take_envelopes(&network);
    let body = encode_value(&(descriptor_id, 0_u32, &file.content));
    let (time, coding) = (network.get_time(), network.genesis.parameters.coding);
    let parts = split_message(MessageSeed([1; 16]), MessageKind::FILE_CHUNK, time, &body, coding);
    store_part(&network, &alice, &bob, "default", &parts.unwrap()[0], 5);
    bob.run_poll(Full).await;
    let [progress] = bob.list_incoming_files().unwrap().try_into().unwrap();
    assert_eq!((progress.received_length, progress.total_length), (CHUNK_LENGTH, 2 * CHUNK_LENGTH));
    deliver_envelopes(&network, &bob, &envelopes[1..]).await;
    assert!(bob.read_file(descriptor_id).unwrap() == file.content);
}

#[tokio::test(start_paused = true)]
async fn a_file_with_a_forged_chunk_is_never_delivered_and_is_reported_as_missing() {
    let (network, alice, bob) = create_mutual_contacts();
    let descriptor_id = save_file(&alice, "bob", &build_file(100)).await;
    let (envelopes, events) = (take_envelopes(&network), bob.record_events());
    let body = encode_value(&FileChunk { descriptor_id, index: 0, chunk_count: 1, bytes: vec![0; 100] });
    let parts = split_message(
        MessageSeed([1; 16]),
        MessageKind::FILE_CHUNK,
        network.get_time(),
        &body,
        network.genesis.parameters.coding,
    );
    store_part(&network, &alice, &bob, "default", &parts.unwrap()[0], 5);
    bob.run_poll(Full).await;
    deliver_envelopes(&network, &bob, &envelopes).await;
    assert_eq!((bob.count_messages().unwrap(), count_records(&bob, "file_chunks")), (0, 1));
    skip_days(&network, 41).await;
    bob.run_poll(Full).await;
    assert_eq!(events.try_iter().filter(|event| matches!(event, gullwing_client::Event::Missing(_))).count(), 1);
    assert_eq!((bob.count_messages().unwrap(), count_records(&bob, "file_chunks")), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_stranger_past_its_share_is_refused_until_it_is_accepted() {
    let (_network, alice, bob) = create_conversation();
    save_file(&alice, "bob", &build_file(10)).await;
    let name = bob.run_poll(Full).await.delivered.remove(0).message.contact;
    // The unit test of the shares fills them chunk by chunk.
    let result = bob.store.write(|transaction| {
        let (key, _) = transaction.list_records("stranger_chunk_counts", 1)?.remove(0);
        transaction.put_record("stranger_chunk_counts", &key, &3203_u32.to_le_bytes())?;
        Ok::<_, StoreError>(())
    });
    result.unwrap();
    let file = build_file(3 * CHUNK_LENGTH);
    let id = save_file(&alice, "bob", &file).await;
    let notices =
        Vec::from_iter(bob.run_poll(Full).await.delivered.into_iter().map(|delivery| delivery.message.notice));
    assert_eq!((notices, count_records(&bob, "file_chunks")), (vec![Some(Notice::FileRefused)], 1));

    bob.accept_contact(&name).unwrap();
    sleep(HOUR).await;
    alice.mint_tokens(49);
    alice.resend_message(id, TIMEOUT).await.unwrap();
    bob.run_poll(Full).await;
    assert!(bob.read_file(id).unwrap() == file.content);
}

#[tokio::test(start_paused = true)]
async fn the_members_of_a_group_or_list_get_a_file_that_is_stored_once() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    let file = build_file(CHUNK_LENGTH + 5);
    gusta.create_broadcast_list("all", &["bob", "carol"]).unwrap();
    let (_, first_id) = (save_file(&gusta, "team", &file).await, save_file(&gusta, "all", &file).await);
    assert_eq!(count_records(&gusta, "file_chunks"), 4);
    for user in [&bob, &carol] {
        let messages = Vec::from_iter(user.run_poll(Full).await.delivered.into_iter().map(|delivery| delivery.message));
        assert_eq!(Vec::from_iter(messages.iter().map(|message| message.group.as_deref())), [Some("team"), None]);
        assert!(messages.iter().all(|message| user.read_file(message.id).unwrap() == file.content));
    }
    gusta.delete_message(first_id).unwrap();
    assert!(gusta.read_file(get_last_message(&gusta).id).unwrap() == file.content);
    gusta.remove_contact("carol").unwrap();
    gusta.delete_conversation("team").unwrap();
    assert_eq!(count_records(&gusta, "file_chunks"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_short_message_overtakes_a_file_on_a_slow_link() {
    let (network, alice, _bob) = create_mutual_contacts();
    let (file, options) = (build_file(20 * CHUNK_LENGTH), SendOptions::default());
    alice.mint_tokens(400);
    // 64 kbit/s, at which the file takes minutes.
    network.lock().faults.byte_duration = Duration::from_micros(125);
    let send_texts = async {
        let mut durations = Vec::new();
        for _ in 0..5 {
            sleep(Duration::from_secs(13)).await;
            let start_time = Instant::now();
            alice.save_text("bob", "urgent").await;
            durations.push(start_time.elapsed());
        }
        durations
    };
    tokio::select! {
        result = alice.send_file("bob", &file, &options, TIMEOUT) => panic!("the file has ended first: {result:?}"),
        durations = send_texts => assert!(durations.iter().all(|duration| duration.as_secs() < 5), "{durations:?}"),
    }
}
