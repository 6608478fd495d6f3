//! The detection of envelopes that departures have left with fewer than k indexes.
//!
//! A client sees for itself when k members leave within [`REPAIR_DURATION`], or after the last confirmed repair. If
//! fewer leave, and another has lost its disk, only the remaining holders know. They report it through the directory,
//! because a poll cannot learn it from anyone else once they have left too.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use gullwing_protocol::placement::REPAIR_DURATION;
use tokio::time::Instant;

use super::group_view::GroupView;
use super::probe::probe_envelope;
use crate::store::EnvelopeKey;

/// The time in which the directory shows whether k members have left together. A mass failure thus causes few reports.
const REPORT_DELAY: Duration = Duration::from_secs(45);
/// The most envelopes of a group that are followed. One suffices for a report.
const MAX_TOKEN_COUNT: usize = 16;

/// When each of a sample of this relay's envelopes was first seen with fewer than k indexes.
#[derive(Default)]
pub(super) struct StrandedTokens(BTreeMap<EnvelopeKey, Instant>);

impl StrandedTokens {
    /// Adds `new_keys`, and requests a report if an earlier envelope is still stranded after a recent departure.
    pub(crate) async fn update_envelopes(&mut self, group_view: &GroupView<'_>, new_keys: &[EnvelopeKey]) {
        let GroupView { node, group, .. } = *group_view;
        self.0.retain(|&key, time| time.elapsed() < REPAIR_DURATION && node.has_fragment(group, key));
        let new_keys = new_keys.iter().filter(|&&key| node.has_fragment(group, key));
        for &key in new_keys.take(MAX_TOKEN_COUNT - self.0.len()) {
            self.0.entry(key).or_insert_with(Instant::now);
        }
        if self.0.is_empty() {
            return;
        }
        let directory = node.get_directory();
        let members = group_view.placement.members.iter().filter_map(|&member| directory.get_relay(member));
        let departure_times = members.filter_map(|member| member.get_departure_time());
        let recent_count = departure_times.filter(|&time| directory.timestamp() < time + REPAIR_DURATION).count();
        let due_envelopes = self.0.extract_if(.., |_, time| recent_count > 0 && time.elapsed() >= REPORT_DELAY);
        let due_keys: Vec<_> = due_envelopes.map(|(key, _)| key).collect();
        if recent_count < node.required_count() {
            let probes = join_all(due_keys.into_iter().map(|key| probe_envelope(node, group, key))).await;
            let mut probes = probes.iter().filter(|probe| node.has_fragment(group, probe.key));
            if probes.any(|probe| probe.count_indexes() < node.required_count()) {
                node.stranding_detected.notify_one();
            }
        }
    }
}
