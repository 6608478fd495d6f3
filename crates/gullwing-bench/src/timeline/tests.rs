use super::*;

fn build_timeline(text: &str) -> Timeline {
    Timeline::new(&Workload::parse_partial(text).unwrap())
}

fn build_interval(start_s: f64, end_s: f64) -> Range<Time> {
    Time::from_seconds(start_s)..Time::from_seconds(end_s)
}

#[test]
fn replaces_validators_at_equal_intervals() {
    let parse_workload = |values: &[f64]| {
        let format_event =
            |value| format!("[[event]]\nkind = 'replace_validators'\nstart_s = 1\nend_s = 7\nvalue = {value}\n");
        Workload::parse_partial(&values.iter().map(format_event).collect::<String>())
    };
    let timeline = Timeline::new(&parse_workload(&[2.0]).unwrap());
    let [first, second] = [1.0, 4.0].map(Time::from_seconds);
    assert_eq!(
        [0, 1, 2, 4, 5].map(|index| timeline.get_validator_lifetime(index)),
        [Time::ZERO..first, Time::ZERO..second, Time::ZERO..Time::MAX, first..Time::MAX, second..Time::MAX]
    );
    assert!([&[0.0][..], &[1.5], &[5.0], &[3.0, 2.0]].iter().all(|values| parse_workload(values).is_err()));
}

#[test]
fn starts_churn_in_equilibrium() {
    let timeline = build_timeline("relay_count = 3000\nduration_s = 36000\nchurn_per_hour = 0.05");
    let outages: Vec<_> = (0..3000).flat_map(|relay| timeline.list_outages(relay)).collect();
    let count_down = |time| outages.iter().filter(|outage| outage.interval.contains(&time)).count();
    assert_eq!(count_down(Time::ZERO), 143);
    assert!((105..185).contains(&count_down(Time::from_seconds(30_000.0))));
    assert!((1430..1710).contains(&outages.len()), "{}", outages.len());
    assert!((35..95).contains(&outages.iter().filter(|outage| outage.kind == EventKind::Destroy).count()));
}

#[test]
fn merges_overlapping_departures() {
    let timeline = build_timeline(
        "event = [{kind = 'crash', start_s = 1, end_s = 5, relay_range = [0, 2]},
                  {kind = 'destroy', start_s = 4, end_s = 8, relay_range = [1, 3]}]",
    );
    assert_eq!(timeline.list_outages(1), [Outage { interval: build_interval(1.0, 8.0), kind: EventKind::Destroy }]);
    assert_eq!([0, 1].map(|relay| timeline.count_replacements(relay)), [0, 1]);
    assert_eq!(timeline.get_lifetime(RelayInstance { index: 1, generation: 1 }), Time::from_seconds(8.0)..Time::MAX);
}

#[test]
fn adds_overlapping_values() {
    let timeline = build_timeline(
        "event = [{kind = 'clock_skew', device_range = [0, 2], value = 3},
                  {kind = 'clock_skew', end_s = 8, device_range = [1, 3], value = -1}]",
    );
    let get_skew = |time_s| timeline.sum_values(Endpoint::Device(1), EventKind::ClockSkew, Time::from_seconds(time_s));
    assert_eq!([get_skew(7.0), get_skew(8.0)], [2.0, 3.0]);
}

#[test]
fn keeps_services_outside_a_partition() {
    let timeline = build_timeline("event = [{kind = 'partition', relay_range = [0, 2], device_range = [0, 1]}]");
    let is_separated = |other| timeline.list_partitions(Endpoint::Relay(0), other).count() == 1;
    assert!([Endpoint::Relay(2), Endpoint::Device(1), Endpoint::Service].into_iter().all(is_separated));
    assert!(![Endpoint::Relay(1), Endpoint::Device(0)].into_iter().any(is_separated));
}

#[test]
fn holds_the_offline_fraction_until_the_drain() {
    let timeline = build_timeline("device_count = 10000\nday_length_s = 60\noffline_fraction = 0.25");
    let count_offline = |time_s| {
        (0..10_000).filter(|device| !timeline.is_online(*device, &Time::from_seconds(time_s).to_interval())).count()
    };
    assert!((2350..2650).contains(&count_offline(0.0)));
    assert!((2350..2650).contains(&count_offline(99.0)));
    assert_eq!(count_offline(100.0), 0);
}
