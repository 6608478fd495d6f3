//! Length-prefixed Borsh messages between the coordinator, the agents and their child processes.

use std::io;
use std::os::fd::AsFd as _;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_transport::socket::ByteStream;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::UnixStream;

const PREFIX_LENGTH: usize = size_of::<u32>();

/// One end of a connection. Its methods are not cancel-safe.
pub(crate) struct Channel(Box<dyn ByteStream>);

impl Channel {
    /// Wraps `stream`.
    pub(crate) fn new(stream: Box<dyn ByteStream>) -> Self {
        Self(stream)
    }

    /// Wraps one end of a socket pair.
    pub(crate) fn from_socket(socket: std::os::unix::net::UnixStream) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        Ok(Self(Box::new(UnixStream::from_std(socket)?)))
    }

    /// Returns a child process's channel to its agent, which is its standard input.
    pub(crate) fn from_standard_input() -> io::Result<Self> {
        Self::from_socket(io::stdin().as_fd().try_clone_to_owned()?.into())
    }

    /// Writes one message.
    pub(crate) async fn send_message(&mut self, message: &impl BorshSerialize) -> io::Result<()> {
        let mut frame = borsh::to_vec(&(0u32, message))?;
        let length = u32::try_from(frame.len() - PREFIX_LENGTH).map_err(io::Error::other)?;
        frame[..PREFIX_LENGTH].copy_from_slice(&length.to_le_bytes());
        self.0.write_all(&frame).await
    }

    /// Reads one message. Memory grows with the bytes that arrive, not with the announced length.
    pub(crate) async fn receive_message<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        let length = self.0.read_u32_le().await?;
        let mut frame = Vec::new();
        (&mut self.0).take(length.into()).read_to_end(&mut frame).await?;
        borsh::from_slice(&frame)
    }
}
