//! A sponsor's vouchers, in `vouchers/<id>.toml`. These functions work while the issuer runs, and need no secret code.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::voucher::{Audience, Voucher};
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::files::{self, FileError, WithPath as _};
use serde::{Deserialize, Serialize};

use crate::accounts::Accounts;
use crate::data_directory::{VOUCHER_DIRECTORY_NAME, check_subdirectory, ignore_error, read_accounts};
use crate::{IssuerError, TermsRevision, VoucherId, VoucherTerms, describe_issuer};

const REVOCATION_DIRECTORY_NAME: &str = "revoked";
const FORMAT_VERSION: u32 = 1;
/// The fewest hexadecimal digits that select a voucher, so that a mistyped id does not select another.
pub(crate) const MIN_ID_PREFIX_LENGTH: usize = 8;
pub(crate) const MAX_LABEL_LENGTH: usize = 200;
/// The default allowance of a large published voucher makes its quota last this many days of floods.
const DEFAULT_ALLOWANCE_DIVISOR: u64 = 30;
/// The tokens that cover the longest message.
const MAX_MESSAGE_COST: u64 = 100;
/// The tokens that cover the longest file.
const MAX_FILE_COST: u64 = 11_000;

/// What the sponsor has decided about a voucher.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoucherSettings {
    /// The limits of its use.
    #[serde(flatten)]
    pub terms: VoucherTerms,
    /// Whether the allowance, or its absence, stays as it is when the voucher is published.
    #[serde(default)]
    pub is_allowance_decided: bool,
    /// The sponsor's note. No client sees it.
    pub label: Option<String>,
    /// `None` for a voucher of release 0.3.0 or earlier.
    pub created_at: Option<Timestamp>,
    /// The time of the last change of `terms` or `is_allowance_decided`, unless release 0.4.0 made it.
    pub changed_at: Option<Timestamp>,
}

impl VoucherSettings {
    /// Orders a change after the previous one, even if the clock has stepped back.
    fn record_change_time(&mut self) {
        let min_time = Timestamp(self.changed_at.map_or(1, |time| time.0.saturating_add(1)));
        self.changed_at = Some(SystemClock.now().max(min_time));
    }
}

/// A voucher with its use, as of the issuer's last write.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct VoucherReport {
    /// The hash of its secret.
    pub id: VoucherId,
    /// The sponsor's decisions.
    #[serde(flatten)]
    pub settings: VoucherSettings,
    /// The tokens that it has drawn.
    pub spent_count: u64,
    /// The rest of its quota.
    pub remaining_count: u64,
    /// The rest of the current epoch's allowance, if it has one.
    pub daily_remaining_count: Option<u64>,
    /// Whether its expiry has passed.
    pub is_expired: bool,
}

#[derive(Serialize, Deserialize)]
struct VoucherFile {
    format_version: u32,
    /// Orders the pending revocations. A voucher has none.
    sequence: Option<u64>,
    #[serde(flatten)]
    settings: VoucherSettings,
}

fn get_voucher_path(data_directory: &Path, voucher_id: &VoucherId) -> PathBuf {
    data_directory.join(VOUCHER_DIRECTORY_NAME).join(format!("{voucher_id}.toml"))
}

pub(crate) fn get_revocation_directory(data_directory: &Path) -> PathBuf {
    data_directory.join(VOUCHER_DIRECTORY_NAME).join(REVOCATION_DIRECTORY_NAME)
}

fn read_voucher_file(path: &Path) -> Result<Option<VoucherFile>, FileError> {
    match ignore_error(files::read_toml(path), ErrorKind::NotFound)? {
        None => Ok(None),
        Some(file @ VoucherFile { format_version: FORMAT_VERSION, .. }) => Ok(Some(file)),
        Some(VoucherFile { format_version, .. }) => {
            Err(FileError::invalid(path, format!("format_version={format_version}, expected {FORMAT_VERSION}")))
        }
    }
}

pub(crate) fn read_settings(data_directory: &Path, id: &VoucherId) -> Result<Option<VoucherSettings>, FileError> {
    Ok(read_voucher_file(&get_voucher_path(data_directory, id))?.map(|file| file.settings))
}

