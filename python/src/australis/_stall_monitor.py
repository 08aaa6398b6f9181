"""Finds a node that has output while the subscribed node is stalled, or has only a fallback head."""

import random
import time
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

from australis._schema import JsonObject
from australis._time import BEGINNING, END, convert_to_nanoseconds
from australis._transport import Transport

# Every node is stalled while the sources are silent, so one search must not ask the whole cluster.
_PROBED_NODE_COUNT = 3
_FALLBACK_SEARCH_PERIOD_SECONDS = 1


class StallMonitor:
    """Follows the events of one connection. Each `stalled` status or fallback output starts a search."""

    def __init__(self, transport: Transport, node_index: int, status_path: str, start: int) -> None:
        self._transport = transport
        self._node_index = node_index
        self._status_path = status_path
        self._received_end = start
        self._search: Future[int | None] | None = None
        self._is_fallback = False
        self._next_fallback_search_time = 0.0

    def find_successor(self, event: JsonObject) -> int | None:
        """Return the node to which the subscription should move after `event`, if any."""
        if event["type"] == "status":
            self._is_fallback = event.get("fallback", False)
        elif "to" in event:
            self._received_end = max(self._received_end, convert_to_nanoseconds(event["to"], END))
        if event.get("state") != "stalled" and not self._is_fallback:
            self._search = None
            return None
        if self._search is not None:
            if not self._search.done():
                return None
            if (successor_index := self._search.result()) is not None:
                return successor_index
        if self._is_fallback:
            if time.monotonic() < self._next_fallback_search_time:
                return None
            self._next_fallback_search_time = time.monotonic() + _FALLBACK_SEARCH_PERIOD_SECONDS
        others = self._transport.list_other_nodes(self._node_index)
        candidates = random.sample(others, min(len(others), _PROBED_NODE_COUNT))
        executor = ThreadPoolExecutor(1)
        is_successor = _has_whole_chain if self._is_fallback else partial(self._has_later_output, event)
        self._search = executor.submit(self._transport.find_node, candidates, self._status_path, is_successor)
        executor.shutdown(wait=False)
        return None

    def _has_later_output(self, stall: JsonObject, response: JsonObject) -> bool:
        [status] = response["queries"]
        live_frontier = END if status["ended"] else convert_to_nanoseconds(status["live_frontier"], BEGINNING)
        has_same_stall = status["state"] == "stalled" and not lacks_replica(stall)
        return reaches_record(status) and not has_same_stall and live_frontier > self._received_end


def _has_whole_chain(response: JsonObject) -> bool:
    [status] = response["queries"]
    lacks_fragment = any("fragment" in item and item["cause"] == "absent" for item in status["missing"])
    return reaches_record(status) and status["state"] != "stalled" and not lacks_fragment


def lacks_replica(status: JsonObject) -> bool:
    return status["state"] == "stalled" and any("fragment" in item for item in status["missing"])


def reaches_record(status: JsonObject) -> bool:
    """Return whether a replica of the last stage has answered. Otherwise the frontiers are the query's start."""
    return any(fragment["stage"] == len(status["stages"]) - 1 for fragment in status["fragments"])
