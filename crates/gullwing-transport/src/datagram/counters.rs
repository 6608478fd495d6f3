//! Counts the datagrams of an endpoint by their cause. No count depends on a peer, a client or a circuit.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::io::ReadBuf;

use super::Delivery;
use super::packet::{ControlMessage, Packet};
use crate::cell::Cell;
use crate::socket::DatagramSocket;

#[derive(Clone, Copy)]
enum Cause {
    SendGuardMiddle,
    SendMiddleStorage,
    ReceiveGuardMiddle,
    ReceiveMiddleStorage,
    ReceiveChain,
    Replication,
    Status,
    Copy,
    Acknowledgement,
    ScheduledProbe,
    SuspectProbe,
    SilenceProbe,
    RelayHandshake,
    ClientHandshake,
    ClientStream,
}

/// In the order of [`Cause`].
const CAUSE_NAMES: [&str; 15] = [
    "send_guard_middle",
    "send_middle_storage",
    "receive_guard_middle",
    "receive_middle_storage",
    "receive_chain",
    "replication",
    "status",
    "copy",
    "acknowledgement",
    "scheduled_probe",
    "suspect_probe",
    "silence_probe",
    "relay_handshake",
    "client_handshake",
    "client_stream",
];

/// Why a relay is probed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ProbeCause {
    /// A monitor's turn, or the warm-up before an epoch.
    Schedule,
    /// A hint, or an earlier late probe.
    Suspicion,
    /// An unanswered request or probe.
    Silence,
}

/// The counts of one cause.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DatagramCount {
    /// The name of the cause.
    pub cause: &'static str,
    /// The datagrams that were sent.
    pub sent_count: u64,
    /// The further datagrams that were not needed, because cells of several circuits shared one.
    pub saved_count: u64,
}

/// The datagrams that one endpoint has sent.
#[derive(Debug, Default)]
pub struct DatagramCounters {
    sent_counts: [AtomicU64; CAUSE_NAMES.len()],
    saved_counts: [AtomicU64; CAUSE_NAMES.len()],
    /// The counted packets that have not reached the socket. Any other is a copy or an acknowledgement.
    expected_count: AtomicU64,
}

impl DatagramCounters {
    /// Returns the counts of every cause.
    pub fn list_counts(&self) -> impl Iterator<Item = DatagramCount> {
        CAUSE_NAMES.into_iter().enumerate().map(|(index, cause)| DatagramCount {
            cause,
            sent_count: self.sent_counts[index].load(Ordering::Relaxed),
            saved_count: self.saved_counts[index].load(Ordering::Relaxed),
        })
    }

    fn count_datagram(&self, cause: Cause, frames: &[Bytes]) {
        self.sent_counts[cause as usize].fetch_add(1, Ordering::Relaxed);
        if frames.len() > 1 {
            self.saved_counts[cause as usize].fetch_add(count_circuits(frames) as u64 - 1, Ordering::Relaxed);
        }
    }

    /// Counts the probe that is about to be sent.
    pub(super) fn count_probe(&self, cause: ProbeCause) {
        let cause = match cause {
            ProbeCause::Schedule => Cause::ScheduledProbe,
            ProbeCause::Suspicion => Cause::SuspectProbe,
            ProbeCause::Silence => Cause::SilenceProbe,
        };
        self.expected_count.fetch_add(1, Ordering::Relaxed);
        self.count_datagram(cause, &[]);
    }

    /// Counts the packet with `frames` that is about to be sent, under the cause of its first cell.
    pub(super) fn count_first_transmission(&self, frames: &[Bytes], delivery: Delivery) {
        // The first byte is the index of the variant of `Cell`.
        let cause = match (frames.first().and_then(|frame| frame.first()), delivery) {
            (Some(1 | 4), Delivery::Urgent) => Cause::SendGuardMiddle,
            (Some(2 | 3), Delivery::Urgent) => Cause::SendMiddleStorage,
            (Some(1 | 4), _) => Cause::ReceiveGuardMiddle,
            (Some(2 | 3), _) => Cause::ReceiveMiddleStorage,
            (Some(&Cell::TO_CHAIN_INDEX | &Cell::FROM_CHAIN_INDEX), _) => Cause::ReceiveChain,
            (Some(10), _) => Cause::Replication,
            _ => Cause::Status,
        };
        self.expected_count.fetch_add(1, Ordering::Relaxed);
        self.count_datagram(cause, frames);
    }
}

