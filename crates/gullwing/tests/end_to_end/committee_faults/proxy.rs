//! TCP proxies that can silently discard all traffic.

use std::io::{self, Read as _, Write as _};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

/// Controls all the proxies that it started.
#[derive(Clone, Default)]
pub struct Partition {
    is_active: Arc<AtomicBool>,
}

impl Partition {
    pub fn set_active(&self, is_active: bool) {
        self.is_active.store(is_active, Ordering::Relaxed);
    }

    /// Returns the address of a new proxy to `target`.
    pub fn start_proxy(&self, target: &str) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (partition, target) = (self.clone(), target.to_owned());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Ok(server) = TcpStream::connect(&target) else { continue };
                let (client, server) = (Arc::new(client), Arc::new(server));
                for (source, sink) in [(client.clone(), server.clone()), (server, client)] {
                    let partition = partition.clone();
                    thread::spawn(move || (partition.copy_bytes(&source, &sink), sink.shutdown(Shutdown::Both)));
                }
            }
        });
        address
    }

    /// Ends when `source` closes, or when the partition heals after bytes were discarded.
    fn copy_bytes(&self, mut source: &TcpStream, mut sink: &TcpStream) -> io::Result<()> {
        sink.set_nodelay(true)?;
        let (mut buffer, mut has_discarded) = ([0; 8192], false);
        loop {
            let length = source.read(&mut buffer)?;
            match self.is_active.load(Ordering::Relaxed) {
                _ if length == 0 => return Ok(()),
                true => has_discarded = true,
                false if has_discarded => return Ok(()),
                false => sink.write_all(&buffer[..length])?,
            }
        }
    }
}
