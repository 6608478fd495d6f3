//! No wrong, corrected or sleeping clock erases or hides a message.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use gullwing_client::PollMode::{self, Full, Routine};
use gullwing_client::store::MemoryStore;
use gullwing_client::{Event, Notice, Retirement, RoutingOptions, SendStatus};
use gullwing_protocol::directory::{Direction, OperatorClass};
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::{BootTime, Clock};
use gullwing_testnet::clock::MachineClock;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::absences::{refill_tokens, skip_days};
use crate::consent::{exchange_messages, knows_mailbox, restore_backup};
use crate::groups::{NAMES, create_team, create_users, list_team_texts, poll_users, write_to_team};
use crate::moves::{get_contact, writes_to};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_mutual_contacts};

const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;
const CLOCK_ERRORS_S: [i64; 9] = [0, 45, -45, 2 * HOUR_S, -2 * HOUR_S, 3 * DAY_S, -3 * DAY_S, 400 * DAY_S, -60 * DAY_S];

/// Whether the processes of a device can compare their boot times.
#[derive(Debug, Clone, Copy, PartialEq)]
enum BootClock {
    Shared,
    /// As after a restart of the device, or on a system without that clock.
    Absent,
}

/// A device's clock, which outlasts its processes.
#[derive(Clone)]
struct DeviceClock(Arc<MachineClock<TestNetwork>>, TestNetwork, BootClock);

impl Clock for DeviceClock {
    fn now(&self) -> Timestamp {
        self.0.now()
    }

    fn read_boot_time(&self) -> Option<BootTime> {
        self.1.read_boot_time().filter(|_| self.2 == BootClock::Shared)
    }
}

impl DeviceClock {
    fn new(network: &TestNetwork, error_s: i64) -> Self {
        Self::with_boot_clock(network, error_s, BootClock::Absent)
    }

    fn with_boot_clock(network: &TestNetwork, error_s: i64, boot_clock: BootClock) -> Self {
        let clock = Self(Arc::new(MachineClock::new(Arc::new(network.clone()))), network.clone(), boot_clock);
        clock.set_error(error_s);
        clock
    }

    fn set_error(&self, error_s: i64) {
        self.0.set_skew(error_s * 1000);
    }

    /// Returns a new process with the store of `user`.
    fn start_process(&self, user: &User) -> User {
        user.suspend();
        let seed = self.1.lock().token_rng.random();
        User::with_clock(&self.1, user.store.clone(), seed, RoutingOptions::default(), Arc::new(self.clone()))
    }
}

async fn set_timer(user: &User, name: &str, duration: Option<Duration>) {
    user.mint_tokens(3);
    let reports = user.set_timer(name, duration.map(|duration| duration.as_secs() as u32), TIMEOUT).await.unwrap();
    assert!(reports.iter().all(|report| report.status == SendStatus::Saved), "{reports:?}");
}

fn list_texts(user: &User) -> Vec<String> {
    let messages = user.list_history(None).unwrap().into_iter().filter(|message| message.notice.is_none());
    messages.map(|message| String::from_utf8(message.body).unwrap()).collect()
}

/// Returns mutual contacts whose conversation has a timer of `duration`.
async fn create_timed_conversation(duration: Duration) -> (TestNetwork, User, User) {
    let (network, alice, bob) = create_mutual_contacts();
    set_timer(&alice, "bob", Some(duration)).await;
    bob.run_poll(Full).await;
    (network, alice, bob)
}

async fn wait_with_directory(network: &TestNetwork, duration: Duration) {
    sleep(duration).await;
    network.publish_directory(&[]);
}

