"""A model of lanes across the stages of one query. README.md lists the abstractions; check_later_stages.py injects the
faults.

The plan is scan -> {left, right} -> join -> output. `left` and `right` are the partitions of one stage, and `join` also
reads the table of notices. Time is in ticks. In each tick a replica reads the previous tick's state of its linked
producers, which stands for both pushes and fetches. Every lookback is unbounded, so a row and an operator's state are
the whole history of what their lane has read.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from enum import Enum, auto

PRODUCERS = {"scan": (), "left": ("scan",), "right": ("scan",), "join": ("left", "right"), "output": ("join",)}
NOTICES = "notices"
SITES = frozenset({"site_a", "site_b", NOTICES})
DEADLINE_TICKS = 2
STAGE_SLACK_TICKS = 1
HORIZON_TICKS = 10
LANE_STEPS_PER_TICK = 6
CHECKPOINT_PERIOD_TICKS = 5

History = tuple[frozenset[str], ...]  # The sites that were read in each tick.
NO_SITES: frozenset[str] = frozenset()


class Bug(Enum):
    """The first seven are the rules as they were first designed."""

    OMISSION_KEEPS_STATE = auto()
    REQUEST_ONLY_WITHOUT_STATE = auto()
    OMISSION_IGNORES_HEAD = auto()
    CHECKPOINT_PASSES_FORK = auto()
    DISCARD_WHEN_HEAD_IS_STABLE = auto()
    SCAN_OUTPUT_BYPASSES_STAGES = auto()
    ROLE_ONLY_WITHOUT_HEAD = auto()
    FOLLOW_OWN_CHAIN = auto()
    DEDUPLICATE_BY_SPAN = auto()
    SKIP_LANES_WHILE_STABLE = auto()
    DELETE_ANCESTOR_OUTPUT = auto()
    LANE_ID_WITHOUT_INCARNATION = auto()
    NO_REPLAY_JOB = auto()


class ViolationError(Exception):
    """The arguments are the name of the violated property and a description."""


@dataclass(frozen=True)
class Lane:
    """Continues `parent` at `start`. Without a parent, it continues the stable lane, or empty state if `starts_empty`.
    """

    lane_id: tuple[str, int, int]
    parent: Lane | None = field(compare=False)
    start: int = field(compare=False)
    starts_empty: bool = field(compare=False)
    omitted_fragments: frozenset[str] = field(compare=False)
    root_creation_time: int = field(compare=False)

    def list_ancestry(self) -> list[Lane]:
        """Return this lane, its parent, and so on."""
        return [self, *(self.parent.list_ancestry() if self.parent else [])]

    def find_owner(self, tick: int) -> Lane:
        """Return the lane of the ancestry that has the step of `tick`."""
        return self.parent.find_owner(tick) if self.parent and tick < self.start else self


@dataclass(frozen=True)
class Route:
    """A head, and the fragments through which its status does not arrive."""

    head: str
    omitted_fragments: frozenset[str]


@dataclass(frozen=True)
class HeadStatus:
    """Every stage forwards it. `frontier` is that of the head's foremost lane."""

    send_time: int
    stable_frontier: int
    frontier: int
    present_sites: frozenset[str]
    lanes: tuple[Lane, ...]


@dataclass(frozen=True)
class LaneRequest:
    """Asks for a new lane from empty state. It is repeated until the requester has a current lane."""

    route: Route
    min_creation_time: int

    def is_satisfied_by(self, lane: Lane) -> bool:
        return (
            lane.starts_empty
            and lane.omitted_fragments == self.route.omitted_fragments
            and lane.root_creation_time >= self.min_creation_time
        )


@dataclass(frozen=True)
class State:
    history: History
    read_fragments: frozenset[str] = frozenset()


