//! The `validator` commands.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use gullwing_ledger::membership::CommitteeChange;
use gullwing_ledger::transaction::{Decision, Proposal};
use gullwing_protocol::directory::Mirror;
use gullwing_protocol::genesis::{ValidatorEntry, count_tolerated_faults};
use gullwing_protocol::key_recovery::{RecoveryKey, RecoveryQuorum};
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_runtime::config::{NodeAddresses, check_advertised_address};
use gullwing_transport::host::Host;
use gullwing_validator::{
    Administrator, ValidatorAddresses, VoteOutcome, init_validator, prepare_restart, run_key_generation, run_validator,
};
use serde_json::json;
use tokio::runtime::Builder;

use super::context::{Context, block_on, run_server};
use super::ledger_recovery::{PrepareArguments, run_completion, run_preparation};
use super::output::show_progress;
use crate::founding::{read_committee, read_descriptions};

const RESHARING_TIMEOUT: Duration = Duration::from_secs(90);
const RESHARING_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Subcommand)]
pub(super) enum ValidatorCommand {
    /// Create a validator's identity and config.toml
    Init(InitArguments),
    /// Generate the group key with the other founding validators, who all run this within ten minutes
    GenerateKey {
        /// The descriptions of all founding validators, including this one
        #[arg(value_name = "DESCRIPTION", required = true)]
        description_paths: Vec<PathBuf>,
    },
    /// Keep the ledger until SIGINT or SIGTERM
    Run,
    /// Vote to add a validator, or to change a member's addresses
    Add {
        /// The validator's description
        #[arg(value_name = "DESCRIPTION")]
        description_path: PathBuf,
    },
    /// Vote to remove validators. They need not be running
    Remove {
        /// Their ids, as `ledger committee` lists them
        #[arg(value_name = "ID", required = true)]
        ids: Vec<NodeId>,
    },
    /// Vote to remove one validator and add another in one step
    Replace {
        /// The id of the validator that leaves. It need not be running
        id: NodeId,
        /// The description of the validator that joins
        #[arg(value_name = "DESCRIPTION")]
        description_path: PathBuf,
    },
    /// Replace every validator's key share now, and wait until that is complete
    Reshare,
    /// Agree to continue the ledger from an older state, because no validator has the later blocks. Stop the validator first
    RestartLedger {
        /// The greatest `height` that a quorum shows in /status. That quorum must give the same value
        #[arg(long, value_name = "N")]
        height: u64,
    },
    /// Vote to adopt or replace the offline keys that can approve a recovery of the ledger
    SetRecoveryQuorum {
        /// The keys that `network create-recovery-key` has printed
        #[arg(value_name = "KEY", required = true)]
        keys: Vec<RecoveryKey>,
        /// The number of approvals that a recovery needs [default: the smallest majority]
        #[arg(long, value_name = "N")]
        threshold: Option<u8>,
        /// For how long the ledger must have been stopped
        #[arg(long = "delay-seconds", value_name = "S", default_value_t = 6 * 60 * 60)]
        delay_s: u32,
        #[command(flatten)]
        nonce: Nonce,
    },
    /// Agree on a new group key after more than a third of the key shares are lost. All validators of the next committee run this within ten minutes, while they are stopped
    PrepareRecovery(PrepareArguments),
    /// Switch to the new group key. All validators of the next committee run this within ten minutes, while they are stopped
    CompleteRecovery {
        /// The files of `network approve-recovery`. It suffices that one validator has each
        #[arg(value_name = "APPROVAL")]
        approval_paths: Vec<PathBuf>,
    },
    /// Vote to admit an issuer
    AdmitIssuer {
        /// The issuer's description
        #[arg(value_name = "DESCRIPTION")]
        description_path: PathBuf,
    },
    /// Vote to grant units from the treasury, such as a new operator's bond or an issuer's funds
    Grant {
        /// The operator's account, or the issuer's id
        account: AccountId,
        /// The number of units
        amount: u64,
        /// A number that the voters agree on. Each combination of account, amount and nonce is paid at most once
        #[arg(long, value_name = "N")]
        nonce: u64,
    },
    /// Vote to make relays refuse new messages that an issuer's tokens pay for
    SuspendIssuer {
        /// The issuer's id
        issuer: NodeId,
        #[command(flatten)]
        nonce: Nonce,
    },
    /// Vote to end an issuer's suspension
    ResumeIssuer {
        /// The issuer's id
        issuer: NodeId,
        #[command(flatten)]
        nonce: Nonce,
    },
    /// Vote to remove a relay from the directory for good
    EjectRelay {
        /// The relay's id
        relay: NodeId,
    },
    /// Vote to change how many relays an operator may register
    SetRelayLimit {
        /// The operator's account
        operator: AccountId,
        /// The new limit. Relays that are already registered stay
        relay_count: u32,
        #[command(flatten)]
        nonce: Nonce,
    },
    /// Vote to replace the further addresses from which clients that reach no relay download the directory
    SetMirrors {
        /// A validator's id, and an address that forwards TCP to its ledger API. An empty list removes all mirrors
        #[arg(value_name = "ID@HOST:PORT", value_parser = parse_mirror)]
        mirrors: Vec<Mirror>,
        #[command(flatten)]
        nonce: Nonce,
    },
}

