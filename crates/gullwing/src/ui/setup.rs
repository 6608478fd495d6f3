//! The methods with the prefix `app.`, which work while the identity is locked or does not exist.

use std::num::NonZeroUsize;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use gullwing_client::{
    Client, ClientError, ClientOptions, Genesis, Invitation, RecoveryCode, UnfinishedSetup, Voucher,
    generate_passphrase, is_passphrase_guessable, validate_name,
};
use gullwing_protocol::directory::DirectoryView;
use gullwing_runtime::config::check_address;
use serde::Deserialize;
use serde_json::{Value, json};

use super::launch::LaunchFiles;
use super::qr_code::{decode_qr_code, encode_qr_code};
use super::session::{App, LockState};
use crate::daemon::{Parameters, RpcError};

#[derive(Deserialize)]
#[serde(tag = "method", deny_unknown_fields)]
enum Call {
    #[serde(rename = "app.generate_secrets")]
    GenerateSecrets {},
    /// Fails if a given value is invalid, so that a form can refuse it before anything is stored. Returns `name` as
    /// it would be stored, and whether `network` is an invitation with a voucher.
    #[serde(rename = "app.check")]
    Check {
        network: Option<NetworkInput>,
        voucher: Option<String>,
        recovery_code: Option<String>,
        proxy: Option<String>,
        new_passphrase: Option<String>,
        name: Option<String>,
    },
    /// `inviter_name` and `is_recovery` record what the identity is for, so that any page continues with that.
    #[serde(rename = "app.create")]
    Create {
        network: NetworkInput,
        passphrase: String,
        recovery_code: Option<String>,
        proxy: Option<String>,
        voucher: Option<Voucher>,
        inviter_name: Option<String>,
        #[serde(default)]
        is_recovery: bool,
    },
    #[serde(rename = "app.restore")]
    Restore { base64: String, passphrase: String, proxy: Option<String> },
    #[serde(rename = "app.unlock")]
    Unlock { passphrase: String },
    #[serde(rename = "app.lock")]
    Lock {},
    #[serde(rename = "app.wipe")]
    Wipe {},
    #[serde(rename = "app.quit")]
    Quit {},
    #[serde(rename = "app.encode_qr")]
    EncodeQr { text: String },
    #[serde(rename = "app.decode_qr")]
    DecodeQr { width: NonZeroUsize, base64: String },
}

/// What names the network of a new identity.
#[derive(Deserialize)]
#[serde(untagged)]
enum NetworkInput {
    /// The content of `network.toml`, and in Base64 that of the `network.directory` which may accompany it.
    Files {
        genesis: String,
        directory: Option<String>,
    },
    Invitation {
        invitation: String,
    },
}

enum Network {
    /// The genesis, and the directory file if that is newer.
    Files(Box<Genesis>, Option<Vec<u8>>),
    Invitation(Box<Invitation>),
}

impl NetworkInput {
    fn parse(&self) -> Result<Network, RpcError> {
        match self {
            Self::Invitation { invitation } => {
                Ok(Network::Invitation(Invitation::parse(invitation).map_err(RpcError::from_parameter_error)?.into()))
            }
            Self::Files { genesis, directory } => {
                // The parser's message would quote the invitation, which is a secret.
                if Invitation::parse(genesis).is_ok() {
                    return Err(RpcError::from_parameter_error("the file has an invitation: paste that instead"));
                }
                let genesis = Genesis::from_toml(genesis).map_err(ClientError::from)?;
                let file = directory.as_deref().map(decode_base64).transpose()?;
                let view = file.as_ref().map(|file| DirectoryView::decode_file(&genesis, file)).transpose();
                let view = view.map_err(RpcError::from_parameter_error)?;
                let is_newer = view.is_some_and(|view| view.directory().version > genesis.directory.version);
                Ok(Network::Files(genesis.into(), file.filter(|_| is_newer)))
            }
        }
    }
}

impl Network {
    fn get_invitation(&self) -> Option<&Invitation> {
        if let Self::Invitation(invitation) = self { Some(invitation) } else { None }
    }

    async fn create_client(
        self,
        directory: &Path,
        passphrase: &str,
        options: ClientOptions,
    ) -> Result<Client, ClientError> {
        match self {
            Self::Invitation(invitation) => {
                Client::create_from_invitation(directory, passphrase, &invitation, options).await
            }
            Self::Files(genesis, directory_file) => {
                let client = Client::create(directory, passphrase, *genesis, options).await?;
                directory_file.map_or(Ok(()), |file| client.import_directory(&file)).map(|()| client)
            }
        }
    }
}

