//! Voucher redemption.

use std::time::Duration;

use gullwing_client::send::SendError;
use gullwing_client::tokens::TokenError;
use gullwing_protocol::voucher::Voucher;
use tokio::time::timeout;

use crate::device::Device;
use crate::network::TestNetwork;

fn create_device_with_voucher(quota: u64) -> (TestNetwork, Device) {
    let network = TestNetwork::new();
    network.lock().nodes.voucher_quota = quota;
    let device = Device::new(&network, 0);
    let voucher = Voucher::generate(&network.genesis.directory.issuers[0].node.id, &mut device.router.fork_rng());
    device.wallet.add_voucher(voucher).unwrap();
    (network, device)
}

fn get_counts(network: &TestNetwork, device: &Device) -> (usize, u64) {
    (device.wallet.get_token_count().unwrap(), network.lock().nodes.voucher_quota)
}

#[tokio::test(start_paused = true)]
async fn a_crash_at_any_time_or_a_lost_response_costs_no_quota() {
    for crash_time_ms in (400..1300).step_by(100) {
        let (network, device) = create_device_with_voucher(12);
        network.lock().faults.loss_probability = 0.2;
        let _ = timeout(Duration::from_millis(crash_time_ms), device.wallet.prefetch(10)).await;
        let device = device.restart();
        device.wallet.prefetch(10).await.unwrap();
        assert_eq!(get_counts(&network, &device), (10, 2), "crash_time_ms={crash_time_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_refill_takes_a_small_share_of_the_quota_and_then_sends_nothing() {
    for (quota, expected_count) in [(3, 0), (40, 5), (1000, 32)] {
        let (network, device) = create_device_with_voucher(quota);
        device.wallet.refill().await.unwrap();
        assert_eq!(get_counts(&network, &device), (expected_count, quota - expected_count as u64));
        network.lock().nodes.observations.clear();
        device.wallet.refill().await.unwrap();
        assert!(network.lock().nodes.observations.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_that_exceeds_the_quota_spends_nothing() {
    let (network, device) = create_device_with_voucher(3);
    let error = device.send_bytes(0, 10_000).await.unwrap_err();
    assert!(matches!(error, SendError::Token(TokenError::VoucherExhausted { remaining_count: 3, .. })), "{error}");
    assert!(!error.is_retriable());
    assert_eq!(get_counts(&network, &device), (0, 3));

    tokio::join!(device.save_message(1), device.save_message(2), device.save_message(3));
    assert_eq!(get_counts(&network, &device), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn refills_grow_only_while_they_follow_each_other_closely() {
    let (_network, device) = create_device_with_voucher(100_000);
    for (pause_s, expected_count) in [(0, 32), (0, 64), (0, 128), (2, 32)] {
        tokio::time::sleep(Duration::from_secs(pause_s)).await;
        device.wallet.refill().await.unwrap();
        let tokens = device.store.read(|transaction| transaction.list_records("tokens", usize::MAX)).unwrap();
        assert_eq!(tokens.len(), expected_count);
        for (key, _) in tokens {
            device.store.write(|transaction| transaction.delete_record("tokens", &key)).unwrap();
        }
    }
}
