//! The id of a network.

use crate::define_bytes_type;

define_bytes_type!(
    /// The hash of a network's [`Genesis`](crate::genesis::Genesis).
    public NetworkId, 32
);
