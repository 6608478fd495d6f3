//! The in-memory network and clocks of tests, benchmarks and the simulator. The `gullwing` binary does not use them.
//!
//! [`network`] carries links and datagrams through taps that observe them or inject faults. [`streams`] carries byte
//! streams, for tests that run TLS itself.

pub mod arrival_queue;
pub mod clock;
pub mod network;
pub mod streams;
