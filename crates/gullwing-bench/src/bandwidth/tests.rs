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
    let options =
        parse_options("--poll-hours 3 --message-count 8 --loss-percent 1 --without-cover --revocations-per-year 0");
    let BandwidthReport { idle, active } = measure_bandwidth(&options).unwrap();
    assert!(idle.total_bytes <= 30_500, "{idle:?}");
    assert!(active.poll_bytes <= 84_500 && active.send_bytes <= 95_000, "{active:?}");
    assert_eq!(
        measure_bandwidth(&options).unwrap().active.bytes_by_kind,
        active.bytes_by_kind,
        "the seed does not replay"
    );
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
    assert!(report.total_bytes <= 1_350_000, "{report:?}");
    assert!(report.connections_per_minute.values().all(|&rate| rate <= 6.0), "{report:?}");
}
