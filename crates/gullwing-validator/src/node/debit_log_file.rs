//! The copy of the debit logs that outlasts a restart.
//!
//! A record is written just after its acknowledgement and is not synchronized, so a slow or full disk delays no token.

use std::path::Path;

use gullwing_ledger::api::MAX_DEBIT_LOG_LENGTH;
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::files::{self, FileError};
use rusqlite::{Connection, params};
use tokio::sync::mpsc;

use crate::debit_logs::{DebitLogs, get_cost};

const DIRECTORY_NAME: &str = "debit-logs";
/// A record that does not fit is not written. The issuer repeats each voucher's state in later records.
const QUEUE_LENGTH: usize = 64;
/// `end_offset` is the total cost of the issuer's records up to this one.
const SCHEMA: &str = "PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    CREATE TABLE IF NOT EXISTS records (
        issuer BLOB NOT NULL, end_offset INTEGER NOT NULL, record BLOB NOT NULL, PRIMARY KEY (issuer, end_offset)
    ) STRICT;";

/// Returns the logs that are stored in `data_directory`, and the task that stores their further records.
/// Damaged logs are discarded, because each validator has a copy.
pub(super) fn open_debit_logs(
    data_directory: &Path,
) -> Result<(DebitLogs, impl Future<Output = ()> + use<>), FileError> {
    let directory = &data_directory.join(DIRECTORY_NAME);
    let load_directory = || {
        files::create_private_directory(directory)?;
        load_logs(&directory.join("records.sqlite")).map_err(|error| FileError::invalid(directory, error))
    };
    let (connection, mut logs) = load_directory().or_else(|error| {
        tracing::warn!(%error, "discarding the stored debit logs");
        std::fs::remove_dir_all(directory).map_err(|_| error)?;
        load_directory()
    })?;
    let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
    logs.file_sender = Some(sender);
    Ok((logs, save_records(connection, receiver)))
}

fn load_logs(path: &Path) -> rusqlite::Result<(Connection, DebitLogs)> {
    let (connection, mut logs) = (Connection::open(path)?, DebitLogs::default());
    connection.execute_batch(SCHEMA)?;
    let mut statement = connection.prepare("SELECT issuer, record FROM records ORDER BY issuer, end_offset")?;
    for row in statement.query_map([], |row| Ok((NodeId(row.get(0)?), row.get(1)?)))? {
        let (issuer, record) = row?;
        logs.append_record(issuer, record);
    }
    drop(statement);
    Ok((connection, logs))
}

async fn save_records(mut connection: Connection, mut receiver: mpsc::Receiver<(NodeId, Vec<u8>)>) {
    let mut has_failed = false;
    while let Some((issuer, record)) = receiver.recv().await {
        let task = tokio::task::spawn_blocking(move || (save_record(&mut connection, issuer, &record), connection));
        let Ok((result, returned_connection)) = task.await else { return };
        if let Err(error) = &result
            && !has_failed
        {
            tracing::warn!(%error, "cannot write to {DIRECTORY_NAME}/, so a restart loses the new debit records");
        }
        (connection, has_failed) = (returned_connection, result.is_err());
    }
}

fn save_record(connection: &mut Connection, issuer: NodeId, record: &[u8]) -> rusqlite::Result<()> {
    let transaction = connection.transaction()?;
    let end_offset: i64 = transaction.query_row(
        "INSERT INTO records SELECT ?1, coalesce(max(end_offset), 0) + ?2, ?3 FROM records WHERE issuer = ?1
         RETURNING end_offset",
        params![issuer.0, get_cost(record) as i64, record],
        |row| row.get(0),
    )?;
    let min_offset = end_offset - MAX_DEBIT_LOG_LENGTH as i64;
    transaction.execute("DELETE FROM records WHERE issuer = ?1 AND end_offset <= ?2", params![issuer.0, min_offset])?;
    transaction.commit()
}

#[cfg(test)]
mod tests {
    use super::*;

    const ISSUERS: [NodeId; 2] = [NodeId([1; 32]), NodeId([2; 32])];

    fn list_records(logs: &DebitLogs, issuer: &NodeId) -> Vec<Vec<u8>> {
        let pages = std::iter::successors(Some(logs.read_page(issuer, u64::MAX)), |page| {
            (!page.records.is_empty()).then(|| logs.read_page(issuer, page.start_position))
        });
        Vec::from_iter(pages.flat_map(|page| page.records)).into_iter().rev().collect()
    }

    /// Opens the logs, appends `records` and waits for their writes. Returns the logs as they were opened.
    async fn run_validator(directory: &Path, records: Vec<(NodeId, Vec<u8>)>) -> [Vec<Vec<u8>>; 2] {
        let (mut logs, writer) = open_debit_logs(directory).unwrap();
        let stored = ISSUERS.map(|issuer| list_records(&logs, &issuer));
        records.into_iter().for_each(|(issuer, record)| logs.append_record(issuer, record));
        drop(logs);
        writer.await;
        stored
    }

    #[tokio::test]
    async fn keeps_the_newest_records_of_each_issuer_in_bounded_space() {
        let (directory, build_record) =
            (tempfile::tempdir().unwrap(), |number| vec![number; MAX_DEBIT_LOG_LENGTH / 16]);
        run_validator(directory.path(), vec![(ISSUERS[1], vec![7])]).await;
        for numbers in [0..10, 10..40] {
            run_validator(directory.path(), numbers.map(|number| (ISSUERS[0], build_record(number))).collect()).await;
        }
        let stored = run_validator(directory.path(), Vec::new()).await;
        assert!(stored == [(24..40).map(build_record).collect(), vec![vec![7]]]);
        let file_length = directory.path().join("debit-logs/records.sqlite").metadata().unwrap().len();
        assert!(file_length < MAX_DEBIT_LOG_LENGTH as u64 * 5 / 4, "{file_length}");
    }

    #[tokio::test]
    async fn replaces_a_damaged_file() {
        let directory = tempfile::tempdir().unwrap();
        run_validator(directory.path(), vec![(ISSUERS[0], vec![1])]).await;
        std::fs::write(directory.path().join("debit-logs/records.sqlite"), [9; 4096]).unwrap();
        run_validator(directory.path(), vec![(ISSUERS[0], vec![2])]).await;
        assert_eq!(run_validator(directory.path(), Vec::new()).await, [vec![vec![2]], vec![]]);
    }
}
