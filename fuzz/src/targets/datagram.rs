//! A datagram link's packets. The input is a forged datagram, and then the arrival order of authentic ones.
#![no_main]

#[path = "../../crates/gullwing-transport/src/datagram/cipher.rs"]
mod cipher;
#[allow(dead_code)]
#[path = "../../crates/gullwing-transport/src"]
mod transport {
    pub mod onion;
}

use std::collections::BTreeSet;
use std::sync::LazyLock;

use gullwing_transport::cell;

use self::cipher::{Flow, FlowId};
use self::transport::onion;

const SECRET: [u8; 32] = [1; 32];

/// The first 256 datagrams without their flow id. Each payload is its packet number.
static BODIES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let mut sender = Flow::derive(&SECRET, true);
    (0..=u8::MAX).map(|number| sender.seal_datagram(&[number]).unwrap().split_off(size_of::<FlowId>())).collect()
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut receiver, mut accepted_numbers) = (Flow::derive(&SECRET, true), BTreeSet::new());
    assert_eq!(receiver.open_datagram(&mut bytes.to_vec()), None);
    for &number in bytes.iter().take(512) {
        match receiver.open_datagram(&mut BODIES[usize::from(number)].clone()) {
            Some(packet) => {
                assert_eq!(packet, (number.into(), [number].as_slice()));
                assert!(accepted_numbers.insert(number), "packet {number} was accepted twice");
            }
            None => assert!(accepted_numbers.last() >= Some(&number), "the newest packet {number} was rejected"),
        }
    }
});
