//! The time until an explicit poll delivers, after outages that have spent the device's retry budget.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use gullwing_client::{Event, PollMode};
use gullwing_protocol::directory::RelayIndex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep, timeout};

use crate::network::{DatagramDelivery, Faults, HOUR, TestNetwork};
use crate::user::User;

const POLL_TIMEOUT: Duration = Duration::from_secs(20);

/// How the leading receive guards have failed.
#[derive(Debug, Clone, Copy)]
enum GuardFailure {
    StoppedProcess,
    SilentHost,
    ClosedPort,
}

/// A temporary fault of all the device's links.
#[derive(Debug, Clone, Copy)]
enum Outage {
    None,
    LostPackets,
    Queue(Duration),
    RefusingGuards,
}

/// What the device does meanwhile.
#[derive(Debug, Clone, Copy)]
enum Activity {
    RoutinePolls,
    ExplicitPolls,
    RoutinePollsAndSends,
}

#[derive(Debug)]
struct Scenario {
    failed_guard_count: usize,
    failure: GuardFailure,
    activity: Activity,
    outages: Vec<(Outage, Duration)>,
}

impl Scenario {
    fn draw(rng: &mut StdRng) -> Self {
        let outages = Vec::from_iter((0..rng.random_range(1..=3)).map(|_| {
            let queue = Outage::Queue(Duration::from_secs(rng.random_range(1..=20)));
            let outage = *[Outage::None, Outage::LostPackets, queue, Outage::RefusingGuards].choose(rng).unwrap();
            (outage, Duration::from_secs(rng.random_range(5..=90)))
        }));
        Self {
            failed_guard_count: *[0, 0, 1, 1, 2, 3, 4, 5, 6].choose(rng).unwrap(),
            failure: *[GuardFailure::StoppedProcess, GuardFailure::SilentHost, GuardFailure::ClosedPort]
                .choose(rng)
                .unwrap(),
            activity: *[Activity::RoutinePolls, Activity::ExplicitPolls, Activity::RoutinePollsAndSends]
                .choose(rng)
                .unwrap(),
            outages,
        }
    }

    fn set_faults(&self, network: &TestNetwork, guards: &[RelayIndex], outage: Outage) {
        let mut faults =
            Faults { datagrams: DatagramDelivery::Complete, is_silence_detected: true, ..Faults::default() };
        let failed_guards = BTreeSet::from_iter(guards[..self.failed_guard_count].iter().copied());
        match self.failure {
            GuardFailure::StoppedProcess => {
                faults.handshake_delays = failed_guards.into_iter().map(|guard| (guard, HOUR)).collect();
            }
            GuardFailure::SilentHost => faults.silent_relays = failed_guards,
            GuardFailure::ClosedPort => faults.stopped_guards = failed_guards,
        }
        match outage {
            Outage::None => {}
            Outage::LostPackets => faults.is_device_offline = true,
            Outage::Queue(delay) => (faults.device_delay, faults.reported_queueing_delay_ms) = (delay, 400),
            Outage::RefusingGuards => {
                let relays = network.genesis.directory.relays.iter().map(|relay| relay.index);
                faults.guards_refusing_connections =
                    relays.filter(|relay| !faults.handshake_delays.contains_key(relay)).collect();
            }
        }
        network.lock().faults = faults;
    }
}

/// Returns the first six receive guards of the user with seed 2, in order of preference.
async fn list_guards() -> Vec<RelayIndex> {
    let mut guards = Vec::new();
    while guards.len() < 6 {
        let network = TestNetwork::new();
        network.lock().faults.stopped_guards = guards.iter().copied().collect();
        User::new(&network, 2).run_poll(PollMode::Full).await;
        guards.push(network.lock().nodes.observations[0].guard);
    }
    guards
}

async fn run_activity(user: &User, activity: Activity) {
    let mode = if matches!(activity, Activity::ExplicitPolls) { PollMode::Immediate } else { PollMode::Routine };
    let poll_repeatedly = async {
        loop {
            user.poll(mode, POLL_TIMEOUT).await.unwrap();
            sleep(Duration::from_secs(10)).await;
        }
    };
    let send_repeatedly = async {
        if !matches!(activity, Activity::RoutinePollsAndSends) {
            return;
        }
        loop {
            user.send("alice", b"text", Duration::from_secs(30)).await.unwrap();
            sleep(Duration::from_secs(30)).await;
        }
    };
    tokio::join!(poll_repeatedly, send_repeatedly);
}

/// Returns the time that explicit polls need for a message after the outages of `scenario`.
async fn measure_delivery_time(scenario: &Scenario, guards: &[RelayIndex]) -> Duration {
    let network = TestNetwork::new();
    let (alice, bob) = (User::new(&network, 1), User::new(&network, 2));
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    bob.mint_tokens(16);
    let run_outages = async {
        for &(outage, duration) in &scenario.outages {
            scenario.set_faults(&network, guards, outage);
            sleep(duration).await;
        }
    };
    tokio::select! {
        biased;
        () = run_outages => {}
        () = run_activity(&bob, scenario.activity) => {}
    }
    scenario.set_faults(&network, guards, Outage::None);
    bob.import_directory(&network.publish_directory(&[]).encode_file()).unwrap();
    alice.save_text("bob", "text").await;
    let (started_at, delivery_time) = (Instant::now(), Arc::new(OnceLock::new()));
    let recorder = Arc::clone(&delivery_time);
    bob.set_event_handler(move |event| {
        if let Event::Delivered(_) = event {
            recorder.get_or_init(Instant::now);
        }
    });
    let poll_until_delivery = async {
        while delivery_time.get().is_none() {
            bob.poll(PollMode::Immediate, POLL_TIMEOUT).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(HOUR / 6, poll_until_delivery).await.ok();
    delivery_time.get().map_or(HOUR, |&time| time - started_at)
}

#[tokio::test(start_paused = true)]
async fn an_explicit_poll_reaches_a_working_guard_within_a_minute_after_any_outages() {
    let guards = list_guards().await;
    for seed in 0..300 {
        let scenario = Scenario::draw(&mut StdRng::seed_from_u64(seed));
        let duration = measure_delivery_time(&scenario, &guards).await;
        // Once a whole sample has failed, its first guard gets every other dial of the budget.
        let max_duration = Duration::from_mins(if scenario.failed_guard_count < 5 { 1 } else { 2 });
        assert!(duration < max_duration, "seed={seed}, scenario={scenario:?}: duration={duration:?}");
    }
}
