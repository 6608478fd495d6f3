//! The `ledger committee` and `ledger votes` commands.

use gullwing_ledger::membership::{CommitteeChange, Membership};
use gullwing_ledger::report::{CommitteeReport, OpenProposal, Query};
use gullwing_ledger::transaction::{Decision, Proposal};
use gullwing_protocol::genesis::ValidatorEntry;
use gullwing_protocol::key_recovery::RecoveryQuorum;
use serde_json::json;

use super::LedgerReader;

impl LedgerReader {
    async fn fetch_committee(&self) -> anyhow::Result<CommitteeReport> {
        Ok(self.query_state(Query::Committee).await?.committee.expect("a verified answer is complete"))
    }

    pub(super) async fn print_committee(&self) -> anyhow::Result<()> {
        let membership = self.fetch_committee().await?.membership;
        let (Membership { term, started_at, members, resharing, .. }, quorum) =
            (&membership, membership.count_quorum());
        let time = jiff::Timestamp::from_millisecond(started_at.0.try_into()?)?;
        let mut lines = vec![format!("term {term} since {time:.0}: any {quorum} of these validators are a quorum")];
        lines.extend(members.iter().map(|member| format!("  {}", describe_validator(member))));
        let mut record =
            json!({"term": term, "started_at": started_at, "quorum": quorum, "validators": members, "resharing": null});
        if let Some(resharing) = resharing {
            let time = jiff::Timestamp::from_millisecond(resharing.pending_since.0.try_into()?)?;
            lines.push(format!("resharing since {time:.0}: it needs all of these validators to be running"));
            lines.extend(resharing.players.iter().map(|player| {
                let state = if resharing.confirmations.contains_key(&player.id) { "has" } else { "awaits" };
                format!("  {}, {state} its new share", describe_validator(player))
            }));
            record["resharing"] = json!({
                "started_at": resharing.pending_since,
                "validators": resharing.players,
                "dealt": resharing.logs.iter().map(|(dealer, _)| dealer).collect::<Vec<_>>(),
                "confirmed": resharing.confirmations.keys().collect::<Vec<_>>(),
            });
        }
        let directory = self.fetch_current_directory().await?;
        let (recovery, recovery_count) =
            (&directory.directory().settings.recovery, directory.directory().recoveries().len());
        match recovery.as_ref().map(|settings| &settings.quorum) {
            Some(RecoveryQuorum { keys, threshold, delay_s }) => {
                lines
                    .push(format!("recovery quorum: any {threshold} of these keys, after {delay_s} s without a block"));
                lines.extend(keys.iter().map(|key| format!("  {key}")));
                lines.push(format!("recoveries so far: {recovery_count}"));
            }
            None => lines.push("no recovery quorum: a loss of more than a third of the key shares is final".to_owned()),
        }
        record["recovery_quorum"] = json!(recovery.as_ref().map(|settings| &settings.quorum));
        record["recovery_count"] = json!(recovery_count);
        Ok(self.output.print_record(&record, lines.join("\n"))?)
    }

    pub(super) async fn print_votes(&self) -> anyhow::Result<()> {
        let CommitteeReport { membership, open_proposals, .. } = self.fetch_committee().await?;
        let quorum = membership.count_quorum();
        for OpenProposal { id, proposal, voters } in open_proposals {
            let description = proposal.as_ref().map_or_else(|| format!("proposal {id}"), describe_proposal);
            let short_ids: Vec<_> = voters.iter().map(|voter| format!("{voter:.16}")).collect();
            let text = format!("{description}\n  {} of {quorum} votes: {}", voters.len(), short_ids.join(", "));
            let (nonce, decision) = proposal.map(|proposal| (proposal.nonce, proposal.decision)).unzip();
            let record = json!({"id": id, "decision": decision, "nonce": nonce, "voters": voters, "quorum": quorum});
            self.output.print_record(&record, text)?;
        }
        Ok(())
    }
}

fn describe_validator(validator: &ValidatorEntry) -> String {
    format!("{} at {} and {}", validator.id, validator.address, validator.consensus_address)
}

/// Returns the proposal in the words of the `validator` command that votes for it.
fn describe_proposal(Proposal { nonce, decision }: &Proposal) -> String {
    match decision {
        Decision::AdmitIssuer(node) => format!("admit-issuer {} at {}", node.id, node.address),
        Decision::Grant { account, amount } => format!("grant {account} {amount} --nonce {nonce}"),
        Decision::SuspendIssuer(id) => format!("suspend-issuer {id} --nonce {nonce}"),
        Decision::ResumeIssuer(id) => format!("resume-issuer {id} --nonce {nonce}"),
        Decision::EjectRelay(id) => format!("eject-relay {id}"),
        Decision::SetRelayLimit { operator, relay_count } => {
            format!("set-relay-limit {operator} {relay_count} --nonce {nonce}")
        }
        Decision::ChangeCommittee(CommitteeChange { removed, added }) => {
            let additions = added.iter().map(|validator| format!("add {}", describe_validator(validator)));
            removed.iter().map(|id| format!("remove {id}")).chain(additions).collect::<Vec<_>>().join(", ")
        }
        Decision::SetMirrors(mirrors) => {
            let arguments: Vec<_> = mirrors.iter().map(|mirror| format!(" {}@{}", mirror.id, mirror.address)).collect();
            format!("set-mirrors{} --nonce {nonce}", arguments.concat())
        }
        Decision::SetRecoveryQuorum(RecoveryQuorum { keys, threshold, delay_s }) => {
            let keys = String::from_iter(keys.iter().map(|key| format!(" {key}")));
            format!("set-recovery-quorum{keys} --threshold {threshold} --delay-seconds {delay_s} --nonce {nonce}")
        }
        Decision::Restart => format!("restart-ledger --height {nonce}"),
    }
}
