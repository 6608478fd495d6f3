//! Genesis validation, and certified directory updates under churn.

use std::sync::Arc;
use std::time::Duration;

use gullwing_ledger::transaction::Action;
use gullwing_protocol::directory::{DirectoryError, DirectoryView, NodeDescriptor};
use gullwing_protocol::directory_page::PartialDirectory;
use gullwing_protocol::genesis::{Genesis, GenesisPlan, build_genesis};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::network::{HOUR, MINUTE, Network, ORIGIN, Party, build_plan};

/// Lets each active relay depart and each inactive one return with the given probabilities, then lets `duration` pass.
pub fn apply_churn(
    network: &mut Network,
    [departure_probability, return_probability]: [f64; 2],
    duration: Duration,
    rng: &mut StdRng,
) {
    let votes = network.ledger.list_attestations(&Party::Validator(0).derive_id());
    let changed = votes
        .filter(|(_, is_active)| rng.random_bool(if *is_active { departure_probability } else { return_probability }));
    let changes: Vec<_> = changed.map(|(node, is_active)| (node.id, !is_active)).collect();
    network.attest_relays(0..3, &changes);
    network.publish_beacons();
    network.advance_time(duration);
}

#[test]
fn names_the_cause_of_an_invalid_genesis() {
    let assert_refused = |expected_text: &str, alter_plan: fn(&mut GenesisPlan)| {
        let mut plan = build_plan(24);
        alter_plan(&mut plan);
        let message = build_genesis(plan).unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
    };
    assert_refused("operator_count=3", |plan| plan.relays.truncate(23));
    assert_refused("epoch_ms=0", |plan| plan.parameters.calendar.epoch_ms = 0);
    assert_refused("group_count=0", |plan| plan.parameters.group_count = 0);
    assert_refused("payout_percent=100", |plan| plan.parameters.payout_percent = 100);
    assert_refused("preference_list_length=4", |plan| plan.parameters.preference_list_length = 4);
    assert_refused("appears more than once", |plan| plan.relays[1].node.id = plan.relays[0].node.id);
    assert_refused("expected host:port", |plan| plan.relays[0].node.address = "relay.example".into());
    assert_refused("at least one token key", |plan| plan.issuers[0].keys.clear());
    assert_refused("sum to more than", |plan| plan.treasury = u64::MAX);
    let message = Genesis::from_toml("format_version = 2\nnew_field = 1").unwrap_err().to_string();
    assert!(message.contains("format_version=2"), "{message}");
}

#[test]
fn updates_any_older_version_from_any_earlier_time() {
    let (mut network, mut rng) = (Network::new(build_plan(24)), StdRng::seed_from_u64(1));
    let mut views = vec![DirectoryView::from_genesis(&network.genesis)];
    for step in 0..400 {
        let founder = Party::Relay(step % 24);
        match step % 40 {
            0 => network.register_relay(Party::Relay(100 + step), Party::Operator(step / 4)),
            10 => network
                .apply_action(
                    Party::Relay(90 + step),
                    Action::RetireRelay { relay: Party::Relay(90 + step).derive_id() },
                )
                .unwrap(),
            21 => {
                let node = NodeDescriptor { address: format!("relay.example:{step}"), ..founder.describe_node() };
                network.apply_action(founder, Action::UpdateNode { node, sequence: step.into() }).unwrap();
            }
            _ => {}
        }
        apply_churn(&mut network, [0.02, 0.01], 3 * HOUR, &mut rng);
        let current = network.certify_directory();
        for base in [views.first(), views.choose(&mut rng), views.last()].map(Option::unwrap) {
            let update = current.encode_update(base.timestamp() - rng.random_range(0..3) * 10 * HOUR).unwrap();
            assert_eq!(base.apply_update(&update).unwrap().directory(), current.directory());
        }
        views.push(current);
    }
    assert!(views[400].directory().history_start > views[100].timestamp(), "no history was pruned");
    (0..200).for_each(|_| assert_pages_reproduce_a_later_version(&views, &mut rng));
}

