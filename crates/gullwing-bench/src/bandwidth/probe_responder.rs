//! A stub for a relay that no client needs. Without it, guards would report most of the fleet as silent.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;

use gullwing_testnet::network::Machine;
use gullwing_transport::link::Network;
use tokio::time::Instant;

/// Accepts the datagram sessions of other relays and acknowledges their probes. Cells are discarded.
pub(super) async fn respond_to_probes(network: Arc<dyn Network>, machine: Machine) -> io::Result<()> {
    let mut endpoint = network.bind_datagrams(&machine.get_address()).await?.ok_or(io::ErrorKind::Unsupported)?;
    loop {
        poll_fn(|context| endpoint.poll_receive(context, |_, _| true, |_, _, _| {})).await;
        endpoint.flush(Instant::now());
        endpoint.drain_responsive_peers().for_each(drop);
    }
}
