//! The decoding, decryption and verification of envelopes, which is half of the CPU time that precedes a delivery.
//!
//! The caller's thread takes part and waits for the others, so the results do not depend on their timing.

use std::num::NonZeroUsize;
use std::sync::LazyLock;

use gullwing_ledger::executor::{ThreadExecutor, map_items};
use gullwing_protocol::compact::CompactFragment;
use gullwing_protocol::envelope::{UnverifiedEnvelope, open_compact_fragments};
use gullwing_protocol::fragment::VerifiedFragment;
use itertools::Itertools as _;

use crate::receive::assembler::{Assembly, verify_paid_fragment};
use crate::receive::plan::Plan;

/// The most subsets of k fragments that are tried after each new fragment of an envelope: all of them up to 4 of 7.
const MAX_SUBSET_COUNT: usize = 35;
/// The fewest envelopes for which a thread is started. They take about 1.5 ms.
const MIN_ENVELOPES_PER_THREAD: usize = 5;
/// More threads gain little, because the commit that follows has only one.
const MAX_THREAD_COUNT: usize = 4;

/// An envelope, and one of its fragments unless its token or signature is invalid.
type Opening = (UnverifiedEnvelope, Option<VerifiedFragment>);

/// Returns the result for the compact fragments of each of `assemblies`.
pub(super) fn open_envelopes(assemblies: &[Assembly], plan: &Plan) -> Vec<Option<Opening>> {
    static ALL_CORES: LazyLock<ThreadExecutor> = LazyLock::new(ThreadExecutor::default);
    let thread_count = match NonZeroUsize::new((assemblies.len() / MIN_ENVELOPES_PER_THREAD).min(MAX_THREAD_COUNT)) {
        Some(count) => count.min(ALL_CORES.thread_count),
        None => NonZeroUsize::MIN,
    };
    map_items(&ThreadExecutor { thread_count }, assemblies, |assembly| {
        open_any_subset(&assembly.compact_fragments, plan)
    })
}

/// Computes the manifest from k of `fragments`. The others may be forged.
fn open_any_subset(fragments: &[CompactFragment], plan: &Plan) -> Option<Opening> {
    let (Plan { key, group, secrets, directory, .. }, coding) = (plan, plan.coding());
    let mut subsets = fragments.iter().cloned().combinations(coding.required_count.into()).take(MAX_SUBSET_COUNT);
    subsets.find_map(|mut subset| {
        let envelope = open_compact_fragments(&subset, coding, key, *group, &secrets.secret, &secrets.key_chain)?;
        let fragment = subset.swap_remove(0).attach_manifest(envelope.manifest(), coding);
        Some((envelope, fragment.and_then(|fragment| verify_paid_fragment(fragment, directory).ok())))
    })
}
