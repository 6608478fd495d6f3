//! Joins the schedule with the machines' records, and builds the report.

use gullwing_protocol::directory::DirectoryView;

use super::Coordinator;
use super::collection::Collection;
use super::rows::{
    build_slow_delivery_row, list_latency_rows, list_slow_send_rows, list_unfinished_message_rows, write_rows,
};
use crate::checker::{Conditions, CreditTally, Forwarder, Rules, Verdict, check_history};
use crate::emulation::Emulator;
use crate::histogram::Histogram;
use crate::history::History;
use crate::phases::summarize_phases;
use crate::report::{Counts, Details, DeviceRangeReport, Report, Violations, round_hundredths};
use crate::schedule::{ScheduledMessage, draw_polls};
use crate::time::Time;
use crate::workload::Event;

/// The number of failures that a report lists.
const MAX_FAILURE_COUNT: usize = 10;

impl Coordinator<'_> {
    /// Returns the founders, and the replacements that `directory` lists.
    fn list_forwarders(&self, directory: &DirectoryView) -> Vec<Forwarder> {
        let Emulator { plan, timeline, calendar_speed, .. } = &*self.emulator;
        let founders = &self.access.genesis.directory.relays;
        let replacements = directory.directory().relays.iter().filter(|entry| entry.index.0 as usize >= founders.len());
        let build_forwarder = |entry: &gullwing_protocol::directory::RelayEntry| {
            let instance = *self.access.relays.get(&entry.node.id)?;
            let listed_at =
                calendar_speed.find_time(entry.activity_changes.first()?.saturating_duration_since(plan.genesis_time));
            let lifetime = listed_at..timeline.get_lifetime(instance).end;
            Some(Forwarder { relay: instance.index, operator: entry.operator, class: entry.class, lifetime })
        };
        founders.iter().chain(replacements).filter_map(build_forwarder).collect()
    }

    fn compute_verdict(&self, history: &History, events: Vec<Event>, directory: &DirectoryView) -> Verdict {
        let Emulator { plan, timeline, .. } = &*self.emulator;
        let mut observed_timeline = timeline.clone();
        observed_timeline.add_events(events);
        let conditions = Conditions {
            rules: &Rules::new(&plan.workload, directory.parameters().coding),
            timeline: &observed_timeline,
            forwarders: &self.list_forwarders(directory),
            list_polls: &|device| {
                draw_polls(&plan.workload, timeline, device).polls.iter().map(|poll| poll.time).collect()
            },
        };
        let verdict = check_history(history, &conditions);
        verdict.descriptions.iter().for_each(|description| tracing::error!("{description}"));
        if let Some(message) = history.messages.iter().find(|message| message.save.is_none()) {
            tracing::warn!("the first message that was not saved: {message:?}");
        }
        verdict
    }

    pub(super) fn build_report(
        &self,
        messages: Vec<ScheduledMessage>,
        collection: Collection,
        directory: &DirectoryView,
        credit: &CreditTally,
    ) -> Report {
        let (workload, machines) = (&self.emulator.plan.workload, &self.emulator.layout.machines);
        let Collection {
            mut records,
            machine_series,
            lag,
            send_lag,
            poll_lag,
            events,
            lost_machine_count,
            overloaded_machine_count,
        } = collection;
        let history = records.take_history(workload.seed, messages);
        let verdict = self.compute_verdict(&history, events, directory);
        let warmup_end = Time::from_seconds(workload.warmup_s);
        let results = [
            write_rows(self.options.series.as_deref(), || list_latency_rows(&history.messages)),
            write_rows(self.options.load_series.as_deref(), || records.load_series.list_rows(machines)),
            write_rows(self.options.machine_series.as_deref(), || {
                let hosts = &self.emulator.plan.hosts;
                machine_series.iter().flat_map(|(&index, series)| series.list_rows(&hosts[index], &machines[index]))
            }),
            write_rows(self.options.slow_sends.as_deref(), || list_slow_send_rows(&history.messages, warmup_end)),
            write_rows(self.options.traces.as_deref(), || {
                let slow_rows = verdict.slow_deliveries.iter().map(|entry| build_slow_delivery_row(&history, entry));
                list_unfinished_message_rows(&history).chain(slow_rows).map(|row| row.to_string()).chain(records.traces)
            }),
        ];
        records.failures.extend(results.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")));
        records.failures.truncate(MAX_FAILURE_COUNT);
        let mut resumed_sends = Histogram::default();
        for index in records.resumed_sends {
            resumed_sends.record_latency(history.messages[index as usize].get_save_latency());
        }
        let ranges = workload.list_device_ranges().into_iter().zip(verdict.range_latencies).enumerate();
        let device_ranges = ranges.map(|(range_index, (range, (latency_ms, periods)))| {
            let byte_count = records.range_byte_counts.get(&range_index).copied().unwrap_or_default();
            let bytes_per_device = round_hundredths(byte_count as f64 / range.len() as f64);
            DeviceRangeReport { device_range: [range.start, range.end], bytes_per_device, latency_ms, periods }
        });
        let peak_load = records.load_series.find_peak_load();
        Report {
            workload: self.options.workload.path.file_stem().unwrap_or_default().to_string_lossy().into_owned(),
            seed: workload.seed,
            power_loss_emulated: false,
            schedule_lag_p99_ms: lag.compute_percentiles().p99,
            counts: Counts { polls: records.poll_count, credited_fragments: credit.credited_count, ..verdict.counts },
            latency_ms: verdict.latencies,
            periods: verdict.periods,
            device_ranges: device_ranges.collect(),
            relay_cpu_s: round_hundredths(records.relay_usage.cpu_s),
            service_cpu_s: round_hundredths(records.service_usage.cpu_s),
            bytes_per_device: round_hundredths(records.byte_count as f64 / f64::from(workload.device_count)),
            violations: Violations {
                unauthorized_fetch: records.unauthorized_fetch_count,
                invalid_credit: credit.invalid_count,
                ..verdict.violations
            },
            rollover_window: workload
                .list_rollover_windows()
                .next()
                .map(|span| records.load_series.summarize_span(&span)),
            rollover_phases: summarize_phases(records.phase_samples),
            costliest_minute: records.load_series.find_costliest_minute(workload),
            whole_run: records.load_series.summarize_span(&(Time::ZERO..workload.get_drain_end())),
            details: Details {
                machine_count: self.agents.len(),
                lost_machine_count,
                overloaded_machine_count,
                send_lag_ms: send_lag.compute_percentiles(),
                poll_lag_ms: poll_lag.compute_percentiles(),
                longest_machine_stall_ms: records.load_series.get_longest_stall_ms(),
                ineligible_message_count: verdict.ineligible_count,
                busiest_relay_cpu_ratio: peak_load.and_then(|load| Some(load.find_busiest_relay()?.1)),
                busiest_machine_cpu_ratio: peak_load.and_then(|load| load.compute_busiest_machine_ratio(machines)),
                resumed_send_to_saved_ms: resumed_sends.compute_percentiles(),
                device_cpu_s: round_hundredths(records.device_usage.cpu_s),
                relay_peak_resident_mib: round_hundredths(records.relay_usage.peak_resident_mib),
                service_peak_resident_mib: round_hundredths(records.service_usage.peak_resident_mib),
                worker_peak_resident_mib: round_hundredths(records.device_usage.peak_resident_mib),
                answered_probe_count: records.probe_count,
                duplicate_receipt_count: records.duplicate_receipt_count,
                failed_claim_count: credit.failed_claim_count,
                missed_claim_count: self.count_missed_claims(credit),
                unchecked_claim_count: credit.unchecked_claim_count,
                active_relay_count: directory.directory().relays.iter().filter(|entry| entry.is_active()).count(),
                failures: records.failures,
            },
        }
    }
}