fn parse_mirror(text: &str) -> anyhow::Result<Mirror> {
    let (id, address) = text.split_once('@').ok_or_else(|| anyhow!("expected ID@HOST:PORT"))?;
    check_advertised_address("address", address)?;
    Ok(Mirror { id: id.parse()?, address: address.to_owned() })
}

#[derive(Debug, clap::Args)]
pub(super) struct Nonce {
    /// A number that the voters agree on. To make the same decision again later, use another
    #[arg(long, value_name = "N")]
    nonce: u64,
}

#[derive(Debug, clap::Args)]
pub(super) struct InitArguments {
    /// The address on which to serve the ledger API
    #[arg(long, value_name = "HOST:PORT", default_value = "0.0.0.0:7410")]
    listen: String,
    /// The address at which relays and issuers reach the ledger API. Changing it needs a vote, so prefer a host name
    #[arg(long = "advertise", value_name = "HOST:PORT")]
    advertised: String,
    /// The address on which to accept the other validators
    #[arg(long, value_name = "HOST:PORT", default_value = "0.0.0.0:7412")]
    consensus_listen: String,
    /// The address at which the other validators reach this one
    #[arg(long = "consensus-advertise", value_name = "HOST:PORT")]
    consensus_advertised: String,
    /// The address of /health, /metrics and /status
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7411")]
    metrics: String,
}

impl From<InitArguments> for ValidatorAddresses {
    fn from(arguments: InitArguments) -> Self {
        let InitArguments { listen, advertised, consensus_listen, consensus_advertised, metrics } = arguments;
        Self { node: NodeAddresses { listen, advertised, metrics }, consensus_listen, consensus_advertised }
    }
}

