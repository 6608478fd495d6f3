use super::*;

impl Workload {
    /// Parses `text`, adding the required keys that it lacks.
    pub(crate) fn parse_partial(text: &str) -> Result<Self, WorkloadError> {
        let missing_keys = REQUIRED_KEYS.iter().filter(|key| !text.contains(**key));
        Self::parse(&(missing_keys.map(|key| format!("{key} = 100\n")).collect::<String>() + text))
    }
}

#[test]
fn applies_defaults() {
    let workload = Workload::parse_partial("[[event]]\nkind = 'crash'\nrelay_range = [1, 3]").unwrap();
    assert_eq!(workload.get_first_rollover_s(), 43_200.0);
    assert_eq!(workload.get_deletion_deadline(), Duration::from_secs(300));
    let expected = Event::for_relays(EventKind::Crash, Time::ZERO..Time::from_seconds(120.0), 1..3);
    assert_eq!(workload.list_events(), [expected]);
}

#[test]
fn rejects_a_missing_required_key() {
    let error = Workload::parse("duration_s = 1\ndevice_count = 20\nrelay_count = 24").unwrap_err();
    assert!(error.to_string().contains("messages_per_s"), "{error}");
}

#[test]
fn names_the_cause_of_each_rejection() {
    for (text, expected) in [
        ("speed = 1", "speed"),
        ("relay_count = 23", "relay_count is 23"),
        ("device_count = 100.5", "device_count"),
        ("seed = -1", "seed"),
        ("duration_s = nan", "duration_s is NaN"),
        ("device_rtt_ms = -1", "device_rtt_ms is -1"),
        ("day_length_s = 9", "day_length_s is 9"),
        ("day_length_s = 30", "rollover_window_s is 60"),
        ("first_rollover_s = 0", "first_rollover_s is 0"),
        ("offline_fraction = 1", "offline_fraction is 1"),
        ("contact_count = 100", "contact_count is 100"),
        ("churn_mix = [0.5, 0.5]", "length of churn_mix"),
        ("churn_mix = [0.5, 0.5, 0.1]", "sum of the fractions of churn_mix"),
        ("message_size_bytes = [[0.5, 64], [0.5, 64]]", "bound of message_size_bytes is 64"),
        ("message_size_bytes = [[1, 4097]]", "bound of message_size_bytes is 4097"),
        ("poll_interval_s = [[1, 0]]", "interval of poll_interval_s is 0"),
        ("poll_interval_s = [[1, 5, 7]]", "poll_interval_s"),
        ("event = [{kind = 'flood'}]", "flood"),
        (&"[[event]]\nkind = 'hot_recipient'\ndevice_range = [0, 1]\nvalue = 1\n".repeat(2), "overlap"),
        (&"[[event]]\nkind = 'fast_forward'\nvalue = 0.1\n".repeat(2), "two fast_forward events overlap"),
        ("event = [{kind = 'fast_forward', end_s = 36, value = 1}]", "fast_forward event is 101"),
        ("first_rollover_s = 86000\nevent = [{kind = 'fast_forward', value = 1}]", "before it is 89600"),
        ("event = [{kind = 'rate'}]", "takes a value"),
        ("event = [{kind = 'rate', value = 2, relay_range = [0, 1]}]", "takes neither"),
        ("event = [{kind = 'crash', relay_range = [0, 1], value = 1}]", "takes no value"),
        ("event = [{kind = 'crash', relay_range = [0, 101]}]", "relay_range is [0, 101]"),
        ("event = [{kind = 'partition'}]", "or both"),
        ("event = [{kind = 'delay', device_range = [0, 1], value = -1}]", "value is -1"),
        ("event = [{kind = 'loss', device_range = [0, 1], value = 1.5}]", "value is 1.5"),
        ("event = [{kind = 'bandwidth', relay_range = [0, 1], value = 0}]", "value is 0"),
        ("event = [{kind = 'block_udp', relay_range = [0, 1], value = 1}]", "takes no value"),
        ("event = [{kind = 'slow_disk', device_range = [0, 1], value = 1}]", "takes relay_range"),
        ("event = [{kind = 'offline', device_range = [0, 1], start_s = 5, end_s = 5}]", "start_s is 5"),
    ] {
        let error = Workload::parse_partial(text).expect_err(text).to_string();
        assert!(error.contains(expected), "{text}: {error}");
    }
}

