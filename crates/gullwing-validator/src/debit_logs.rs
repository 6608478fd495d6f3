//! The newest encrypted records of each issuer's debits. They are no part of the ledger.

use std::collections::{BTreeMap, VecDeque};

use gullwing_ledger::api::{DEBIT_LOG_PAGE_LENGTH, DebitLogPage, MAX_DEBIT_LOG_LENGTH};
use gullwing_protocol::signature::NodeId;
use tokio::sync::mpsc;

/// What a record counts as at least, so that empty ones cannot fill the memory.
const MIN_RECORD_COST: usize = 128;

#[derive(Default)]
struct DebitLog {
    records: VecDeque<Vec<u8>>,
    /// The position of the first of `records`.
    first_position: u64,
    total_cost: usize,
}

#[derive(Default)]
pub(crate) struct DebitLogs {
    logs: BTreeMap<NodeId, DebitLog>,
    /// `None` for a service without a data directory.
    pub(crate) file_sender: Option<mpsc::Sender<(NodeId, Vec<u8>)>>,
}

pub(crate) fn get_cost(record: &[u8]) -> usize {
    record.len().max(MIN_RECORD_COST)
}

impl DebitLogs {
    /// Appends `record`, and drops the oldest records of `issuer` beyond [`MAX_DEBIT_LOG_LENGTH`].
    pub(crate) fn append_record(&mut self, issuer: NodeId, record: Vec<u8>) {
        if let Some(sender) = &self.file_sender {
            let _ = sender.try_send((issuer, record.clone()));
        }
        let log = self.logs.entry(issuer).or_default();
        log.total_cost += get_cost(&record);
        log.records.push_back(record);
        while log.total_cost > MAX_DEBIT_LOG_LENGTH
            && let Some(record) = log.records.pop_front()
        {
            log.total_cost -= get_cost(&record);
            log.first_position += 1;
        }
    }

    /// Returns the newest records of `issuer` that precede `end_position`.
    pub(crate) fn read_page(&self, issuer: &NodeId, end_position: u64) -> DebitLogPage {
        let Some(log) = self.logs.get(issuer) else { return DebitLogPage::default() };
        let end_index = end_position.saturating_sub(log.first_position).min(log.records.len() as u64) as usize;
        let (mut records, mut page_cost) = (Vec::new(), 0);
        for record in log.records.range(..end_index).rev() {
            if page_cost >= DEBIT_LOG_PAGE_LENGTH {
                break;
            }
            page_cost += get_cost(record);
            records.push(record.clone());
        }
        DebitLogPage { start_position: log.first_position + (end_index - records.len()) as u64, records }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_each_retained_record_once_and_newest_first() {
        const RECORD_LENGTH: usize = 1000;
        let (mut logs, issuer, retained_count) =
            (DebitLogs::default(), NodeId([1; 32]), MAX_DEBIT_LOG_LENGTH / RECORD_LENGTH);
        let build_record = |number: usize| number.to_le_bytes().into_iter().cycle().take(RECORD_LENGTH).collect();
        (0..retained_count + 7).for_each(|number| logs.append_record(issuer, build_record(number)));
        let (mut records, mut page) = (Vec::new(), logs.read_page(&issuer, u64::MAX));
        while !page.records.is_empty() {
            assert!(page.records.len() * RECORD_LENGTH < DEBIT_LOG_PAGE_LENGTH + RECORD_LENGTH);
            records.append(&mut page.records);
            page = logs.read_page(&issuer, page.start_position);
        }
        assert!(records.into_iter().eq((7..retained_count + 7).rev().map(build_record)));
        assert!(logs.read_page(&NodeId([2; 32]), u64::MAX).records.is_empty());
    }
}
