use gullwing_protocol::message::{StreamEnd, StreamId};
use itertools::Itertools as _;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use super::*;
use crate::store::{AccessMode, MemoryStore, Store as _};

type TestResult = Result<(), StoreError>;

fn build_id(number: u32) -> MessageId {
    MessageId(u128::from(number).to_le_bytes())
}

fn build_order(stream: u8, sequence: u32, time: u64) -> SenderOrder {
    let (stream_id, written_at) = (StreamId([stream; 8]), Timestamp(time));
    SenderOrder { stream_id, sequence, predecessor: None, written_at, is_forked: false }
}

/// Stores the message `number`, which is a sent one without `order`. It names the message `number - 1`.
fn insert(transaction: &mut dyn Transaction, contact: u8, number: u32, order: Option<SenderOrder>) -> TestResult {
    let (conversation_id, previous_id) = (ConversationId([contact; 16]), number.checked_sub(1).map(build_id));
    let origin = order.map(|order| Origin { conversation_id, order, previous_id, is_forgeable: false });
    let record = HistoryRecord { origin, ..HistoryRecord::new(ContactId([contact; 32]), String::new(), Timestamp(0)) };
    insert_message(transaction, build_id(number), record, &Vec::new()).map(drop)
}

fn list_numbers(transaction: &mut dyn Transaction) -> Result<Vec<u32>, StoreError> {
    let keys = Vec::from_iter(ENTRIES.list(transaction, &None)?.iter().map(Entry::get_key));
    Ok(keys.into_iter().map(|(_, id)| u128::from_le_bytes(id.0) as u32).collect())
}

/// Asserts that `orders` are listed as given, in whichever order they arrive.
fn check_all_arrival_orders(orders: &[SenderOrder]) -> TestResult {
    let numbers = 0..orders.len() as u32;
    for arrivals in numbers.clone().permutations(orders.len()) {
        let store = MemoryStore::default();
        let transaction = &mut *store.begin_transaction(AccessMode::Write)?;
        arrivals.iter().try_for_each(|&number| insert(transaction, 1, number, Some(orders[number as usize])))?;
        assert_eq!(list_numbers(transaction)?, Vec::from_iter(numbers.clone()), "arrivals={arrivals:?}");
    }
    Ok(())
}

#[test]
fn moves_a_late_message_before_its_successor_and_nothing_else() -> TestResult {
    let store = MemoryStore::default();
    let transaction = &mut *store.begin_transaction(AccessMode::Write)?;
    // The tens are the contact, and the units the sequence number. A number below 10 is a sent message.
    for number in [13, 1, 22, 11, 14, 2, 21, 12] {
        insert(transaction, (number / 10) as u8, number, (number > 10).then(|| build_order(1, number % 10, 0)))?;
    }
    assert_eq!(list_numbers(transaction)?, [11, 12, 13, 1, 21, 22, 14, 2]);
    Ok(())
}

#[test]
fn a_stream_is_in_the_order_of_its_numbers_whatever_the_clock() -> TestResult {
    let orders = [(0, 50), (0, 60), (1, 70), (2, 65), (3, 900), (4, 65)];
    check_all_arrival_orders(&orders.map(|(sequence, time)| build_order(0, sequence, time)))
}

#[test]
fn a_stream_follows_the_end_that_it_names_although_the_clock_was_set_back() -> TestResult {
    let predecessor = Some(StreamEnd { stream_id: StreamId([9; 8]), sequence: 2 });
    let build_successor = |sequence, time| SenderOrder { predecessor, ..build_order(1, sequence, time) };
    check_all_arrival_orders(&[build_order(9, 2, 110), build_successor(1, 10), build_successor(2, 20)])
}

#[test]
fn the_messages_that_a_backup_lacks_and_those_after_its_restore_are_in_the_order_of_their_times() -> TestResult {
    let predecessor = Some(StreamEnd { stream_id: StreamId([9; 8]), sequence: 1 });
    let build_restored = |sequence, time| SenderOrder { predecessor, ..build_order(1, sequence, time) };
    let [first, second, third] = [(1, 10), (2, 20), (3, 40)].map(|(sequence, time)| build_order(9, sequence, time));
    check_all_arrival_orders(&[first, second, build_restored(1, 30), third, build_restored(2, 50)])
}

#[test]
fn a_forked_message_is_ordered_by_its_time_and_follows_the_message_that_it_names() -> TestResult {
    let build_forked = |sequence, time| SenderOrder { is_forked: true, ..build_order(1, sequence, time) };
    check_all_arrival_orders(&[
        build_order(1, 1, 10),
        build_order(1, 2, 20),
        build_forked(1, 30),
        build_forked(2, 40),
    ])?;
    let store = MemoryStore::default();
    let transaction = &mut *store.begin_transaction(AccessMode::Write)?;
    for (number, time) in [(1, 30), (2, 20), (3, 10)] {
        insert(transaction, 1, number, Some(build_forked(number, time)))?;
    }
    assert_eq!(list_numbers(transaction)?, [1, 2, 3]);
    Ok(())
}

#[test]
fn a_reassigned_stream_is_in_order_and_deletions_leave_no_index() -> TestResult {
    for seed in 0..20 {
        let (store, mut rng) = (MemoryStore::default(), StdRng::seed_from_u64(seed));
        let transaction = &mut *store.begin_transaction(AccessMode::Write)?;
        let mut numbers = Vec::from_iter(1..100);
        numbers.shuffle(&mut rng);
        for &number in &numbers {
            let predecessor = rng.random_bool(0.2).then_some(StreamEnd { stream_id: StreamId::LEGACY, sequence: 1 });
            let order = SenderOrder { predecessor, ..build_order(1, number, rng.random_range(0..50)) };
            insert(transaction, rng.random_range(1..=2), number, Some(order))?;
        }
        reassign_history(transaction, ContactId([2; 32]), ContactId([1; 32]), |_| ConversationId([1; 16]))?;
        assert_eq!(list_numbers(transaction)?, Vec::from_iter(1..100), "seed={seed}");
        for &number in &numbers[..if seed % 2 == 0 { 99 } else { 50 }] {
            assert!(delete_message(transaction, (MessageDirection::Incoming, build_id(number)))?);
        }
        delete_contact_messages(transaction, ContactId([1; 32]))?;
        for table in ["index_nodes", RECORDS.name(), BODIES.name()] {
            assert_eq!(transaction.count_records(table)?, 0, "seed={seed}, table={table}");
        }
    }
    Ok(())
}
