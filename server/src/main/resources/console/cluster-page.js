// The page of all regions, nodes and queries.
/** @import { Blocker, ClusterNode, Page, Query } from "./types" */
import { createElement, createSection, createTable } from "./elements.js";
import { createStateLabel, describeBlocker, formatLag, listBlockers } from "./progress.js";
import { classifyNodes, createRegionMap } from "./region-map.js";
import { createTimeline, recordState } from "./timeline.js";

const STATES_BY_SEVERITY = ["stalled", "tentative", "correcting", "stable"];

/** @returns {Page} */
export function createClusterPage() {
  const map = createElement("div");
  const nodeTable = createElement("div");
  const queryTable = createElement("div");
  const filter = createElement("input", { type: "search", placeholder: "Filter by name or state" });
  /** @type {Query[]} */
  let queries = [];
  const showQueries = () =>
    queryTable.replaceChildren(
      createQueryTable(queries.filter((query) => `${query.name} ${query.state}`.includes(filter.value.toLowerCase()))),
    );
  filter.oninput = showQueries;
  return {
    sections: [
      createSection("Regions and links", "half", map),
      createSection("Nodes", "half", nodeTable),
      createSection("Queries", "wide", filter, queryTable),
    ],
    statusPath: "v1/status",
    showStatus(status) {
      const nodesByRegion = Map.groupBy(status.nodes, (node) => node.region);
      const streamsByRegion = Map.groupBy(status.streams, (stream) => stream.region);
      map.replaceChildren(createRegionMap(nodesByRegion, status.links));
      nodeTable.replaceChildren(
        createTable(
          ["Region", "Reachable", "Nodes", "Streams"],
          [...nodesByRegion].map(([region, nodes]) => [
            region,
            `${nodes.filter((node) => node.reachable).length} of ${nodes.length}`,
            createElement("span", {}, ...nodes.map(createNodeMarker)),
            [...Map.groupBy(streamsByRegion.get(region) ?? [], (stream) => stream.state)]
              .map(([state, streams]) => `${streams.length} ${state}`)
              .join(", "),
          ]),
        ),
      );
      queries = status.queries.toSorted(
        (first, second) => STATES_BY_SEVERITY.indexOf(first.state) - STATES_BY_SEVERITY.indexOf(second.state),
      );
      for (const query of queries) {
        recordState(query.name, query.state);
      }
      showQueries();
    },
  };
}

/** @param {ClusterNode} node */
function createNodeMarker(node) {
  const details = node.reachable
    ? [
        `${Math.round(node.heap_used_bytes / 2 ** 20)} MiB of heap`,
        !node.ready && "starting",
        node.disk_problem ? `disk ${node.disk_problem}` : node.disk_low && "disk low",
        node.overloaded && "overloaded",
      ]
    : ["unreachable"];
  return createElement("span", {
    class: `node ${classifyNodes([node])}`,
    title: `${node.name}: ${details.filter(Boolean).join(", ")}`,
  });
}

/** @param {Query[]} queries */
function createQueryTable(queries) {
  return createTable(
    ["Query", "State", "Max delay", "Not yet stable", "Timeline", "Waiting for"],
    queries.map((query) => [
      createElement("a", { href: `#/queries/${encodeURIComponent(query.name)}` }, query.name),
      createElement(
        "span",
        {},
        createStateLabel(query),
        query.fallback_heads.length > 0 ? " with a fallback head" : "",
      ),
      query.max_delay,
      formatLag(query.live_frontier, query.stable_frontier),
      createTimeline(query.name),
      query.fragments.find((fragment) => fragment.failure)?.failure ?? summarizeBlockers(listBlockers(query)),
    ]),
  );
}

/** @param {Blocker[]} blockers */
function summarizeBlockers(blockers) {
  return (
    blockers.slice(0, 1).map(describeBlocker).join("") +
    (blockers.length > 1 ? `, and ${blockers.length - 1} more` : "")
  );
}
