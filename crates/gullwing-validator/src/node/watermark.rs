//! The greatest height that this validator has applied. It is kept with the keys, outside `state/`.
//!
//! Validators that lost their state would otherwise form a quorum, and certify a second history.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt as _;
use std::path::Path;

use gullwing_runtime::files::{self, FileError, WithPath as _};

const FILE_NAME: &str = "watermark";
const PREFIX: &str = "gullwing-watermark-v2";
/// Version 1 has no `restart_number`, which is then 0.
const VERSION_1_PREFIX: &str = "gullwing-watermark-v1";
/// The `restart-ledger` of release 0.2.0 overwrote the height. It stays unknown until a restart, or until a quorum
/// has continued without this validator.
pub(super) const UNKNOWN_HEIGHT: u64 = u64::MAX;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct WatermarkRecord {
    /// The validator neither votes nor certifies below this height.
    pub(super) height: u64,
    /// The height from which the operator restarts the ledger, until the ledger has restarted or continued.
    pub(super) restart_height: Option<u64>,
    /// The validator votes on no chain with a lower restart number.
    pub(super) restart_number: u64,
}

impl WatermarkRecord {
    pub(super) fn get_known_height(self) -> Option<u64> {
        (self.height != UNKNOWN_HEIGHT).then_some(self.height)
    }
}

pub(super) struct Watermark {
    file: File,
    record: WatermarkRecord,
}

/// The record has a fixed length below one sector, so it is overwritten atomically.
fn format_record(WatermarkRecord { height, restart_height, restart_number }: WatermarkRecord) -> String {
    let restart_height = restart_height.map_or("-".to_owned(), |height| height.to_string());
    format!("{PREFIX} {height:20} {restart_height:>20} {restart_number:20}\n")
}

fn parse_record(text: &str) -> Option<WatermarkRecord> {
    let (height, restart_height, restart_number) = match text.split_whitespace().collect::<Vec<_>>()[..] {
        [PREFIX, height, restart_height, restart_number] => (height.parse().ok()?, restart_height, restart_number),
        [VERSION_1_PREFIX, height, "-"] => (height.parse().ok()?, "-", "0"),
        [VERSION_1_PREFIX, _, restart_height] => (UNKNOWN_HEIGHT, restart_height, "0"),
        _ => return None,
    };
    let restart_height = if restart_height == "-" { None } else { Some(restart_height.parse().ok()?) };
    Some(WatermarkRecord { height, restart_height, restart_number: restart_number.parse().ok()? })
}

impl Watermark {
    /// Opens, migrates or creates the file in `data_directory`, which the caller has locked.
    pub(super) fn open(data_directory: &Path) -> Result<Self, FileError> {
        let path = data_directory.join(FILE_NAME);
        let text = path
            .try_exists()
            .and_then(|exists| exists.then(|| std::fs::read_to_string(&path)).transpose())
            .with_path(&path)?;
        let record = text.as_deref().map_or(Some(WatermarkRecord::default()), parse_record);
        let record = record
            .ok_or_else(|| FileError::invalid(&path, format!("expected {PREFIX}, two heights and a restart number")))?;
        if text != Some(format_record(record)) {
            files::replace_file(&path, format_record(record).as_bytes())?;
        }
        Ok(Self { file: File::options().write(true).open(&path).with_path(&path)?, record })
    }

    pub(super) fn get_record(&self) -> WatermarkRecord {
        self.record
    }

    pub(super) fn update_record(&mut self, update: impl FnOnce(&mut WatermarkRecord)) -> io::Result<()> {
        let mut record = self.record;
        update(&mut record);
        if record != self.record {
            self.file.write_all_at(format_record(record).as_bytes(), 0)?;
            self.file.sync_data()?;
            self.record = record;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn migrates_a_version_1_file() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join(FILE_NAME), format!("gullwing-watermark-v1 {:20} {:20}\n", 9, 7)).unwrap();
        Watermark::open(directory.path()).unwrap().update_record(|record| record.restart_number += 1).unwrap();
        let expected = WatermarkRecord { height: UNKNOWN_HEIGHT, restart_height: Some(7), restart_number: 1 };
        assert_eq!(Watermark::open(directory.path()).unwrap().get_record(), expected);
        std::fs::write(directory.path().join(FILE_NAME), format!("gullwing-watermark-v1 {:20} {:>20}\n", 9, "-"))
            .unwrap();
        let expected = WatermarkRecord { height: 9, restart_height: None, restart_number: 0 };
        assert_eq!(Watermark::open(directory.path()).unwrap().get_record(), expected);
    }
}
