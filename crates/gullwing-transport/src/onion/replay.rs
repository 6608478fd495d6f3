//! A sliding window of the sequence numbers that a channel has accepted.

/// Tolerates reordering by up to `u128::BITS` requests. An older request counts as a replay.
#[derive(Debug, Default)]
pub(crate) struct ReplayWindow {
    highest: u32,
    /// Bit `i` is set if `highest - i` was accepted.
    accepted: u128,
}

impl ReplayWindow {
    /// Records `number` and returns whether it is new.
    pub(crate) fn insert(&mut self, number: u32) -> bool {
        if number > self.highest {
            self.accepted = self.accepted.unbounded_shl(number - self.highest);
            self.highest = number;
        }
        let bit = 1u128.unbounded_shl(self.highest - number);
        let is_new = bit & !self.accepted != 0;
        self.accepted |= bit;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_each_number_in_the_window_once() {
        let mut window = ReplayWindow::default();
        let results = [0, 0, 200, 73, 73, 72, 200, u32::MAX, 200].map(|number| window.insert(number));
        assert_eq!(results, [true, false, true, true, false, false, false, true, false]);
    }
}
