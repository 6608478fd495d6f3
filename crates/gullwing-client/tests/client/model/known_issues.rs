//! The open bugs that the model has found.

use itertools::Itertools as _;

use crate::convergence::used_routes::{exchange_automatic_messages, refill_tokens};
use crate::group_delivery::restore_envelopes;
use crate::groups::{create_users, poll_users};
use crate::moves::{get_contact, send_delayed_messages, take_envelopes};
use crate::network::TestNetwork;
use crate::user::TIMEOUT;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the timers differ")]
async fn a_contact_that_is_restored_twice_gets_back_its_timer_in_every_order_of_arrival() {
    for order in (0..3).permutations(3) {
        let network = TestNetwork::new();
        let [gusta, backup] = create_users(&network);
        let restore_backup = |seed| {
            let device = backup.restore_identity(seed);
            device.confirm_contact_list().unwrap();
            refill_tokens(&network, &device);
            device
        };
        let lost_device = restore_backup(20);
        send_delayed_messages(&lost_device).await;
        let first_notice = take_envelopes(&network);
        lost_device.set_timer("gusta", Some(3600), TIMEOUT).await.unwrap();
        let (timer, bob) = (take_envelopes(&network), restore_backup(21));
        send_delayed_messages(&bob).await;
        let envelopes = [first_notice, timer, take_envelopes(&network)];
        for &index in &order {
            restore_envelopes(&network, envelopes[index].clone());
            poll_users(&[&gusta]).await;
        }
        exchange_automatic_messages(&network, &[&gusta, &bob]).await;
        let timers = [get_contact(&gusta, "bob"), get_contact(&bob, "gusta")].map(|contact| contact.timer_seconds);
        assert_eq!(timers, [Some(3600); 2], "the timers differ: order={order:?}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the timers differ")]
async fn a_timer_that_is_fetched_during_a_block_applies_before_the_next_message() {
    let network = TestNetwork::new();
    let [gusta, bob] = create_users(&network);
    bob.set_timer("gusta", Some(3600), TIMEOUT).await.unwrap();
    gusta.block_contact("bob").unwrap();
    poll_users(&[&gusta]).await;
    gusta.unblock_contact("bob").unwrap();
    exchange_automatic_messages(&network, &[&gusta, &bob]).await;
    assert_eq!(get_contact(&gusta, "bob").timer_seconds, Some(3600), "the timers differ");
}
