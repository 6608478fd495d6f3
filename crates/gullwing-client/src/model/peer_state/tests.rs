//! The laws of [`PeerState::merge`], over the envelopes of an owner, its thieves and its stale backups.

use std::collections::BTreeSet;
use std::convert::Infallible;

use gullwing_protocol::identity::{Credentials, RecoveryCode, RevocationId, Route};
use gullwing_protocol::mailbox::{MailboxKeys, MailboxSecret};
use itertools::Itertools as _;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};

use super::*;

/// The devices of one identity. Those of an index above 0 have that generation.
struct Devices {
    generations: Vec<Credentials>,
    /// A second key of generation 2, which a recovery issues if the log lacks the first recovery's revocation.
    second_key: Credentials,
    mailboxes: Vec<MailboxKeys>,
}

impl Devices {
    fn generate(rng: &mut StdRng) -> Self {
        let (code, secret) = (RecoveryCode::generate(rng), MailboxSecret::generate(rng));
        let (key, first) = (code.derive_default_recovery_key(), Credentials::from_mailbox(&secret));
        let mut generations = vec![first.clone(), code.derive_default_credentials().with_predecessor(&first)];
        generations.extend((1..3).map(|generation| key.issue_successor(generation, rng).unwrap()));
        let mailboxes = (0..3).map(|_| *MailboxSecret::generate(rng).keys()).chain([*secret.keys()]).collect();
        Self { generations, second_key: key.issue_successor(1, rng).unwrap(), mailboxes }
    }

    fn sign_route(&self, generation: usize, revision: u32, mailbox_index: usize) -> SignedRoute {
        self.generations[generation].sign_route(Route { revision, mailbox: self.mailboxes[mailbox_index] })
    }

    /// Returns the state of a random envelope or link of one of `devices`.
    fn sample_state(&self, devices: &[&Credentials], rng: &mut StdRng) -> PeerState {
        let (device, revision) = (devices.choose(rng).unwrap(), *[0, 1, 2, u32::MAX].choose(rng).unwrap());
        let route = device.sign_route(Route { revision, mailbox: *self.mailboxes.choose(rng).unwrap() });
        let state = if rng.random_bool(0.7) { route.into() } else { PeerState::from(*device.certificate()) };
        if rng.random_bool(0.8) { state.with_activity(revision, Epoch(rng.random_range(0..5))) } else { state }
    }
}

fn select_route(state: &PeerState, log: &BTreeSet<RevocationId>) -> Result<SignedRoute, RouteError> {
    let Ok(result) = state.select_route(|certificate| Ok::<_, Infallible>(log.contains(&certificate.revocation_id())));
    result.copied()
}

#[test]
fn merge_is_commutative_associative_and_idempotent() {
    let rng = &mut StdRng::seed_from_u64(0);
    let devices = Devices::generate(rng);
    let all_devices = Vec::from_iter(devices.generations.iter().chain([&devices.second_key]));
    let mut states = Vec::from_iter((0..200).map(|_| devices.sample_state(&all_devices, rng)));
    for _ in 0..20_000 {
        let [a, b, c] = [(); 3].map(|()| *states.choose(rng).unwrap());
        assert_eq!(a.merge(b), b.merge(a));
        assert_eq!(a.merge(b).merge(c), a.merge(b.merge(c)));
        assert_eq!(a.merge(a), a);
        if states.len() < 400 {
            states.push(a.merge(b));
        }
    }
}

