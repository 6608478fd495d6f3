//! The messages between the coordinator and an agent.

use std::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::token::IssuerKeyId;

use crate::emulation::Stages;
use crate::machine::Assignment;
use crate::records::Records;

/// The version of these messages and of the agent's files.
pub(crate) const PROTOCOL_VERSION: u32 = 2;

/// A random number that precedes each request. The agent executes a repeated request once.
pub(crate) type RequestId = u64;

/// The encoded result of a request, which is `()` unless stated, or the text of an error.
pub(crate) type Response = Result<Vec<u8>, String>;

/// The agent's first message on a connection.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Greeting {
    pub version: u32,
    /// The agent's system clock.
    pub unix_time_us: u64,
    /// The address on which the agent listens, and its nodes will.
    pub listen_ip: IpAddr,
}

/// Everything that an agent can be asked to do.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Request {
    /// Ends any run, and writes the data directories of a new one.
    Install(Box<Assignment>),
    /// Starts the installed nodes and devices, and waits until they are ready.
    Launch,
    /// Announces the start of the load or settle stage.
    SetStages(Stages),
    /// Returns a [`Progress`].
    Collect,
    /// Returns a list of [`crate::checker::HeldReceipts`].
    ListReceipts(IssuerKeyId),
    /// Kills the run's processes and removes its files.
    Stop,
}

/// What a machine observed since the previous [`Request::Collect`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    pub records: Records,
    /// Whether these are the last records of the drain.
    pub is_finished: bool,
    /// Whether the agent has restarted during the run, and so has no devices.
    pub is_resumed: bool,
}
