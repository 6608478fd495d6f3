//! The durable form of the [`Accounts`]: a snapshot followed by group-committed changes, in one file.
//!
//! ```text
//! file:  "GWISSUER" | version (4) | frame(Accounts, allowances, unassigned_count, last_start_time) | frame(Vec<Change>)*
//! frame: length (4) | payload | checksum (32)
//! ```

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_protocol::time::Epoch;
use gullwing_runtime::disk::{Disk, File, read_file, replace_file};
use parking_lot::{Mutex, MutexGuard};

use super::archive;
use crate::VoucherId;
use crate::accounts::{Accounts, AccountsV1, Change, TokenDigest, VoucherState};

pub(crate) const FILE_NAME: &str = "accounts";
const MAGIC: [u8; 8] = *b"GWISSUER";
/// Version 3 adds the allowances and [`Change::Recovery`], and version 4 the last two fields of the snapshot.
const FORMAT_VERSION: u32 = 4;
const CHECKSUM_LABEL: &str = "gullwing/v1/issuer-journal";
/// The file is rewritten when its changes exceed the snapshot's length by this many bytes.
const COMPACTION_SLACK: u64 = 1 << 20;
/// Exceeds the longest frame of changes. A longer unreadable tail is damage, not an interrupted write.
const MAX_TORN_LENGTH: usize = 256 << 10;
/// More changes, as after a recovery, are written as a snapshot, so that no frame exceeds [`MAX_TORN_LENGTH`].
const MAX_FRAME_CHANGE_COUNT: usize = 2048;
/// The number of digests from which a generation is rotated. They take about 60 MB of memory.
const RETRY_GENERATION_SIZE: usize = 1 << 22;

/// The accounts, with the changes that are not yet written.
#[derive(Default)]
pub(crate) struct JournalState {
    accounts: Accounts,
    unwritten_changes: Vec<Change>,
    change_count: u64,
    /// The reason that the last write failed, if it did.
    write_error: Option<String>,
}

impl JournalState {
    pub(crate) fn write_error(&self) -> Option<&str> {
        self.write_error.as_deref()
    }

    pub(crate) fn accounts(&self) -> &Accounts {
        &self.accounts
    }

    /// Applies `change`. It is durable once a later [`Journal::commit_changes`] succeeds.
    pub(crate) fn record_change(&mut self, change: Change) {
        self.accounts.apply_change(&change);
        self.unwritten_changes.push(change);
        self.change_count += 1;
    }

    /// Records a [`Change::Recovery`] if the accounts lack any part of `state`.
    pub(crate) fn recover_voucher(&mut self, state: VoucherState) {
        let known = self.accounts.get_voucher_state(state.id);
        if state.spent_count > known.spent_count || (state.is_revoked && !known.is_revoked) {
            self.record_change(Change::Recovery(state));
        }
    }

    /// Records a [`Change::AllowanceRecovery`] if the accounts have an earlier allowance, or a later start of this one.
    pub(crate) fn recover_allowance(&mut self, voucher_id: VoucherId, (epoch, spent_count): (Epoch, u64)) {
        let is_outdated =
            |&(known_epoch, known_count): &(Epoch, u64)| (known_epoch, spent_count) < (epoch, known_count);
        if self.accounts.allowances.get(&voucher_id).is_none_or(is_outdated) {
            self.record_change(Change::AllowanceRecovery { voucher_id, epoch, spent_count });
        }
    }
}

struct OpenFile {
    file: Arc<dyn File>,
    length: u64,
    compaction_length: u64,
}

#[derive(Default)]
struct Writer {
    /// `None` at the start and after a failed or cancelled write, so that the next commit writes a snapshot.
    open_file: Option<OpenFile>,
    durable_change_count: u64,
}

pub(crate) struct Journal {
    disk: Arc<dyn Disk>,
    state: Mutex<JournalState>,
    writer: tokio::sync::Mutex<Writer>,
}