#[test]
fn every_order_of_envelopes_and_log_entries_selects_the_owner_and_never_a_revoked_device() {
    #[derive(Clone, Copy)]
    #[expect(clippy::large_enum_variant, reason = "the test has few values")]
    enum Input {
        Envelope(PeerState),
        Entry(RevocationId),
    }
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (devices, owner_generation) = (Devices::generate(rng), rng.random_range(2..4));
        let lost_devices = Vec::from_iter(&devices.generations[..owner_generation]);
        let owner_route = devices.sign_route(owner_generation, 0, 0);
        let mut inputs = vec![
            Input::Envelope(PeerState::from(owner_route).with_activity(0, Epoch(0))),
            Input::Envelope(PeerState::from(*owner_route.certificate()).with_activity(0, Epoch(4))),
        ];
        inputs.extend((0..8).map(|_| Input::Envelope(devices.sample_state(&lost_devices, rng))));
        inputs.extend(lost_devices.iter().map(|device| Input::Entry(device.certificate().revocation_id())));
        // Each contact starts from a link or a backup of any age.
        let initial_states = (0..50).map(|_| devices.sample_state(&lost_devices, rng)).collect_vec();
        let mut final_states = Vec::new();
        for mut state in initial_states {
            inputs.shuffle(rng);
            let (mut log, mut highest_generation) = (BTreeSet::new(), 0);
            for input in &inputs {
                match *input {
                    Input::Envelope(other) => {
                        state = state.merge(other);
                        highest_generation = other.certificate.generation().max(highest_generation);
                    }
                    Input::Entry(id) => drop(log.insert(id)),
                }
                if let Ok(route) = select_route(&state, &log) {
                    assert!(!log.contains(&route.certificate().revocation_id()), "seed={seed}");
                    assert!(get_device_generation(route.certificate()) >= highest_generation, "seed={seed}");
                }
            }
            assert_eq!(select_route(&state, &log), Ok(owner_route), "seed={seed}");
            final_states.push(state);
        }
        assert!(final_states.iter().all_equal(), "seed={seed}");
    }
}

#[test]
fn a_generation_without_a_route_holds_messages_unless_it_is_the_same_device() {
    let (devices, log) = (Devices::generate(&mut StdRng::seed_from_u64(0)), BTreeSet::new());
    let route = devices.sign_route(0, 0, 3);
    let merge_generation =
        |index: usize| PeerState::from(route).merge((*devices.generations[index].certificate()).into());
    assert_eq!(select_route(&merge_generation(1), &log), Ok(route));
    assert_eq!(select_route(&merge_generation(2), &log), Err(RouteError::NoRoute));
    for device in &devices.generations[..2] {
        let log = [device.certificate().revocation_id()].into();
        assert_eq!(select_route(&merge_generation(1), &log), Err(RouteError::Revoked));
    }
}

#[test]
fn a_conflict_lasts_until_a_higher_generation_or_an_added_link() {
    let (devices, log) = (Devices::generate(&mut StdRng::seed_from_u64(0)), BTreeSet::new());
    let build_state =
        |revision, epoch| PeerState::from(devices.sign_route(2, revision, 0)).with_activity(revision, Epoch(epoch));
    assert!(!build_state(1, 5).merge(build_state(0, 6)).has_conflict());
    for other in [build_state(0, 7), (*devices.second_key.certificate()).into()] {
        let state = build_state(1, 5).merge(other);
        assert_eq!(select_route(&state, &log), Err(RouteError::Conflict));
        assert!(!state.merge(devices.sign_route(3, 0, 1).into()).has_conflict());
        assert!(state.resolve_conflict(devices.generations[1].certificate()).has_conflict());
        assert!(!state.resolve_conflict(devices.generations[2].certificate()).has_conflict());
    }
}

#[test]
fn a_later_route_of_generation_0_conflicts_in_every_order_unless_it_has_the_selected_mailbox() {
    let devices = Devices::generate(&mut StdRng::seed_from_u64(0));
    let build_state = |(generation, revision, mailbox_index)| {
        PeerState::from(devices.sign_route(generation, revision, mailbox_index)).with_activity(revision, Epoch(0))
    };
    for (routes, expects_conflict) in [
        ([(0, 3, 0), (1, 1, 0), (1, 2, 1)], true),
        ([(0, 3, 0), (1, 1, 0), (1, 2, 0)], false),
        ([(0, 1, 0), (1, 2, 1), (1, 3, 2)], false),
    ] {
        for routes in routes.into_iter().permutations(3) {
            let state = routes.iter().copied().map(build_state).reduce(PeerState::merge_and_compare).unwrap();
            assert_eq!(state.has_conflict(), expects_conflict, "routes={routes:?}");
            assert_eq!(state.last_route().unwrap().certificate().generation(), 1, "routes={routes:?}");
        }
    }
}