fn write_settings(data_directory: &Path, id: &VoucherId, settings: VoucherSettings) -> Result<(), IssuerError> {
    let VoucherSettings { terms, label, .. } = &settings;
    if terms.token_count == 0 || terms.daily_token_count == Some(0) {
        return Err(IssuerError::EmptyVoucher);
    }
    if label.as_ref().is_some_and(|label| label.chars().count() > MAX_LABEL_LENGTH) {
        return Err(IssuerError::LongLabel);
    }
    let file = VoucherFile { format_version: FORMAT_VERSION, sequence: None, settings };
    Ok(files::write_toml(&get_voucher_path(data_directory, id), &file)?)
}

pub(crate) fn read_revision(data_directory: &Path, id: &VoucherId) -> Result<Option<TermsRevision>, FileError> {
    Ok(read_settings(data_directory, id)?.and_then(
        |VoucherSettings { terms, is_allowance_decided, changed_at, .. }| {
            Some(TermsRevision {
                changed_at: changed_at?.0,
                token_count: terms.token_count,
                daily_token_count: terms.daily_token_count.unwrap_or(0),
                expires_at: terms.expires_at.map_or(0, |time| time.0.max(1)),
                is_allowance_decided,
                audience: terms.audience,
            })
        },
    ))
}

pub(crate) fn restore_revision(
    data_directory: &Path,
    id: &VoucherId,
    revision: TermsRevision,
) -> Result<(), IssuerError> {
    let (_lock, changed_at) = (lock_vouchers(data_directory)?, Some(Timestamp(revision.changed_at)));
    let Some(settings) = read_settings(data_directory, id)?.filter(|settings| settings.changed_at < changed_at) else {
        return Ok(());
    };
    let TermsRevision { token_count, daily_token_count, expires_at, is_allowance_decided, audience, .. } = revision;
    let terms = VoucherTerms {
        token_count,
        daily_token_count: (daily_token_count > 0).then_some(daily_token_count),
        expires_at: (expires_at > 0).then_some(Timestamp(expires_at)),
        audience: audience.max(settings.terms.audience),
    };
    write_settings(data_directory, id, VoucherSettings { terms, is_allowance_decided, changed_at, ..settings })
}

/// Returns the ids in the names of the files in `directory` that end with `suffix`.
fn list_ids(directory: &Path, suffix: &str) -> Result<Vec<VoucherId>, FileError> {
    let mut ids = Vec::new();
    for entry in ignore_error(directory.read_dir().with_path(directory), ErrorKind::NotFound)?.into_iter().flatten() {
        let name = entry.with_path(directory)?.file_name();
        ids.extend(name.to_string_lossy().strip_suffix(suffix).and_then(|text| text.parse::<VoucherId>().ok()));
    }
    Ok(ids)
}

/// Returns the sequence, id and quota of each pending revocation, oldest first.
pub(crate) fn read_revocations(data_directory: &Path) -> Result<Vec<(Option<u64>, VoucherId, u64)>, FileError> {
    let (directory, mut revocations) = (get_revocation_directory(data_directory), Vec::new());
    for id in list_ids(&directory, "")? {
        let file = read_voucher_file(&directory.join(id.to_string()))?;
        revocations.extend(file.map(|file| (file.sequence, id, file.settings.terms.token_count)));
    }
    revocations.sort();
    Ok(revocations)
}

/// Returns whether the validators may lack a revocation.
pub(crate) fn has_pending_revocation(data_directory: &Path) -> bool {
    list_ids(&get_revocation_directory(data_directory), "").is_ok_and(|ids| !ids.is_empty())
}

fn list_revoked_ids(data_directory: &Path) -> Result<BTreeSet<VoucherId>, FileError> {
    // A running issuer removes a revocation's file only after the journal has it.
    let pending_ids = list_ids(&get_revocation_directory(data_directory), "")?;
    Ok(read_accounts(data_directory)?.revoked_ids().iter().copied().chain(pending_ids).collect())
}

/// Excludes other changes until the result is dropped, so that none undoes another or a revocation.
fn lock_vouchers(data_directory: &Path) -> Result<File, FileError> {
    check_subdirectory(data_directory, VOUCHER_DIRECTORY_NAME)?;
    let directory = &data_directory.join(VOUCHER_DIRECTORY_NAME);
    File::open(directory).and_then(|file| file.lock().map(|()| file)).with_path(directory)
}

/// Creates a voucher for `token_count` tokens. A running issuer honours it at once.
pub fn create_voucher(data_directory: &Path, token_count: u64) -> Result<Voucher, IssuerError> {
    create_voucher_with_terms(data_directory, VoucherTerms::from_quota(token_count), None)
}