impl Journal {
    pub(crate) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let bytes = read_file(&*disk, FILE_NAME)?;
        let accounts = if bytes.is_empty() { Accounts::default() } else { decode_file(&bytes)? };
        Ok(Self {
            disk,
            state: Mutex::new(JournalState { accounts, ..Default::default() }),
            writer: Default::default(),
        })
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, JournalState> {
        self.state.lock()
    }

    /// Removes from `digests` those that were debited under the key of `epoch`. The rest stay undebited while the
    /// returned lock is held.
    pub(crate) fn remove_debited_digests(
        &self,
        epoch: Epoch,
        digests: &mut BTreeSet<TokenDigest>,
    ) -> MutexGuard<'_, JournalState> {
        let mut searched_count = 0;
        // The archive is read without the lock, so a rotation can add a segment meanwhile.
        loop {
            let state = self.state.lock();
            let segments = state.accounts.get_segments(epoch).get(searched_count..).unwrap_or_default().to_vec();
            if segments.is_empty() {
                digests.retain(|&digest| !state.accounts.is_debited(epoch, digest));
                return state;
            }
            drop(state);
            searched_count += segments.len();
            // A refusal would let one bad sector stop issuance.
            let log_error = |error: &io::Error| {
                tracing::warn!(%error, %epoch, "cannot read the archived digests, so a late retry may be debited again");
            };
            let Ok(file) = self.disk.open_file(&archive::get_file_name(epoch)).inspect_err(log_error) else { continue };
            let mut last_error = None;
            for segment in segments {
                digests.retain(|&digest| {
                    segment.contains_digest(&*file, digest).map_err(|error| last_error = Some(error)) != Ok(true)
                });
            }
            last_error.inspect(log_error);
        }
    }

    /// Starts a new generation for each key whose current one is full, after archiving the previous one. Calls must not
    /// overlap.
    pub(crate) async fn rotate_full_generations(&self) -> io::Result<()> {
        let usage = self.state.lock().accounts.list_usage();
        for epoch in usage.into_keys() {
            let digest_count = self.state.lock().accounts.get_recent_digests(epoch).map(|[current, _]| current.len());
            if digest_count >= Some(RETRY_GENERATION_SIZE) {
                self.rotate_generation(epoch).await?;
            }
        }
        Ok(())
    }

    async fn rotate_generation(&self, epoch: Epoch) -> io::Result<()> {
        let (bytes, offset, file) = {
            let accounts = &self.state.lock().accounts;
            let Some([_, previous]) = accounts.get_recent_digests(epoch) else { return Ok(()) };
            let file = self.disk.open_file(&archive::get_file_name(epoch))?;
            (archive::encode_segment(previous), accounts.get_archive_length(epoch), file)
        };
        // A partial segment must not take the space that debits need.
        file.write_all_at(&bytes, offset).inspect_err(|_| drop(file.set_length(offset)))?;
        file.sync_data().await?;
        self.disk.sync_directory().await?;
        {
            let mut state = self.state.lock();
            if state.accounts.get_recent_digests(epoch).is_some() {
                state.record_change(Change::Rotation { epoch });
            }
        }
        self.commit_changes().await
    }

    /// Removes the archive and the account of the key of `epoch`.
    pub(crate) fn remove_key(&self, epoch: Epoch) -> io::Result<()> {
        let mut state = self.state.lock();
        match self.disk.remove_file(&archive::get_file_name(epoch)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => state.record_change(Change::Expiry { epoch }),
        }
        Ok(())
    }

    /// Makes every change recorded before this call durable. Concurrent calls share one synchronization.
    pub(crate) async fn commit_changes(&self) -> io::Result<()> {
        let required_count = self.state.lock().change_count;
        let mut writer = self.writer.lock().await;
        if writer.durable_change_count >= required_count {
            return Ok(());
        }
        let is_short = self.state.lock().unwritten_changes.len() <= MAX_FRAME_CHANGE_COUNT;
        let open_file =
            writer.open_file.take().filter(|open_file| is_short && open_file.length < open_file.compaction_length);
        let (frame, change_count) = {
            let mut state = self.state.lock();
            let changes = std::mem::take(&mut state.unwritten_changes);
            (
                if open_file.is_some() {
                    encode_frame(&changes)
                } else {
                    let accounts = &state.accounts;
                    encode_frame(&(accounts, &accounts.allowances, accounts.unassigned_count, accounts.last_start_time))
                },
                state.change_count,
            )
        };
        let result = match open_file {
            Some(open_file) => append_bytes(open_file, &frame).await,
            None => self.write_snapshot(&frame).await,
        };
        self.state.lock().write_error = result.as_ref().err().map(ToString::to_string);
        writer.open_file = Some(result?);
        writer.durable_change_count = change_count;
        Ok(())
    }

    async fn write_snapshot(&self, snapshot_frame: &[u8]) -> io::Result<OpenFile> {
        let bytes = [&encode_value(&(MAGIC, FORMAT_VERSION)), snapshot_frame].concat();
        let (file, length) = (replace_file(&*self.disk, FILE_NAME, &bytes).await?, bytes.len() as u64);
        Ok(OpenFile { file, length, compaction_length: 2 * length + COMPACTION_SLACK })
    }
}

