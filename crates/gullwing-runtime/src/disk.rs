//! A flat directory of random-access files.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt as _, OpenOptionsExt as _};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;

use crate::files::{FileError, WithPath as _, create_private_directory};

/// A directory without subdirectories.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// Opens the file `name`, creating it empty if it does not exist.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Removes the file `name`.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Atomically replaces the file `target` by the file `source`.
    fn rename_file(&self, source: &str, target: &str) -> io::Result<()>;
    /// Returns the file names in ascending order.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Makes earlier creations, removals and renames durable.
    async fn sync_directory(&self) -> io::Result<()>;
    /// Returns the bytes that the file system has left for unprivileged users, if it reports them.
    fn get_available_bytes(&self) -> Option<u64> {
        None
    }
}

/// A file. A power loss may discard any subset of the writes since the last [`File::sync_data`].
#[async_trait]
pub trait File: Send + Sync + 'static {
    /// Fills `buffer` from `offset`.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Like [`Self::read_exact_at`], but adds nothing to the page cache if the system supports that.
    fn read_uncached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }
    /// Writes `bytes` at `offset`, extending the file if needed.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Truncates the file, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes the writes that preceded this call durable.
    async fn sync_data(&self) -> io::Result<()>;
}

/// Returns the content of the file `name`, creating it empty if it does not exist.
pub fn read_file(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open_file(name)?;
    let mut content = vec![0; file.get_length()?.try_into().map_err(io::Error::other)?];
    file.read_exact_at(&mut content, 0)?;
    Ok(content)
}

/// Atomically and durably creates or replaces the file `name`, by renaming `name.new`. Returns the new file.
pub async fn replace_file(disk: &dyn Disk, name: &str, content: &[u8]) -> io::Result<Arc<dyn File>> {
    let temporary_name = format!("{name}.new");
    let file = disk.open_file(&temporary_name)?;
    file.set_length(0)?;
    file.write_all_at(content, 0)?;
    file.sync_data().await?;
    disk.rename_file(&temporary_name, name)?;
    disk.sync_directory().await?;
    Ok(file)
}

/// A directory of the operating system, readable by its owner only.
#[derive(Debug)]
pub struct SystemDisk {
    directory: PathBuf,
}

impl SystemDisk {
    /// Opens `directory`, creating it if needed.
    pub fn open(directory: &Path) -> Result<Self, FileError> {
        create_private_directory(directory)?;
        Ok(Self { directory: directory.to_owned() })
    }
}

#[async_trait]
impl Disk for SystemDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let path = &self.directory.join(name);
        let file = options.open(path).with_path(path)?;
        // Otherwise the first read after each write updates the inode. Only the file's owner may set the flag.
        #[cfg(target_os = "linux")]
        rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::NOATIME).ok();
        Ok(Arc::new(SystemFile { file: Arc::new(file) }))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = &self.directory.join(name);
        Ok(fs::remove_file(path).with_path(path)?)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let path = &self.directory.join(target);
        Ok(fs::rename(self.directory.join(source), path).with_path(path)?)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(&self.directory)
            .with_path(&self.directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    async fn sync_directory(&self) -> io::Result<()> {
        let directory = fs::File::open(&self.directory).with_path(&self.directory)?;
        tokio::task::spawn_blocking(move || directory.sync_all()).await?
    }

    fn get_available_bytes(&self) -> Option<u64> {
        // A FUSE file system without statistics reports no blocks.
        let statistics = rustix::fs::statvfs(&self.directory).ok().filter(|statistics| statistics.f_blocks > 0)?;
        Some(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}

struct SystemFile {
    file: Arc<fs::File>,
}

#[async_trait]
impl File for SystemFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn read_uncached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        use rustix::io::{ReadWriteFlags, preadv2};
        const RWF_DONTCACHE: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x80);
        // Older kernels and some file systems refuse the flag. The ordinary read reports any other error again.
        let length = preadv2(&*self.file, &mut [io::IoSliceMut::new(buffer)], offset, RWF_DONTCACHE).unwrap_or(0);
        self.read_exact_at(&mut buffer[length..], offset + length as u64)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    async fn sync_data(&self) -> io::Result<()> {
        let file = Arc::clone(&self.file);
        tokio::task::spawn_blocking(move || file.sync_data()).await?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_names_its_file_and_keeps_its_kind() {
        let directory = tempfile::tempdir().unwrap();
        let disk = SystemDisk::open(directory.path()).unwrap();
        let results = [disk.open_file("a/b").map(drop), disk.remove_file("a/b"), disk.rename_file("c", "a/b")];
        for error in results.map(Result::unwrap_err) {
            assert_eq!(error.kind(), io::ErrorKind::NotFound);
            assert!(error.to_string().starts_with(directory.path().join("a/b").to_str().unwrap()), "{error}");
        }
    }

    #[test]
    fn an_uncached_read_returns_unsynchronized_writes_and_fails_past_the_end() {
        let directory = tempfile::tempdir().unwrap();
        let file = SystemDisk::open(&directory.path().join("state")).unwrap().open_file("file").unwrap();
        file.write_all_at(b"abcd", 0).unwrap();
        let mut buffer = [0; 3];
        file.read_uncached_at(&mut buffer, 1).unwrap();
        assert_eq!(&buffer, b"bcd");
        assert_eq!(file.read_uncached_at(&mut buffer, 2).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