pub(super) fn run_validator_command(context: &Context, command: ValidatorCommand) -> anyhow::Result<()> {
    let data_directory = &context.get_data_directory("validator")?;
    let vote = |nonce, decision| block_on(submit_vote(context, data_directory, Proposal { nonce, decision }));
    let change_committee = |removed: Vec<NodeId>, added| {
        block_on(submit_change(
            context,
            data_directory,
            CommitteeChange { removed: removed.into_iter().collect(), added },
        ))
    };
    match command {
        ValidatorCommand::Init(arguments) => {
            let entry = init_validator(data_directory, &arguments.into())?;
            let text = format!("Created validator {} in {}.", entry.id, data_directory.display());
            Ok(context.output.print_record(&entry, text)?)
        }
        ValidatorCommand::GenerateKey { description_paths } => {
            block_on(generate_key(context, data_directory, &description_paths))
        }
        ValidatorCommand::Run => run_server(Builder::new_multi_thread(), async |shutdown| {
            run_validator(data_directory, Host::default(), shutdown).await
        }),
        ValidatorCommand::Add { description_path } => change_committee(Vec::new(), read_validators(description_path)?),
        ValidatorCommand::Remove { ids } => change_committee(ids, Vec::new()),
        ValidatorCommand::Replace { id, description_path } => {
            change_committee(vec![id], read_validators(description_path)?)
        }
        ValidatorCommand::Reshare => block_on(reshare_key(context, data_directory)),
        ValidatorCommand::RestartLedger { height } => {
            let lost_block_count = prepare_restart(data_directory, height)?;
            let quantity = lost_block_count.map_or("any later".to_owned(), |count| count.to_string());
            let text = format!(
                "This validator will continue from height {height}, without {quantity} blocks that it had applied.\n\
                 Start it. The ledger resumes once a quorum has done the same."
            );
            Ok(context.output.print_record(&json!({"height": height, "lost_block_count": lost_block_count}), text)?)
        }
        ValidatorCommand::SetRecoveryQuorum { keys, threshold, delay_s, nonce: Nonce { nonce } } => {
            let (key_count, keys) = (keys.len(), BTreeSet::from_iter(keys));
            ensure!(keys.len() == key_count, "a recovery key is given more than once");
            let threshold = threshold.unwrap_or((key_count / 2 + 1).try_into().unwrap_or(u8::MAX));
            vote(nonce, Decision::SetRecoveryQuorum(RecoveryQuorum { keys, threshold, delay_s }))
        }
        ValidatorCommand::PrepareRecovery(arguments) => block_on(run_preparation(context, data_directory, arguments)),
        ValidatorCommand::CompleteRecovery { approval_paths } => {
            block_on(run_completion(context, data_directory, &approval_paths))
        }
        ValidatorCommand::AdmitIssuer { description_path } => {
            let issuers = read_descriptions(std::slice::from_ref(&description_path))?.issuers;
            let [issuer] = issuers.try_into().map_err(|issuers: Vec<_>| {
                anyhow!("{} describes {} issuers, expected 1", description_path.display(), issuers.len())
            })?;
            vote(0, Decision::AdmitIssuer(issuer.node))
        }
        ValidatorCommand::Grant { account, amount, nonce } => vote(nonce, Decision::Grant { account, amount }),
        ValidatorCommand::SuspendIssuer { issuer, nonce: Nonce { nonce } } => {
            vote(nonce, Decision::SuspendIssuer(issuer))
        }
        ValidatorCommand::ResumeIssuer { issuer, nonce: Nonce { nonce } } => {
            vote(nonce, Decision::ResumeIssuer(issuer))
        }
        ValidatorCommand::SetMirrors { mut mirrors, nonce: Nonce { nonce } } => {
            // Votes that list the same mirrors in different orders must be for one proposal.
            mirrors.sort_by_key(|mirror| (mirror.id, mirror.address.clone()));
            mirrors.dedup();
            vote(nonce, Decision::SetMirrors(mirrors))
        }
        ValidatorCommand::EjectRelay { relay } => vote(0, Decision::EjectRelay(relay)),
        ValidatorCommand::SetRelayLimit { operator, relay_count, nonce: Nonce { nonce } } => {
            vote(nonce, Decision::SetRelayLimit { operator, relay_count })
        }
    }
}

async fn generate_key(context: &Context, data_directory: &Path, description_paths: &[PathBuf]) -> anyhow::Result<()> {
    let group_key = run_key_generation(data_directory, None, &read_committee(description_paths)?).await?;
    let text = format!(
        "Generated a share of the group key {group_key:.16}.\n\
         Back up identity.key in {}. Keep no copy of key-share.key: a quorum of old shares can sign for ever, \
         and the other validators replace a lost one.",
        data_directory.display()
    );
    Ok(context.output.print_record(&json!({"group_key": group_key}), text)?)
}

