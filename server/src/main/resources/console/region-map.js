// Draws the regions on a circle, with a line for each link.
/** @import { ClusterNode, Status } from "./types" */
import { createShape } from "./elements.js";

const RADIUS = 150;

/** @param {ClusterNode[]} nodes */
export function classifyNodes(nodes) {
  if (nodes.every((node) => !node.reachable)) {
    return "unreachable";
  }
  const isHealthy = nodes.every((node) => node.ready && !node.disk_low && !node.disk_problem && !node.overloaded);
  return isHealthy ? "ready" : "degraded";
}

/**
 * @param {Map<string, ClusterNode[]>} nodesByRegion
 * @param {Status["links"]} links
 */
export function createRegionMap(nodesByRegion, links) {
  const regions = Object.fromEntries(
    [...nodesByRegion].map(([name, nodes], index) => {
      const angle = (2 * Math.PI * index) / nodesByRegion.size;
      return [name, { x: RADIUS * Math.sin(angle), y: -RADIUS * Math.cos(angle), state: classifyNodes(nodes) }];
    }),
  );
  const lines = links.map((link) => {
    const first = regions[link.first_region];
    const second = regions[link.second_region];
    const state = [first.state, second.state].includes("unreachable") ? "unreachable" : "ready";
    return createShape(
      "line",
      { class: state, x1: first.x, y1: first.y, x2: second.x, y2: second.y },
      createShape(
        "title",
        {},
        `${link.first_region} to ${link.second_region}: round trip ${Math.round(link.round_trip_nanos / 1e6)} ms`,
      ),
    );
  });
  const labels = Object.entries(regions).flatMap(([name, { x, y, state }]) => [
    createShape("circle", { class: state, cx: x, cy: y, r: 22 }),
    createShape("text", { x, y: y + 4 }, name),
  ]);
  return createShape("svg", { class: "regions", viewBox: "-180 -180 360 360" }, ...lines, ...labels);
}