/// Like [`create_voucher`], with any `terms` and a `label`.
pub fn create_voucher_with_terms(
    data_directory: &Path,
    terms: VoucherTerms,
    label: Option<String>,
) -> Result<Voucher, IssuerError> {
    check_subdirectory(data_directory, VOUCHER_DIRECTORY_NAME)?;
    let voucher = Voucher::generate(&describe_issuer(data_directory)?.id, &mut rand::rng());
    let settings = VoucherSettings { terms, label, created_at: Some(SystemClock.now()), ..Default::default() };
    write_settings(data_directory, &(&voucher.secret).into(), settings).map(|()| voucher)
}

/// Returns the id of the only voucher whose id starts with `prefix`. It may be revoked.
pub fn find_voucher(data_directory: &Path, prefix: &str) -> Result<VoucherId, IssuerError> {
    let prefix = prefix.trim().to_ascii_lowercase();
    if prefix.len() < MIN_ID_PREFIX_LENGTH || !prefix.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Err(IssuerError::InvalidVoucherId);
    }
    let mut ids = list_ids(&data_directory.join(VOUCHER_DIRECTORY_NAME), ".toml")?;
    let has_prefix = |id: &VoucherId| id.to_string().starts_with(&prefix);
    ids.retain(has_prefix);
    // A damaged journal must not prevent a revocation.
    if ids.is_empty() {
        ids.extend(list_revoked_ids(data_directory)?.into_iter().filter(has_prefix));
    }
    match ids[..] {
        [id] => Ok(id),
        [] => Err(IssuerError::UnknownVoucher),
        _ => Err(IssuerError::AmbiguousVoucherId { prefix, voucher_count: ids.len() }),
    }
}

/// Builds reports from one reading of the journal and the clock.
struct Reporter<'a> {
    data_directory: &'a Path,
    accounts: Accounts,
    now: Timestamp,
    epoch: Epoch,
}

impl<'a> Reporter<'a> {
    fn open(data_directory: &'a Path) -> Result<Self, IssuerError> {
        describe_issuer(data_directory)?;
        let (accounts, now) = (read_accounts(data_directory)?, SystemClock.now());
        // An issuer without a network has signed nothing, so any epoch gives the same reports.
        let genesis =
            ignore_error(files::read_genesis(&data_directory.join(files::NETWORK_FILE_NAME)), ErrorKind::NotFound)?;
        let epoch = genesis.map(|genesis| genesis.parameters.calendar.get_epoch(now)).unwrap_or_default();
        Ok(Self { data_directory, accounts, now, epoch })
    }

    /// Returns `None` if the voucher is revoked. A restore can bring the file of such a voucher back.
    fn build_report(&self, id: VoucherId) -> Result<Option<VoucherReport>, IssuerError> {
        let settings = read_settings(self.data_directory, &id)?.filter(|_| !self.accounts.is_revoked(&id));
        let spent_count = self.accounts.get_spent_count(&id);
        let Some(settings) = settings else { return Ok(None) };
        let remaining_count = settings.terms.token_count.saturating_sub(spent_count);
        let allowed_count = self.accounts.count_allowed_tokens(&id, &settings.terms, self.epoch);
        Ok(Some(VoucherReport {
            id,
            spent_count,
            remaining_count,
            daily_remaining_count: allowed_count.map(|count| count.min(remaining_count)),
            is_expired: settings.terms.is_expired(self.now),
            settings,
        }))
    }
}

/// Returns the voucher with `id`.
pub fn inspect_voucher(data_directory: &Path, id: VoucherId) -> Result<VoucherReport, IssuerError> {
    Reporter::open(data_directory)?.build_report(id)?.ok_or(IssuerError::UnknownVoucher)
}

/// Returns each voucher that is not revoked, oldest first, followed by the error of each file that cannot be read.
pub fn list_vouchers(data_directory: &Path) -> Result<Vec<Result<VoucherReport, IssuerError>>, IssuerError> {
    let (reporter, ids) =
        (Reporter::open(data_directory)?, list_ids(&data_directory.join(VOUCHER_DIRECTORY_NAME), ".toml")?);
    let mut results = Vec::from_iter(ids.into_iter().filter_map(|id| reporter.build_report(id).transpose()));
    results.sort_by_key(|result| result.as_ref().map(|report| (report.settings.created_at, report.id)).map_err(drop));
    Ok(results)
}

