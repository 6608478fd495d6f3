//! What a device shows of a lockout: its own unfinished one, and a contact's.

use std::time::Duration;

use gullwing_client::{ClientError, RecoveryOptions, UnfinishedSetup};
use tokio::time::sleep;

use crate::user::{User, create_recoverable_contacts};

#[tokio::test(start_paused = true)]
async fn an_idle_follower_learns_of_a_revocation_which_ends_the_verification() {
    for idle_seconds in [10, 45, 80, 115, 600] {
        let (network, alice, bob, code) = create_recoverable_contacts();
        alice.set_verified_number("bob", Some(alice.get_safety_number("bob").unwrap())).unwrap();
        assert!(alice.list_contacts().unwrap()[0].is_verified);
        let recover = async {
            sleep(Duration::from_secs(idle_seconds)).await;
            User::new(&network, 3).run_recovery(&code, &RecoveryOptions::default()).await;
            sleep(Duration::from_secs(120)).await;
        };
        tokio::select! {
            results = async { tokio::join!(alice.follow(), bob.follow()) } => panic!("{results:?}"),
            never = alice.follow_revocations() => match never {},
            never = bob.follow_revocations() => match never {},
            () = recover => {}
        }
        let contact = alice.list_contacts().unwrap().remove(0);
        assert!(contact.is_revoked && !contact.is_verified, "idle_seconds={idle_seconds}: {contact:?}");
        assert!(bob.get_status().unwrap().is_revoked, "idle_seconds={idle_seconds}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_without_a_backup_continues_after_a_restart() {
    let (network, alice, _bob, code) = create_recoverable_contacts();
    let (device, options) = (User::new(&network, 3), RecoveryOptions::default());
    assert_eq!(device.recover(&code, &options, Duration::ZERO).await.unwrap().link, None);
    let device = device.restart_with_clock_advance(Duration::ZERO);
    assert_eq!(device.get_unfinished_setup().unwrap(), Some(UnfinishedSetup::RecoveryWithoutBackup));
    assert!(matches!(device.create_recovery_code(), Err(ClientError::UnfinishedRecovery)));
    device.run_recovery(&code, &options).await;
    assert_eq!(device.get_unfinished_setup().unwrap(), None);
    sleep(Duration::from_secs(120)).await;
    alice.mint_tokens(1);
    alice.send("bob", b"held", Duration::from_secs(30)).await.unwrap();
    assert!(alice.list_contacts().unwrap()[0].is_revoked);
}
