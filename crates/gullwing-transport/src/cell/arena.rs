//! Shared buffers for the cells of a batch.
//!
//! A relay's caches are cold when it wakes, and the allocator hands out a different block for each cell. An arena
//! writes cells consecutively, and reuses its chunk once they are all dropped (`journal/relay-batches.md`).

use borsh::BorshSerialize as _;
use bytes::{BufMut as _, Bytes, BytesMut};

use super::{Cell, MAX_CELL_LENGTH};

/// A frame keeps its whole chunk allocated, so a queue of frames takes at most this much memory for each.
const CHUNK_LENGTH: usize = 4096;

/// Allocates short-lived frames.
#[derive(Default)]
pub struct FrameArena(BytesMut);

impl FrameArena {
    fn write_frame(&mut self, write: impl FnOnce(&mut BytesMut)) -> Bytes {
        if !self.0.try_reclaim(CHUNK_LENGTH) && self.0.capacity() < MAX_CELL_LENGTH {
            self.0 = BytesMut::with_capacity(CHUNK_LENGTH);
        }
        write(&mut self.0);
        self.0.split().freeze()
    }

    /// Gives up the current chunk, so that the allocator zeroes its earlier frames.
    pub fn release_chunk(&mut self) {
        self.0 = BytesMut::new();
    }

    /// Returns a copy of `bytes`.
    pub fn copy_bytes(&mut self, bytes: &[u8]) -> Bytes {
        self.write_frame(|chunk| chunk.extend_from_slice(bytes))
    }

    /// Returns the frame for `cell`.
    pub fn encode_cell(&mut self, cell: &Cell) -> Bytes {
        self.write_frame(|chunk| cell.serialize(&mut chunk.writer()).expect("a buffer accepts every write"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reuses_its_chunk_only_after_every_frame_is_dropped() {
        let mut arena = FrameArena::default();
        let first_address = arena.copy_bytes(&[0; 100]).as_ptr();
        let frames: Vec<_> = (0..20).map(|byte| arena.copy_bytes(&[byte; 1000])).collect();
        assert_eq!([frames[0].as_ptr(), frames[1].as_ptr()], [first_address, first_address.wrapping_add(1000)]);
        assert!(frames.iter().zip(0..).all(|(frame, byte)| **frame == [byte; 1000]));
    }
}
