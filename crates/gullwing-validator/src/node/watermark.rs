//! The greatest height that this validator has applied. It is kept with the keys, outside `state/`.
//!
//! Validators that lost their state would otherwise form a quorum, and certify a second history.

use std::fs::File;
use std::io::{self, Read as _};
use std::os::unix::fs::FileExt as _;
use std::path::Path;

use gullwing_runtime::files::{self, FileError, WithPath as _};

const FILE_NAME: &str = "watermark";
const PREFIX: &str = "gullwing-watermark-v1";

pub(crate) struct Watermark {
    file: File,
    /// The validator neither votes nor certifies below this height.
    pub(crate) height: u64,
    /// The height from which the operator restarts the ledger, until that restart is decided.
    pub(crate) restart_height: Option<u64>,
}

/// The record has a fixed length below one sector, so it is overwritten atomically.
fn format_record(height: u64, restart_height: Option<u64>) -> String {
    format!("{PREFIX} {height:20} {:>20}\n", restart_height.map_or("-".to_owned(), |height| height.to_string()))
}

fn parse_record(record: &str) -> Option<(u64, Option<u64>)> {
    match record.split_whitespace().collect::<Vec<_>>()[..] {
        [PREFIX, height, "-"] => Some((height.parse().ok()?, None)),
        [PREFIX, height, restart_height] => Some((height.parse().ok()?, Some(restart_height.parse().ok()?))),
        _ => None,
    }
}

impl Watermark {
    /// Opens or creates the file in `data_directory`, which the caller has locked.
    pub(crate) fn open(data_directory: &Path) -> Result<Self, FileError> {
        let path = data_directory.join(FILE_NAME);
        if !path.try_exists().with_path(&path)? {
            files::create_file(&path, format_record(0, None).as_bytes())?;
        }
        let mut file = File::options().read(true).write(true).open(&path).with_path(&path)?;
        let mut record = String::new();
        file.read_to_string(&mut record).with_path(&path)?;
        let (height, restart_height) = parse_record(&record)
            .ok_or_else(|| FileError::invalid(&path, format!("expected {PREFIX} and two heights")))?;
        Ok(Self { file, height, restart_height })
    }

    pub(crate) fn save_heights(&mut self, height: u64, restart_height: Option<u64>) -> io::Result<()> {
        if (height, restart_height) != (self.height, self.restart_height) {
            self.file.write_all_at(format_record(height, restart_height).as_bytes(), 0)?;
            self.file.sync_data()?;
            (self.height, self.restart_height) = (height, restart_height);
        }
        Ok(())
    }
}
