//! The host list: one `HOST:PORT [relays] [devices[=WEIGHT]] [services]` line per agent.

use std::net::SocketAddr;

use anyhow::{Context as _, bail};
use borsh::{BorshDeserialize, BorshSerialize};

const ROLE_NAMES: [&str; 3] = ["relays", "devices", "services"];

/// One machine.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct HostEntry {
    /// The name or IP address that its agent has and its nodes advertise.
    pub name: String,
    /// The agent's port. The nodes use the ports that follow it.
    pub port: u16,
    /// Whether it runs a share of the relays.
    pub has_relays: bool,
    /// Its share of the devices, relative to the other machines. It is 0 without that role.
    pub device_weight: f64,
    /// Whether it may run validators and the issuer.
    pub has_services: bool,
}

impl HostEntry {
    /// Returns the entry of an agent that runs everything.
    pub(crate) fn from_address(address: SocketAddr) -> Self {
        let (name, port) = (address.ip().to_string(), address.port());
        Self { name, port, has_relays: true, device_weight: 1.0, has_services: true }
    }

    /// Returns the `host:port` of `port` on this machine.
    pub(crate) fn format_address(&self, port: u16) -> String {
        format!("{}:{port}", self.name)
    }

    fn parse(address: &str, roles: &[&str]) -> anyhow::Result<Self> {
        let (name, port) = address.rsplit_once(':').context("expected HOST:PORT")?;
        let weight = roles.iter().find_map(|role| role.strip_prefix("devices=")).map(parse_weight).transpose()?;
        let roles: Vec<_> =
            roles.iter().map(|role| if role.starts_with("devices=") { "devices" } else { role }).collect();
        if let Some(role) = roles.iter().find(|role| !ROLE_NAMES.contains(role)) {
            bail!("unknown role {role:?}, expected one of {ROLE_NAMES:?}");
        }
        let [has_relays, has_devices, has_services] = ROLE_NAMES.map(|role| roles.is_empty() || roles.contains(&role));
        Ok(Self {
            name: name.to_owned(),
            port: port.parse().context("invalid port")?,
            has_relays,
            device_weight: weight.unwrap_or(f64::from(has_devices)),
            has_services,
        })
    }
}

/// Parses a machine's relative speed.
pub(super) fn parse_weight(text: &str) -> anyhow::Result<f64> {
    let weight = text.parse().ok().filter(|weight| (0.001..=1000.0).contains(weight));
    weight.with_context(|| format!("the weight is {text:?}, expected a number from 0.001 to 1000"))
}

/// Parses a host list. `#` starts a comment, and a line without roles has all three.
pub(crate) fn parse_hosts(text: &str) -> anyhow::Result<Vec<HostEntry>> {
    let mut hosts = Vec::new();
    for (line, line_number) in text.lines().zip(1..) {
        let words: Vec<&str> = line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
        if let [address, roles @ ..] = &words[..] {
            hosts.push(HostEntry::parse(address, roles).with_context(|| format!("host list line {line_number}"))?);
        }
    }
    Ok(hosts)
}
