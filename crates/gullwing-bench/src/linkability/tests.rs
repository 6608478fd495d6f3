use super::*;

fn build_small_options(population: Population, relay_count: u32) -> LinkabilityOptions {
    LinkabilityOptions {
        confirm: false,
        seed: 1,
        seed_count: 1,
        relay_count,
        pair_count: 32,
        epoch_count: if population.has_absence() { 8 } else { 7 },
        populations: Vec::new(),
        skip_controls: false,
        max_deferral_seconds: None,
    }
}

fn run_small_experiments(population: Population, relay_count: u32, removed_rules: &[Option<Rule>]) -> Vec<Finding> {
    let options = build_small_options(population, relay_count);
    let experiments =
        removed_rules.iter().map(|&removed_rule| Experiment { removed_rule, population, is_active: false });
    run_experiments(&options, &experiments.collect::<Vec<_>>()).unwrap()
}

fn find_outcome(findings: &[Finding], rule: Option<Rule>, goal: Goal, method: Method) -> Outcome {
    let is_match =
        |finding: &&Finding| (finding.experiment.removed_rule, finding.goal, finding.method) == (rule, goal, method);
    findings.iter().find(is_match).unwrap().outcome
}

#[test]
fn equal_bytes_link_nothing_until_a_rule_is_removed() {
    let rules @ [_, one_class, nothing_shared] =
        [None, Some(Rule::OneClassPerOperator), Some(Rule::NothingSharedBetweenCircuits)];
    let findings = run_small_experiments(Population::Following, 24, &rules);
    for goal in Goal::ALL {
        assert_eq!(find_outcome(&findings, None, goal, Method::EqualBytes).trial_count, 0, "{goal:?}");
        let control = find_outcome(&findings, one_class, goal, Method::EqualBytes);
        let is_prevented = Rule::OneClassPerOperator.prevents(Population::Following, goal, Method::EqualBytes);
        assert!(control.is_above_chance || !is_prevented, "{goal:?}: {control:?}");
    }
    assert!(find_outcome(&findings, nothing_shared, Goal::AddressToAddress, Method::EqualBytes).is_above_chance);
}

#[test]
fn timing_links_a_catch_up_only_if_clients_do_not_avoid_overlaps() {
    let findings = run_small_experiments(Population::Absent, 24, &[None, Some(Rule::AvoidOverlaps)]);
    let violations: Vec<_> = findings.iter().filter(|finding| finding.is_violation).collect();
    assert!(violations.is_empty(), "{violations:?}");
}

#[test]
fn the_preparation_and_the_late_closing_of_an_address_link_nothing() {
    let options = LinkabilityOptions { pair_count: 16, ..build_small_options(Population::Rollover, 24) };
    let experiment = Experiment { removed_rule: None, population: Population::Rollover, is_active: false };
    let records = run_simulation(1, record_population(&options, experiment, 1)).unwrap();
    // An epoch has 48 minutes. Without those timings, polls ask it from minute -2 to their first after minute 64.
    let (mut prepared_count, mut paused_count) = (0, 0);
    for (subject, trace) in records.iter().flatten() {
        let observer::Subject::Address(epoch, _) = subject else { continue };
        let minutes = trace.times_ms.iter().map(|time_ms| (time_ms / 60_000) as i64 - 48 * i64::from(epoch.0));
        prepared_count += usize::from(minutes.clone().any(|minute| minute < -2));
        paused_count += usize::from(minutes.filter(|minute| (53..64).contains(minute)).dedup().count() == 1);
    }
    assert!(prepared_count > 200 && paused_count > 200, "prepared_count={prepared_count}, paused_count={paused_count}");
    for ((goal, method), tally) in run_attempts(&records, 1) {
        let finding = Finding::new(experiment, goal, method, tally.summarize());
        assert!(!finding.is_violation, "{finding:?}");
    }
}

#[test]
fn an_onion_key_dates_a_request_only_if_it_can_change() {
    let options = LinkabilityOptions { pair_count: 16, ..build_small_options(Population::Polling, 24) };
    let rules @ [_, immutable_key] = [None, Some(Rule::ImmutableOnionKey)];
    let experiments = rules.map(|removed_rule| Experiment {
        removed_rule,
        population: Population::Polling,
        is_active: removed_rule.is_none(),
    });
    let findings = run_experiments(&options, &experiments).unwrap();
    assert_eq!(find_outcome(&findings, None, Goal::AddressToRecipient, Method::KeyDate).trial_count, 0);
    let control = find_outcome(&findings, immutable_key, Goal::AddressToRecipient, Method::KeyDate);
    println!("{control:?}");
    assert!(control.is_above_chance, "{control:?}");
}

#[test]
fn a_shared_guard_is_an_expected_failure_until_it_exceeds_its_known_advantage() {
    let experiment = Experiment { removed_rule: None, population: Population::Following, is_active: false };
    for (success_rate, expected) in [(0.1, (false, false)), (0.36, (true, false)), (0.5, (false, true))] {
        let is_above_chance = success_rate > 0.16;
        let outcome = Outcome { trial_count: 100, success_rate, chance_rate: 0.06, margin: 0.1, is_above_chance };
        let finding = Finding::new(experiment, Goal::SenderToRecipient, Method::Coincidence, outcome);
        assert_eq!((finding.is_expected_failure, finding.is_violation), expected, "success_rate={success_rate}");
    }
}

#[test]
#[should_panic(expected = "a shared guard pairs correspondents")]
fn no_guard_of_a_small_network_pairs_correspondents_with_two_mailboxes() {
    let findings = run_small_experiments(Population::MailboxesFollowing, 24, &[None]);
    let is_regression = |finding: &Finding| finding.goal == Goal::SenderToRecipient && finding.is_violation;
    assert!(!findings.iter().any(is_regression), "the known advantage is exceeded: {findings:?}");
    let outcome = find_outcome(&findings, None, Goal::SenderToRecipient, Method::Coincidence);
    assert!(!outcome.is_above_chance, "a shared guard pairs correspondents: {outcome:?}");
}
