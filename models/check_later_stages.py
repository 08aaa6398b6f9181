"""Runs later_stages.py under random faults, and requires a counterexample for each planted bug.

Usage: python3 check_later_stages.py SEED_COUNT
"""

import itertools
import random
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum, auto

from later_stages import NOTICES, PRODUCERS, SITES, Bug, Replica, ViolationError

SUBSCRIBER = "subscriber"
CHAINS = ("a", "b")
REPLICA_NAMES = [f"{fragment}_{chain}" for fragment in PRODUCERS for chain in CHAINS]
PROCESS_NAMES = [*sorted(SITES), *REPLICA_NAMES, SUBSCRIBER]
FIRST_FAULT_TICK = 10
HEALING_TICK = 100
END_TICK = 240
MAX_DELAY_TICKS = 13
MAX_REBUILD_TICKS = 30
MAX_LANES_PER_HEAD = 8
MAX_SEED_COUNT_PER_BUG = 3000

# The search for a rare counterexample begins at the seed that last had one.
FIRST_SEEDS = {
    Bug.REQUEST_ONLY_WITHOUT_STATE: 202,
    Bug.OMISSION_IGNORES_HEAD: 144,
    Bug.CHECKPOINT_PASSES_FORK: 85,
    Bug.SCAN_OUTPUT_BYPASSES_STAGES: 77,
    Bug.ROLE_ONLY_WITHOUT_HEAD: 144,
    Bug.DELETE_ANCESTOR_OUTPUT: 85,
}


class Profile(Enum):
    """The faults of a seed."""

    SITE_OUTAGES = auto()
    SITE_OUTAGES_AND_RESTARTS = auto()  # Only later stages restart, and they are down for less than a tick.
    ALL_FAULTS = auto()


@dataclass(frozen=True)
class Fault:
    """The dead replicas restart at `end`, or resume as after a pause."""

    start: int
    end: int
    cut_links: frozenset[frozenset[str]] = frozenset()
    dead_replicas: frozenset[str] = frozenset()
    restarts: bool = True


def list_cut_links(side: list[str]) -> frozenset[frozenset[str]]:
    return frozenset(frozenset((inner, outer)) for inner in side for outer in PROCESS_NAMES if outer not in side)


def draw_fault(generator: random.Random, profile: Profile) -> Fault:
    start = generator.randrange(FIRST_FAULT_TICK, HEALING_TICK)
    end = min(HEALING_TICK, start + generator.choice((1, 4, 20, 40, 80)))
    kinds = {
        Profile.SITE_OUTAGES: ["outage"],
        Profile.SITE_OUTAGES_AND_RESTARTS: ["outage", "stage restart"],
        Profile.ALL_FAULTS: ["outage", "restart", "death", "split", "partial split"],
    }
    match generator.choice(kinds[profile]):
        case "outage":
            return Fault(start, end, list_cut_links([generator.choice(sorted(SITES))]))
        case "stage restart":
            fragment = generator.choice(list(PRODUCERS)[1:])
            return Fault(start, start, dead_replicas=frozenset(f"{fragment}_{chain}" for chain in CHAINS))
        case "restart":
            return Fault(start, start, dead_replicas=frozenset(generator.sample(REPLICA_NAMES, 2)))
        case "death":
            names = frozenset(generator.sample(REPLICA_NAMES, generator.randint(1, 4)))
            return Fault(start, end, dead_replicas=names, restarts=generator.random() < 0.7)
        case "split":
            return Fault(start, end, list_cut_links(generator.sample(PROCESS_NAMES, generator.randint(1, 6))))
        case _:
            return Fault(
                start,
                end,
                frozenset(
                    frozenset(pair) for pair in itertools.combinations(PROCESS_NAMES, 2) if generator.random() < 0.35
                ),
            )


