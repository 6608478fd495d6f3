//! The datagrams and the stream of a session between a client and its guard.
//!
//! The first two bytes select a datagram and a number of bytes to cut from its end, and the others are XORed into it.
//! The changed copy arrives before the original.

#[allow(dead_code)]
#[path = "../../../crates/gullwing-transport/tests/datagram/path.rs"]
mod path;

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_transport::datagram::MAX_CLIENT_DATAGRAM_LENGTH;

use self::path::{ONE_WAY_DELAY, Path};
use super::datagram::change_datagram;
use crate::run_future;

/// The hello, its response, the request and the response.
const DATAGRAM_COUNT: u8 = 4;

async fn exchange_frame(path: &Path) -> io::Result<()> {
    let mut link = path.connect_client().await?.link;
    link.sink.send(Bytes::from_static(b"request")).await?;
    for expected_frame in ["greeting", "request"] {
        assert_eq!(link.stream.next().await.ok_or(io::ErrorKind::UnexpectedEof)??, expected_frame);
    }
    Ok(())
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let &[changed_number, cut_length, ref mask @ ..] = bytes else { return false };
    let (mask, mut numbers) = (mask.to_vec(), 0..);
    run_future(async {
        let (path, _guard) = Path::start(Arc::new(|| Ok(Bytes::from_static(b"greeting")))).await;
        path.0.lock().filter = Box::new(move |datagram| {
            let is_changed = numbers.next() == Some(changed_number % DATAGRAM_COUNT);
            let changed_copy = is_changed.then(|| (ONE_WAY_DELAY / 2, change_datagram(datagram, cut_length, &mask)));
            changed_copy.into_iter().chain([(ONE_WAY_DELAY, datagram.to_vec())]).collect()
        });
        exchange_frame(&path).await.is_ok()
    })
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    (0..DATAGRAM_COUNT).map(|number| [vec![number, 0], vec![0; MAX_CLIENT_DATAGRAM_LENGTH / 3]].concat()).collect()
}
