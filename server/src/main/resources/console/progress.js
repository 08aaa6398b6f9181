// Describes how far a query or fragment has come, and what it waits for.
/** @import { Blocker, Progress, Query } from "./types" */
import { createBadge, createElement } from "./elements.js";

/**
 * @param {string | null} later
 * @param {string | null} earlier
 */
export function formatLag(later, earlier) {
  return later && earlier ? `${(Math.max(0, Date.parse(later) - Date.parse(earlier)) / 1000).toFixed(1)} s` : "";
}

/** @param {Blocker} blocker */
export function describeBlocker({ cause, missing: [input] }) {
  const sites = input.sites?.length ? ` (site ${input.sites.join(", ")})` : "";
  const name = input.fragment ?? (input.region ? `${input.table} in ${input.region}${sites}` : input.table);
  return `${input.cause === "uncommitted" ? "the commit of " : ""}${name}: ${cause.replace("_", " ")}`;
}

/**
 * Returns the blockers, and one for each paused input, which the status lists only as missing.
 * @param {Query} query
 * @returns {Blocker[]}
 */
export function listBlockers(query) {
  const pausedInputs = query.missing.filter((input) => input.cause === "paused");
  return [
    ...query.blockers,
    ...pausedInputs.map((input) => ({ cause: "paused", detail: "RESUME it", missing: [input] })),
  ];
}

/** @param {Progress} progress */
export function createStateLabel({ state, ended, correction }) {
  const label = createElement("span", {}, createBadge(ended && state === "stable" ? "ended" : state));
  if (correction) {
    const remaining = correction.remaining_seconds === undefined ? "" : `, ${correction.remaining_seconds} s remaining`;
    label.append(
      " ",
      createElement("progress", { value: correction.progress }),
      ` ${Math.floor(100 * correction.progress)}%${remaining}`,
    );
  }
  return label;
}