class Run:
    """One seed. It checks freshness and history in every tick, and convergence at the end. The replicas check truth."""

    def __init__(self, seed: int, bug: Bug | None) -> None:
        generator = random.Random(seed)
        self.profile = generator.choices(list(Profile), weights=(1, 1, 4))[0]
        self.faults = [draw_fault(generator, self.profile) for _ in range(generator.randint(1, 5))]
        self.cut_links: set[frozenset[str]] = set()
        self.dead_replicas: set[str] = set()
        self.replicas = [
            Replica(fragment, chain, generator.randint(2, 4), self.is_linked, bug)
            for fragment in PRODUCERS
            for chain in CHAINS
        ]
        self.versions_by_tick: defaultdict[int, set[tuple[frozenset[str], frozenset[str]]]] = defaultdict(set)
        self.last_fault_ticks: dict[str | frozenset[str], int] = {}  # By replica or link.

    def is_linked(self, first: str, second: str) -> bool:
        return frozenset((first, second)) not in self.cut_links and self.dead_replicas.isdisjoint((first, second))

    def was_linked_since(self, first: str, second: str, tick: int) -> bool:
        return all(self.last_fault_ticks.get(key, -1) < tick for key in (first, second, frozenset((first, second))))

    def run_ticks(self) -> None:
        for now in range(1, END_TICK):
            self.apply_faults(now)
            for replica in reversed(self.replicas):
                if replica.name not in self.dead_replicas:
                    self.run_replica(replica, now)
            if now >= MAX_DELAY_TICKS:
                self.check_freshness(now - MAX_DELAY_TICKS)
            if now > HEALING_TICK + MAX_DELAY_TICKS and self.has_converged(now):
                return
        raise ViolationError("convergence", f"a stable lane is behind or a tentative lane remains in tick {END_TICK}")

    def apply_faults(self, now: int) -> None:
        active_faults = [fault for fault in self.faults if fault.start <= now < fault.end]
        self.cut_links = {link for fault in active_faults for link in fault.cut_links}
        self.dead_replicas = {name for fault in active_faults for name in fault.dead_replicas}
        self.last_fault_ticks.update((key, now) for key in self.cut_links | self.dead_replicas)

    def run_replica(self, replica: Replica, now: int) -> None:
        """The consumers have run first, so they have read the last state of a returning replica, like a delayed
        message.
        """
        if any(fault.end == now and fault.restarts and replica.name in fault.dead_replicas for fault in self.faults):
            replica.restart_process()
            self.last_fault_ticks[replica.name] = now
        replica.run_tick(now, [peer for peer in self.replicas if self.is_linked(replica.name, peer.name)])
        if len(replica.own_lanes) > MAX_LANES_PER_HEAD:
            raise ViolationError("convergence", f"{replica.name} has {len(replica.own_lanes)} lanes in tick {now}")
        if replica.fragment == "output" and self.is_linked(replica.name, SUBSCRIBER):
            for tick, sites, omitted_fragments in replica.emitted_steps:
                self.versions_by_tick[tick].add((sites, omitted_fragments))
        self.check_history(replica, now)

    def check_history(self, replica: Replica, now: int) -> None:
        """An outage of sites costs no stage its state, and a stage that restarts rebuilds its lanes."""
        if (
            self.profile == Profile.SITE_OUTAGES
            and replica.fragment == "scan"
            and any(lane.starts_empty for lane in replica.own_lanes)
        ):
            raise ViolationError("history", f"{replica.name} has a lane from empty state in tick {now}")
        if self.profile == Profile.SITE_OUTAGES_AND_RESTARTS and all(
            self.last_fault_ticks.get(name, 0) < now - MAX_REBUILD_TICKS for name in REPLICA_NAMES
        ):
            for status in replica.statuses.values():
                for lane in status.lanes:
                    cursor = len(replica.states[lane].history) if lane in replica.states else 0
                    if (
                        not lane.starts_empty
                        and lane.root_creation_time < now - MAX_REBUILD_TICKS
                        and cursor < status.frontier
                    ):
                        raise ViolationError("history", f"{replica.name} has not rebuilt a lane by tick {now}")

    def check_freshness(self, tick: int) -> None:
        for sites, omitted_fragments in self.list_required_versions(tick):
            if sites and not any(
                sites <= read and omitted <= omitted_fragments for read, omitted in self.versions_by_tick[tick]
            ):
                raise ViolationError(
                    "freshness",
                    f"tick {tick} has no version with {sorted(sites)} that omits only {sorted(omitted_fragments)}",
                )

    def list_required_versions(self, tick: int) -> Iterator[tuple[frozenset[str], frozenset[str]]]:
        """Yield the sites and the omitted fragments of each path to the subscriber that has worked since `tick`."""

        def has_path(first: str, fragment: str, last: str) -> bool:
            return any(
                self.was_linked_since(first, f"{fragment}_{chain}", tick)
                and self.was_linked_since(f"{fragment}_{chain}", last, tick)
                for chain in CHAINS
            )

        for join in (f"join_{chain}" for chain in CHAINS if has_path(f"join_{chain}", "output", SUBSCRIBER)):
            if self.was_linked_since(join, NOTICES, tick):
                yield frozenset({NOTICES}), frozenset(PRODUCERS["join"])
            for head in (f"scan_{chain}" for chain in CHAINS):
                omitted_fragments = frozenset(
                    fragment for fragment in PRODUCERS["join"] if not has_path(head, fragment, join)
                )
                if len(omitted_fragments) < len(PRODUCERS["join"]):
                    yield (
                        frozenset(site for site in SITES if self.was_linked_since(head, site, tick)),
                        omitted_fragments,
                    )

    def has_converged(self, now: int) -> bool:
        return all(replica.stable_frontier > now - len(PRODUCERS) and not replica.outputs for replica in self.replicas)


def find_counterexample(bug: Bug | None, seeds: range) -> str | None:
    for seed in seeds:
        try:
            Run(seed, bug).run_ticks()
        except ViolationError as violation:
            return f"seed {seed} violates {violation.args[0]}: {violation.args[1]}"
    return None


def main() -> int:
    seed_count = int(sys.argv[1])
    if violation := find_counterexample(None, range(seed_count)):
        print(f"FAILED   later_stages bug=none: {violation}")
        return 1
    print(f"holds    later_stages bug=none: {seed_count} seeds")
    exit_status = 0
    for bug in Bug:
        violation = find_counterexample(bug, range(FIRST_SEEDS.get(bug, 0), MAX_SEED_COUNT_PER_BUG))
        print(f"{'rejected' if violation else 'FAILED  '} later_stages bug={bug.name}: {violation}")
        exit_status |= violation is None
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
