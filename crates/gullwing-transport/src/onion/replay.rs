//! A sliding window of the sequence numbers that a channel has accepted.

/// Covers the acknowledgements that a client with a backlog has in flight to one relay.
const WINDOW_LENGTH: u32 = 512;

/// Tolerates reordering by up to [`WINDOW_LENGTH`] requests. An older request counts as a replay.
#[derive(Debug, Default)]
pub(crate) struct ReplayWindow {
    highest: u32,
    /// Bit `number % WINDOW_LENGTH` is set if `number` is in the window and was accepted.
    accepted: [u64; (WINDOW_LENGTH / u64::BITS) as usize],
}

impl ReplayWindow {
    /// Records `number` and returns whether it is new.
    pub(crate) fn insert(&mut self, number: u32) -> bool {
        for new_number in (self.highest..number).rev().take(WINDOW_LENGTH as usize) {
            self.replace_bit(new_number + 1, false);
        }
        self.highest = self.highest.max(number);
        self.highest - number < WINDOW_LENGTH && !self.replace_bit(number, true)
    }

    fn replace_bit(&mut self, number: u32, is_set: bool) -> bool {
        let (word, mask) =
            (&mut self.accepted[(number % WINDOW_LENGTH / u64::BITS) as usize], 1 << (number % u64::BITS));
        std::mem::replace(word, if is_set { *word | mask } else { *word & !mask }) & mask != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_each_number_in_the_window_once() {
        let mut window = ReplayWindow::default();
        let results = [0, 0, 600, 89, 89, 88, 512, 600, u32::MAX, 600].map(|number| window.insert(number));
        assert_eq!(results, [true, false, true, true, false, false, true, false, true, false]);
    }
}