async fn submit_vote(context: &Context, data_directory: &Path, proposal: Proposal) -> anyhow::Result<()> {
    let progress = show_progress("Submitting the vote");
    let administrator = Administrator::open(data_directory, context.build_host())?;
    let is_paid =
        matches!(proposal.decision, Decision::Grant { .. }) && administrator.is_recently_decided(&proposal).await?;
    let outcome = administrator.cast_vote(proposal).await?;
    drop(progress);
    let note = if is_paid { "\nIt was paid before this vote. A second payment needs another --nonce." } else { "" };
    print_outcome(context, outcome, note)
}

/// Prints `outcome`, followed by `note` in the text form.
fn print_outcome(context: &Context, outcome: VoteOutcome, note: &str) -> anyhow::Result<()> {
    let (record, text) = match outcome {
        VoteOutcome::Decided => {
            (json!({"status": "recorded", "is_decided": true}), "The proposal is decided.".to_owned())
        }
        VoteOutcome::Open { vote_count, quorum } => (
            json!({"status": "recorded", "is_decided": false, "vote_count": vote_count, "quorum": quorum}),
            format!(
                "The vote is recorded. The proposal is not decided yet: it has {vote_count} of the {quorum} votes that it needs."
            ),
        ),
    };
    Ok(context.output.print_record(&record, text + note)?)
}

fn read_validators(description_path: PathBuf) -> anyhow::Result<Vec<ValidatorEntry>> {
    let validators = read_descriptions(std::slice::from_ref(&description_path))?.validators;
    ensure!(!validators.is_empty(), "{} describes no validator", description_path.display());
    Ok(validators.into_iter().map(|validator| validator.node).collect())
}

async fn submit_change(context: &Context, data_directory: &Path, change: CommitteeChange) -> anyhow::Result<()> {
    let progress = show_progress("Submitting the vote");
    let administrator = Administrator::open(data_directory, context.build_host())?;
    let players = administrator.fetch_membership().await?.compute_players(&change);
    let outcome = administrator.vote_for_change(change).await?;
    drop(progress);
    let mut note = String::new();
    if outcome == VoteOutcome::Decided {
        note += "\nThe change takes effect once every validator of the new committee is running. `gullwing ledger committee` shows its progress.";
    }
    if let Some(players) = players.ok().filter(|players| count_tolerated_faults(players.len()) == 0) {
        note += &format!(
            "\nA committee of {} tolerates no fault: one lost key share stops the ledger. Add a validator soon.",
            players.len()
        );
    }
    print_outcome(context, outcome, &note)
}

async fn reshare_key(context: &Context, data_directory: &Path) -> anyhow::Result<()> {
    let progress = show_progress("Replacing the key shares");
    let administrator = Administrator::open(data_directory, context.build_host())?;
    let (former_term, deadline) = (administrator.start_resharing().await?, Instant::now() + RESHARING_TIMEOUT);
    let mut term = former_term;
    loop {
        let result = administrator.fetch_term().await.inspect(|(certified_term, _)| term = *certified_term);
        match result {
            Ok((_, true)) if term > former_term => break,
            _ if Instant::now() < deadline => tokio::time::sleep(RESHARING_POLL_INTERVAL).await,
            _ if term > former_term => bail!(
                "the new shares are confirmed, but term {term} has certified no block after {RESHARING_TIMEOUT:?}, so the \
                 old shares may still be on disk: check each validator's /health"
            ),
            _ => bail!(
                "the resharing is not complete after {RESHARING_TIMEOUT:?}, so the old shares are still valid. It continues \
                 once every validator is running: start or remove the missing ones"
            ),
        }
    }
    drop(progress);
    let text = format!("Term {term} has started. Its key shares do not combine with earlier ones.");
    Ok(context.output.print_record(&json!({"term": term}), text)?)
}
