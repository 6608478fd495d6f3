//! The files of an issuer besides its identity: `token-keys/<epoch>.der` and the journal.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::IssuerKey;
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_protocol::voucher::Audience;
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::disk::SystemDisk;
use gullwing_runtime::files::{self, CONFIG_FILE_NAME, FileError, WithPath as _};
use gullwing_runtime::volume::check_volume;
use gullwing_transport::onion::build_descriptor;

use crate::accounts::Accounts;
use crate::journal;
use crate::vouchers::{get_revocation_directory, read_revocations, read_settings};
use crate::{Credentials, IssuerConfig, IssuerError, TermsRevision, VoucherId, VoucherTerms};

const KEY_DIRECTORY_NAME: &str = "token-keys";
pub(crate) const VOUCHER_DIRECTORY_NAME: &str = "vouchers";

fn get_key_path(data_directory: &Path, epoch: Epoch) -> PathBuf {
    data_directory.join(KEY_DIRECTORY_NAME).join(format!("{epoch}.der"))
}

/// Turns an error of `kind` into `None`.
pub(crate) fn ignore_error<T>(result: Result<T, FileError>, kind: ErrorKind) -> Result<Option<T>, FileError> {
    match result {
        Err(error) if error.cause.kind() == kind => Ok(None),
        result => result.map(Some),
    }
}

/// Creates an issuer's identity and configuration in `data_directory`. Never overwrites an identity.
pub fn init_issuer(data_directory: &Path, addresses: &NodeAddresses) -> Result<NodeDescriptor, IssuerError> {
    let config = IssuerConfig::new(addresses.clone());
    config.validate()?;
    files::create_node_identity(data_directory)?;
    for name in [KEY_DIRECTORY_NAME, VOUCHER_DIRECTORY_NAME] {
        files::create_private_directory(&data_directory.join(name))?;
    }
    files::create_node_directory(data_directory, &config.to_commented_toml())?;
    describe_issuer(data_directory)
}

/// Returns what the validators need to admit the issuer in `data_directory`.
pub fn describe_issuer(data_directory: &Path) -> Result<NodeDescriptor, IssuerError> {
    let config = read_config(data_directory)?;
    Ok(build_descriptor(&files::read_identity(data_directory)?, &config.advertised_address))
}

/// Fails if `data_directory` is absent or of another kind of node. Damaged files do not matter.
pub fn check_issuer_directory(data_directory: &Path) -> Result<(), FileError> {
    let is_absent = |name| matches!(data_directory.join(name).try_exists(), Ok(false));
    if is_absent(VOUCHER_DIRECTORY_NAME) && is_absent(KEY_DIRECTORY_NAME) {
        let reason = format!(
            "not an issuer's data directory: it has no {VOUCHER_DIRECTORY_NAME}/. Check --data-dir, or run `gullwing issuer init`"
        );
        return Err(FileError::invalid(data_directory, reason));
    }
    Ok(())
}

/// Reads and validates `config.toml`.
pub fn read_config(data_directory: &Path) -> Result<IssuerConfig, FileError> {
    let path = &data_directory.join(CONFIG_FILE_NAME);
    let config: IssuerConfig = files::read_toml(path)?;
    config.validate().map_err(|error| FileError::invalid(path, error))?;
    Ok(config)
}

/// Fails if a file that this process wrote to the subdirectory `name` would be unreadable or hidden for the issuer.
pub(crate) fn check_subdirectory(data_directory: &Path, name: &str) -> Result<(), FileError> {
    files::check_node_owner(data_directory)?;
    check_volume(data_directory, name)
}

/// Reads the token key of `epoch`.
pub fn load_token_signer(data_directory: &Path, epoch: Epoch) -> Result<TokenSigner, FileError> {
    let path = get_key_path(data_directory, epoch);
    TokenSigner::from_pkcs8(epoch, &files::read_secret_file(&path)?).map_err(|error| FileError::invalid(&path, error))
}

fn create_token_signer(data_directory: &Path, epoch: Epoch) -> Result<TokenSigner, FileError> {
    let path = get_key_path(data_directory, epoch);
    if !path.exists() {
        files::create_private_directory(&data_directory.join(KEY_DIRECTORY_NAME))?;
        ignore_error(files::create_file(&path, &TokenSigner::generate(epoch).to_pkcs8()), ErrorKind::AlreadyExists)?;
    }
    load_token_signer(data_directory, epoch)
}

/// Returns the token key of `epoch`, creating it if it does not exist.
pub fn create_token_key(data_directory: &Path, epoch: Epoch) -> Result<IssuerKey, IssuerError> {
    check_subdirectory(data_directory, KEY_DIRECTORY_NAME)?;
    Ok(create_token_signer(data_directory, epoch)?.public_key().clone())
}

