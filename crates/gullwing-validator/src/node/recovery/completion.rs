//! The endorsement of an approved recovery, and the first handover with its key.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use bytes::Bytes;
use gullwing_consensus::sign_with_committee;
use gullwing_ledger::Ledger;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::{Genesis, GroupSignature};
use gullwing_protocol::key_recovery::{Recovery, RecoveryError, RecoveryId};
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_runtime::files;
use gullwing_transport::host::Host;

use super::{Approvals, PendingRecovery};
use crate::ValidatorError;
use crate::committee_links::CommitteeLinks;
use crate::data_directory::read_config;
use crate::node::handover::{ChainNumber, Handover, HandoverCertificate, HandoverHeader};
use crate::node::load_handover;
use crate::node::watermark::Watermark;

/// A validator's request, whether it has committed to its approvals, and those. `None` if its old chain has continued.
type Offer = Option<(RecoveryId, bool, Approvals)>;

/// Completes the prepared recovery together with the other members of its committee, who all run this at the same time
/// while their validators are stopped. Their `approvals` together must be a recovery quorum. It can be repeated.
pub async fn complete_recovery(
    data_directory: &Path,
    host: Host,
    approvals: Approvals,
) -> Result<RecoveryId, ValidatorError> {
    let _lock = files::lock_node_directory(data_directory)?;
    let (identity, config) = (files::read_identity(data_directory)?, read_config(data_directory)?);
    let genesis = files::read_genesis(&data_directory.join(files::NETWORK_FILE_NAME))?;
    let mut pending = PendingRecovery::load_file(data_directory)?.ok_or(ValidatorError::NoPendingRecovery)?;
    let (id, members) = (pending.prepared.compute_id(), pending.members.clone());
    for (key, signature) in &approvals {
        if !pending.prepared.request.basis.quorum().keys.contains(key) || !id.is_approved(key, signature) {
            let reason = format!("the approval by {key} is not the recovery quorum's for request {id}");
            return Err(ValidatorError::RecoveryRefused(reason));
        }
    }
    let record = Watermark::open(data_directory)?.get_record();
    let offer: Offer = match pending.approvals.is_empty() {
        true => ((record.restart_number, record.height) <= pending.max_watermark).then_some((id, false, approvals)),
        false => Some((id, true, pending.approvals.clone())),
    };
    CommitteeLinks::run_session(&identity, &config.consensus_listen_address, &members, async |links| {
        let approvals = select_approvals(&pending, links.exchange_values(offer).await?)?;
        (pending.approvals, pending.min_restart_number) = (approvals, pending.restart_number);
        pending.updated_at = host.clock.now();
        pending.save_file(data_directory)?;
        let handover = certify_handover(links, &genesis, &identity, &pending).await?;
        let get_number = |handover: &Handover| handover.certificate.header.get_chain_number();
        if load_handover(data_directory, &genesis)?.is_none_or(|(own, _)| get_number(&own) < get_number(&handover)) {
            handover.save_file(data_directory)?;
        }
        // No validator reports success before all have the handover.
        links.exchange_values(0_u8).await?;
        Ok(id)
    })
    .await
}

/// Returns the same approvals at every validator and in every repetition, because the new state contains them.
fn select_approvals(pending: &PendingRecovery, offers: BTreeMap<NodeId, Offer>) -> Result<Approvals, ValidatorError> {
    let (id, quorum) = (pending.prepared.compute_id(), pending.prepared.request.basis.quorum());
    let (mut committed, mut all) = (None, Approvals::new());
    for (validator, offer) in offers {
        let reason = match offer {
            Some((other_id, is_committed, mut approvals)) if other_id == id => {
                approvals.retain(|key, signature| quorum.keys.contains(key) && id.is_approved(key, signature));
                if is_committed && approvals.len() >= quorum.threshold.into() {
                    committed.get_or_insert_with(|| approvals.clone());
                }
                all.append(&mut approvals);
                continue;
            }
            Some(_) => "has prepared another request: run `validator prepare-recovery` again on all validators",
            None => "has applied blocks since the preparation, so the ledger has continued with its old key",
        };
        return Err(ValidatorError::RecoveryRefused(format!("validator {validator} {reason}")));
    }
    let own = Some(pending.approvals.clone()).filter(|approvals| !approvals.is_empty());
    let (approvals, required_count) = (own.or(committed).unwrap_or(all), quorum.threshold.into());
    if approvals.len() < required_count {
        return Err(RecoveryError::Approvals { count: approvals.len(), required_count }.into());
    }
    Ok(approvals.into_iter().take(required_count).collect())
}

/// Exchanges the endorsements, and signs the state that has the complete recovery.
async fn certify_handover(
    links: &mut CommitteeLinks,
    genesis: &Genesis,
    identity: &SigningKey,
    pending: &PendingRecovery,
) -> Result<Handover, ValidatorError> {
    let (prepared, id) = (&pending.prepared, pending.prepared.compute_id());
    let is_endorser = pending.endorsers.contains(&NodeId(identity.public_key()));
    let signatures = links.exchange_values(is_endorser.then(|| id.sign_endorsement(identity))).await?;
    let endorsements =
        pending.endorsers.iter().filter_map(|validator| Some((*validator, (*signatures.get(validator)?)?)));
    let recovery = Recovery {
        request: prepared.request.clone(),
        approvals: pending.approvals.clone(),
        endorsements: endorsements.collect(),
    };
    let recoveries = [&prepared.earlier_recoveries[..], &[recovery]].concat();
    let group_key = DirectoryView::from_genesis(genesis).verify_recoveries(&recoveries)?;
    let mut ledger = Ledger::decode_snapshot(genesis, &pending.state).map_err(io::Error::other)?;
    ledger.record_recoveries(recoveries);
    let state = Bytes::from(ledger.encode_snapshot());
    let number = ChainNumber { restart_number: pending.restart_number, term: ledger.membership().term };
    let header = HandoverHeader::new(number, false, &state);
    let message = header.to_statement().compute_message(&prepared.network_id);
    let exchange = async |partial| {
        Ok(links.exchange_values(partial).await?.into_iter().map(|(validator, other)| (validator.0, other)).collect())
    };
    let signature = GroupSignature(sign_with_committee(&pending.decode_key_share()?, message, exchange).await?);
    let certificate = HandoverCertificate { header, signature };
    certificate.verify(&prepared.network_id, &group_key)?;
    Ok(Handover::new(certificate, state)?)
}