#[test]
fn splits_the_load_at_events_and_rollover_windows() {
    let text = "warmup_s = 5\nfirst_rollover_s = 30\nevent = [{kind = 'rate', start_s = 2, end_s = 40, value = 2}]";
    let periods = Workload::parse_partial(text).unwrap().list_periods();
    let bounds: Vec<_> = periods.iter().map(|period| (period.start.as_seconds(), period.end.as_seconds())).collect();
    assert_eq!(bounds, [(5.0, 30.0), (30.0, 40.0), (40.0, 90.0), (90.0, 100.0)]);
}

const SCALABLE_TEXT: &str = "
    duration_s = 10
    device_count = 1000
    relay_count = 60
    messages_per_s = 100
    event = [
        {kind = 'partition', relay_range = [10, 22], device_range = [999, 1000]},
        {kind = 'hot_recipient', start_s = 2, end_s = 4, device_range = [0, 1], value = 0.5},
    ]";

#[test]
fn scales_counts_and_ranges_and_keeps_the_rate_of_a_hot_recipient() {
    let workload = Workload::parse(&scaling::scale_workload(SCALABLE_TEXT, 0.25, Some(7)).unwrap()).unwrap();
    assert_eq!((workload.seed, workload.device_count, workload.relay_count), (7, 250, 30));
    let [partition, hot, rate] = &workload.list_events()[..] else { panic!("expected three events: {workload:?}") };
    assert_eq!((&partition.relays, &partition.devices), (&(5..11), &(249..250)));
    assert_eq!((rate.kind, &rate.interval), (EventKind::Rate, &hot.interval));
    let total_rate = workload.messages_per_s * rate.value;
    assert_eq!((total_rate, total_rate * hot.value), (62.5, 50.0));
}

#[test]
fn scale_of_one_changes_nothing_and_invalid_scales_are_rejected() {
    let scale = |factor| scaling::scale_workload(SCALABLE_TEXT, factor, None);
    assert_eq!(Workload::parse(&scale(1.0).unwrap()).unwrap(), Workload::parse(SCALABLE_TEXT).unwrap());
    for (factor, expected) in [(0.0, "--scale is 0"), (f64::NAN, "--scale is NaN"), (0.0001, "device_count is 0")] {
        assert!(scale(factor).unwrap_err().to_string().contains(expected), "{factor}");
    }
}

#[test]
fn fast_forward_events_advance_the_calendar_and_the_later_rollovers() {
    let text = "day_length_s = 240\nfirst_rollover_s = 25\nevent = [
        {kind = 'fast_forward', start_s = 50, end_s = 60, value = 29},
        {kind = 'fast_forward', start_s = 10, end_s = 20, value = 2},
    ]";
    let workload = Workload::parse_partial(text).unwrap();
    let speed = workload.get_calendar_speed();
    for (time_s, elapsed_s) in [(5.0, 5), (15.0, 25), (25.0, 45), (55.0, 220), (70.0, 380)] {
        assert_eq!(speed.compute_elapsed(Time::from_seconds(time_s)), Duration::from_secs(elapsed_s));
        assert_eq!(speed.find_time(Duration::from_secs(elapsed_s)), Time::from_seconds(time_s));
    }
    let rollovers: Vec<_> = workload.list_rollovers().map(|time| (time.as_seconds() * 10.0).round()).collect();
    assert_eq!(rollovers, [250.0, 572.0]);
}
