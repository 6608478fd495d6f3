//! The store of finalized blocks.

use commonware_consensus::marshal::core::Mailbox;
use commonware_consensus::marshal::standard::Standard;

use crate::block::Block;
use crate::scheme::GatedScheme;

/// A handle of the actor that stores the blocks, and fetches the missing ones from the peers.
pub(crate) type Archive = Mailbox<GatedScheme, Standard<Block>>;
