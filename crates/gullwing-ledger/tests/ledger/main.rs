//! Tests of the ledger and of the directories that it publishes, with real cryptography.

mod audit;
mod coalition;
mod directory;
mod formats;
mod holdings;
mod key_recovery;
mod limits;
mod membership;
mod migration;
mod network;
mod placement;
mod receipts;
mod registry;
mod restart;
mod revocations;
mod settlement;
mod transfers;
mod trie;
