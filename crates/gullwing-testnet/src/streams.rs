//! In-memory TCP, on which the production TLS code runs.

use std::collections::BTreeMap;
use std::io;

use async_trait::async_trait;
use futures::StreamExt as _;
use futures::channel::mpsc;
use gullwing_transport::socket::{ByteStream, IncomingStreams, Sockets};
use parking_lot::Mutex;

/// The number of unread bytes in one direction of a stream at which its writer blocks.
pub const STREAM_BUFFER_LENGTH: usize = 1 << 16;

/// Byte streams without delay or loss. All machines of a network share one instance.
#[derive(Default)]
pub struct StreamSockets {
    listeners: Mutex<BTreeMap<String, mpsc::UnboundedSender<Box<dyn ByteStream>>>>,
}

impl StreamSockets {
    /// Refuses connections to `address` until it has a new listener.
    pub fn remove_listener(&self, address: &str) {
        self.listeners.lock().remove(address);
    }
}

#[async_trait]
impl Sockets for StreamSockets {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        let listener = self.listeners.lock().get(address).cloned().ok_or(io::ErrorKind::ConnectionRefused)?;
        let (local, remote) = tokio::io::duplex(STREAM_BUFFER_LENGTH);
        listener.unbounded_send(Box::new(remote)).map_err(|_| io::ErrorKind::ConnectionRefused)?;
        Ok(Box::new(local))
    }

    async fn listen(&self, address: &str) -> io::Result<IncomingStreams> {
        let (listener, streams) = mpsc::unbounded();
        self.listeners.lock().insert(address.to_owned(), listener);
        Ok(streams.map(Ok).boxed())
    }
}