/// Returns the number of packets that the encoded cells `frames` need if two circuits never share one. A cell without
/// a circuit needs its own.
pub fn count_circuits(frames: &[Bytes]) -> usize {
    let get_circuit = |frame: &Bytes| match frame.split_first()? {
        (1..=4 | &Cell::TO_CHAIN_INDEX | &Cell::FROM_CHAIN_INDEX, tag) => tag.first_chunk::<8>().copied(),
        _ => None,
    };
    frames.chunk_by(|first, second| get_circuit(first).is_some() && get_circuit(first) == get_circuit(second)).count()
}

/// Counts every datagram that its sender has not counted.
pub(super) struct CountingSocket {
    pub socket: Box<dyn DatagramSocket>,
    pub counters: Arc<DatagramCounters>,
}

impl DatagramSocket for CountingSocket {
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<SocketAddr>> {
        self.socket.resolve_address(address)
    }

    fn send_to(&mut self, datagram: &[u8], address: SocketAddr) {
        let cause = match Packet::parse(datagram) {
            Some(Packet::Control(_, ControlMessage::Hello(_) | ControlMessage::Accept(_), _)) => Cause::RelayHandshake,
            Some(Packet::Control(..)) => Cause::ClientHandshake,
            _ => Cause::ClientStream,
        };
        self.counters.count_datagram(cause, &[]);
        self.socket.send_to(datagram, address);
    }

    fn send_frames_to(&mut self, datagram: &[u8], frames: &[Bytes], address: SocketAddr) {
        let DatagramCounters { expected_count, .. } = &*self.counters;
        if expected_count.load(Ordering::Relaxed) > 0 {
            expected_count.fetch_sub(1, Ordering::Relaxed);
        } else if frames.is_empty() {
            self.counters.count_datagram(Cause::Acknowledgement, frames);
        } else {
            self.counters.count_datagram(Cause::Copy, frames);
        }
        self.socket.send_frames_to(datagram, frames, address);
    }

    fn flush(&mut self) {
        self.socket.flush();
    }

    fn get_receive_capacity(&self) -> usize {
        self.socket.get_receive_capacity()
    }

    fn poll_receive(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        self.socket.poll_receive(context, buffer)
    }

    fn set_deferral_interval(&mut self, interval: Option<Duration>) {
        self.socket.set_deferral_interval(interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cell::{Chain, CircuitTag};

    #[test]
    fn counts_each_packet_under_its_first_cell_and_each_further_circuit_as_saved() {
        let (counters, layer) = (DatagramCounters::default(), Bytes::from_static(&[0; 16]));
        let to_middle = |tag| Cell::ToMiddle { tag: CircuitTag(tag), layer: layer.clone() };
        let chain = Box::new(Chain::new(gullwing_protocol::directory::RelayIndex(0), Vec::new()));
        let to_chain = |tag| Cell::ToChain { tag: CircuitTag(tag), layer: layer.clone(), chain: chain.clone() };
        for (cells, delivery) in [
            (vec![to_middle(1)], Delivery::Urgent),
            (vec![to_middle(1), to_middle(1), to_middle(2)], Delivery::BestEffort),
            (vec![Cell::FromMiddle { tag: CircuitTag(1), layer: Ok(layer.clone()) }], Delivery::Retransmitted),
            (vec![Cell::ToDestination { tag: CircuitTag(1), layer: layer.clone() }], Delivery::BestEffort),
            (vec![Cell::FromDestination { tag: CircuitTag(1), layer: Ok(layer.clone()) }], Delivery::Urgent),
            (vec![to_chain(1), to_chain(2)], Delivery::BestEffort),
            (vec![Cell::FromChain { tag: CircuitTag(1), responses: Vec::new() }], Delivery::BestEffort),
            (vec![Cell::Peer(layer.clone()); 3], Delivery::BestEffort),
            (vec![Cell::StatusRequest], Delivery::BestEffort),
        ] {
            counters.count_first_transmission(&cells.iter().map(Cell::encode).collect::<Vec<_>>(), delivery);
        }
        let counts = counters.list_counts().filter(|count| count.sent_count > 0);
        let expected = [
            ("send_guard_middle", 1, 0),
            ("send_middle_storage", 1, 0),
            ("receive_guard_middle", 2, 1),
            ("receive_middle_storage", 1, 0),
            ("receive_chain", 2, 1),
            ("replication", 1, 2),
            ("status", 1, 0),
        ];
        assert_eq!(
            counts.map(|count| (count.cause, count.sent_count, count.saved_count)).collect::<Vec<_>>(),
            expected
        );
    }
}
