//! Tests of the `gullwing` binary on local networks, with each node its own process.

mod bad_input;
mod blocked_networks;
mod committee_faults;
mod conversations;
mod daemon;
mod descriptor_limits;
mod founding;
mod harness;
mod invitations;
mod issuer_operation;
mod local_network;
mod mailboxes;
mod messaging;
mod operator_errors;
mod output_faults;
mod prompts;
mod receive_faults;
mod recovery;
mod relay_operation;
mod relay_refusals;
mod safety;
mod send_faults;
mod settings;
mod storage_faults;
mod terminal;
mod upgrade;
