"""Finds a node that has output while the subscribed node is stalled."""

import random
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

from australis._schema import JsonObject
from australis._time import BEGINNING, END, convert_to_nanoseconds
from australis._transport import Transport

# Every node is stalled while the sources are silent, so one search must not ask the whole cluster.
_PROBED_NODE_COUNT = 3


class StallMonitor:
    """Follows the events of one connection. Each `stalled` status starts a search in the background."""

    def __init__(self, transport: Transport, node_index: int, status_path: str, start: int) -> None:
        self._transport = transport
        self._node_index = node_index
        self._status_path = status_path
        self._received_end = start
        self._search: Future[int | None] | None = None

    def find_successor(self, event: JsonObject) -> int | None:
        """Return the node to which the subscription should move after `event`, if any."""
        if event.get("state") != "stalled":
            if "to" in event:
                self._received_end = max(self._received_end, convert_to_nanoseconds(event["to"], END))
            self._search = None
            return None
        if self._search is not None:
            if not self._search.done():
                return None
            if (successor_index := self._search.result()) is not None:
                return successor_index
        others = self._transport.list_other_nodes(self._node_index)
        candidates = random.sample(others, min(len(others), _PROBED_NODE_COUNT))
        executor = ThreadPoolExecutor(1)
        self._search = executor.submit(
            self._transport.find_node, candidates, self._status_path, partial(self._has_later_output, event)
        )
        executor.shutdown(wait=False)
        return None

    def _has_later_output(self, stall: JsonObject, response: JsonObject) -> bool:
        [status] = response["queries"]
        live_frontier = END if status["ended"] else convert_to_nanoseconds(status["live_frontier"], BEGINNING)
        has_same_stall = status["state"] == "stalled" and not lacks_replica(stall)
        return reaches_record(status) and not has_same_stall and live_frontier > self._received_end


def lacks_replica(status: JsonObject) -> bool:
    return status["state"] == "stalled" and any("fragment" in item for item in status["missing"])


def reaches_record(status: JsonObject) -> bool:
    """Return whether a replica of the last stage has answered. Otherwise the frontiers are the query's start."""
    return any(fragment["stage"] == len(status["stages"]) - 1 for fragment in status["fragments"])
