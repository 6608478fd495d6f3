//! A follower whose network or mailbox changes between two rounds.

use std::time::Duration;

use tokio::time::sleep;

use crate::fixture::{TIMEOUT, run_all_seeds};

#[test]
fn a_follower_ignores_pushes_once_its_mailbox_is_published() {
    run_all_seeds(async |mut fixture| {
        let [_, mut events] = fixture.follow_mailboxes();
        sleep(Duration::from_secs(10)).await;
        fixture.bob.publish_mailbox("default").unwrap();
        sleep(Duration::from_secs(5)).await;
        fixture.save_text("probe", TIMEOUT).await;
        assert_eq!(events.receive_text(Duration::from_secs(10)).await, None);
        assert_eq!(events.receive_text(Duration::from_secs(60)).await.as_deref(), Some("probe"));
    });
}
