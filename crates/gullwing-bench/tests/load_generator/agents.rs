//! Runs across several agents on loopback, some of which fail.

use std::io::{BufRead as _, BufReader};
use std::net::TcpStream;
use std::process::{Child, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant, UNIX_EPOCH};

use super::*;

const WORKLOAD: &str = "duration_s = 15\ndrain_s = 20\ndevice_count = 240\nrelay_count = 48\nmessages_per_s = 20
    device_rtt_ms = 10\nrelay_rtt_ms = 0\npoll_interval_s = [[1, 10]]";
/// With 24 machines, the relays of one machine share an operator.
const AGENT_COUNT: u8 = 24;

struct Agent {
    address: String,
    work_directory: tempfile::TempDir,
    process: Option<Child>,
}

impl Agent {
    fn start(&mut self) {
        let mut command = build_command("agent");
        command.args(["--listen", &self.address, "--work-directory"]).arg(self.work_directory.path());
        self.process = Some(command.stderr(Stdio::null()).spawn().unwrap());
        let deadline = Instant::now() + Duration::from_secs(60);
        while TcpStream::connect(&self.address).is_err() {
            assert!(Instant::now() < deadline, "the agent at {} does not listen", self.address);
            sleep(Duration::from_millis(10));
        }
    }

    fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().and_then(|()| process.wait()).unwrap();
        }
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        self.kill();
    }
}

fn start_agents() -> Vec<Agent> {
    let [first, second] = [(); 2].map(|()| rand::random_range(1..255u8));
    let start_agent = |third| {
        let address = format!("127.{first}.{second}.{third}:10000");
        let mut agent = Agent { address, work_directory: tempfile::tempdir().unwrap(), process: None };
        agent.start();
        agent
    };
    (1..=AGENT_COUNT).map(start_agent).collect()
}

fn get_unix_time_s() -> f64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

#[test]
fn survives_a_restarted_and_a_destroyed_machine() {
    let mut agents = start_agents();
    let hosts = write_file(&agents.iter().map(|agent| format!("{}\n", agent.address)).collect::<String>());
    let (workload, faults) = (write_file(WORKLOAD), write_file(""));
    let mut command = build_command("run");
    command.arg(&workload).arg("--hosts").arg(&hosts).arg("--machine-faults").arg(&faults).env_remove("GULLWING_LOG");
    let mut coordinator = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(coordinator.stderr.take().unwrap()).lines();
    let mut log = lines.map(Result::unwrap).inspect(|line| eprintln!("{line}"));
    assert!(log.any(|line| line.contains("the load stage starts")));

    sleep(Duration::from_secs(8));
    let start_s = get_unix_time_s();
    agents[10..12].iter_mut().for_each(Agent::kill);
    sleep(Duration::from_secs(2));
    agents[10].start();
    let text = format!(
        "fault = [{{kind = 'power_loss', machine_range = [10, 11], start_unix_s = {start_s}, end_unix_s = {}}},
                  {{kind = 'destroy', machine_range = [11, 12], start_unix_s = {start_s}}}]",
        get_unix_time_s()
    );
    std::fs::write(&faults, text).unwrap();

    // The second relay of the restarted machine runs again.
    assert!(log.any(|line| line.contains("time_s=20")));
    let health = gullwing::monitoring_client::fetch_text(&format!(
        "http://{}/metrics",
        agents[10].address.replace(":10000", ":10004")
    ));
    log.for_each(drop);
    let output = coordinator.wait_with_output().unwrap();
    assert!(output.status.success() && health.is_ok(), "{output:?} {health:?}");
    let report: Report = serde_json::from_slice(&output.stdout).unwrap();
    assert_promises_kept(&report);
    assert_eq!((report.details.machine_count, report.details.lost_machine_count), (AGENT_COUNT.into(), 2));
}
