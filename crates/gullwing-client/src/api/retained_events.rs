//! The durable queue of events that a consumer has yet to show, so that a failed consumer's successor shows them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::os::unix::fs::OpenOptionsExt as _;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use gullwing_runtime::files::{FileError, WithPath as _};

use super::events::load_event;
use crate::event_log::Entry;
use crate::store::{CONSUMER_LOCK_FILE_NAME, StoreError};
use crate::{Client, ClientError, Delivery, Event, event_log};

/// The most events that share the synchronization of their markers' directory, and the transaction that deletes them.
const MAX_BATCH_LENGTH: usize = 64;

/// An event that waits for [`Client::consume_events`].
pub struct RetainedEvent {
    /// The event.
    pub event: Event,
    /// What identifies it among the retained events of all processes.
    pub key: u64,
}

/// Makes every process of an identity retain its events, until it is dropped or its process ends.
pub struct ConsumerRegistration {
    _lock: Option<File>,
}

impl Client {
    /// Makes this client store each [`Event::Delivered`], [`Event::Missing`] and [`Event::ContactChanged`] in the
    /// transaction that causes it, until a process passes it to [`Client::consume_events`].
    pub fn enable_event_retention(&self) {
        self.is_retaining_events().store(true, Ordering::Relaxed);
    }

    /// Like [`Self::enable_event_retention`], and also for the other clients of this data directory while the result exists.
    pub fn register_event_consumer(&self) -> Result<ConsumerRegistration, ClientError> {
        self.enable_event_retention();
        let lock_file = |directory: &Path| {
            let path = directory.join(CONSUMER_LOCK_FILE_NAME);
            let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&path);
            file.and_then(|file| file.lock_shared().map(|()| file)).with_path(&path).map_err(StoreError::from)
        };
        Ok(ConsumerRegistration { _lock: self.data_directory().map(lock_file).transpose()? })
    }

    /// Returns whether any process has a [`ConsumerRegistration`]. Callers are in a write transaction, and so never see
    /// each other's lock.
    pub(crate) fn has_registered_consumer(&self) -> bool {
        let file = self.data_directory().and_then(|directory| File::open(directory.join(CONSUMER_LOCK_FILE_NAME)).ok());
        file.is_some_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
    }

    /// Returns the keys of the retained events, except the deliveries that this client withholds in order to sort them.
    /// Unlike [`Self::list_retained_events`], it loads no message.
    pub fn list_released_keys(&self) -> Result<BTreeSet<u64>, ClientError> {
        let mut entries = self.store().read(event_log::list_retained_entries)?;
        let withheld_ids = self.delivery_queue().list_withheld_ids();
        entries.retain(|(_, entry)| !matches!(entry, Entry::Delivered(id) if withheld_ids.contains(id)));
        Ok(entries.into_iter().map(|(key, _)| key).collect())
    }

    /// Returns the retained events of all processes. The deliveries are last, in their senders' order. Deletes the
    /// files that failed consumers of other events have left in `marker_directory`.
    pub fn list_retained_events(&self, marker_directory: &Path) -> Result<Vec<RetainedEvent>, ClientError> {
        // An event is committed before its marker is created, so each of these whose event is not listed is obsolete.
        let mut marker_paths = list_marker_paths(marker_directory);
        let (mut events, mut obsolete_keys) = (Vec::new(), Vec::new());
        self.store().read(|transaction| {
            event_log::list_retained_entries(transaction)?.into_iter().try_for_each(|(key, entry)| {
                load_event(self.router(), transaction, entry).map(|event| match event {
                    Some(event) => events.push(RetainedEvent { event, key }),
                    None => obsolete_keys.push(key),
                })
            })
        })?;
        if !obsolete_keys.is_empty() {
            self.delete_retained_entries(&obsolete_keys)?;
        }
        events.iter().for_each(|event| _ = marker_paths.remove(&event.key));
        marker_paths.values().for_each(|path| _ = std::fs::remove_file(path));
        events.sort_by_key(|retained| match &retained.event {
            Event::Delivered(delivery) => Some(delivery.order),
            _ => None,
        });
        Ok(events)
    }

    /// Like [`Self::consume_events`], for one event.
    pub fn consume_event<E: From<ClientError>>(
        &self,
        retained: &RetainedEvent,
        marker_directory: &Path,
        show_event: impl FnOnce(&Event) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut show_event = Some(show_event);
        self.consume_events(std::slice::from_ref(retained), marker_directory, |event| {
            show_event.take().map_or(Ok(()), |show_event| show_event(event))
        })
    }

    /// Passes each of `events` to `show_event` and deletes it, unless another process does so. The first one for which
    /// `show_event` fails stays, and so do the later ones. An event is shown at most once, and a kill or a power loss
    /// omits at most one, of which the next call warns. That takes one synchronization of the disk per event.
    ///
    /// All processes must pass the same `marker_directory`, which has a file for each event that is being shown.
    pub fn consume_events<E: From<ClientError>>(
        &self,
        events: &[RetainedEvent],
        marker_directory: &Path,
        mut show_event: impl FnMut(&Event) -> Result<(), E>,
    ) -> Result<(), E> {
        for batch in events.chunks(MAX_BATCH_LENGTH) {
            self.consume_batch(batch, marker_directory, &mut show_event).map_err(ClientError::from)??;
        }
        Ok(())
    }

    fn consume_batch<E>(
        &self,
        events: &[RetainedEvent],
        marker_directory: &Path,
        mut show_event: impl FnMut(&Event) -> Result<(), E>,
    ) -> Result<Result<(), E>, StoreError> {
        let get_path = |key: u64| marker_directory.join(format!("output-{key:016x}"));
        events.iter().try_for_each(|retained| OutputMarker::open_file(get_path(retained.key)).map(drop))?;
        File::open(marker_directory).and_then(|directory| directory.sync_all()).with_path(marker_directory)?;
        let mut consumed_keys = Vec::new();
        for RetainedEvent { event, key } in events {
            let marker = OutputMarker::open_file(get_path(*key))?;
            if !marker.try_lock()? {
                continue;
            }
            let is_retained = self.store().read(|transaction| event_log::is_retained(transaction, *key))?;
            match marker.read_state()? {
                OutputState::Waiting if is_retained => {
                    let result = marker.write_state(OutputState::Started).map(|()| show_event(event));
                    if !matches!(result, Ok(Ok(()))) {
                        // The markers of `consumed_keys` make the next consumer delete their entries.
                        return Ok(marker.write_state(OutputState::Waiting).and(result)?);
                    }
                }
                OutputState::Started if is_retained => report_interrupted_output(event),
                _ => {}
            }
            marker.finish_output();
            consumed_keys.push(*key);
        }
        if !consumed_keys.is_empty() {
            self.delete_retained_entries(&consumed_keys)?;
        }
        // The entries are gone, so a second file with one of these names cannot repeat an event.
        consumed_keys.into_iter().for_each(|key| _ = std::fs::remove_file(get_path(key)));
        Ok(Ok(()))
    }

    fn delete_retained_entries(&self, keys: &[u64]) -> Result<(), StoreError> {
        self.store()
            .write(|transaction| keys.iter().try_for_each(|key| event_log::delete_retained_entry(transaction, *key)))
    }
}