/// Returns the durable accounts, also while the issuer runs.
pub(crate) fn read_accounts(data_directory: &Path) -> Result<Accounts, FileError> {
    let paths = [VOUCHER_DIRECTORY_NAME, files::STATE_DIRECTORY_NAME]
        .map(|name| data_directory.join(name).join(journal::FILE_NAME));
    for path in &paths {
        let content = ignore_error(std::fs::read(path).with_path(path), ErrorKind::NotFound)?.unwrap_or_default();
        if !content.is_empty() && content != journal::encode_placeholder() {
            return journal::decode_file(&content).with_path(path);
        }
    }
    Ok(Accounts::default())
}

/// Opens the journal's directory. It is that of the vouchers, so that no quota outlives the record of its use. A
/// journal in `state/`, where version 1 of the data directory has it, is moved there. A header of a later format
/// replaces it, because release 0.1.0 would start with unspent quotas if the file were absent.
pub(crate) fn open_journal_disk(data_directory: &Path) -> Result<Arc<SystemDisk>, FileError> {
    check_volume(data_directory, VOUCHER_DIRECTORY_NAME)?;
    let directory = data_directory.join(VOUCHER_DIRECTORY_NAME);
    let (disk, path) = (SystemDisk::open(&directory)?, directory.join(journal::FILE_NAME));
    let former_directory = data_directory.join(files::STATE_DIRECTORY_NAME);
    let former_path = former_directory.join(journal::FILE_NAME);
    let header = journal::encode_placeholder();
    match ignore_error(std::fs::read(&former_path).with_path(&former_path), ErrorKind::NotFound)? {
        Some(content) if content == header => {}
        Some(content) => {
            ignore_error(files::create_file(&path, &content), ErrorKind::AlreadyExists)?;
            files::replace_file(&former_path, &header)?;
        }
        None => {
            // A full disk must not prevent a restart.
            if let Err(error) = files::create_private_directory(&former_directory)
                .and_then(|()| files::create_file(&former_path, &header))
            {
                tracing::warn!(%error, "cannot write the header that prevents a start of release 0.1.0");
            }
        }
    }
    Ok(Arc::new(disk))
}

/// The production [`Credentials`].
pub(crate) struct CredentialFiles {
    data_directory: PathBuf,
}

impl CredentialFiles {
    pub(crate) fn open(data_directory: &Path) -> Result<Self, FileError> {
        check_volume(data_directory, KEY_DIRECTORY_NAME)?;
        Ok(Self { data_directory: data_directory.to_owned() })
    }
}

#[async_trait]
impl Credentials for CredentialFiles {
    fn find_terms(&self, voucher_id: &VoucherId) -> Result<Option<VoucherTerms>, IssuerError> {
        Ok(read_settings(&self.data_directory, voucher_id)?.map(|settings| settings.terms))
    }

    fn widen_audience(&self, voucher_id: &VoucherId, audience: Audience, spent_count: u64) -> Result<(), IssuerError> {
        crate::vouchers::widen_audience(&self.data_directory, voucher_id, audience, spent_count)
    }

    fn find_revision(&self, voucher_id: &VoucherId) -> Result<Option<TermsRevision>, IssuerError> {
        Ok(crate::vouchers::read_revision(&self.data_directory, voucher_id)?)
    }

    fn restore_revision(&self, voucher_id: &VoucherId, revision: TermsRevision) -> Result<(), IssuerError> {
        crate::vouchers::restore_revision(&self.data_directory, voucher_id, revision)
    }

    fn list_revocations(&self) -> Result<Vec<(VoucherId, u64)>, IssuerError> {
        Ok(read_revocations(&self.data_directory)?.into_iter().map(|(_, id, quota)| (id, quota)).collect())
    }

    fn remove_revocation(&self, voucher_id: &VoucherId) -> Result<(), IssuerError> {
        Ok(files::remove_file(&get_revocation_directory(&self.data_directory).join(voucher_id.to_string()))?)
    }

    fn find_signer(&self, epoch: Epoch) -> Result<Option<Arc<TokenSigner>>, IssuerError> {
        Ok(ignore_error(load_token_signer(&self.data_directory, epoch), ErrorKind::NotFound)?.map(Arc::new))
    }

    async fn create_signer(&self, epoch: Epoch) -> Result<Arc<TokenSigner>, IssuerError> {
        let data_directory = self.data_directory.clone();
        let task = tokio::task::spawn_blocking(move || create_token_signer(&data_directory, epoch));
        Ok(Arc::new(task.await.map_err(std::io::Error::from).with_path(&self.data_directory)??))
    }

    fn remove_signer(&self, epoch: Epoch) -> Result<(), IssuerError> {
        let path = get_key_path(&self.data_directory, epoch);
        ignore_error(std::fs::remove_file(&path).with_path(&path), ErrorKind::NotFound)?;
        Ok(())
    }
}
