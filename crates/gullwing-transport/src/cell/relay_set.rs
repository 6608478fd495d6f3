//! A set of relay indexes as Rice-coded gaps.

use std::io;

use bitstream_io::{BigEndian, BitRead as _, BitReader, BitWrite as _, BitWriter};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gullwing_protocol::directory::RelayIndex;

/// The width of the Rice parameter, which is the number of bits in each gap's remainder.
const PARAMETER_BIT_COUNT: u32 = 5;

/// An encoded set. It is never longer than a bitmap, and stays short when the registry's indexes become sparse.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelaySet(Bytes);

impl RelaySet {
    /// The longest encoding that [`Self::from_iter`] returns. It holds any subset of 3,387 consecutive indexes, or
    /// about 450 of 28,000.
    pub const MAX_LENGTH: usize = 424;

    /// Returns the relays in ascending order. An incomplete gap, or an index above `u32::MAX`, ends the list.
    pub fn iter(&self) -> impl Iterator<Item = RelayIndex> {
        let mut reader = BitReader::endian(self.0.as_ref(), BigEndian);
        let parameter = reader.read::<PARAMETER_BIT_COUNT, u32>().unwrap_or_default();
        let mut min_index = 0;
        std::iter::from_fn(move || {
            let quotient = u64::from(reader.read_unary::<1>().ok()?);
            let index = min_index + (quotient << parameter) + reader.read_var::<u64>(parameter).ok()?;
            min_index = index + 1;
            index.try_into().ok().map(RelayIndex)
        })
    }
}

impl FromIterator<RelayIndex> for RelaySet {
    /// Omits the last of `relays` if all would exceed [`Self::MAX_LENGTH`].
    fn from_iter<Relays: IntoIterator<Item = RelayIndex>>(relays: Relays) -> Self {
        let mut relays = Vec::from_iter(relays);
        while !relays.is_empty() {
            let encoding = encode_gaps(&list_gaps(&relays)).expect("each value fits its bit count");
            if encoding.len() <= Self::MAX_LENGTH {
                return Self(encoding.into());
            }
            relays.truncate(relays.len() * Self::MAX_LENGTH / encoding.len());
        }
        Self::default()
    }
}

/// Returns the number of absent indexes before each of `relays`, in ascending order.
fn list_gaps(relays: &[RelayIndex]) -> Vec<u32> {
    let mut indexes = Vec::from_iter(relays.iter().map(|relay| relay.0));
    indexes.sort_unstable();
    indexes.dedup();
    indexes.first().copied().into_iter().chain(indexes.windows(2).map(|pair| pair[1] - pair[0] - 1)).collect()
}

fn encode_gaps(gaps: &[u32]) -> io::Result<Vec<u8>> {
    let count_bits =
        |&parameter: &u32| gaps.iter().map(|gap| u64::from(gap >> parameter) + u64::from(parameter)).sum::<u64>();
    let parameter = (0..u32::BITS).min_by_key(count_bits).unwrap_or_default();
    let mut writer = BitWriter::endian(Vec::new(), BigEndian);
    writer.write::<PARAMETER_BIT_COUNT, _>(parameter)?;
    for gap in gaps {
        writer.write_unary::<1>(gap >> parameter)?;
        writer.write_var(parameter, gap % (1 << parameter))?;
    }
    writer.byte_align()?;
    Ok(writer.into_writer())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use rand::SeedableRng as _;
    use rand::rngs::StdRng;

    use super::*;

    fn sample_relays(index_count: usize, relay_count: usize) -> Vec<RelayIndex> {
        let indexes = rand::seq::index::sample(&mut StdRng::seed_from_u64(1), index_count, relay_count);
        indexes.iter().map(|index| RelayIndex(index as u32)).collect()
    }

    /// Checks that the set of `relays` is a prefix of them, and returns its length.
    fn count_encoded_relays(relays: &[RelayIndex]) -> usize {
        let set = RelaySet::from_iter(relays.iter().copied());
        let relay_count = set.iter().count();
        assert!(set.0.len() <= RelaySet::MAX_LENGTH);
        assert!(set.iter().eq(BTreeSet::from_iter(relays[..relay_count].iter().copied())));
        relay_count
    }

    #[test]
    fn holds_any_share_of_3000_relays_and_15_percent_of_a_sparse_registry() {
        let dense_cases = [0, 1, 300, 450, 1500, 3000].map(|relay_count| (3000, relay_count));
        for (index_count, relay_count) in dense_cases.into_iter().chain([(25_000, 450)]) {
            assert_eq!(count_encoded_relays(&sample_relays(index_count, relay_count)), relay_count);
        }
        assert_eq!(count_encoded_relays(&[u32::MAX, 0].map(RelayIndex)), 2);
    }

    #[test]
    fn keeps_the_first_relays_of_a_list_that_is_too_long() {
        assert!((300..400).contains(&count_encoded_relays(&sample_relays(100_000, 5000))));
    }

    #[test]
    fn encodes_the_example_of_the_specification() {
        assert_eq!(RelaySet::from_iter([9, 3, 9].map(RelayIndex)).0, [0x0b, 0x30].as_slice());
    }

    proptest! {
        #[test]
        fn decodes_any_bytes_to_ascending_indexes(bytes: Vec<u8>) {
            prop_assert!(RelaySet(bytes.into()).iter().is_sorted_by(|first, second| first < second));
        }
    }
}