/// Returns the path of each [`OutputMarker`] in `directory` by the key of its event.
fn list_marker_paths(directory: &Path) -> BTreeMap<u64, PathBuf> {
    let parse_key =
        |name: &str| u64::from_str_radix(name.strip_prefix("output-").filter(|digits| digits.len() == 16)?, 16).ok();
    let entries = directory.read_dir().into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((parse_key(entry.file_name().to_str()?)?, entry.path()))).collect()
}

/// No process can tell whether the reader got the output of one that was killed, and a repetition could duplicate it.
fn report_interrupted_output(event: &Event) {
    match event {
        Event::Delivered(Delivery { message, .. }) => tracing::warn!(
            "an earlier command was killed while it printed message {}: if you have not seen it, read it in the history",
            message.id
        ),
        _ => tracing::warn!("an earlier command was killed while it reported a missing message or a changed contact"),
    }
}

#[derive(Clone, Copy)]
enum OutputState {
    Waiting = 0,
    Started = 1,
    Finished = 2,
}

/// A file whose length is the [`OutputState`] of an event. It has no data block, so resetting it
/// succeeds on a full disk, where a write to the store would fail together with the output.
struct OutputMarker {
    file: File,
    path: PathBuf,
}

impl OutputMarker {
    fn open_file(path: PathBuf) -> Result<Self, FileError> {
        let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&path).with_path(&path)?;
        Ok(Self { file, path })
    }

    /// Returns false if another process has the lock.
    fn try_lock(&self) -> Result<bool, FileError> {
        match self.file.try_lock() {
            Ok(()) => Ok(true),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(error)) => Err(error).with_path(&self.path),
        }
    }

    fn read_state(&self) -> Result<OutputState, FileError> {
        Ok(match self.file.metadata().with_path(&self.path)?.len() {
            0 => OutputState::Waiting,
            1 => OutputState::Started,
            _ => OutputState::Finished,
        })
    }

    fn write_state(&self, state: OutputState) -> Result<(), FileError> {
        self.file.set_len(state as u64).and_then(|()| self.file.sync_all()).with_path(&self.path)
    }

    /// It need not be durable, because its loss causes only a warning.
    fn finish_output(&self) {
        self.file.set_len(OutputState::Finished as u64).ok();
    }
}
