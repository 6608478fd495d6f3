//! What the coordinator gives to one machine.

use std::fs;
use std::path::{Component, Path};
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_runtime::files::{
    NETWORK_FILE_NAME, STATE_DIRECTORY_NAME, WithPath as _, create_file, create_private_directory,
};

use crate::devices::NetworkAccess;
use crate::emulation::Emulator;
use crate::plan::RunPlan;
use crate::provision::StoredFragments;

/// The content of a node's data directory, except `network.toml`.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct NodeFiles {
    /// The relative path and content of each file.
    files: Vec<(String, Vec<u8>)>,
    /// What a relay's store starts with.
    fragments: Option<StoredFragments>,
}

impl NodeFiles {
    /// Reads the files under `data_directory`.
    pub fn read(data_directory: &Path, fragments: Option<StoredFragments>) -> anyhow::Result<Self> {
        let (mut files, mut directories) = (Vec::new(), vec![data_directory.to_owned()]);
        while let Some(directory) = directories.pop() {
            for entry in fs::read_dir(&directory).with_path(&directory)? {
                let path = entry?.path();
                if path.is_dir() {
                    directories.push(path);
                } else if !path.ends_with(NETWORK_FILE_NAME) {
                    let name = path.strip_prefix(data_directory)?.to_string_lossy().into_owned();
                    files.push((name, fs::read(&path).with_path(&path)?));
                }
            }
        }
        Ok(Self { files, fragments })
    }

    fn write(&self, data_directory: &Path) -> anyhow::Result<()> {
        for (name, content) in &self.files {
            let is_contained = Path::new(name).components().all(|component| matches!(component, Component::Normal(_)));
            ensure!(is_contained, "the file name {name:?} is outside the data directory");
            let path = data_directory.join(name);
            create_private_directory(path.parent().context("the file name is empty")?)?;
            create_file(&path, content)?;
        }
        Ok(())
    }
}

/// One machine's inputs.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Assignment {
    /// The run.
    pub plan: RunPlan,
    /// The machine's position in the host list.
    pub machine_index: usize,
    /// The address on which its nodes listen.
    pub listen_ip: std::net::IpAddr,
    /// What its devices need.
    pub access: Arc<NetworkAccess>,
    /// The files of its nodes, in layout order.
    pub node_files: Vec<NodeFiles>,
}

impl Assignment {
    /// Creates the nodes' data directories in `run_directory`. With stored fragments, it needs a blocking thread of a runtime.
    pub fn install_nodes(&self, run_directory: &Path) -> anyhow::Result<()> {
        let emulator = Emulator::new(self.plan.clone())?;
        ensure!(
            self.machine_index < self.plan.hosts.len(),
            "machine_index {} is not in the host list",
            self.machine_index
        );
        create_private_directory(run_directory)?;
        let network_file = run_directory.join(NETWORK_FILE_NAME);
        create_file(&network_file, self.access.genesis.to_toml().as_bytes())?;
        for ((_, node), files) in emulator.layout.list_nodes(self.machine_index).zip(&self.node_files) {
            let data_directory = run_directory.join(node.role.format_name());
            files.write(&data_directory)?;
            if let Some(fragments) = &files.fragments {
                let state_directory = data_directory.join(STATE_DIRECTORY_NAME);
                let creation = fragments.write_store(&state_directory, &self.access.genesis.parameters);
                tokio::runtime::Handle::current().block_on(creation)?;
            }
            fs::hard_link(&network_file, data_directory.join(NETWORK_FILE_NAME)).with_path(&data_directory)?;
            fs::File::open(&data_directory).and_then(|directory| directory.sync_all()).with_path(&data_directory)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_a_file_outside_the_data_directory() {
        let directory = tempfile::tempdir().unwrap();
        let outside_path = directory.path().join("outside");
        for name in ["../outside", outside_path.to_str().unwrap()] {
            let files = NodeFiles { files: vec![(name.to_owned(), Vec::new())], fragments: None };
            assert!(files.write(&directory.path().join("node")).is_err());
            assert!(!outside_path.exists());
        }
    }
}
