//! Two processes with one outbox.

use std::io::{self, Read as _, Write as _};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::daemon::start_daemon_with_options;
use crate::harness::{BackgroundProcess, TestNetwork, WAIT_TIMEOUT, wait_until};

fn read_bytes(mut stream: &TcpStream, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

/// Connects the SOCKS5 client of `stream` to the requested IPv4 address.
fn serve_socks5_client(stream: Arc<TcpStream>) -> io::Result<()> {
    let read_field = || read_bytes(&stream, read_bytes(&stream, 1)?[0].into());
    read_bytes(&stream, 1)?;
    let method = if read_field()?.contains(&2) { 2 } else { 0 };
    (&*stream).write_all(&[5, method])?;
    if method == 2 {
        read_bytes(&stream, 1).and_then(|_| read_field()).and_then(|_| read_field())?;
        (&*stream).write_all(&[1, 0])?;
    }
    let host = match read_bytes(&stream, 4)?[3] {
        1 => Ipv4Addr::from(<[u8; 4]>::try_from(read_bytes(&stream, 4)?).unwrap()),
        _ => String::from_utf8(read_field()?).unwrap().parse().unwrap(),
    };
    let port = u16::from_be_bytes(read_bytes(&stream, 2)?.try_into().unwrap());
    let target = Arc::new(TcpStream::connect((host, port))?);
    (&*stream).write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
    for (source, sink) in [(stream.clone(), target.clone()), (target, stream.clone())] {
        thread::spawn(move || (io::copy(&mut &*source, &mut &*sink), sink.shutdown(Shutdown::Both)));
    }
    Ok(())
}

#[test]
fn a_daemon_leaves_a_message_to_its_running_send_until_that_is_killed() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    // Only the daemon's own proxy forwards, so whatever arrives is the daemon's upload.
    let [silent_proxy, proxy] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [silent_address, address] = [&silent_proxy, &proxy].map(|listener| listener.local_addr().unwrap().to_string());
    thread::spawn(move || proxy.incoming().flatten().for_each(|stream| _ = serve_socks5_client(stream.into())));
    alice.run_command(&["proxy", "set", &silent_address]);
    let timeout_s = (4 * WAIT_TIMEOUT).as_secs();
    let arguments = ["send", "bob", "slow", "--timeout", &timeout_s.to_string()];
    let mut send = BackgroundProcess::spawn(&mut alice.build_command(&arguments));
    wait_until("the send has queued its message", || !alice.run_command(&["outbox"]).is_empty());

    let (_daemon, mut connection) = start_daemon_with_options(&alice, &["--socks5", &address]);
    let report = connection.call_method("send", json!({"name": "bob", "text": "own", "timeout": timeout_s}));
    assert_eq!(report["status"], "saved");
    thread::sleep(Duration::from_secs(8));
    assert_eq!(bob.receive_texts(), ["own"]);

    send.stop_with_signal(Signal::KILL);
    wait_until("the outbox is empty", || connection.call_method("outbox", json!({})) == json!([]));
    assert_eq!(bob.receive_texts(), ["slow"]);
    let mut names = alice.data_directory.read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    assert!(names.all(|name| !name.to_string_lossy().starts_with("sending-")));
}