#[tokio::test(start_paused = true)]
async fn a_timer_that_starts_before_the_correction_of_a_slow_clock_is_not_shortened() {
    let (network, alice, bob) = create_timed_conversation(HOUR).await;
    wait_with_directory(&network, 2 * HOUR).await;
    alice.save_text("bob", "secret").await;
    let bob = DeviceClock::new(&network, -2 * HOUR_S).start_process(&bob);
    assert_eq!(bob.receive_texts(Routine).await, ["secret"]);
    sleep(HOUR - TIMEOUT).await;
    assert_eq!(list_texts(&bob), ["secret"]);
    sleep(TIMEOUT).await;
    assert_eq!(list_texts(&bob), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_stored_offset_erases_nothing_early_and_delays_an_offline_erasure_by_at_most_the_error() {
    for is_set_right in [false, true] {
        let (network, alice, bob) = create_timed_conversation(HOUR).await;
        let clock = DeviceClock::new(&network, -2 * DAY_S);
        let bob = clock.start_process(&bob);
        alice.save_text("bob", "secret").await;
        bob.run_poll(Full).await;
        clock.set_error(if is_set_right { 0 } else { -2 * DAY_S });
        network.lock().faults.is_device_offline = true;
        let bob = clock.start_process(&bob);
        assert_eq!(list_texts(&bob), ["secret"]);
        sleep(if is_set_right { HOUR } else { HOUR + 2 * DAY }).await;
        assert_eq!(list_texts(&bob), [""; 0], "is_set_right={is_set_right}");
        bob.run_poll(Routine).await;
        assert_eq!(count_stored_secrets(&bob), 0, "is_set_right={is_set_right}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_keeps_what_was_written_offline_with_a_slow_clock() {
    let (network, alice, bob) = create_timed_conversation(HOUR).await;
    alice.mint_tokens(1);
    wait_with_directory(&network, 2 * DAY).await;
    let clock = DeviceClock::new(&network, -60 * DAY_S);
    network.lock().faults.is_device_offline = true;
    let alice = clock.start_process(&alice);
    assert_eq!(alice.send("bob", b"offline", TIMEOUT).await.unwrap().status, SendStatus::Pending);
    alice.save_draft("bob", "draft".into()).unwrap();
    alice.import_directory(&network.publish_directory(&[]).encode_file()).unwrap();
    assert_eq!(list_texts(&alice), ["offline"]);
    network.lock().faults.is_device_offline = false;
    let alice = clock.start_process(&alice);
    alice.run_poll(Full).await;
    assert_eq!(
        (list_texts(&alice), alice.list_conversations().unwrap().remove(0).draft),
        (vec!["offline".into()], Some("draft".into()))
    );
    assert_eq!(bob.receive_texts(Full).await, ["offline"]);
}

#[tokio::test(start_paused = true)]
async fn a_follower_asks_a_guard_before_it_erases_by_a_clock_that_has_jumped() {
    let (network, alice, bob) = create_timed_conversation(HOUR).await;
    alice.save_text("bob", "secret").await;
    let clock = DeviceClock::new(&network, 0);
    let bob = clock.start_process(&bob);
    let mut follower = pin!(bob.follow());
    timeout(TIMEOUT, &mut follower).await.unwrap_err();
    clock.set_error(400 * DAY_S);
    assert_eq!(list_texts(&bob), ["secret"]);
    timeout(TIMEOUT, &mut follower).await.unwrap_err();
    assert_eq!(list_texts(&bob), ["secret"]);
    // After a sleep without a network, the device's clock is all that it has.
    network.lock().faults.is_device_offline = true;
    network.advance_calendar(HOUR);
    timeout(Duration::from_secs(12), &mut follower).await.unwrap_err();
    assert_eq!(list_texts(&bob), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_expired_pending_message_is_withdrawn_before_its_attempt() {
    let (network, alice, bob) = create_timed_conversation(HOUR).await;
    network.lock().faults.is_device_offline = true;
    alice.suspend();
    assert_eq!(alice.send("bob", b"late", TIMEOUT).await.unwrap().status, SendStatus::Pending);
    wait_with_directory(&network, DAY + HOUR).await;
    network.lock().faults.is_device_offline = false;
    let alice = DeviceClock::new(&network, 0).start_process(&alice);
    alice.mint_tokens(1);
    alice.run_poll(Full).await;
    assert_eq!((alice.list_outbox().unwrap().len(), bob.receive_texts(Full).await), (0, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_removal_by_a_slow_clock_hides_no_earlier_message() {
    let network = TestNetwork::new();
    let [administrator, member, removed_member] = create_team(&network).await;
    sleep(HOUR).await;
    write_to_team(&removed_member, "before").await;
    let name = NAMES[2];
    let administrator = DeviceClock::new(&network, -HOUR_S).start_process(&administrator);
    administrator.mint_tokens(2);
    administrator.remove_group_member("team", name, TIMEOUT).await.unwrap();
    poll_users(&[&administrator, &member]).await;
    assert_eq!([list_team_texts(&administrator), list_team_texts(&member)], [["before"], ["before"]]);
}

#[tokio::test(start_paused = true)]
async fn the_later_timer_wins_whichever_clock_is_wrong() {
    for (alice_error_s, bob_error_s) in [(HOUR_S, 0), (400 * DAY_S, 0), (0, -HOUR_S), (-HOUR_S, 0)] {
        let (network, alice, bob) = create_mutual_contacts();
        sleep(2 * HOUR).await;
        set_timer(&DeviceClock::new(&network, alice_error_s).start_process(&alice), "bob", None).await;
        sleep(TIMEOUT).await;
        set_timer(&DeviceClock::new(&network, bob_error_s).start_process(&bob), "alice", Some(HOUR)).await;
        let alice = DeviceClock::new(&network, alice_error_s.min(0)).start_process(&alice);
        poll_users(&[&alice, &bob]).await;
        let timers = [get_contact(&alice, "bob").timer_seconds, get_contact(&bob, "alice").timer_seconds];
        assert_eq!(timers, [Some(3600); 2], "alice_error_s={alice_error_s}, bob_error_s={bob_error_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failure_under_a_fast_clock_does_not_shorten_the_delay_between_polls() {
    let (network, _, bob) = create_mutual_contacts();
    let clock = DeviceClock::new(&network, 30 * DAY_S);
    let bob = clock.start_process(&bob);
    network.lock().faults.is_device_offline = true;
    bob.run_poll(Routine).await;
    network.lock().faults.is_device_offline = false;
    clock.set_error(0);
    network.publish_directory(&[]);
    assert!(bob.run_poll(Full).await.is_complete);
    let total_delay: Duration = (0..100).map(|_| bob.draw_poll_delay(HOUR)).sum();
    assert!(total_delay > 50 * HOUR, "total_delay={total_delay:?}");
}

#[tokio::test(start_paused = true)]
async fn a_short_poll_corrects_the_clock_although_one_class_is_silent() {
    let (network, alice, bob) = create_mutual_contacts();
    wait_with_directory(&network, DAY).await;
    alice.save_text("bob", "today").await;
    delay_clock_check(&network);
    let bob = DeviceClock::new(&network, -DAY_S).start_process(&bob);
    for _ in 0..2 {
        let report = bob.poll(Routine, Duration::from_secs(3)).await.unwrap();
        assert!(report.retry_deadline.is_some() || list_texts(&bob) == ["today"], "{report:?}");
        bob.suspend();
    }
    assert_eq!(list_texts(&bob), ["today"]);
}

#[tokio::test(start_paused = true)]
async fn a_correction_during_the_wait_of_a_poll_erases_no_withheld_message() {
    let network = TestNetwork::new();
    let [administrator, invitee] = create_users(&network);
    for _ in 0..3 {
        administrator.save_text("bob", "direct").await;
        wait_with_directory(&network, DAY).await;
    }
    administrator.create_group("team", &["bob"], TIMEOUT).await.unwrap();
    write_to_team(&administrator, "withheld").await;
    let clock = Arc::new(DeviceClock::new(&network, -365 * DAY_S));
    let (invitee, handler_clock) = (clock.start_process(&invitee), clock.clone());
    invitee.set_event_handler(move |event| {
        if matches!(event, Event::Waiting(_)) {
            handler_clock.set_error(0);
        }
    });
    let report = invitee.run_poll(Full).await;
    assert!(clock.0.now() == network.get_time() && report.missing.is_empty(), "{report:?}");
    invitee.run_poll(Full).await;
    invitee.accept_group("team", TIMEOUT).await.unwrap();
    assert_eq!(list_team_texts(&invitee), ["withheld"]);
}

#[tokio::test(start_paused = true)]
async fn a_mailbox_that_was_created_with_a_fast_clock_gets_cover() {
    let network = TestNetwork::new();
    let clock = DeviceClock::new(&network, 30 * DAY_S);
    let user =
        User::with_clock(&network, Arc::new(MemoryStore::default()), 2, RoutingOptions::default(), clock.0.clone());
    clock.set_error(0);
    network.lock().nodes.storage.serves_cover = true;
    sleep(11 * HOUR).await;
    user.run_poll(Routine).await;
    assert_eq!(network.lock().nodes.storage.cover_acknowledgement_count, 8 * 5);
}

#[tokio::test(start_paused = true)]
async fn an_invitation_counts_if_it_was_used_in_time_however_late_that_is_fetched() {
    for (join_day, expected_notice) in [(26, Notice::Joined), (31, Notice::InvitationRefused)] {
        let network = TestNetwork::new();
        let [inviter, invitee] = [1, 2].map(|seed| User::new(&network, seed));
        let invitation = inviter.create_invitation("bob", None, None).await.unwrap();
        skip_days(&network, join_day).await;
        refill_tokens(&network, &invitee, 1);
        assert_eq!(invitee.join(&invitation, "gusta", TIMEOUT).await.unwrap().status, SendStatus::Saved);
        skip_days(&network, 5).await;
        let inviter = DeviceClock::new(&network, 400 * DAY_S).start_process(&inviter);
        inviter.create_invitation("carol", None, None).await.unwrap();
        assert_eq!(inviter.run_poll(Full).await.delivered[0].message.notice, Some(expected_notice));
    }
}

#[tokio::test(start_paused = true)]
async fn a_save_during_an_outage_of_the_validators_keeps_the_known_lag_of_the_clock() {
    let (network, alice, _bob) = create_mutual_contacts();
    let alice = DeviceClock::new(&network, -40 * 60).start_process(&alice);
    alice.save_text("bob", "with a current directory").await;
    sleep(Duration::from_mins(48)).await;
    alice.save_text("bob", "with an old directory").await;
    alice.suspend();
    sleep(DAY / 2 - Duration::from_mins(43)).await;
    alice.save_text("bob", "after midnight").await;
}

/// Restores one backup twice, with a clock that is wrong during each restore. The second must outrank the first. With
/// `prints_link`, the user gets a link before a guard has answered.
async fn assert_later_restore_counts(interval: Duration, errors_s: [i64; 2], prints_link: bool) {
    let (network, alice, bob) = create_mutual_contacts();
    let mut revisions = Vec::new();
    for (seed, error_s) in (10..).zip(errors_s) {
        sleep(interval).await;
        let (backup, clock) = (bob.copy_without_tokens(seed), DeviceClock::new(&network, error_s));
        backup.store.write(|transaction| transaction.put_record("pending_restore", &[], &[])).unwrap();
        let device = clock.start_process(&backup);
        let early_link = prints_link.then(|| device.get_link(None).unwrap());
        clock.set_error(0);
        device.confirm_contact_list().unwrap();
        device.save_text("alice", "restored").await;
        alice.run_poll(Full).await;
        let revision = device.get_link(None).unwrap().route.route().revision;
        assert!(early_link.is_none_or(|link| link.route.route().revision <= revision), "a printed link is too high");
        assert_eq!(get_contact(&alice, "bob").link.unwrap().route.route().revision.min(revision), revision);
        revisions.push(revision);
    }
    assert!(revisions[0] < revisions[1], "the later restore has the lower revision: {revisions:?}");
}

#[tokio::test(start_paused = true)]
async fn a_restore_with_a_slow_clock_outranks_an_earlier_one() {
    for interval in [TIMEOUT, HOUR] {
        for prints_link in [false, true] {
            assert_later_restore_counts(interval, [0, -DAY_S], prints_link).await;
        }
    }
}

/// The directory of the backup limits the clock's error to seconds.
#[tokio::test(start_paused = true)]
async fn a_restore_of_a_recent_backup_with_a_slow_clock_outranks_an_earlier_one() {
    for boot_clock in [BootClock::Absent, BootClock::Shared] {
        let (network, alice, bob) = create_mutual_contacts();
        network.publish_directory(&[]);
        bob.save_text("alice", "gets the directory").await;
        let backup = bob.copy_without_tokens(10);
        sleep(Duration::from_secs(2)).await;
        let first_device = backup.restore_identity(11);
        first_device.save_text("alice", "restored").await;
        backup.store.write(|transaction| transaction.put_record("pending_restore", &[], &[])).unwrap();
        let second_device = DeviceClock::with_boot_clock(&network, -DAY_S, boot_clock).start_process(&backup);
        second_device.save_text("alice", "restored again").await;
        alice.run_poll(Full).await;
        let revisions = [first_device, second_device].map(|user| user.get_link(None).unwrap().route.route().revision);
        assert!(revisions[0] < revisions[1], "boot_clock={boot_clock:?}, revisions={revisions:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_with_a_fast_clock_does_not_outrank_a_later_one() {
    assert_later_restore_counts(HOUR, [DAY_S, 0], false).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the later restore has the lower revision")]
async fn a_link_that_is_printed_offline_with_a_fast_clock_does_not_outrank_a_later_restore() {
    assert_later_restore_counts(HOUR, [DAY_S, 0], true).await;
}

#[tokio::test(start_paused = true)]
async fn a_move_with_a_fast_clock_does_not_outrank_a_later_restore() {
    for is_retirement in [false, true] {
        let network = TestNetwork::new();
        let [administrator, lost_device, member] = create_team(&network).await;
        let backup = lost_device.copy_without_tokens(20);
        let lost_device = DeviceClock::new(&network, DAY_S).start_process(&lost_device);
        network.lock().faults.is_device_offline = true;
        lost_device.create_mailbox("new").unwrap();
        match is_retirement {
            true => lost_device.retire_mailbox("default", Some("new"), Retirement::Graceful).unwrap(),
            false => lost_device.move_contact("gusta", "new").unwrap(),
        }
        lost_device.send_move_notices(TIMEOUT).await.unwrap();
        network.lock().faults.is_device_offline = false;
        exchange_messages(&[&lost_device, &administrator, &member]).await;
        assert!(writes_to(&administrator, "bob", &lost_device.get_link(Some("new")).unwrap()));

        let bob = restore_backup(&backup, 21);
        exchange_messages(&[&bob, &administrator, &member]).await;
        assert!(knows_mailbox(&administrator, &bob) && knows_mailbox(&member, &bob), "is_retirement={is_retirement}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_set_forward_erases_nothing_before_a_guard_is_asked() {
    let (network, alice, bob) = create_timed_conversation(HOUR).await;
    alice.save_text("bob", "secret").await;
    bob.run_poll(Full).await;
    let clock = DeviceClock::with_boot_clock(&network, DAY_S, BootClock::Shared);
    let users = [alice, bob].map(|user| clock.start_process(&user));
    sleep(HOUR - TIMEOUT).await;
    assert_eq!(users.each_ref().map(list_texts), [["secret"]; 2], "erased early");
    network.advance_calendar(TIMEOUT);
    assert_eq!(users.each_ref().map(list_texts), [[""; 0]; 2]);
    assert_eq!(users.each_ref().map(count_stored_secrets), [0; 2]);
}

/// Returns the number of stored messages with the text "secret", including the hidden ones.
fn count_stored_secrets(user: &User) -> usize {
    let bodies = user.store.read(|transaction| transaction.list_records("message_bodies", usize::MAX)).unwrap();
    bodies.iter().filter(|(_, body)| body.ends_with(b"secret")).count()
}

/// Returns both ends of a message with a timer of 1 hour, in new processes after a reboot with a clock error of `error_s`.
async fn reboot_with_message(error_s: i64) -> (TestNetwork, [User; 2]) {
    let (network, alice, bob) = create_timed_conversation(HOUR).await;
    alice.save_text("bob", "secret").await;
    bob.run_poll(Full).await;
    let clock = DeviceClock::new(&network, error_s);
    (network, [alice, bob].map(|user| clock.start_process(&user)))
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_set_forward_at_a_reboot_erases_nothing_before_a_guard_is_asked() {
    let (network, mut users) = reboot_with_message(DAY_S).await;
    let expiry = Instant::now() + HOUR;
    // Each reboot adds a day to the error that the last poll has measured, and has a hiding time of its own.
    for day_count in [2, 3] {
        for _ in 0..2 {
            assert_eq!(users.each_ref().map(list_texts), [[""; 0]; 2]);
            users.iter().for_each(|user| user.erase_expired_messages().unwrap());
            sleep(HOUR / 12).await;
        }
        poll_users(&users.each_ref()).await;
        assert_eq!(users.each_ref().map(count_stored_secrets), [1; 2], "erased early");
        sleep(HOUR / 6).await;
        users = users.map(|user| DeviceClock::new(&network, day_count * DAY_S).start_process(&user));
    }
    users.iter().for_each(|user| _ = list_texts(user));
    poll_users(&users.each_ref()).await;
    sleep_until(expiry - TIMEOUT).await;
    assert_eq!(users.each_ref().map(list_texts), [["secret"]; 2], "erased early");
    sleep(2 * TIMEOUT).await;
    assert_eq!(users.each_ref().map(list_texts), [[""; 0]; 2]);
    assert_eq!(users.each_ref().map(count_stored_secrets), [0; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_hidden_after_a_reboot_is_erased_without_a_network() {
    for is_polled in [false, true] {
        let (network, [_, bob]) = reboot_with_message(0).await;
        network.lock().faults.is_device_offline = true;
        sleep(HOUR).await;
        assert_eq!((list_texts(&bob).len(), count_stored_secrets(&bob)), (0, 1));
        assert!(bob.list_conversations().unwrap()[0].last_message.iter().all(|message| message.body != b"secret"));
        let bob = DeviceClock::new(&network, 0).start_process(&bob);
        if is_polled {
            bob.run_poll(Routine).await;
        } else {
            sleep(Duration::from_mins(10)).await;
            bob.erase_expired_messages().unwrap();
        }
        assert_eq!(count_stored_secrets(&bob), 0, "is_polled={is_polled}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "erased early")]
async fn a_clock_that_is_set_forward_at_a_reboot_erases_nothing_without_a_network() {
    let (network, [_, bob]) = reboot_with_message(DAY_S).await;
    network.lock().faults.is_device_offline = true;
    bob.run_poll(Routine).await;
    assert_eq!(count_stored_secrets(&bob), 1, "erased early");
}

#[tokio::test(start_paused = true)]
async fn the_timer_of_a_message_that_an_offline_acceptance_shows_is_not_restarted() {
    for error_s in [0, -2 * HOUR_S, 2 * HOUR_S] {
        let network = TestNetwork::new();
        let [administrator, invitee] = create_users(&network);
        administrator.create_group("team", &["bob"], TIMEOUT).await.unwrap();
        set_timer(&administrator, "team", Some(HOUR)).await;
        write_to_team(&administrator, "secret").await;
        invitee.run_poll(Full).await;
        sleep(3 * HOUR).await;
        let (clock, expiry) = (DeviceClock::new(&network, error_s), Instant::now() + HOUR);
        network.lock().faults.is_device_offline = true;
        let invitee = clock.start_process(&invitee);
        invitee.accept_group("team", TIMEOUT).await.unwrap();
        sleep(HOUR / 2).await;
        network.lock().faults.is_device_offline = false;
        let invitee = clock.start_process(&invitee);
        invitee.run_poll(Full).await;
        sleep_until(expiry - TIMEOUT).await;
        assert_eq!(list_team_texts(&invitee), ["secret"], "error_s={error_s}");
        // A fast clock can delay the erasure by its error, because the later of two possible times counts.
        sleep(2 * TIMEOUT + Duration::from_secs(error_s.max(0) as u64)).await;
        assert_eq!(list_team_texts(&invitee), [""; 0], "error_s={error_s}");
    }
}

/// Delays the handshakes of one class of send guards, so that a poll fetches before the clock is checked.
fn delay_clock_check(network: &TestNetwork) {
    let class = OperatorClass { phase: (FIRST_EPOCH + 2).phase(), direction: Direction::Send };
    let guards = network.lock().nodes.directory.get_active_relays(class).to_vec();
    network.lock().faults.handshake_delays = guards.into_iter().map(|guard| (guard, HOUR)).collect();
}

/// Removes a member offline with a clock that is 1 hour slow. Its error is `later_error_s` at the next poll.
async fn assert_offline_removal_hides_nothing(mode: PollMode, later_error_s: i64, boot_clock: BootClock) {
    let network = TestNetwork::new();
    let [administrator, member, removed_member] = create_team(&network).await;
    administrator.suspend();
    sleep(2 * HOUR).await;
    write_to_team(&removed_member, "before").await;
    let clock = DeviceClock::with_boot_clock(&network, -HOUR_S, boot_clock);
    network.lock().faults.is_device_offline = true;
    let administrator = clock.start_process(&administrator);
    administrator.mint_tokens(4);
    administrator.remove_group_member("team", NAMES[2], TIMEOUT).await.unwrap();
    network.lock().faults.is_device_offline = false;
    clock.set_error(later_error_s);
    let administrator = clock.start_process(&administrator);
    administrator.run_poll(mode).await;
    poll_users(&[&administrator, &member]).await;
    let texts = [list_team_texts(&administrator), list_team_texts(&member)];
    assert_eq!(texts, [["before"], ["before"]], "an earlier message is hidden: mode={mode:?}");
}

#[tokio::test(start_paused = true)]
async fn an_offline_removal_by_a_slow_clock_hides_no_earlier_message() {
    for mode in [Full, Routine] {
        for boot_clock in [BootClock::Absent, BootClock::Shared] {
            assert_offline_removal_hides_nothing(mode, -HOUR_S, boot_clock).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_offline_removal_hides_no_earlier_message_after_a_slow_clock_is_set_right() {
    assert_offline_removal_hides_nothing(Full, 0, BootClock::Shared).await;
}

#[tokio::test(start_paused = true)]
async fn an_offline_removal_hides_no_earlier_message_after_a_slow_clock_is_set_right_at_a_reboot() {
    assert_offline_removal_hides_nothing(Full, 0, BootClock::Absent).await;
}

#[tokio::test(start_paused = true)]
async fn an_offline_removal_hides_the_later_messages_from_its_time_or_else_from_its_check() {
    for (boot_clock, expected_texts) in [(BootClock::Shared, &[][..]), (BootClock::Absent, &["offline"])] {
        let network = TestNetwork::new();
        let [administrator, member, removed_member] = create_team(&network).await;
        let clock = DeviceClock::with_boot_clock(&network, 0, boot_clock);
        network.lock().faults.is_device_offline = true;
        let administrator = clock.start_process(&administrator);
        administrator.mint_tokens(4);
        administrator.remove_group_member("team", NAMES[2], TIMEOUT).await.unwrap();
        administrator.suspend();
        network.lock().faults.is_device_offline = false;
        sleep(HOUR).await;
        write_to_team(&removed_member, "offline").await;
        sleep(HOUR).await;
        let administrator = clock.start_process(&administrator);
        administrator.run_poll(Full).await;
        sleep(HOUR).await;
        member.run_poll(Full).await;
        write_to_team(&removed_member, "later").await;
        poll_users(&[&administrator, &member]).await;
        assert_eq!(list_team_texts(&administrator), expected_texts, "boot_clock={boot_clock:?}");
        assert!(!list_team_texts(&member).contains(&"later".into()), "boot_clock={boot_clock:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leave_that_is_fetched_with_a_slow_clock_hides_no_earlier_message() {
    let network = TestNetwork::new();
    let [administrator, member, former_member] = create_team(&network).await;
    administrator.suspend();
    sleep(2 * HOUR).await;
    let texts = ["0", "1", "2", "3"];
    for text in texts {
        write_to_team(&former_member, text).await;
    }
    former_member.leave_group("team", TIMEOUT).await.unwrap();
    delay_clock_check(&network);
    let administrator = DeviceClock::new(&network, -HOUR_S).start_process(&administrator);
    timeout(TIMEOUT, administrator.follow()).await.unwrap_err();
    network.lock().faults.handshake_delays.clear();
    for _ in 0..2 {
        sleep(HOUR).await;
        poll_users(&[&administrator]).await;
    }
    poll_users(&[&member]).await;
    for user in [&administrator, &member] {
        let mut shown_texts = list_team_texts(user);
        shown_texts.sort();
        assert_eq!(shown_texts, texts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_timer_outranks_several_offline_settings_by_a_fast_clock() {
    let (network, alice, bob) = create_mutual_contacts();
    let clock = DeviceClock::new(&network, DAY_S);
    network.lock().faults.is_device_offline = true;
    let alice = clock.start_process(&alice);
    alice.mint_tokens(6);
    for seconds in [70_000, 60_000, 50_000] {
        alice.set_timer("bob", Some(seconds), TIMEOUT).await.unwrap();
    }
    network.lock().faults.is_device_offline = false;
    let alice = clock.start_process(&alice);
    alice.run_poll(Full).await;
    sleep(TIMEOUT).await;
    set_timer(&bob, "alice", Some(HOUR)).await;
    poll_users(&[&alice, &bob]).await;
    assert_eq!([get_contact(&alice, "bob").timer_seconds, get_contact(&bob, "alice").timer_seconds], [Some(3600); 2]);
}

async fn assert_corrected_clock_withdraws_nothing(boot_clock: BootClock) {
    let (network, alice, bob) = create_timed_conversation(HOUR).await;
    alice.suspend();
    wait_with_directory(&network, 2 * DAY + HOUR).await;
    let clock = DeviceClock::with_boot_clock(&network, -2 * DAY_S, boot_clock);
    network.lock().faults.is_device_offline = true;
    let alice = clock.start_process(&alice);
    assert_eq!(alice.send("bob", b"secret", TIMEOUT).await.unwrap().status, SendStatus::Pending);
    network.lock().faults.is_device_offline = false;
    clock.set_error(0);
    let alice = clock.start_process(&alice);
    alice.mint_tokens(2);
    alice.erase_expired_messages().unwrap();
    alice.run_poll(Full).await;
    assert_eq!(bob.receive_texts(Full).await, ["secret"], "withdrawn early");
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_that_is_set_right_withdraws_no_new_message() {
    assert_corrected_clock_withdraws_nothing(BootClock::Shared).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_that_is_set_right_at_a_reboot_withdraws_no_new_message() {
    assert_corrected_clock_withdraws_nothing(BootClock::Absent).await;
}

/// Runs `operation` until it has waited `await_count` times. Returns its output if it ends before that.
async fn run_until_await<T>(mut operation: Pin<&mut impl Future<Output = T>>, mut await_count: usize) -> Option<T> {
    std::future::poll_fn(|context| match operation.as_mut().poll(context) {
        Poll::Ready(output) => Poll::Ready(Some(output)),
        Poll::Pending if await_count == 0 => Poll::Ready(None),
        Poll::Pending => {
            await_count -= 1;
            Poll::Pending
        }
    })
    .await
}

/// The clock of one run, and what happens to it at one await.
#[derive(Debug)]
struct ClockFault {
    initial_error_s: i64,
    later_error_s: i64,
    sleep_duration: Duration,
    boot_clock: BootClock,
}

impl ClockFault {
    fn draw(rng: &mut StdRng, boot_clock: BootClock) -> Self {
        let [initial_error_s, other_error_s] = [(); 2].map(|()| *CLOCK_ERRORS_S.choose(rng).unwrap());
        let sleep_duration = *[Duration::ZERO, Duration::ZERO, 2 * HOUR, 2 * DAY].choose(rng).unwrap();
        // In a paused virtual machine the calendar stops too.
        let paused_error_s = initial_error_s - sleep_duration.as_secs() as i64;
        Self {
            initial_error_s,
            later_error_s: *[0, initial_error_s, other_error_s, paused_error_s].choose(rng).unwrap(),
            sleep_duration,
            boot_clock,
        }
    }
}

/// Longer than each sleep, and shorter than the largest errors.
const TIMER: Duration = Duration::from_hours(4 * 24);

/// Checks that `user` has exactly `texts` after a complete poll, and none once their timers have run out.
async fn assert_timed_texts(network: &TestNetwork, user: &User, texts: &[String], case: &str) {
    network.publish_directory(&[]);
    let report = user.run_poll(Full).await;
    assert!(report.is_complete && report.missing.is_empty(), "{case}: {report:?}");
    assert_eq!(list_texts(user), texts, "{case}");
    user.suspend();
    sleep(TIMER).await;
    assert_eq!(list_texts(user), [""; 0], "{case}");
}

/// Returns false if the poll has ended before its await `await_index`.
async fn check_poll(mode: PollMode, await_index: usize, fault: ClockFault) -> bool {
    let case = format!("mode={mode:?}, await_index={await_index}, {fault:?}");
    let (network, alice, bob) = create_timed_conversation(TIMER).await;
    let mut texts = Vec::from_iter((0..3).map(|day| format!("day {day}")));
    for text in &texts {
        bob.suspend();
        alice.save_text("bob", text).await;
        alice.suspend();
        wait_with_directory(&network, DAY).await;
    }
    let clock = DeviceClock::with_boot_clock(&network, fault.initial_error_s, fault.boot_clock);
    let bob = clock.start_process(&bob);
    let mut poll = pin!(bob.run_poll(mode));
    if run_until_await(poll.as_mut(), await_index).await.is_some() {
        return false;
    }
    clock.set_error(fault.later_error_s);
    if !fault.sleep_duration.is_zero() {
        network.advance_calendar(fault.sleep_duration / 2);
        network.publish_directory(&[]);
        alice.save_text("bob", "asleep").await;
        texts.push("asleep".into());
        network.advance_calendar(fault.sleep_duration / 2);
        network.publish_directory(&[]);
    }
    let (wake_time, report) = (network.get_time(), poll.await);
    assert!(report.missing.is_empty(), "{case}: {report:?}");
    let poll_time = bob.get_status().unwrap().last_complete_poll.unwrap();
    assert!(poll_time <= network.get_time() + Duration::from_secs(10), "{case}");
    let delivered_count = report.delivered.len();
    assert!(report.retry_deadline.is_some() || delivered_count >= 3, "{case}: {report:?}");
    assert!(poll_time < wake_time || delivered_count == texts.len(), "{case}: {report:?}");
    assert_timed_texts(&network, &bob, &texts, &case).await;
    true
}

/// Returns false if the send has ended before its await `await_index`.
async fn check_send(await_index: usize, fault: ClockFault) -> bool {
    let case = format!("await_index={await_index}, {fault:?}");
    let (network, alice, bob) = create_timed_conversation(TIMER).await;
    alice.suspend();
    wait_with_directory(&network, 2 * DAY + HOUR).await;
    let clock = DeviceClock::with_boot_clock(&network, fault.initial_error_s, fault.boot_clock);
    let alice = clock.start_process(&alice);
    alice.mint_tokens(4);
    let mut send = pin!(alice.send("bob", b"text", TIMEOUT));
    if run_until_await(send.as_mut(), await_index).await.is_some() {
        return false;
    }
    clock.set_error(fault.later_error_s);
    network.advance_calendar(fault.sleep_duration);
    network.publish_directory(&[]);
    let status = send.await.unwrap().status;
    let delivered_count = bob.run_poll(Full).await.delivered.len();
    assert!(status == SendStatus::Pending || delivered_count == 1, "{case}");
    alice.run_poll(Full).await;
    bob.run_poll(Full).await;
    assert_eq!(list_texts(&bob), ["text"], "{case}");
    assert_timed_texts(&network, &alice, &["text".into()], &case).await;
    true
}

/// Calls `check_case` with a fault of `seed` at each await, until the operation has no more.
async fn check_each_await(seed: u64, check_case: impl AsyncFn(usize, ClockFault) -> bool) {
    for boot_clock in [BootClock::Absent, BootClock::Shared] {
        let (mut rng, mut await_index) = (StdRng::seed_from_u64(seed), 0);
        while check_case(await_index, ClockFault::draw(&mut rng, boot_clock)).await {
            await_index += 1;
        }
        assert!(await_index > 2, "await_index={await_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_or_a_sleep_at_any_await_of_a_full_poll_loses_nothing() {
    for seed in 0..6 {
        check_each_await(seed, async |await_index, fault| check_poll(Full, await_index, fault).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_or_a_sleep_at_any_await_of_a_routine_poll_loses_nothing() {
    for seed in 6..14 {
        check_each_await(seed, async |await_index, fault| check_poll(Routine, await_index, fault).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_or_a_sleep_at_any_await_of_a_send_loses_nothing() {
    for seed in 14..44 {
        check_each_await(seed, check_send).await;
    }
}
