//! Private messaging over untrusted relays: command line, daemon and local network.