async fn append_bytes(mut open_file: OpenFile, bytes: &[u8]) -> io::Result<OpenFile> {
    open_file.file.write_all_at(bytes, open_file.length)?;
    open_file.file.sync_data().await?;
    open_file.length += bytes.len() as u64;
    Ok(open_file)
}

/// Returns a header that release 0.1.0 refuses.
pub(crate) fn encode_placeholder() -> Vec<u8> {
    encode_value(&(MAGIC, 2_u32))
}

fn encode_frame(value: &impl BorshSerialize) -> Vec<u8> {
    let payload = encode_value(value);
    encode_value(&(&payload, compute_hash(CHECKSUM_LABEL, &payload)))
}

/// Advances `bytes` only past an intact frame.
fn decode_frame<T: BorshDeserialize>(bytes: &mut &[u8]) -> Option<T> {
    let mut remainder = *bytes;
    let (payload, checksum) = <(Vec<u8>, [u8; 32])>::deserialize(&mut remainder).ok()?;
    let value = (compute_hash(CHECKSUM_LABEL, &payload) == checksum).then(|| borsh::from_slice(&payload))?.ok()?;
    *bytes = remainder;
    Some(value)
}

pub(crate) fn decode_file(mut bytes: &[u8]) -> io::Result<Accounts> {
    let build_error = |reason: String| io::Error::new(io::ErrorKind::InvalidData, format!("{FILE_NAME}: {reason}"));
    let build_damage_error = || build_error("the file is damaged: restore it from a backup, or remove it".into());
    let header = <([u8; 8], u32)>::deserialize(&mut bytes);
    let snapshot = match header {
        Ok((MAGIC, 1)) => decode_frame::<AccountsV1>(&mut bytes).map(Accounts::from),
        Ok((MAGIC, 2)) => decode_frame(&mut bytes),
        Ok((MAGIC, FORMAT_VERSION)) => decode_frame(&mut bytes).map(|snapshot: (Accounts, _, _, _)| {
            let mut accounts;
            (accounts, accounts.allowances, accounts.unassigned_count, accounts.last_start_time) = snapshot;
            accounts
        }),
        Ok((MAGIC, 3)) => decode_frame(&mut bytes).map(|(mut accounts, allowances): (Accounts, _)| {
            accounts.allowances = allowances;
            accounts
        }),
        Ok((MAGIC, version)) => {
            return Err(build_error(format!("format version {version}, expected {FORMAT_VERSION}: upgrade Gullwing")));
        }
        _ => None,
    };
    let mut accounts = snapshot.ok_or_else(build_damage_error)?;
    while let Some(changes) = decode_frame::<Vec<Change>>(&mut bytes) {
        changes.iter().for_each(|change| accounts.apply_change(change));
    }
    if !matches!(header, Ok((_, FORMAT_VERSION))) {
        accounts.end_untimed_runs();
    }
    if bytes.len() > MAX_TORN_LENGTH { Err(build_damage_error()) } else { Ok(accounts) }
}

#[cfg(test)]
mod tests;