/// Takes the pages of one or two passes, and the update that follows them, from ever later ones of `views`.
fn assert_pages_reproduce_a_later_version(views: &[Arc<DirectoryView>], rng: &mut StdRng) {
    let base_index = rng.random_range(0..views.len() - 1);
    let (base, mut index) = (&views[base_index], rng.random_range(base_index + 1..views.len()));
    let mut partial = PartialDirectory::new(base.directory(), base.timestamp() - rng.random_range(0..3) * HOUR);
    let pass_count = rng.random_range(1..=2);
    while partial.get_pass_count() < pass_count {
        let page = views[index].directory().encode_page(partial.get_query(), rng.random_range(0..1000));
        partial.apply_page(&page).unwrap();
        index = (index + rng.random_range(0..8)).min(views.len() - 1);
    }
    let update = views[index].encode_update(partial.get_query().since).unwrap();
    assert_eq!(base.apply_update_after_pages(&partial, &update).unwrap().directory(), views[index].directory());
}

#[test]
fn rejects_altered_old_and_inapplicable_updates() {
    let (mut network, mut rng) = (Network::new(build_plan(24)), StdRng::seed_from_u64(2));
    let initial = DirectoryView::from_genesis(&network.genesis);
    assert_eq!(initial.encode_update(ORIGIN), None);
    apply_churn(&mut network, [0.2, 0.0], MINUTE, &mut rng);
    let current = network.certify_directory();
    let update = current.encode_update(ORIGIN).unwrap();
    assert!(matches!(current.apply_update(&update), Err(DirectoryError::NotNewer { version: 1, current_version: 1 })));
    assert!(matches!(
        initial.apply_update(&current.encode_update(current.timestamp()).unwrap()),
        Err(DirectoryError::WrongBase)
    ));
    for bit_index in 0..8 * update.len() {
        let mut altered = update.clone();
        altered[bit_index / 8] ^= 1 << (bit_index % 8);
        // An earlier `since` still describes the same version.
        assert!(initial.apply_update(&altered).ok().is_none_or(|view| view.directory() == current.directory()));
    }
}

#[test]
fn opens_only_a_certified_file_of_its_own_network() {
    let (mut network, other_genesis) = (Network::new(build_plan(24)), build_genesis(build_plan(25)).unwrap());
    assert_eq!(
        DirectoryView::decode_file(&network.genesis, &network.ledger.directory().encode_file()).unwrap().version(),
        0
    );
    network.advance_time(MINUTE);
    let (mut file, unsigned_file) =
        (network.certify_directory().encode_file(), network.ledger.directory().encode_file());
    assert_eq!(DirectoryView::decode_file(&network.genesis, &file).unwrap().version(), 1);
    assert!(matches!(DirectoryView::decode_file(&other_genesis, &file), Err(DirectoryError::Certificate(_))));
    assert!(matches!(
        DirectoryView::decode_file(&network.genesis, &unsigned_file),
        Err(DirectoryError::Certificate(_))
    ));
    assert!(matches!(DirectoryView::decode_file(&network.genesis, b"text"), Err(DirectoryError::NotDirectoryFile)));
    file[8] = 4;
    assert!(matches!(DirectoryView::decode_file(&network.genesis, &file), Err(DirectoryError::UnsupportedFormat(4))));
}

#[test]
fn a_day_of_updates_at_fleet_churn_is_a_small_part_of_a_phones_budget() {
    let (mut network, mut rng) = (Network::new(build_plan(3_000)), StdRng::seed_from_u64(3));
    let mut total_length = 0;
    for _ in 0..96 {
        let since = network.ledger.timestamp();
        (0..5).for_each(|_| apply_churn(&mut network, [0.05 / 20.0, 1.0 / 20.0], 3 * MINUTE, &mut rng));
        total_length += network.certify_directory().encode_update(since).unwrap().len();
    }
    assert!(total_length < 51_000, "total_length={total_length}");
}