/// Returns the parameters of the `state` notification.
pub(super) fn describe_state(app: &App) -> Value {
    let (state, error) = match &*app.lock_state.borrow() {
        LockState::Unlocked(_) => ("unlocked", None),
        LockState::Locked { error } => match Client::exists(&app.data_directory) {
            Ok(true) => ("locked", error.clone()),
            Ok(false) => ("absent", None),
            // The lock screen can still erase a store that is unreadable, for example on a full disk.
            Err(error) => ("locked", Some(error.to_string())),
        },
    };
    let version = env!("CARGO_PKG_VERSION");
    json!({"state": state, "error": error, "version": version, "fixed_proxy": app.options.socks5_proxy})
}

pub(super) async fn call_setup_method(
    app: &App,
    method: String,
    mut parameters: Parameters,
) -> Result<Value, RpcError> {
    parameters.insert("method".into(), method.into());
    let directory = &app.data_directory;
    let build_options = |proxy: Option<String>| ClientOptions {
        socks5_proxy: app.options.socks5_proxy.clone().or(proxy),
        ..app.options.clone()
    };
    match serde_json::from_value(parameters.into()).map_err(RpcError::from_parameter_error)? {
        Call::GenerateSecrets {} => {
            let code = RecoveryCode::generate(&mut rand::rng());
            return Ok(json!({"passphrase": *generate_passphrase(), "recovery_code": *code.encode()}));
        }
        Call::Check { network, voucher, recovery_code, proxy, new_passphrase, name } => {
            let network = network.as_ref().map(NetworkInput::parse).transpose()?;
            let has_voucher = network.and_then(|network| network.get_invitation()?.voucher).is_some();
            parse_text::<Voucher>(voucher)?;
            parse_text::<RecoveryCode>(recovery_code)?;
            proxy.map_or(Ok(()), |address| check_address("proxy", &address)).map_err(ClientError::from)?;
            new_passphrase.as_deref().map_or(Ok(()), check_new_passphrase)?;
            return Ok(json!({"name": name.as_deref().map(validate_name).transpose()?, "has_voucher": has_voucher}));
        }
        Call::Create { network, passphrase, recovery_code, proxy, voucher, inviter_name, is_recovery } => {
            check_new_passphrase(&passphrase)?;
            let (network, code) = (network.parse()?, parse_text::<RecoveryCode>(recovery_code)?);
            let vouchers = [voucher, network.get_invitation().and_then(|invitation| invitation.voucher)];
            let setup = match network.get_invitation().zip(inviter_name) {
                Some((invitation, name)) => Some(UnfinishedSetup::Join { invitation: invitation.encode(), name }),
                None => is_recovery.then_some(UnfinishedSetup::RecoveryWithoutBackup),
            };
            let create_client = async {
                let client = network.create_client(directory, &passphrase, build_options(proxy)).await?;
                client.set_unfinished_setup(setup.as_ref())?;
                vouchers.iter().flatten().try_for_each(|voucher| client.add_voucher(voucher))?;
                code.map_or(Ok(()), |code| client.set_first_recovery_code(&code)).map(|()| client)
            };
            app.open_session(create_client).await?;
        }
        Call::Restore { base64, passphrase, proxy } => {
            let backup = decode_base64(&base64)?;
            app.open_session(Client::restore_backup(directory, &passphrase, backup, build_options(proxy))).await?;
        }
        Call::Unlock { passphrase } => {
            app.open_session(Client::open(directory, &passphrase, app.options.clone())).await?
        }
        Call::Lock {} => app.lock(),
        Call::Wipe {} => {
            // The lock comes last, so that the pages learn that the identity is absent.
            let result = Client::wipe(directory);
            LaunchFiles::remove_options(directory);
            app.lock();
            result?;
        }
        Call::Quit {} => app.shutdown.cancel(),
        Call::EncodeQr { text } => return encode_qr_code(&text),
        Call::DecodeQr { width, base64 } => {
            let text = decode_qr_code(width, &decode_base64(&base64)?).await.map_err(RpcError::from_parameter_error)?;
            return Ok(json!({"text": text}));
        }
    }
    Ok(Value::Null)
}

fn parse_text<T: std::str::FromStr<Err: ToString>>(text: Option<String>) -> Result<Option<T>, RpcError> {
    text.map(|text| text.parse()).transpose().map_err(RpcError::from_parameter_error)
}

pub(super) fn decode_base64(text: &str) -> Result<Vec<u8>, RpcError> {
    BASE64_STANDARD.decode(text).map_err(RpcError::from_parameter_error)
}

fn check_new_passphrase(passphrase: &str) -> Result<(), RpcError> {
    match is_passphrase_guessable(passphrase) {
        true => Err(RpcError::from_parameter_error("the passphrase is guessable")),
        false => Ok(()),
    }
}
