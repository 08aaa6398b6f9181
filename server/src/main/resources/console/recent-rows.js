// The newest valid rows of a query.
/** @import { ResultRow, SpanEvent } from "./types" */

const MAX_ROW_COUNT = 1000;

/**
 * Returns the rows after `event`, oldest first.
 * @param {ResultRow[]} rows
 * @param {SpanEvent} event
 * @returns {ResultRow[]}
 */
export function applyEvent(rows, event) {
  if (event.type === "undo") {
    const from = event.from && createSortKey(event.from);
    const to = event.to && createSortKey(event.to);
    return rows.filter(
      (row) => row.state === "stable" || (from !== null && row.sortKey < from) || (to !== null && row.sortKey >= to),
    );
  }
  const addedRows = (event.rows ?? [])
    .slice(-MAX_ROW_COUNT)
    .map((row) => ({ ...row, state: event.type, sortKey: createSortKey(row.time) }));
  return [...rows, ...addedRows]
    .sort((first, second) => Number(first.sortKey > second.sortKey) - Number(first.sortKey < second.sortKey))
    .slice(-MAX_ROW_COUNT);
}

/**
 * Pads the fraction to nanoseconds, which a Date cannot hold, so that text order is time order.
 * @param {string} timestamp
 */
function createSortKey(timestamp) {
  const [seconds, fraction = ""] = timestamp.slice(0, -1).split(".");
  return seconds + fraction.padEnd(9, "0");
}
