"""The values of network.toml on which the promises depend."""

import tomllib
from dataclasses import dataclass
from pathlib import Path

PHASES = ("zero", "one", "two")


@dataclass(frozen=True)
class Network:
    origin_s: float
    epoch_s: float
    retention_epochs: int
    required_count: int
    fragment_count: int
    preference_list_length: int
    payout_percent: int
    supply: int
    relay_phases: dict[str, str]

    def get_epoch(self, unix_time: float) -> int:
        return int((unix_time - self.origin_s) // self.epoch_s)

    def get_storage_phases(self, start: float, end: float) -> set[str]:
        """Returns the phases that store the epochs from Unix time `start` to `end`."""
        return {PHASES[epoch % len(PHASES)] for epoch in range(self.get_epoch(start), self.get_epoch(end) + 1)}


def read_network(path: Path) -> Network:
    genesis = tomllib.loads(path.read_text())
    parameters, directory = genesis["parameters"], genesis["directory"]
    return Network(
        origin_s=parameters["calendar"]["origin"] / 1000,
        epoch_s=parameters["calendar"]["epoch_ms"] / 1000,
        retention_epochs=parameters["calendar"]["retention_epochs"],
        required_count=parameters["coding"]["required_count"],
        fragment_count=parameters["coding"]["fragment_count"],
        preference_list_length=parameters["preference_list_length"],
        payout_percent=parameters["payout_percent"],
        supply=genesis["treasury"]
        + sum(account["balance"] for account in genesis["balances"])
        + sum(issuer["escrow"] for issuer in directory["issuers"])
        + parameters["relay_bond"] * len(directory["relays"]),
        relay_phases={relay["node"]["id"]: relay["class"]["phase"] for relay in directory["relays"]},
    )
