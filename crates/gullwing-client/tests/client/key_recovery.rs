//! A device follows a recovery of the ledger by itself, but only if its own directory is stale.

use std::sync::Arc;
use std::time::Duration;

use gullwing_client::routing::revocations::RevocationStatus;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::GroupKey;
use gullwing_protocol::key_recovery::{
    Recovery, RecoveryBasis, RecoveryKey, RecoveryQuorum, RecoveryRequest, RecoverySettings,
};
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_transport::cell::MAX_CHUNK_LENGTH;
use tokio::time::sleep;

use crate::device::Device;
use crate::network::{DEVICE_ROUND_TRIP_TIME, RELAY_COUNT, TestNetwork, derive_group_secret};
use crate::revocations::{CONTACT_ID, create_network};

const DELAY: Duration = Duration::from_secs(6 * 3_600);

impl TestNetwork {
    fn adopt_quorum(&self) -> Arc<DirectoryView> {
        let keys = [RecoveryKey(SigningKey::from_seed(&[200; 32]).public_key())].into();
        let quorum = RecoveryQuorum { keys, threshold: 1, delay_s: DELAY.as_secs() as u32 };
        self.publish_version(|directory| {
            directory.settings.recovery = Some(RecoverySettings { quorum, recoveries: Vec::new() });
            directory.settings.updated_at = directory.timestamp;
        })
    }

    /// Makes every relay serve a recovery from `basis`.
    fn publish_recovery(&self, basis: &DirectoryView) -> Arc<DirectoryView> {
        let request = RecoveryRequest {
            basis: RecoveryBasis::from_directory(basis).unwrap(),
            group_key: GroupKey(derive_group_secret(1).sk_to_pk().to_bytes()),
            validators: [].into(),
            height: 0,
            state_hash: [0; 32],
        };
        let id = request.compute_id(basis.network_id());
        let [member, validator] = [200, RELAY_COUNT + 1].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let approvals = [(RecoveryKey(member.public_key()), id.sign_approval(&member))].into();
        let endorsements = [(NodeId(validator.public_key()), id.sign_endorsement(&validator))].into();
        self.publish_version(|directory| {
            let settings = &mut directory.settings;
            settings.recovery.as_mut().unwrap().recoveries.push(Recovery { request, approvals, endorsements });
            (settings.updated_at, settings.restarted_at) = (directory.timestamp, directory.timestamp);
        })
    }
}

/// The device's directory has no recovery quorum, and its guard's greeting has a suffix of the new key.
#[tokio::test(start_paused = true)]
async fn the_first_send_after_a_recovery_keeps_its_guard_and_learns_of_a_later_revocation() {
    let count_handshakes = async |has_recovery: bool| {
        let network = create_network(100);
        network.lock().nodes.chunk_length = MAX_CHUNK_LENGTH;
        let device = Device::with_contact(&network, 0).await.restart();
        let basis = network.adopt_quorum();
        sleep(DELAY).await;
        let newest = if has_recovery { network.publish_recovery(&basis) } else { basis };
        sleep(Duration::from_secs(60)).await;
        network.certify_revocations(&[CONTACT_ID]);
        // The greeting, the directory and the second suffix need no timeout.
        let duration = device.prepare_seal().await;
        assert!(duration <= 4 * DEVICE_ROUND_TRIP_TIME, "duration={duration:?}");
        assert_eq!(device.get_status(CONTACT_ID), RevocationStatus::Revoked);
        device.router.wait_for_synchronization().await;
        assert_eq!(device.restart().router.get_directory().group_key(), newest.group_key());
        network.lock().handshake_count
    };
    assert_eq!(count_handshakes(true).await, count_handshakes(false).await);
}

#[tokio::test(start_paused = true)]
async fn a_device_with_a_recent_directory_refuses_a_recovery_from_guards_and_from_a_file() {
    let network = create_network(100);
    sleep(Duration::from_secs(60)).await;
    let basis = network.adopt_quorum();
    sleep(DELAY).await;
    let current = network.publish_directory(&[]);
    let device = Device::with_contact(&network, 0).await;
    device.router.synchronize().await.unwrap();
    assert_eq!(device.router.get_directory().version(), current.version());
    sleep(Duration::from_secs(60)).await;
    let recovered = network.publish_recovery(&basis);
    let _ = device.router.synchronize().await;
    let error = device.router.import_directory(&recovered.encode_file()).unwrap_err();
    assert!(error.to_string().contains("the ledger was running recently"), "{error}");
    assert_eq!(device.router.get_directory().group_key(), current.group_key());

    sleep(DELAY).await;
    device.router.synchronize().await.unwrap();
    assert_eq!(device.router.get_directory().group_key(), recovered.group_key());
}
