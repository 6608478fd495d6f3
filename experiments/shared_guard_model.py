"""Compares cover traffic policies against a guard that two correspondents share.

It models events, not cells, so that a guard can have 1,000 clients for weeks. The attacker is trained on an
independent population that uses the same policy. Needs NumPy. journal/shared-guard.md has the results.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]
Spectra = NDArray[np.complex64]
# The probability and the mean in seconds of each kind of short gap between two cover envelopes.
FollowUps = list[tuple[float, float]]

DAY_S = 86_400
CLIENT_COUNT = 1_000
DAY_COUNT = 28
REPORTED_DAY_COUNTS = (1, 7, 28)
POLL_INTERVAL_S = 900
REPLY_DELAY_S = 15
FOLLOW_UP_PROBABILITY = 0.75
PARTNER_MESSAGES_PER_DAY = 4
BAND_COUNT = 24
# Each client has its own range of the time axis, so that one sorted array holds the polls of all.
CLIENT_SPAN_S = 2 * DAY_COUNT * DAY_S
CLIENTS = np.arange(CLIENT_COUNT)


@dataclass
class Population:
    """Clients 2i and 2i + 1 converse. Clients from CLIENT_COUNT on use other guards."""

    rng: np.random.Generator
    poll_times: Floats | None
    is_send_guard: bool

    def get_delivery_times(self, arrival_times: Floats) -> Floats:
        if self.poll_times is None:
            return arrival_times
        return self.poll_times[np.searchsorted(self.poll_times, arrival_times)]

    def draw_arrivals(self, count_per_day: float) -> Floats:
        clients = np.repeat(CLIENTS, self.rng.poisson(count_per_day * DAY_COUNT, CLIENT_COUNT))
        return clients * CLIENT_SPAN_S + self.rng.uniform(0, DAY_COUNT * DAY_S, len(clients))

    def draw_conversations(self, count_per_day: float, partners: Integers) -> Floats:
        """Returns the times at which the guard sees the messages between each client and its entry in partners."""
        starts = self.draw_arrivals(count_per_day)
        senders, times = (starts // CLIENT_SPAN_S).astype(np.int64), starts % CLIENT_SPAN_S
        recipients, delivery_times, observed = partners[senders], times, [np.empty(0)]
        while len(times):
            is_reply = self.rng.random(len(times)) < 0.5
            senders, recipients = np.where(is_reply, recipients, senders), np.where(is_reply, senders, recipients)
            times = np.where(is_reply, delivery_times, times) + self.rng.exponential(REPLY_DELAY_S, len(times))
            deliveries = self.get_delivery_times(recipients * CLIENT_SPAN_S + times)
            observed.append(senders * CLIENT_SPAN_S + times if self.is_send_guard else deliveries)
            continues = self.rng.random(len(times)) < FOLLOW_UP_PROBABILITY
            senders, recipients, times = senders[continues], recipients[continues], times[continues]
            delivery_times = deliveries[continues] % CLIENT_SPAN_S
        all_times = np.concatenate(observed)
        return np.extract(all_times < CLIENT_COUNT * CLIENT_SPAN_S, all_times)


# Maps the time of each real envelope to the time of each envelope that the guard sees.
Policy = Callable[[Population, Floats], Floats]


def add_conversations(messages_per_day: float, population: Population, times: Floats) -> Floats:
    return np.concatenate([times, population.draw_conversations(messages_per_day / 2, CLIENTS + CLIENT_COUNT)])


def draw_cover(messages_per_day: float, follow_ups: FollowUps, population: Population) -> Floats:
    """Draws a renewal process whose gaps are those of follow_ups, or else long enough to give the mean rate."""
    probabilities, means_s = np.array([*follow_ups, (0.0, 0.0)]).T
    probabilities[-1] = 1 - probabilities.sum()
    means_s[-1] = (DAY_S / messages_per_day - probabilities @ means_s) / probabilities[-1]
    shape = (CLIENT_COUNT, int(1.3 * DAY_COUNT * messages_per_day))
    times = population.rng.exponential(population.rng.choice(means_s, shape, p=probabilities)).cumsum(axis=1)
    return population.get_delivery_times((times + CLIENTS[:, None] * CLIENT_SPAN_S)[times < DAY_COUNT * DAY_S])


def add_cover(messages_per_day: float, follow_ups: FollowUps, population: Population, times: Floats) -> Floats:
    return np.concatenate([times, draw_cover(messages_per_day, follow_ups, population)])


def pad_to_cover(messages_per_day: float, follow_ups: FollowUps, population: Population, times: Floats) -> Floats:
    """Gives each poll the greater of its real and its cover count."""
    all_times = add_cover(messages_per_day, follow_ups, population, times)
    polls, indexes = np.unique(all_times, return_inverse=True)
    counts = [np.bincount(part, minlength=len(polls)) for part in np.split(indexes, [len(times)])]
    return np.repeat(polls, np.maximum(counts[0], counts[1]))


def pad_within_budget(messages_per_day: float, follow_ups: FollowUps, population: Population, times: Floats) -> Floats:
    """The client's policy: pad_to_cover, but cover waits while the day's envelopes exceed their budget."""
    polls, indexes = np.unique(add_cover(messages_per_day, follow_ups, population, times), return_inverse=True)
    counts, cover_counts = (
        np.bincount(part, minlength=len(polls)).tolist() for part in np.split(indexes, [len(times)])
    )
    day = envelope_count = due_count = 0
    for index, time in enumerate((polls / DAY_S).tolist()):
        if int(time) != day:
            day, envelope_count, due_count = int(time), 0, 0
        due_count += cover_counts[index]
        allowance = 8 + int(messages_per_day * (time - day)) - envelope_count
        if allowance > 0:
            counts[index], due_count = max(counts[index], min(due_count, allowance, 8)), 0
        envelope_count += counts[index]
    return np.repeat(polls, counts)


def pad_to_multiple(multiple: int, _population: Population, times: Floats) -> Floats:
    polls, counts = np.unique(times, return_counts=True)
    return np.repeat(polls, -(-counts // multiple) * multiple)


def simulate_guard(guard: str, messages_per_day: int, policy: Policy, seed: int) -> Callable[[int], Spectra]:
    """Returns a function from a day to its spectra, indexed by frequency, client and feature."""
    rng = np.random.default_rng(seed)
    gaps = rng.exponential(POLL_INTERVAL_S, (2 * CLIENT_COUNT, int(1.3 * DAY_COUNT * DAY_S / POLL_INTERVAL_S)))
    poll_times = (gaps.cumsum(axis=1) + np.arange(2 * CLIENT_COUNT)[:, None] * CLIENT_SPAN_S).ravel()
    population = Population(rng, None if guard == "push" else poll_times, guard == "send")
    real_times = population.draw_conversations(PARTNER_MESSAGES_PER_DAY / 4, CLIENTS ^ 1)
    real_times = add_conversations(messages_per_day - PARTNER_MESSAGES_PER_DAY, population, real_times)
    times, counts = np.unique(policy(population, real_times), return_counts=True)
    features = [times]
    if guard == "poll":
        features += [times[counts > 1], times[counts > 2], poll_times[: len(poll_times) // 2]]
    bin_s = 30 if guard == "push" else 300
    bin_count = DAY_S // bin_s
    indexes = [np.divmod((feature // bin_s).astype(np.int64), CLIENT_SPAN_S // bin_s) for feature in features]

    def compute_spectra(day: int) -> Spectra:
        histogram = np.zeros((bin_count, CLIENT_COUNT, len(features)), np.float32)
        for feature_index, (clients, bins) in enumerate(indexes):
            is_in_day = bins // bin_count == day
            np.add.at(histogram[:, :, feature_index], (bins[is_in_day] % bin_count, clients[is_in_day]), 1)
        if guard != "poll":
            # A long burst of one client is little more evidence than a short one.
            np.sqrt(histogram, out=histogram)
        return np.fft.rfft(histogram - histogram.mean(axis=(0, 1)), axis=0).astype(np.complex64)

    return compute_spectra


def train_filter(compute_spectra: Callable[[int], Spectra]) -> Spectra:
    """Returns S^-1 C S^-1 per frequency, the likelihood ratio's weights for weakly correlated Gaussian signals.

    S is the covariance of one client's features, and C their covariance with its partner's.
    """
    daily_sums = []
    for spectra in map(compute_spectra, range(DAY_COUNT)):
        adjoint = spectra.conj().transpose(0, 2, 1)
        daily_sums.append([adjoint @ spectra, adjoint @ spectra[:, CLIENTS ^ 1]])
    sums = np.sum(daily_sums, axis=0)
    edges = np.unique(np.geomspace(1, sums.shape[1], BAND_COUNT, endpoint=False).astype(int))
    for band in np.split(sums, edges, axis=1):
        band[:] = band.mean(axis=1, keepdims=True)
    inverse = np.linalg.pinv(sums[0], rcond=1e-4)
    return np.asarray(inverse @ sums[1] @ inverse, np.complex64)


def measure_success(guard: str, messages_per_day: int, policy: Policy) -> list[float]:
    """Returns the percentage of clients whose best-scoring candidate is their partner, per reported day count."""
    weights = train_filter(simulate_guard(guard, messages_per_day, policy, seed=0))
    compute_spectra = simulate_guard(guard, messages_per_day, policy, seed=1)
    scores, percentages = np.zeros((CLIENT_COUNT, CLIENT_COUNT)), []
    for day in range(DAY_COUNT):
        spectra = compute_spectra(day)
        scores += np.tensordot(spectra @ weights, spectra.conj(), axes=([0, 2], [0, 2])).real
        np.fill_diagonal(scores, 0)
        if day + 1 in REPORTED_DAY_COUNTS:
            guesses = (scores / (scores.std(axis=0) + 1e-30)).argmax(axis=1)
            percentages.append(round(100 * float(np.mean(guesses == CLIENTS ^ 1)), 1))
    return percentages


def main() -> None:
    no_cover = partial(pad_to_multiple, 1)
    bursts = [(0.375, 15.0)]
    replies = [(0.225, 1_500.0)]
    experiments: list[tuple[str, str, Policy]] = [
        ("poll", "none", no_cover),
        ("poll", "counts padded to a multiple of 4", partial(pad_to_multiple, 4)),
        ("poll", "40 added, independent", partial(add_cover, 40, [])),
        ("poll", "40 added, exact conversations", partial(add_conversations, 40)),
        ("poll", "padded to 40, independent", partial(pad_to_cover, 40, [])),
        ("poll", "padded to 40, bursts", partial(pad_to_cover, 40, bursts)),
        ("poll", "padded to 40, bursts and replies", partial(pad_to_cover, 40, bursts + replies)),
        ("poll", "padded to 20, bursts", partial(pad_to_cover, 20, bursts)),
        ("poll", "padded to 60, bursts", partial(pad_to_cover, 60, bursts)),
        ("poll", "padded to 40, bursts, budget", partial(pad_within_budget, 40, bursts)),
        ("send", "none", no_cover),
        ("send", "40 added, exact conversations", partial(add_conversations, 40)),
        ("push", "none", no_cover),
        ("push", "40 added, independent", partial(add_cover, 40, [])),
        ("push", "40 added, bursts", partial(add_cover, 40, bursts)),
        ("push", "40 added, bursts and replies", partial(add_cover, 40, bursts + replies)),
        ("push", "40 added, bursts, budget", partial(pad_within_budget, 40, bursts)),
        ("push", "40 added, exact conversations", partial(add_conversations, 40)),
    ]
    for guard, name, policy in experiments:
        print(guard, name, *(measure_success(guard, count, policy) for count in (4, 62)), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
