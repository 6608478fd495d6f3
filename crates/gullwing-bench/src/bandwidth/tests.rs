//! Byte budgets for a few hours. Each is about 5% above the count of a product that meets the daily targets.
//!
//! Cover is off, because its random amount would hide a regression. A cover envelope costs as much as a received
//! message.

use clap::Parser;

use super::*;

pub(super) fn parse_options(arguments: &str) -> BandwidthOptions {
    #[derive(Parser)]
    struct Arguments {
        #[command(flatten)]
        options: BandwidthOptions,
    }
    Arguments::parse_from(std::iter::once("bandwidth").chain(arguments.split_whitespace())).options
}

#[test]
fn a_phone_with_packet_loss_stays_within_its_byte_budget() {
    let measure_active_bytes = |seed: u64| {
        let arguments = "--poll-hours 3 --message-count 8 --loss-percent 1 --without-cover --revocations-per-year 0";
        measure_bandwidth(&parse_options(&format!("{arguments} --seed {seed}"))).unwrap().active
    };
    // Any change of the datagrams moves the losses, and with them a single run's bytes by up to 9 kB.
    let runs = [1, 2, 3, 4].map(measure_active_bytes);
    let poll_bytes = runs.iter().map(|active| active.poll_bytes).sum::<u64>() / 4;
    let send_bytes = runs.iter().map(|active| active.send_bytes).sum::<u64>() / 4;
    assert!(poll_bytes <= 79_000 && send_bytes <= 99_000, "{runs:?}");
    assert!(runs[0].poll_bytes <= 84_500 && runs[0].send_bytes <= 95_000, "{:?}", runs[0]);
    assert_eq!(measure_active_bytes(1).bytes_by_kind, runs[0].bytes_by_kind, "the seed does not replay");
}

#[test]
fn an_idle_phone_stays_within_its_byte_budget_with_and_without_packet_loss() {
    let measure_idle_bytes = |arguments: &str| {
        let arguments = format!("{arguments} --message-count 1 --without-cover --revocations-per-year 0");
        measure_bandwidth(&parse_options(&arguments)).unwrap().idle
    };
    let idle = measure_idle_bytes("--poll-hours 3 --loss-percent 0");
    assert!(idle.total_bytes <= 29_000, "{idle:?}");
    // One loss costs up to 2.5 kB, so only a run with many of them measures their cost.
    let runs = [1, 2].map(|seed| measure_idle_bytes(&format!("--poll-hours 12 --loss-percent 3 --seed {seed}")));
    assert!(runs.iter().map(|idle| idle.bytes_by_kind["poll_transport"]).sum::<u64>() <= 55_700, "{runs:?}");
}

#[test]
fn a_phone_that_follows_the_revocation_log_stays_within_its_byte_budget() {
    let options = parse_options("--poll-hours 3 --message-count 8 --loss-percent 1 --without-cover");
    let BandwidthReport { idle, active } = measure_bandwidth(&options).unwrap();
    assert!(idle.total_bytes <= 38_000 && active.total_bytes <= 202_000, "{idle:?} {active:?}");
    // Each greeting has the suffix, and none is followed by a request for entries.
    assert!(idle.bytes_by_kind["poll_status"] >= 250 * idle.connection_count, "{idle:?}");
    assert!(!active.bytes_by_kind.contains_key("send_revocations"), "{active:?}");
}

#[test]
fn a_follower_stays_within_its_byte_budget_and_dials_rarely_in_an_outage() {
    let report = measure_follower(&parse_options("--without-cover"), 1).unwrap();
    assert!(report.total_bytes <= 1_690_000, "{report:?}");
    assert!(report.connections_per_minute.values().all(|&rate| rate <= 6.0), "{report:?}");
}

#[test]
#[should_panic(expected = "the follower exceeds 1,350,000 bytes")]
fn a_follower_with_halves_stays_within_the_byte_budget_of_one_guard() {
    let report = measure_follower(&parse_options("--without-cover"), 1).unwrap();
    assert!(report.total_bytes <= 1_350_000, "the follower exceeds 1,350,000 bytes: {report:?}");
}