/// Applies `change` to the settings of the voucher with `id`. Its second argument is the number of spent tokens.
pub fn update_voucher(
    data_directory: &Path,
    id: VoucherId,
    change: impl FnOnce(&mut VoucherSettings, u64),
) -> Result<VoucherReport, IssuerError> {
    let (_lock, reporter) = (lock_vouchers(data_directory)?, Reporter::open(data_directory)?);
    let VoucherReport { mut settings, spent_count, .. } =
        reporter.build_report(id)?.ok_or(IssuerError::UnknownVoucher)?;
    let previous = (settings.terms, settings.is_allowance_decided);
    change(&mut settings, spent_count);
    if (settings.terms, settings.is_allowance_decided) != previous {
        settings.record_change_time();
    }
    write_settings(data_directory, &id, settings)?;
    Reporter { now: SystemClock.now(), ..reporter }.build_report(id)?.ok_or(IssuerError::UnknownVoucher)
}

/// Covers any file that leaves a quarter of the unspent `token_count` for the day after a flood.
fn compute_default_allowance(token_count: u64) -> u64 {
    (token_count / 4 * 3).clamp(MAX_MESSAGE_COST, MAX_FILE_COST).max(token_count / DEFAULT_ALLOWANCE_DIVISOR)
}

/// Widens the audience of the voucher with `id`. A public one gets the default allowance, unless it has one or its
/// sponsor has removed it.
pub(crate) fn widen_audience(
    data_directory: &Path,
    id: &VoucherId,
    audience: Audience,
    spent_count: u64,
) -> Result<(), IssuerError> {
    let needs_allowance = |settings: &VoucherSettings| {
        audience == Audience::Public && !settings.is_allowance_decided && settings.terms.daily_token_count.is_none()
    };
    let read_outdated_settings = || {
        let is_outdated = |settings: &VoucherSettings| settings.terms.audience < audience || needs_allowance(settings);
        read_settings(data_directory, id).map(|settings| settings.filter(is_outdated))
    };
    // Anyone can repeat the request, and a sponsor's command may hold the lock.
    if read_outdated_settings()?.is_none() {
        return Ok(());
    }
    let _lock = lock_vouchers(data_directory)?;
    let Some(mut settings) = read_outdated_settings()? else { return Ok(()) };
    settings.terms.audience = settings.terms.audience.max(audience);
    if needs_allowance(&settings) {
        let daily_token_count = compute_default_allowance(settings.terms.token_count.saturating_sub(spent_count));
        settings.terms.daily_token_count = Some(daily_token_count);
        tracing::info!(
            daily_token_count,
            "a voucher was published, and now has an allowance that `issuer limit` can change"
        );
    }
    settings.record_change_time();
    write_settings(data_directory, id, settings)
}

/// Makes `voucher` unknown to the issuer. Tokens that were already issued stay valid. It can be repeated.
pub fn revoke_voucher(data_directory: &Path, voucher: impl Into<VoucherId>) -> Result<(), IssuerError> {
    let (_lock, voucher_id) = (lock_vouchers(data_directory)?, voucher.into());
    let (path, directory) = (get_voucher_path(data_directory, &voucher_id), get_revocation_directory(data_directory));
    // A full disk or a damaged file must not prevent the revocation.
    let record_revocation = || {
        let Some(VoucherFile { settings, .. }) = read_voucher_file(&path)? else { return Ok(()) };
        files::create_private_directory(&directory)?;
        let last_sequence =
            read_revocations(data_directory).unwrap_or_default().pop().and_then(|(sequence, ..)| sequence);
        let sequence = Some(last_sequence.map_or(0, |sequence| sequence + 1));
        let settings = VoucherSettings { label: None, ..settings };
        let file = VoucherFile { format_version: FORMAT_VERSION, sequence, settings };
        files::write_toml(&directory.join(voucher_id.to_string()), &file)
    };
    if let Err(error) = record_revocation() {
        tracing::warn!(%error, "cannot record the revocation, so a restore from an earlier copy undoes it");
    }
    let is_revoked = ignore_error(files::remove_file(&path), ErrorKind::NotFound)?.is_some()
        || list_revoked_ids(data_directory)?.contains(&voucher_id);
    if is_revoked { Ok(()) } else { Err(IssuerError::UnknownVoucher) }
}
