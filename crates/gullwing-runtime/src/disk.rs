//! A flat directory of random-access files.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt as _, OpenOptionsExt as _};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;

use crate::files::{FileError, create_private_directory};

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
}

/// A file. A power loss may discard any subset of the writes since the last [`File::sync_data`].
#[async_trait]
pub trait File: Send + Sync + 'static {
    /// Fills `buffer` from `offset`.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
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
        Ok(Arc::new(SystemFile(Arc::new(options.open(self.directory.join(name))?))))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.directory.join(name))
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        fs::rename(self.directory.join(source), self.directory.join(target))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(&self.directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    async fn sync_directory(&self) -> io::Result<()> {
        let directory = fs::File::open(&self.directory)?;
        tokio::task::spawn_blocking(move || directory.sync_all()).await?
    }
}

struct SystemFile(Arc<fs::File>);

#[async_trait]
impl File for SystemFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_len(length)
    }

    async fn sync_data(&self) -> io::Result<()> {
        let file = Arc::clone(&self.0);
        tokio::task::spawn_blocking(move || file.sync_data()).await?
    }
}
