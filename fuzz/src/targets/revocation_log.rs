//! The suffixes, segments, proofs and payments of the revocation log, and a node's file of it.

use std::sync::{Arc, LazyLock};

use gullwing_consensus::{KeyShare, sign_with_shares};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::{Genesis, GroupKey, GroupSignature};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::identity::{RecoveryCode, RevocationId};
use gullwing_protocol::revocation_log::{
    LogCertificate, LogProof, LogReplica, LogSegment, LogSuffix, RevocationLog, RevocationPayment, SegmentQuery,
};
use gullwing_protocol::time::Epoch;
use gullwing_runtime::disk::read_file;
use gullwing_runtime::revocation_file::{RevocationFile, decode_revocation_file};

use crate::samples::{GENESIS, SIGNER};
use crate::{create_disk, create_rng, decode_canonical, run_future};

const ENTRY_COUNT: u8 = 100;

/// A certified directory, and its log.
static NETWORK: LazyLock<(Arc<DirectoryView>, LogReplica)> = LazyLock::new(|| {
    let share = KeyShare::derive_for_single_validator([0; 32]);
    let genesis = Genesis { group_key: GroupKey(share.get_group_key()), ..GENESIS.clone() };
    let entries = Vec::from_iter((0..ENTRY_COUNT).map(|index| RevocationId([2 * index; 16])));
    let mut directory = genesis.directory.clone();
    directory.revocations = Some(RevocationLog::from_entries(&entries).build_summary(1, None));
    let message = directory.compute_statement().compute_message(&genesis.compute_network_id());
    let signature = GroupSignature(sign_with_shares(&[share], message).unwrap());
    let view = DirectoryView::from_genesis(&genesis).trust_successor(directory, Some(signature));
    let replica = LogReplica::new(&entries, LogCertificate::from_directory(&view));
    (view, replica)
});

/// Whatever verifies must state the truth about the certified log.
pub(super) fn check_input(bytes: &[u8]) -> bool {
    let (view, replica) = &*NETWORK;
    let (log, mut is_accepted) = (replica.log(), false);
    if let Some(suffix) = decode_canonical::<LogSuffix>(bytes).filter(|suffix| suffix.verify(view).is_ok()) {
        assert!(replica.has_position(suffix.segment.start) && log.entries().ends_with(&suffix.segment.entries));
        is_accepted = true;
    }
    if let Some(segment) = decode_canonical::<LogSegment>(bytes) {
        let _ = segment.get_entries_after(log.end());
        is_accepted |= segment.verify(log.end(), segment.entries.len() as u32).is_ok();
    }
    if let Some(proof) = decode_canonical::<LogProof>(bytes) {
        for id in [0, 1, 2].map(|byte| RevocationId([byte; 16])) {
            if let Ok((head, is_present)) = proof.verify(&id, view) {
                assert_eq!((head.end, is_present), (log.end(), log.contains(&id)));
                is_accepted = true;
            }
        }
    }
    if let Some(payment) = decode_canonical::<RevocationPayment>(bytes) {
        let _ = payment.verify(view, Epoch(0));
        is_accepted = true;
    }
    if let Some(query) = decode_canonical::<SegmentQuery>(bytes) {
        is_accepted |= log.get_segment(query).is_some();
    }
    let stored = decode_revocation_file(bytes, view);
    assert_eq!(stored.log().entries(), if stored.certificate().is_some() { log.entries() } else { &[] });
    is_accepted || stored.certificate().is_some()
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let (view, replica) = &*NETWORK;
    let revocation =
        RecoveryCode::generate(&mut create_rng()).derive_default_recovery_key().sign_revocation(view.network_id(), 1);
    let (suffix, disk) = (replica.build_suffix(20).unwrap(), create_disk([("revocations", b"")]));
    run_future(async {
        let mut file = RevocationFile::open(&disk, view).await.unwrap().0;
        file.save_changes(file.find_changes(replica).unwrap()).await.unwrap();
    });
    vec![
        encode_value(&suffix),
        encode_value(&suffix.segment),
        encode_value(&replica.build_proof(&RevocationId([1; 16])).unwrap()),
        encode_value(&RevocationPayment::new(revocation, &SIGNER.mint_token(&mut create_rng()), view.network_id())),
        encode_value(&SegmentQuery { end_length: 50, entry_count: 20 }),
        read_file(&disk, "revocations").unwrap(),
    ]
}
