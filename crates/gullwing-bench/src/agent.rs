//! The server that runs one machine's part of a workload for a coordinator.
//!
//! It starts only this executable's nodes and devices, and writes only inside its work directory. Requests are
//! not authenticated, so it belongs on a private test network.

mod client;
mod protocol;

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use borsh::BorshDeserialize;
use gullwing_protocol::hash::encode_value;
use gullwing_runtime::files::{WithPath as _, create_private_directory, lock_directory, replace_file};
use gullwing_transport::socket::bind_listener;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::task::{JoinSet, spawn_blocking};

pub(crate) use self::client::AgentClient;
use self::protocol::{Greeting, PROTOCOL_VERSION, RequestId, Response};
pub(crate) use self::protocol::{Progress, Request};
use crate::channel::Channel;
use crate::emulation::get_unix_time_us;
use crate::machine::Machine;

/// The default port of an agent. With it, the ports of 3,000 relays end below 16,384.
pub const DEFAULT_PORT: u16 = 10_000;
const RUN_DIRECTORY_NAME: &str = "gullwing-bench-run";
const ASSIGNMENT_FILE_NAME: &str = "assignment";
const STAGES_FILE_NAME: &str = "stages";

/// Listens on a random address of 127.0.0.0/8, so that concurrent runs on one machine have separate ports.
pub(crate) async fn bind_private_loopback() -> io::Result<TcpListener> {
    let [first, second, third] = [(); 3].map(|()| rand::random_range(1..255));
    bind_listener(&SocketAddr::from((Ipv4Addr::new(127, first, second, third), DEFAULT_PORT)).to_string()).await
}

/// Serves one run after another until the future is dropped. If `work_directory` has a run that was
/// interrupted, as by a power loss, its nodes restart with their files. Its devices are lost.
pub async fn serve_agent(listener: TcpListener, work_directory: &Path) -> anyhow::Result<()> {
    create_private_directory(work_directory)?;
    let _lock = lock_directory(work_directory)?;
    let run_directory = std::path::absolute(work_directory.join(RUN_DIRECTORY_NAME))?;
    let mut agent = Agent { run_directory, machine: None, is_resumed: false, last_exchange: None };
    if let Err(error) = agent.resume_run() {
        tracing::warn!("cannot resume the previous run: {error:#}");
    }
    let (agent, listen_ip) = (Arc::new(Mutex::new(agent)), listener.local_addr()?.ip());
    let mut connections = JoinSet::new();
    loop {
        connections.spawn(serve_connection(listener.accept().await?.0, listen_ip, Arc::clone(&agent)));
        while connections.try_join_next().is_some() {}
    }
}

async fn serve_connection(stream: TcpStream, listen_ip: IpAddr, agent: Arc<Mutex<Agent>>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut channel = Channel::new(Box::new(stream));
    channel.send_message(&Greeting { version: PROTOCOL_VERSION, unix_time_us: get_unix_time_us(), listen_ip }).await?;
    loop {
        let (id, request) = channel.receive_message().await?;
        let response = agent.lock().await.respond_to_request(id, request).await;
        channel.send_message(&response).await?;
    }
}

struct Agent {
    run_directory: PathBuf,
    machine: Option<Machine>,
    is_resumed: bool,
    /// Answers a request that is repeated because its connection failed.
    last_exchange: Option<(RequestId, Response)>,
}

impl Agent {
    fn read_file<T: BorshDeserialize>(&self, name: &str) -> anyhow::Result<T> {
        let path = self.run_directory.join(name);
        let (version, content): (u32, Vec<u8>) = borsh::from_slice(&std::fs::read(&path).with_path(&path)?)?;
        ensure!(version == PROTOCOL_VERSION, "{} has version {version}, expected {PROTOCOL_VERSION}", path.display());
        Ok(borsh::from_slice(&content)?)
    }

    fn write_file(&self, name: &str, content: &[u8]) -> anyhow::Result<()> {
        Ok(replace_file(&self.run_directory.join(name), &encode_value(&(PROTOCOL_VERSION, content)))?)
    }

    fn get_machine(&self) -> anyhow::Result<&Machine> {
        self.machine.as_ref().context("the agent has no run")
    }

    fn resume_run(&mut self) -> anyhow::Result<()> {
        if self.run_directory.join(STAGES_FILE_NAME).exists() {
            let (assignment, stages) = (self.read_file(ASSIGNMENT_FILE_NAME)?, self.read_file(STAGES_FILE_NAME)?);
            self.machine
                .insert(Machine::start_nodes(assignment, &self.run_directory, Some(stages))?)
                .resume_recording();
            self.is_resumed = true;
            tracing::info!("restarted the nodes of an interrupted run");
        }
        Ok(())
    }

    async fn stop_run(&mut self) -> anyhow::Result<()> {
        if let Some(machine) = self.machine.take() {
            machine.stop().await;
        }
        self.is_resumed = false;
        if self.run_directory.exists() {
            tokio::fs::remove_dir_all(&self.run_directory).await.with_path(&self.run_directory)?;
        }
        Ok(())
    }

    async fn respond_to_request(&mut self, id: RequestId, request: Request) -> Response {
        if let Some((_, response)) = self.last_exchange.as_ref().filter(|(last_id, _)| *last_id == id) {
            return response.clone();
        }
        let response = self.handle_request(request).await.map_err(|error| format!("{error:#}"));
        self.last_exchange.insert((id, response)).1.clone()
    }

    async fn handle_request(&mut self, request: Request) -> anyhow::Result<Vec<u8>> {
        match request {
            Request::Install(assignment) => {
                self.stop_run().await?;
                let (content, run_directory) = (encode_value(&assignment), self.run_directory.clone());
                spawn_blocking(move || assignment.install_nodes(&run_directory)).await??;
                self.write_file(ASSIGNMENT_FILE_NAME, &content)?;
            }
            Request::Launch => {
                let mut machine =
                    Machine::start_nodes(self.read_file(ASSIGNMENT_FILE_NAME)?, &self.run_directory, None)?;
                machine.start_devices().await?;
                machine.state().wait_until_healthy().await?;
                self.machine = Some(machine);
            }
            Request::SetStages(stages) => {
                self.get_machine()?.state().set_stages(stages);
                self.write_file(STAGES_FILE_NAME, &encode_value(&stages))?;
            }
            Request::Collect => {
                let (records, is_finished) = self.get_machine()?.state().take_records();
                return Ok(encode_value(&Progress { records, is_finished, is_resumed: self.is_resumed }));
            }
            Request::ListReceipts(key_id) => {
                let state = Arc::clone(self.get_machine()?.state());
                return Ok(encode_value(&spawn_blocking(move || state.list_receipts(key_id)).await??));
            }
            Request::Stop => self.stop_run().await?,
        }
        Ok(Vec::new())
    }
}
