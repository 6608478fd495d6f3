//! A new route must have a higher revision than each route that the peer can have.

use gullwing_client::PollMode::Full;
use gullwing_client::store::StoreError;
use tokio::time::sleep;

use crate::move_backlogs::move_to_mailbox;
use crate::moves::{get_contact, writes_to};
use crate::network::{HOUR, TestNetwork};
use crate::user::{User, create_mutual_contacts};

/// Gives all issued routes the highest revision, as the upgrade of a store that release 0.4.0 has restored does.
fn equalize_issued_revisions(user: &User) {
    let result = user.store.write(|transaction| {
        let records = transaction.list_records("issued_routes", usize::MAX)?;
        let values = records.iter().map(|(_, value)| value);
        let highest_value = values.max_by_key(|value| u32::from_le_bytes(*value.last_chunk().unwrap())).unwrap();
        records.iter().try_for_each(|(key, _)| transaction.put_record("issued_routes", key, highest_value))?;
        Ok::<_, StoreError>(())
    });
    result.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_move_between_two_mailboxes_with_equal_revisions_is_followed() {
    // The peer orders equal revisions by the mailboxes' keys, which depend on `seed`.
    for seed in 2..10 {
        let network = TestNetwork::new();
        let (alice, bob) = (User::new(&network, 1), User::new(&network, seed));
        alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        move_to_mailbox(&bob, "work").await;
        alice.run_poll(Full).await;
        equalize_issued_revisions(&bob);

        move_to_mailbox(&bob, "default").await;
        alice.run_poll(Full).await;
        assert!(writes_to(&alice, "bob", &bob.get_link(None).unwrap()), "seed={seed}");
        assert!(!get_contact(&alice, "bob").has_conflict, "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_outranks_another_that_precedes_it_by_seconds() {
    let (_network, alice, phone) = create_mutual_contacts();
    let early_backup = phone.copy_without_tokens(3);
    for index in 0..8 {
        phone.create_mailbox(&format!("mailbox-{index}")).unwrap();
        phone.move_contact("alice", &format!("mailbox-{index}")).unwrap();
    }
    sleep(HOUR).await;
    phone.restore_identity(4).save_text("alice", "from the first restore").await;
    let bob = early_backup.restore_identity(5);
    bob.save_text("alice", "from the second restore").await;
    alice.run_poll(Full).await;
    let is_followed = writes_to(&alice, "bob", &bob.get_link(None).unwrap());
    assert!(is_followed, "the peer has kept a mailbox that the second backup lacks");
}

#[tokio::test(start_paused = true)]
async fn a_restore_outranks_the_moves_that_precede_it_within_a_second() {
    for (seed, move_count) in (3..).zip([1, 1, 1, 2, 8, 40]) {
        let (_network, alice, phone) = create_mutual_contacts();
        let backup = phone.copy_without_tokens(seed);
        for name in (0..move_count).map(|index| format!("mailbox-{seed}-{index}")) {
            phone.create_mailbox(&name).unwrap();
            phone.move_contact("alice", &name).unwrap();
        }
        phone.save_text("alice", "moved").await;
        let bob = backup.restore_identity(seed + 10);
        bob.save_text("alice", "restored").await;
        alice.run_poll(Full).await;
        assert!(writes_to(&alice, "bob", &bob.get_link(None).unwrap()), "move_count={move_count}");
    }
}
