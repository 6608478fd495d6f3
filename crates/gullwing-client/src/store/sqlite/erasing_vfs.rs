//! SQLite's default file system, except that it overwrites a write-ahead log before it truncates or deletes it.
//!
//! Every row passes through the log, and `secure_delete` does not cover its frames. SQLite discards a log only after a
//! complete checkpoint, while its locks exclude every other reader and writer of that log.

#![expect(unsafe_code, reason = "rusqlite has no safe interface to a file system")]

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt as _;
use std::os::unix::fs::FileExt as _;
use std::sync::{LazyLock, OnceLock};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

const NAME: &CStr = c"gullwing-erasing";
const LOG_HEADER_LENGTH: u64 = 32;
/// SQLite writes less than 128 KiB in one call.
static ZEROS: [u8; 1 << 16] = [0; 1 << 16];

/// The methods of the default file system that are replaced.
struct DefaultMethods {
    open: unsafe extern "C" fn(*mut sqlite3_vfs, *const c_char, *mut sqlite3_file, c_int, *mut c_int) -> c_int,
    delete: unsafe extern "C" fn(*mut sqlite3_vfs, *const c_char, c_int) -> c_int,
}

static DEFAULT_METHODS: LazyLock<DefaultMethods> = LazyLock::new(|| {
    // SAFETY: SQLite always has a default file system. The copy is never freed.
    unsafe {
        let default = *ffi::sqlite3_vfs_find(std::ptr::null());
        let vfs = sqlite3_vfs { zName: NAME.as_ptr(), xOpen: Some(open_file), xDelete: Some(delete_file), ..default };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
        let (open, delete) = default.xOpen.zip(default.xDelete).expect("a file system has these methods");
        DefaultMethods { open, delete }
    }
});

/// The default methods of a log's file, which are the same for every log, and their replacement.
static LOG_METHODS: OnceLock<[sqlite3_io_methods; 2]> = OnceLock::new();

/// Registers the file system, unless that is done, and returns its name.
pub(super) fn register_vfs() -> &'static CStr {
    LazyLock::force(&DEFAULT_METHODS);
    NAME
}

/// Zeroes a log of `length` bytes. A failure, as on a full copy-on-write disk, must not prevent the release of its space.
fn overwrite_log(length: u64, write: impl Fn(&[u8], u64) -> io::Result<()>, sync: impl Fn() -> io::Result<()>) {
    let overwrite_range = |start: u64, end: u64| {
        let mut offsets = (start..end).step_by(ZEROS.len());
        offsets.try_for_each(|offset| write(&ZEROS[..(end - offset).min(ZEROS.len() as u64) as usize], offset))?;
        if start < end { sync() } else { Ok(()) }
    };
    // After a crash, a valid header would replay the frames before the first zeroed one over the newer database.
    let header_length = LOG_HEADER_LENGTH.min(length);
    if let Err(error) = overwrite_range(0, header_length).and_then(|()| overwrite_range(header_length, length)) {
        tracing::warn!(%error, length, "the write-ahead log is released without being overwritten");
    }
}

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    path: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: The arguments are SQLite's. A successful call has set the methods of `file`.
    unsafe {
        let code = (DEFAULT_METHODS.open)(vfs, path, file, flags, output_flags);
        if code == ffi::SQLITE_OK && flags & ffi::SQLITE_OPEN_WAL != 0 {
            let default = *(*file).pMethods;
            let build_methods = || [default, sqlite3_io_methods { xTruncate: Some(truncate_log), ..default }];
            (*file).pMethods = &LOG_METHODS.get_or_init(build_methods)[1];
        }
        code
    }
}

unsafe extern "C" fn truncate_log(file: *mut sqlite3_file, new_length: i64) -> c_int {
    let Some(
        [
            sqlite3_io_methods {
                xFileSize: Some(read_length),
                xWrite: Some(write),
                xSync: Some(sync),
                xTruncate: Some(truncate),
                ..
            },
            _,
        ],
    ) = LOG_METHODS.get()
    else {
        return ffi::SQLITE_IOERR_TRUNCATE;
    };
    let check_code = |code| if code == ffi::SQLITE_OK { Ok(()) } else { Err(io::Error::other(ffi::Error::new(code))) };
    // SAFETY: `file` is an open log with these methods, and each buffer outlives its call.
    unsafe {
        let mut length = 0;
        // Without a `journal_size_limit`, no log is truncated to another length.
        if new_length == 0 && read_length(file, &mut length) == ffi::SQLITE_OK {
            overwrite_log(
                length as u64,
                |bytes, offset| check_code(write(file, bytes.as_ptr().cast(), bytes.len() as c_int, offset as i64)),
                || check_code(sync(file, ffi::SQLITE_SYNC_FULL | ffi::SQLITE_SYNC_DATAONLY)),
            );
        }
        truncate(file, new_length)
    }
}

unsafe extern "C" fn delete_file(vfs: *mut sqlite3_vfs, path: *const c_char, syncs_directory: c_int) -> c_int {
    // SAFETY: SQLite passes a terminated string.
    let path_bytes = unsafe { CStr::from_ptr(path) }.to_bytes();
    // A log has no locks, which the close of this descriptor would release.
    if path_bytes.ends_with(b"-wal")
        && let Ok(file) = File::options().write(true).open(OsStr::from_bytes(path_bytes))
        && let Ok(metadata) = file.metadata()
    {
        overwrite_log(metadata.len(), |bytes, offset| file.write_all_at(bytes, offset), || file.sync_data());
    }
    // SAFETY: The arguments are SQLite's.
    unsafe { (DEFAULT_METHODS.delete)(vfs, path, syncs_directory) }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn invalidates_the_header_durably_before_it_zeroes_any_frame() {
        let calls = RefCell::new(Vec::new());
        let record_call = |call| {
            calls.borrow_mut().push(call);
            Ok(())
        };
        overwrite_log(70_000, |bytes, offset| record_call(Some((offset, bytes.len()))), || record_call(None));
        assert_eq!(calls.into_inner(), [Some((0, 32)), None, Some((32, 65_536)), Some((65_568, 4_432)), None]);
    }
}
