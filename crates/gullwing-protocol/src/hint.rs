//! What a relay among the first n of a preference list has heard of a mailbox's fragments at other members.

use std::time::Duration;

/// The least encoding with [`HintStatus::has_repeated_hint`]. The smaller ones are ages in seconds, of up to 13 hours.
const FIRST_REPEATED_CODE: u16 = 0xc000;
/// The seconds per step of the encodings from [`FIRST_REPEATED_CODE`] on.
const REPEATED_AGE_STEP_S: u64 = 3;

/// The content of the `hint_age_s` of a page's summary.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct HintStatus {
    /// The age of the newest hint that counts.
    pub age: Option<Duration>,
    /// Whether the sender of that hint has sent another, which does not count yet.
    pub has_repeated_hint: bool,
}

impl HintStatus {
    /// Returns the wire value. An age is rounded down, and dropped if it exceeds the longest time between two full polls.
    pub fn encode(self) -> u16 {
        let age_s = self.age.map_or(u64::MAX, |age| age.as_secs());
        match self.has_repeated_hint {
            true => (age_s / REPEATED_AGE_STEP_S + u64::from(FIRST_REPEATED_CODE)).min((u16::MAX - 1).into()) as u16,
            false => u16::try_from(age_s).ok().filter(|&age_s| age_s < FIRST_REPEATED_CODE).unwrap_or(u16::MAX),
        }
    }

    /// Reverses [`Self::encode`].
    pub fn decode(code: u16) -> Self {
        let repeated_age_s = code.checked_sub(FIRST_REPEATED_CODE).map(|step| u64::from(step) * REPEATED_AGE_STEP_S);
        let age = Some(Duration::from_secs(repeated_age_s.unwrap_or(code.into())));
        if code == u16::MAX { Self::default() } else { Self { age, has_repeated_hint: repeated_age_s.is_some() } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_code_round_trips_and_no_hint_of_half_a_day_appears_older() {
        assert!((0..=u16::MAX).all(|code| HintStatus::decode(code).encode() == code));
        for age in (0..=43_200).map(|age_s| Some(Duration::from_secs(age_s))) {
            for has_repeated_hint in [false, true] {
                let status = HintStatus::decode(HintStatus { age, has_repeated_hint }.encode());
                assert!(status.age.is_some() && status.age <= age && status.has_repeated_hint == has_repeated_hint);
            }
        }
    }
}
