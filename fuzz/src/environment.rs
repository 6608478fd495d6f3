//! A deterministic runtime, disk and generator, and a network without peers.

use std::io;

use async_trait::async_trait;
use futures::stream::BoxStream;
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::disk::Disk as _;
use gullwing_runtime::memory_disk::MemoryDisk;
use gullwing_transport::link::{Greeting, Handshake, Link, LinkProtocol, Network};
use rand::SeedableRng as _;
use rand::rngs::StdRng;

pub(crate) struct OfflineNetwork;

#[async_trait]
impl Network for OfflineNetwork {
    async fn dial(&self, _: NodeId, _: &str, _: LinkProtocol) -> io::Result<Handshake> {
        Err(io::ErrorKind::NetworkDown.into())
    }

    async fn listen(&self, _: &str, _: LinkProtocol, _: Option<Greeting>) -> io::Result<BoxStream<'static, Link>> {
        Ok(Box::pin(futures::stream::pending()))
    }
}

/// Returns the same generator for each input, so that a failure is reproducible.
pub(crate) fn create_rng() -> StdRng {
    StdRng::seed_from_u64(0)
}

/// Returns a disk with the names and contents of `files`.
pub(crate) fn create_disk(files: impl IntoIterator<Item = (&'static str, impl AsRef<[u8]>)>) -> MemoryDisk {
    let disk = MemoryDisk::default();
    for (name, content) in files {
        disk.open_file(name).unwrap().write_all_at(content.as_ref(), 0).unwrap();
    }
    disk
}

/// Runs `future` on a new runtime with paused time, so that timeouts cost no real time.
pub(crate) fn run_future<F: Future>(future: F) -> F::Output {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap().block_on(future)
}
