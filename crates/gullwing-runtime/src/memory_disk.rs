//! A [`Disk`] in memory with injectable faults, for tests and the simulator.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rand::{Rng, RngExt as _};

use crate::disk::{Disk, File};

/// The unit that a power loss keeps or discards atomically, in bytes.
const SECTOR_LENGTH: usize = 512;

#[derive(Clone, Default)]
struct Inode {
    content: Vec<u8>,
    durable_content: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
}

impl Inode {
    fn mark_dirty(&mut self, start: usize, end: usize) {
        self.dirty_sectors.extend(start / SECTOR_LENGTH..end.div_ceil(SECTOR_LENGTH));
    }

    /// Makes `length` durable, and those dirty sectors that `is_persisted` selects. All sectors become clean.
    fn write_back(&mut self, length: usize, mut is_persisted: impl FnMut() -> bool) {
        self.durable_content.resize(length, 0);
        let common_length = length.min(self.content.len());
        for sector in std::mem::take(&mut self.dirty_sectors).into_iter().filter(|_| is_persisted()) {
            let range = (sector * SECTOR_LENGTH).min(common_length)..((sector + 1) * SECTOR_LENGTH).min(common_length);
            self.durable_content[range.clone()].copy_from_slice(&self.content[range]);
        }
    }
}

#[derive(Clone, Default)]
struct DiskState {
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    capacity_bytes: Option<usize>,
    sync_latency: Duration,
    remaining_sync_failures: usize,
    sync_count: u64,
    are_reads_failing: bool,
}

impl DiskState {
    fn count_used_bytes(&self) -> usize {
        self.names.values().map(|&number| self.inodes[number].content.len()).sum()
    }

    fn resize_file(&mut self, number: usize, length: usize) -> io::Result<()> {
        let old_length = self.inodes[number].content.len();
        if length > old_length
            && self.capacity_bytes.is_some_and(|capacity| self.count_used_bytes() + length - old_length > capacity)
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if length != old_length {
            self.inodes[number].content.resize(length, 0);
            self.inodes[number].mark_dirty(old_length.min(length), old_length.max(length));
        }
        Ok(())
    }
}

/// A handle to a disk in memory. Clones share the disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

impl MemoryDisk {
    /// The text of each error that [`Self::fail_next_syncs`] injects.
    pub const SYNC_FAILURE_MESSAGE: &str = "injected fsync failure";

    /// Returns an independent copy, including the unsynchronized writes: a backup, or the disk of a killed process.
    pub fn copy_disk(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// Returns the disk as a power loss would leave it now: a random subset of the unsynchronized sectors survives,
    /// and either all or none of the unsynchronized changes to the directory.
    pub fn copy_after_power_loss(&self, rng: &mut impl Rng) -> Self {
        let mut state = self.0.lock().clone();
        if rng.random() {
            state.names = state.durable_names.clone();
        }
        state.durable_names = state.names.clone();
        for inode in &mut state.inodes {
            let length = if rng.random() { inode.content.len() } else { inode.durable_content.len() };
            let survival_probability = [0.0, 0.5, 0.9][rng.random_range(0..3)];
            inode.write_back(length, || rng.random_bool(survival_probability));
            inode.content = inode.durable_content.clone();
        }
        Self(Arc::new(Mutex::new(state)))
    }

    /// Makes a write fail if it extends the total length of the files beyond `capacity_bytes`.
    pub fn set_capacity(&self, capacity_bytes: Option<usize>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Sets the duration of each synchronization.
    pub fn set_sync_latency(&self, latency: Duration) {
        self.0.lock().sync_latency = latency;
    }

    /// Makes the next `count` calls of [`File::sync_data`] fail. As on Linux, their writes stay readable, but no later
    /// call makes them durable.
    pub fn fail_next_syncs(&self, count: usize) {
        self.0.lock().remaining_sync_failures = count;
    }

    /// Makes each read fail while `are_reads_failing`.
    pub fn set_reads_failing(&self, are_reads_failing: bool) {
        self.0.lock().are_reads_failing = are_reads_failing;
    }

    /// Returns the number of finished calls of [`File::sync_data`].
    pub fn count_syncs(&self) -> u64 {
        self.0.lock().sync_count
    }

    /// Returns the current content of each file.
    pub fn read_files(&self) -> BTreeMap<String, Vec<u8>> {
        let state = self.0.lock();
        state.names.iter().map(|(name, &number)| (name.clone(), state.inodes[number].content.clone())).collect()
    }

    async fn wait_for_device(&self) {
        let latency = self.0.lock().sync_latency;
        if latency.is_zero() { tokio::task::yield_now().await } else { tokio::time::sleep(latency).await }
    }
}

#[async_trait]
impl Disk for MemoryDisk {
    fn get_available_bytes(&self) -> Option<u64> {
        let state = self.0.lock();
        state.capacity_bytes.map(|capacity| capacity.saturating_sub(state.count_used_bytes()) as u64)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let DiskState { names, inodes, .. } = &mut *self.0.lock();
        let number = *names.entry(name.to_owned()).or_insert_with(|| {
            inodes.push(Inode::default());
            inodes.len() - 1
        });
        Ok(Arc::new(MemoryFile { disk: self.clone(), number }))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.lock().names.remove(name).map(drop).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let names = &mut self.0.lock().names;
        let number = names.remove(source).ok_or(io::ErrorKind::NotFound)?;
        names.insert(target.to_owned(), number);
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    async fn sync_directory(&self) -> io::Result<()> {
        self.wait_for_device().await;
        let mut state = self.0.lock();
        state.durable_names = state.names.clone();
        Ok(())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    number: usize,
}

#[async_trait]
impl File for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let state = self.disk.0.lock();
        if state.are_reads_failing {
            return Err(io::Error::other("injected read failure"));
        }
        let bytes = state.inodes[self.number].content.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        let mut state = self.disk.0.lock();
        let length = end.max(state.inodes[self.number].content.len());
        state.resize_file(self.number, length)?;
        let inode = &mut state.inodes[self.number];
        inode.content[start..end].copy_from_slice(bytes);
        inode.mark_dirty(start, end);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().inodes[self.number].content.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.disk.0.lock().resize_file(self.number, length as usize)
    }

    async fn sync_data(&self) -> io::Result<()> {
        self.disk.wait_for_device().await;
        let mut state = self.disk.0.lock();
        state.sync_count += 1;
        if let Some(count) = state.remaining_sync_failures.checked_sub(1) {
            state.remaining_sync_failures = count;
            state.inodes[self.number].dirty_sectors.clear();
            return Err(io::Error::other(MemoryDisk::SYNC_FAILURE_MESSAGE));
        }
        let inode = &mut state.inodes[self.number];
        inode.write_back(inode.content.len(), || true);
        Ok(())
    }
}
