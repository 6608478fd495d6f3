//! A block: an opaque payload and its position in the chain.

use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error, FixedSize as _, Read, ReadExt as _, Write};
use commonware_consensus::types::Height;
use commonware_consensus::{BoundedBlock, Heightable};
use commonware_cryptography::sha256::Digest;
use commonware_cryptography::{Digested, Digestible, Hasher as _, Sha256};

use crate::MAX_PAYLOAD_LENGTH;

const HEADER_LENGTH: usize = 2 * u64::SIZE + Digest::SIZE;
/// The longest variable-length encoding of a `u32`.
const MAX_LENGTH_PREFIX: usize = 5;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Block {
    pub(crate) height: u64,
    /// The view in which the block was proposed.
    pub(crate) view: u64,
    pub(crate) parent: Digest,
    pub(crate) payload: Bytes,
}

impl Block {
    pub(crate) fn build_genesis(chain_id: [u8; 32]) -> Self {
        Self { height: 0, view: 0, parent: chain_id.into(), payload: Bytes::new() }
    }

    pub(crate) fn into_digested(self) -> Digested<Self> {
        let digest = self.digest();
        Digested::precomputed(self, digest)
    }
}

impl Write for Block {
    fn write(&self, buffer: &mut impl BufMut) {
        self.height.write(buffer);
        self.view.write(buffer);
        self.parent.write(buffer);
        self.payload.write(buffer);
    }
}

impl EncodeSize for Block {
    fn encode_size(&self) -> usize {
        HEADER_LENGTH + self.payload.encode_size()
    }
}

impl Read for Block {
    type Cfg = ();

    fn read_cfg(buffer: &mut impl Buf, _: &()) -> Result<Self, Error> {
        Ok(Self {
            height: u64::read(buffer)?,
            view: u64::read(buffer)?,
            parent: Digest::read(buffer)?,
            payload: Bytes::read_cfg(buffer, &(..=MAX_PAYLOAD_LENGTH).into())?,
        })
    }
}

impl Digestible for Block {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        let (height, view) = (self.height.to_be_bytes(), self.view.to_be_bytes());
        Sha256::hash(&[b"gullwing/v1/block", &height, &view, &self.parent, &self.payload])
    }
}

impl Heightable for Block {
    fn height(&self) -> Height {
        Height::new(self.height)
    }
}

impl commonware_consensus::Block for Block {
    fn parent(&self) -> Digest {
        self.parent
    }
}

impl BoundedBlock for Block {
    fn max_encode_size(_: &()) -> usize {
        HEADER_LENGTH + MAX_LENGTH_PREFIX + MAX_PAYLOAD_LENGTH
    }
}

#[cfg(test)]
mod tests {
    use commonware_codec::{DecodeExt as _, Encode as _};
    use proptest::prelude::{prop_assert, prop_assert_eq, proptest};
    use proptest::sample::Index;

    use super::Block;

    proptest! {
        #[test]
        fn decodes_a_complete_block_only(height: u64, view: u64, parent: [u8; 32], payload: Vec<u8>, length: Index) {
            let block = Block { height, view, parent: parent.into(), payload: payload.into() };
            let bytes = block.encode();
            prop_assert!(Block::decode(bytes.slice(..length.index(bytes.len()))).is_err());
            prop_assert_eq!(Block::decode(bytes)?, block);
        }
    }
}
