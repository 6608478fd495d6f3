//! The laws of [`super::PeerState`].