class Replica:
    """One replica of a fragment. Only its two checkpoints and `incarnation` survive a restart."""

    def __init__(
        self, fragment: str, chain: str, replay_rate: int, is_linked: Callable[[str, str], bool], bug: Bug | None
    ) -> None:
        self.name = f"{fragment}_{chain}"
        self.fragment = fragment
        self.chain = chain
        self.replay_rate = replay_rate
        self.is_linked = is_linked
        self.bug = bug
        self.newest_checkpoint = 0
        self.fork_checkpoint = 0
        self.incarnation = 0
        self.restart_process()

    def restart_process(self) -> None:
        self.incarnation += self.bug != Bug.LANE_ID_WITHOUT_INCARNATION
        self.stable_frontier = self.newest_checkpoint
        self.lane_count = 0
        self.own_lanes: list[Lane] = []
        self.states: dict[Lane, State] = {}
        self.outputs: dict[Lane, dict[int, History]] = {}
        self.statuses: dict[Route, HeadStatus] = {}
        self.own_requests: dict[Route, LaneRequest] = {}
        self.demands: list[Lane | LaneRequest] = []  # A lane in this list is one that a replica still uses.
        self.emitted_steps: list[tuple[int, frozenset[str], frozenset[str]]] = []

    def run_tick(self, now: int, peers: list[Replica]) -> None:
        """`peers` are the live replicas that are linked to this one. The sources have sent the ticks before `now`."""
        producers = [peer for peer in peers if peer.fragment in PRODUCERS[self.fragment]]
        if self.bug == Bug.FOLLOW_OWN_CHAIN:
            producers = [peer for peer in producers if peer.chain == self.chain]
        self.emitted_steps = []
        self.statuses = self.collect_statuses(producers)
        self.demands = list(
            dict.fromkeys(
                demand for peer in peers if self.fragment in PRODUCERS[peer.fragment] for demand in peer.demands
            )
        )
        self.advance_stable_lane(now, producers)
        self.follow_lanes(producers)
        self.add_own_demands()
        self.run_head_role(now)
        self.release_lanes()
        if now % CHECKPOINT_PERIOD_TICKS == 0:
            self.advance_checkpoints()

    def collect_statuses(self, producers: list[Replica]) -> dict[Route, HeadStatus]:
        """A producer counts as unreachable for each head whose status it does not forward."""
        entries = [(peer.fragment, route, status) for peer in producers for route, status in peer.statuses.items()]
        statuses = {}
        for _, route, status in sorted(entries, key=lambda entry: entry[2].send_time):
            carriers = {
                fragment
                for fragment, other, _ in entries
                if other.head == route.head or self.bug == Bug.OMISSION_IGNORES_HEAD
            }
            statuses[Route(route.head, route.omitted_fragments.union(PRODUCERS[self.fragment]) - carriers)] = status
        return statuses

    def list_linked_sites(self) -> frozenset[str]:
        return frozenset(site for site in SITES if self.is_linked(self.name, site))

    def advance_stable_lane(self, now: int, producers: list[Replica]) -> None:
        limit = min(now, self.stable_frontier + self.replay_rate)
        for fragment in PRODUCERS[self.fragment]:
            limit = min(
                limit, max((peer.stable_frontier for peer in producers if peer.fragment == fragment), default=0)
            )
        if self.fragment == "scan" and self.list_linked_sites() != SITES:
            return
        needs_replay_job = self.fragment == "join" and self.stable_frontier < now - HORIZON_TICKS
        if needs_replay_job and (self.bug == Bug.NO_REPLAY_JOB or NOTICES not in self.list_linked_sites()):
            return
        self.emitted_steps += [(tick, SITES, frozenset()) for tick in range(self.stable_frontier, limit)]
        self.stable_frontier = max(self.stable_frontier, limit)

    def follow_lanes(self, producers: list[Replica]) -> None:
        """Run every lane of every head, even one that the stable lane has passed: a consumer may lack another
        producer's stable output.
        """
        lanes = [
            lane
            for status in self.statuses.values()
            if self.bug != Bug.SKIP_LANES_WHILE_STABLE or self.stable_frontier < status.frontier
            for lane in status.lanes
        ]
        for lane in lanes:
            if lane not in self.states and (state := self.find_initial_state(lane)):
                self.states[lane] = state
        for lane in lanes:
            step_count = 0
            while step_count < LANE_STEPS_PER_TICK and lane in self.states and self.try_step(lane, producers):
                step_count += bool(self.states[lane].history[-1])  # A skipped span costs nothing.

    def find_initial_state(self, lane: Lane) -> State | None:
        """Return the state of an ancestor that has not passed the fork, or else that at which the ancestry begins."""
        for child in lane.list_ancestry():
            if child.parent in self.states and len(self.states[child.parent].history) <= child.start:
                return self.states[child.parent]
        root = lane.list_ancestry()[-1]
        if root.starts_empty or self.fork_checkpoint <= root.start <= self.stable_frontier:
            return self.create_root_state(root)
        return None

    def try_step(self, lane: Lane, producers: list[Replica]) -> bool:
        state = self.states[lane]
        tick = len(state.history)
        if (
            self.bug == Bug.SCAN_OUTPUT_BYPASSES_STAGES
            and self.fragment == "join"
            and not self.is_linked(self.name, lane.lane_id[0])
        ):
            return False
        fragments = frozenset(PRODUCERS[self.fragment]) - lane.omitted_fragments
        inputs = {
            peer.fragment: history
            for peer in producers
            if peer.fragment in fragments
            for history in peer.find_output(lane, tick)
        }
        if set(inputs) != fragments:
            return False
        history = next(iter(inputs.values()))
        if history[:-1] != state.history or any(other != history for other in inputs.values()):
            raise ViolationError("truth", f"{self.name} combines different histories in tick {tick}")
        self.record_step(lane, State(history, state.read_fragments | fragments))
        return True

    def find_output(self, lane: Lane, tick: int) -> Iterator[History]:
        for owner in list(self.outputs) if self.bug == Bug.DEDUPLICATE_BY_SPAN else [lane.find_owner(tick)]:
            if tick in self.outputs.get(owner, {}):
                yield self.outputs[owner][tick]

    def record_step(self, lane: Lane, state: State) -> None:
        tick = len(state.history) - 1
        if state.read_fragments & lane.omitted_fragments:
            # For every subset of the input, that producer's open windows would have had further rows.
            raise ViolationError(
                "truth", f"{self.name} has read a prefix of an omitted fragment's output in tick {tick}"
            )
        self.states[lane] = state
        self.outputs.setdefault(lane.find_owner(tick), {})[tick] = state.history
        self.emitted_steps.append((tick, state.history[-1], lane.omitted_fragments))

    def add_own_demands(self) -> None:
        """For each route that the stable lane is behind, keep the current lane with the longest history, or else
        request one.
        """
        previous_requests, self.own_requests = self.own_requests, {}
        for route, status in self.statuses.items():
            if self.stable_frontier >= status.frontier:
                continue
            lanes = [
                lane
                for lane in status.lanes
                if lane in self.states and lane.omitted_fragments == route.omitted_fragments
            ]
            due_frontier = status.frontier - STAGE_SLACK_TICKS
            current_lanes = [lane for lane in lanes if len(self.states[lane].history) >= due_frontier]
            if current_lanes:
                self.demands.append(min(current_lanes, key=lambda lane: (lane.starts_empty, lane.root_creation_time)))
            elif self.stable_frontier < due_frontier and (
                self.bug != Bug.REQUEST_ONLY_WITHOUT_STATE or route.omitted_fragments or (status.lanes and not lanes)
            ):
                self.own_requests[route] = previous_requests.get(route, LaneRequest(route, status.frontier))
                self.demands.append(self.own_requests[route])

    def has_head_role(self, sites: frozenset[str]) -> bool:
        """A later fragment has it while it reaches input that no earlier head has."""
        if self.fragment != "join":
            return self.fragment == "scan"
        if self.bug == Bug.ROLE_ONLY_WITHOUT_HEAD:
            return bool(sites) and not self.statuses
        return bool(sites.difference(*(status.present_sites for status in self.statuses.values())))

    def run_head_role(self, now: int) -> None:
        sites = self.list_linked_sites() & (SITES if self.fragment == "scan" else {NOTICES})
        if not self.has_head_role(sites):
            self.own_lanes = []
            return
        route = Route(self.name, frozenset(PRODUCERS[self.fragment]))
        self.update_own_lanes(now, route)
        for index, lane in enumerate(self.own_lanes):
            state = self.states[lane]
            if len(state.history) > lane.start and not state.history[-1] <= sites:
                self.own_lanes[index] = replace(
                    lane, lane_id=self.allocate_lane_id(), parent=lane, start=len(state.history)
                )
            for tick in range(len(state.history), now):
                state = replace(state, history=(*state.history, sites if tick >= now - HORIZON_TICKS else NO_SITES))
                self.record_step(self.own_lanes[index], state)
        frontier = now if self.own_lanes else self.stable_frontier
        self.statuses[route] = HeadStatus(now, self.stable_frontier, frontier, sites, tuple(self.own_lanes))

    def update_own_lanes(self, now: int, route: Route) -> None:
        """A lane ends when neither the head's own stable lane is late, nor a later stage uses or requests it."""
        is_late = self.stable_frontier < now - (0 if self.own_lanes else DEADLINE_TICKS)
        is_first_stage = not PRODUCERS[self.fragment]
        requests = [
            demand for demand in self.demands if isinstance(demand, LaneRequest) and demand.route.head == self.name
        ]
        main_lane = next(
            (
                lane
                for lane in self.own_lanes
                if lane.omitted_fragments == route.omitted_fragments and lane.starts_empty != is_first_stage
            ),
            None,
        )
        self.own_lanes = [
            lane
            for lane in self.own_lanes
            if (is_late and lane == main_lane)
            or self.is_used(lane)
            or any(request.is_satisfied_by(lane) for request in requests)
        ]
        if is_late and not main_lane:
            self.add_root_lane(now, route, starts_empty=not is_first_stage)
        for request in requests:
            if not any(map(request.is_satisfied_by, self.own_lanes)):
                self.add_root_lane(now, request.route, starts_empty=True)

    def is_used(self, lane: Lane) -> bool:
        if self.bug == Bug.DISCARD_WHEN_HEAD_IS_STABLE and not lane.starts_empty:
            return False
        return any(ancestor in self.demands for ancestor in lane.list_ancestry())

    def add_root_lane(self, now: int, route: Route, *, starts_empty: bool) -> None:
        start = max(0, now - HORIZON_TICKS) if starts_empty else self.stable_frontier
        if self.bug == Bug.OMISSION_KEEPS_STATE and route.omitted_fragments:
            start = self.stable_frontier
        lane = Lane(self.allocate_lane_id(), None, start, starts_empty, route.omitted_fragments, now)
        self.own_lanes.append(lane)
        self.states[lane] = self.create_root_state(lane)

    def create_root_state(self, root: Lane) -> State:
        if root.starts_empty and not (self.bug == Bug.OMISSION_KEEPS_STATE and root.omitted_fragments):
            return State((NO_SITES,) * root.start)
        return State((SITES,) * root.start, frozenset(PRODUCERS[self.fragment] if root.start else ()))

    def allocate_lane_id(self) -> tuple[str, int, int]:
        self.lane_count += 1
        return self.name, self.incarnation, self.lane_count

    def release_lanes(self) -> None:
        """The output of a discarded lane stays while it has a descendant, for a consumer that must rebuild that."""
        lanes = {lane for status in self.statuses.values() for lane in status.lanes}
        self.states = {lane: state for lane, state in self.states.items() if lane in lanes}
        if self.bug != Bug.DELETE_ANCESTOR_OUTPUT:
            lanes = {ancestor for lane in lanes for ancestor in lane.list_ancestry()}
        self.outputs = {lane: steps for lane, steps in self.outputs.items() if lane in lanes}

    def advance_checkpoints(self) -> None:
        """`fork_checkpoint` stays at or before every time at which a reachable head has forked its stable lane, or
        still can.
        """
        self.newest_checkpoint = self.stable_frontier
        limits = [status.stable_frontier for status in self.statuses.values()]
        if self.bug != Bug.CHECKPOINT_PASSES_FORK:
            limits += [
                lane.list_ancestry()[-1].start
                for status in self.statuses.values()
                for lane in status.lanes
                if not lane.starts_empty
            ]
        if limits:
            self.fork_checkpoint = max(self.fork_checkpoint, min(self.stable_frontier, *limits))
