//! Checks of the relays' disks that a client's history cannot make.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_protocol::genesis::Coding;
use gullwing_relay::store::{StoreError, list_stored_manifests, list_stored_receipts};
use gullwing_testnet::network::Machine;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use super::fault::{DiskState, FaultKind, FaultSchedule};
use super::world::Disks;
use crate::history::{Digest, History, Save, SavedEnvelope};
use crate::workload::EventKind;

fn is_delivered(history: &History, save: &Save) -> bool {
    history.deliveries.iter().any(|delivery| delivery.id == save.id)
}

/// Returns the envelopes that no recipient can have deleted. Those of longer messages are deleted one by one.
fn list_unread_envelopes(history: &History) -> impl Iterator<Item = (&Save, &SavedEnvelope)> {
    let saves = history.messages.iter().filter_map(|message| message.save.as_ref());
    saves
        .filter(|save| save.envelopes.len() == 1 && !is_delivered(history, save))
        .map(|save| (save, &save.envelopes[0]))
}

/// Describes each honest relay that acknowledged a message saved just now, but could lose it to a power loss.
pub(super) fn check_acknowledgements(history: &History, schedule: &FaultSchedule, disks: &Disks) -> Vec<String> {
    let (now, mut descriptions) = (schedule.now(), Vec::new());
    let has_disk_fault = |machine| {
        let mut faults =
            schedule.faults.iter().filter(|fault| fault.interval.start <= now && fault.targets.contains(machine));
        faults.any(|fault| match fault.kind {
            FaultKind::PowerLoss(state) => state != DiskState::Intact,
            FaultKind::Rollback => fault.interval.end <= now,
            kind => kind == FaultKind::Dishonesty(EventKind::DiscardWrites),
        })
    };
    // A recipient can commit and erase a message before it reports the delivery, which waits for earlier messages.
    let has_receipt = |envelope: &SavedEnvelope| {
        let read_receipts = |index| list_stored_receipts(&disks.lock()[&Machine::Relay(index)]).unwrap_or_default();
        let mut receipts = envelope.relays.iter().flat_map(|relay| read_receipts(relay.index));
        receipts.any(|record| Digest::from(&record.manifest) == envelope.id)
    };
    for (_, envelope) in
        list_unread_envelopes(history).filter(|(save, envelope)| save.time == now && !has_receipt(envelope))
    {
        for machine in
            envelope.relays.iter().map(|relay| Machine::Relay(relay.index)).filter(|&machine| !has_disk_fault(machine))
        {
            let disk = disks.lock()[&machine].copy_after_power_loss(&mut StdRng::seed_from_u64(envelope.id.0));
            if !list_stored_manifests(&disk)
                .is_ok_and(|stored| stored.iter().any(|(manifest, _)| envelope.id == manifest.into()))
            {
                descriptions.push(format!("unsynchronized_save: {machine} at {} s: {envelope:?}", now.as_seconds()));
            }
        }
    }
    descriptions
}

/// Describes each unread envelope that could be repaired, but does not have all n indexes.
///
/// A Byzantine member can withhold one index. Each phase has one, unless a replacement has moved a second one into it.
pub(super) fn check_repairs(
    history: &History,
    coding: Coding,
    schedule: &FaultSchedule,
    disks: &Disks,
) -> Result<Vec<String>, StoreError> {
    let is_byzantine = |machine: &Machine| schedule.get_byzantine_strategy(*machine).is_some();
    let has_byzantine_member = disks.lock().keys().any(is_byzantine);
    let holders_by_envelope = list_holders(disks)?;
    let describe_envelope = |(_, envelope): (_, &SavedEnvelope)| {
        let holders = holders_by_envelope.get(&envelope.id)?;
        let honest_holders = Vec::from_iter(holders.iter().copied().filter(|(machine, _)| !is_byzantine(machine)));
        let byzantine_count = (holders.len() - honest_holders.len()).max(has_byzantine_member.into());
        let expected_count = usize::from(coding.fragment_count).saturating_sub(byzantine_count);
        let index_count = count_indexes(&honest_holders);
        let is_unrepaired = (coding.required_count.into()..expected_count).contains(&index_count);
        is_unrepaired.then(|| format!("unrepaired: {envelope:?} is held by {holders:?}"))
    };
    Ok(list_unread_envelopes(history).filter_map(describe_envelope).collect())
}

/// Returns the machine and the index of each stored fragment, by envelope.
fn list_holders(disks: &Disks) -> Result<BTreeMap<Digest, Vec<(Machine, u8)>>, StoreError> {
    let mut holders_by_envelope: BTreeMap<Digest, Vec<(Machine, u8)>> = BTreeMap::new();
    for (machine, disk) in &*disks.lock() {
        for (manifest, index) in list_stored_manifests(disk)? {
            holders_by_envelope.entry(Digest::from(&manifest)).or_default().push((*machine, index));
        }
    }
    Ok(holders_by_envelope)
}

fn count_indexes(holders: &[(Machine, u8)]) -> usize {
    holders.iter().map(|(_, index)| index).collect::<BTreeSet<_>>().len()
}

/// Returns the number of envelopes of which the disks hold at least k indexes.
pub(super) fn count_recoverable_envelopes(coding: Coding, disks: &Disks) -> Result<usize, StoreError> {
    Ok(list_holders(disks)?.values().filter(|holders| count_indexes(holders) >= coding.required_count.into()).count())
}
