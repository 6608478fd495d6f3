//! The client's rules and value types, which use no store, clock or network.

pub(crate) mod attribution;
pub(crate) mod content;
pub(crate) mod event;
pub(crate) mod group;
pub(crate) mod ids;
pub(crate) mod message;
pub(crate) mod order;
pub(crate) mod peer_state;
pub(crate) mod send_report;
pub(crate) mod stream;
