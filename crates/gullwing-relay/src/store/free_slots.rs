//! The set of free slots. It allocates whole extents first, so that a commit's puts are one contiguous write.

use std::collections::BTreeSet;

/// One bit per slot of an extent, set if the slot is free.
type ExtentMask = u16;
const EXTENT_LENGTH: u32 = ExtentMask::BITS;

#[derive(Default)]
pub(super) struct FreeSlots {
    masks: Vec<ExtentMask>,
    /// The extents with at least one free slot.
    available_extents: BTreeSet<usize>,
    /// The extents with only free slots.
    empty_extents: BTreeSet<usize>,
    /// The slot after the last allocated one.
    next_slot: u32,
    free_count: usize,
}

fn locate_slot(number: u32) -> (usize, ExtentMask) {
    ((number / EXTENT_LENGTH) as usize, 1 << (number % EXTENT_LENGTH))
}

impl FreeSlots {
    pub(crate) fn len(&self) -> usize {
        self.free_count
    }

    pub(crate) fn contains(&self, number: u32) -> bool {
        let (extent, bit) = locate_slot(number);
        self.masks.get(extent).is_some_and(|mask| mask & bit != 0)
    }

    pub(crate) fn set_free(&mut self, number: u32, is_free: bool) {
        if self.contains(number) == is_free {
            return;
        }
        let (extent, bit) = locate_slot(number);
        self.masks.resize(self.masks.len().max(extent + 1), 0);
        self.masks[extent] ^= bit;
        self.free_count = if is_free { self.free_count + 1 } else { self.free_count - 1 };
        let changed_set = match self.masks[extent] | bit {
            ExtentMask::MAX => &mut self.empty_extents,
            mask if mask == bit => &mut self.available_extents,
            _ => return,
        };
        if is_free {
            changed_set.insert(extent)
        } else {
            changed_set.remove(&extent)
        };
    }

    /// Returns the next slot of the current extent, or the first one of the lowest empty extent.
    pub(crate) fn find_contiguous_slot(&self) -> Option<u32> {
        let next_slot = Some(self.next_slot).filter(|&slot| !slot.is_multiple_of(EXTENT_LENGTH) && self.contains(slot));
        next_slot.or_else(|| Some(*self.empty_extents.first()? as u32 * EXTENT_LENGTH))
    }

    /// Removes a contiguous slot if there is one, and otherwise the lowest.
    pub(crate) fn allocate_slot(&mut self) -> Option<u32> {
        let number = self.find_contiguous_slot().or_else(|| {
            let extent = *self.available_extents.first()?;
            Some(extent as u32 * EXTENT_LENGTH + self.masks[extent].trailing_zeros())
        })?;
        self.set_free(number, false);
        self.next_slot = number + 1;
        Some(number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allocates_empty_extents_before_scattered_slots_and_each_slot_once() {
        let mut slots = FreeSlots::default();
        [3, 3, 20, 70].into_iter().chain(32..64).for_each(|number| slots.set_free(number, true));
        assert_eq!(slots.len(), 35);
        assert!(std::iter::from_fn(|| slots.allocate_slot()).eq((32..64).chain([3, 20, 70])));
    }
}
