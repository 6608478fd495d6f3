//! Checks of the relays' disks that a client's history cannot make.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_protocol::genesis::Coding;
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::Phase;
use gullwing_relay::store::{StoreError, list_stored_manifests};
use gullwing_testnet::network::Machine;
use itertools::Itertools as _;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use super::fault::{DiskState, FaultKind, FaultSchedule};
use super::holder_losses::damage_fragments;
use super::recorder::Recorder;
use super::world::{Disks, World};
use crate::history::{Digest, History, Save, SavedEnvelope};
use crate::time::Time;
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

/// Returns the ids of those envelopes that were sent to `recipient`.
pub(super) fn list_unread_ids(history: &History, recipient: u32) -> Vec<Digest> {
    let is_for_recipient = |save: &Save| {
        history.messages.iter().any(|message| message.recipient == recipient && message.save.as_ref() == Some(save))
    };
    list_unread_envelopes(history).filter(|(save, _)| is_for_recipient(save)).map(|(_, envelope)| envelope.id).collect()
}

/// Describes each honest relay that acknowledged a message saved just now, but could lose it to a power loss.
pub(super) fn check_acknowledgements(recorder: &Recorder, schedule: &FaultSchedule, disks: &Disks) -> Vec<String> {
    let (now, mut descriptions) = (schedule.now(), Vec::new());
    let has_disk_fault = |machine, sent_at| {
        let mut faults =
            schedule.faults.iter().filter(|fault| fault.interval.start <= now && fault.targets.contains(machine));
        faults.any(|fault| match fault.kind {
            FaultKind::PowerLoss(state) => state != DiskState::Intact,
            // It damages only the slots that exist at that moment.
            FaultKind::DamagedSlots => fault.interval.start >= sent_at,
            FaultKind::ReadErrors => fault.interval.contains(&now),
            FaultKind::Rollback => fault.interval.end <= now,
            kind => kind == FaultKind::Dishonesty(EventKind::DiscardWrites),
        })
    };
    for (save, envelope) in list_unread_envelopes(&recorder.history).filter(|(save, _)| save.time == now) {
        let mut messages = recorder.history.messages.iter();
        let sent_at = messages.find(|message| message.save.as_ref() == Some(save)).map_or(now, |message| message.time);
        // A recipient can commit and erase a message before it reports the delivery, which waits for earlier messages.
        let holders = envelope.relays.iter().filter(|relay| !recorder.erasures.contains(&(relay.index, envelope.id)));
        for machine in
            holders.map(|relay| Machine::Relay(relay.index)).filter(|&machine| !has_disk_fault(machine, sent_at))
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

/// A registered relay.
pub(super) struct StorageRelay {
    pub(super) phase: Phase,
    pub(super) operator: AccountId,
    pub(super) is_retired: bool,
}

/// Returns the relays of the operators that have a Byzantine one.
fn list_byzantine_relays(world: &World, schedule: &FaultSchedule) -> BTreeSet<Machine> {
    let relays = (0..).zip(&world.keys.relays).map(|(index, keys)| (Machine::Relay(index), keys.operator.public_key()));
    let byzantine_relays = relays.clone().filter(|(machine, _)| schedule.get_byzantine_strategy(*machine).is_some());
    let operators: BTreeSet<_> = byzantine_relays.map(|(_, operator)| operator).collect();
    relays.filter(|(_, operator)| operators.contains(operator)).map(|(machine, _)| machine).collect()
}

/// Returns the stored envelopes of which honest relays have fewer than k indexes, or a damaged slot. Their repair cannot
/// start before the sender's next attempt, or a Byzantine member, adds one, or before a fetch or an audit reads that slot.
pub(super) fn list_unrepairable_envelopes(
    schedule: &FaultSchedule,
    world: &World,
) -> Result<BTreeSet<Digest>, StoreError> {
    let (byzantine_relays, mut envelopes) =
        (list_byzantine_relays(world, schedule), list_stored_envelopes(&world.disks)?);
    envelopes.retain(|_, holders| {
        let honest_holders = holders.iter().filter(|(machine, _)| !byzantine_relays.contains(machine));
        count_indexes(honest_holders) < world.genesis.parameters.coding.required_count.into()
    });
    let mut ids: BTreeSet<_> = envelopes.into_keys().collect();
    let faults = schedule.faults.iter().filter(|fault| fault.kind == FaultKind::DamagedSlots);
    for relay in faults.flat_map(|fault| fault.targets.relays.clone()) {
        // A relay erases a damaged slot when it detects it. Inverting the damage makes exactly the others readable.
        let disk = world.disks.lock()[&Machine::Relay(relay)].copy_disk();
        damage_fragments(&disk)?;
        ids.extend(list_stored_manifests(&disk)?.iter().map(|(manifest, _)| Digest::from(manifest)));
    }
    Ok(ids)
}

/// Describes each unread envelope that `is_due` and could be repaired, but does not have all n indexes.
///
/// A Byzantine member can withhold one index, and an honest operator can have only one. A retired relay can help,
/// but its index must be rebuilt.
pub(super) fn check_repairs(
    history: &History,
    schedule: &FaultSchedule,
    relays: &BTreeMap<Machine, StorageRelay>,
    world: &World,
    is_due: impl Fn(&Digest) -> bool,
) -> Result<Vec<String>, StoreError> {
    let (coding, disks) = (world.genesis.parameters.coding, &world.disks);
    let byzantine_relays = list_byzantine_relays(world, schedule);
    let is_byzantine = |machine: &Machine| byzantine_relays.contains(machine);
    let is_retired = |machine: &Machine| relays.get(machine).is_some_and(|relay| relay.is_retired);
    let envelopes = list_stored_envelopes(disks)?;
    let describe_envelope = |(_, envelope): (_, &SavedEnvelope)| {
        let holders = envelopes.get(&envelope.id)?;
        let members = relays
            .iter()
            .filter(|(_, relay)| relay.phase == envelope.epoch.phase() && !relay.is_retired)
            .unique_by(|(_, relay)| relay.operator)
            .map(|(machine, _)| *machine);
        let (byzantine_members, honest_members): (Vec<_>, Vec<_>) = members.partition(is_byzantine);
        let byzantine_holder_count = holders.iter().filter(|(machine, _)| is_byzantine(machine)).count();
        let withheld_count = byzantine_holder_count.max(byzantine_members.len().min(1));
        let expected_count =
            honest_members.len().min(usize::from(coding.fragment_count).saturating_sub(withheld_count));
        let honest_holders = holders.iter().filter(|(machine, _)| !is_byzantine(machine));
        let is_unrepaired = count_indexes(honest_holders.clone()) >= coding.required_count.into()
            && count_indexes(honest_holders.filter(|(machine, _)| !is_retired(machine))) < expected_count;
        is_unrepaired.then(|| format!("unrepaired: {envelope:?}: holders={holders:?}, honest_members={honest_members:?}, byzantine_members={byzantine_members:?}"))
    };
    Ok(list_unread_envelopes(history)
        .filter(|(_, envelope)| is_due(&envelope.id))
        .filter_map(describe_envelope)
        .collect())
}

/// Describes each message that was saved before `saved_before` and never delivered, although the disks have k indexes
/// of each of its envelopes. Unlike `lost`, it applies when repair has replaced all the first holders.
pub(super) fn check_stored_messages(
    history: &History,
    coding: Coding,
    saved_before: Time,
    disks: &Disks,
) -> Result<Vec<String>, StoreError> {
    let envelopes = list_stored_envelopes(disks)?;
    let is_recoverable = |envelope: &SavedEnvelope| {
        envelopes.get(&envelope.id).is_some_and(|holders| count_indexes(holders.iter()) >= coding.required_count.into())
    };
    let is_hidden = |save: &Save| {
        save.time < saved_before && !is_delivered(history, save) && save.envelopes.iter().all(is_recoverable)
    };
    let messages = history.messages.iter().filter(|message| message.save.as_ref().is_some_and(is_hidden));
    Ok(messages.map(|message| format!("hidden: {message:?}")).collect())
}

/// The machine and the index of each fragment of an envelope.
type Holders = Vec<(Machine, u8)>;

fn list_stored_envelopes(disks: &Disks) -> Result<BTreeMap<Digest, Holders>, StoreError> {
    let mut envelopes = BTreeMap::<_, Holders>::new();
    for (machine, disk) in &*disks.lock() {
        for (manifest, index) in list_stored_manifests(disk)? {
            envelopes.entry(Digest::from(&manifest)).or_default().push((*machine, index));
        }
    }
    Ok(envelopes)
}

fn count_indexes<'a>(holders: impl Iterator<Item = &'a (Machine, u8)>) -> usize {
    holders.map(|(_, index)| index).collect::<BTreeSet<_>>().len()
}

/// Returns the number of envelopes of which the disks hold at least k indexes.
pub(super) fn count_recoverable_envelopes(coding: Coding, disks: &Disks) -> Result<usize, StoreError> {
    Ok(list_stored_envelopes(disks)?
        .values()
        .filter(|holders| count_indexes(holders.iter()) >= coding.required_count.into())
        .count())
}
