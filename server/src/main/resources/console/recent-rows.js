// The newest valid rows of a query.
/** @import { ResultRow, SpanEvent } from "./types" */

export const MAX_ROW_COUNT = 1000;

/**
 * Returns the rows after `event`, oldest first. Each state has its own limit, since an undo uncovers the stable rows.
 * @param {ResultRow[]} previousRows
 * @param {SpanEvent} event
 * @returns {ResultRow[]}
 */
export function applyEvent(previousRows, event) {
  const from = event.from && createSortKey(event.from);
  const to = event.to && createSortKey(event.to);
  // After a reconnection, a stable span can arrive again.
  const replacedState = { undo: "tentative", stable: "stable", tentative: "" }[event.type];
  const rows = previousRows.filter(
    (row) => row.state !== replacedState || (from !== null && row.sortKey < from) || (to !== null && row.sortKey >= to),
  );
  if (event.type === "undo") {
    return rows;
  }
  const skippedCount = Math.max(0, (event.rows ?? []).length - MAX_ROW_COUNT);
  const versions = (event.versions ?? []).map((version) => new Set(version.row_indexes.map(Number)));
  const addedRows = (event.rows ?? []).slice(skippedCount).map((row, index) => ({
    ...row,
    state: event.type,
    sortKey: createSortKey(row.time),
    versionLabel: formatVersions(versions, skippedCount + index),
  }));
  const rowsOfState = sortByTime([...rows.filter((row) => row.state === event.type), ...addedRows]);
  return sortByTime([...rows.filter((row) => row.state !== event.type), ...rowsOfState.slice(-MAX_ROW_COUNT)]);
}

/**
 * Names the versions that have a row, unless all do.
 * @param {Set<number>[]} versions the row indexes of each
 * @param {number} rowIndex
 */
function formatVersions(versions, rowIndex) {
  const numbers = versions.flatMap((rowIndexes, index) => (rowIndexes.has(rowIndex) ? [index + 1] : []));
  return numbers.length === versions.length ? "" : ` version ${numbers.join(", ")} of ${versions.length}`;
}

/** @param {ResultRow[]} rows */
function sortByTime(rows) {
  return rows.sort((first, second) => Number(first.sortKey > second.sortKey) - Number(first.sortKey < second.sortKey));
}

/**
 * Pads the fraction to nanoseconds, which a Date cannot hold, so that text order is time order.
 * @param {string} timestamp
 */
function createSortKey(timestamp) {
  const [seconds, fraction = ""] = timestamp.slice(0, -1).split(".");
  return seconds + fraction.padEnd(9, "0");
}
