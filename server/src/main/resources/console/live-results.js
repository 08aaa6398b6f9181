// Subscribes to a query, and shows its newest rows as a table and on the sky.
/** @import { Query, ResultRow } from "./types" */
import { readEvents, repeatTask } from "./api.js";
import { createBadge, createElement, createError, createTable } from "./elements.js";
import { applyEvent } from "./recent-rows.js";
import { createSkyPlot } from "./sky-plot.js";

const HISTORY_MILLIS = 30_000;
const TABLE_ROW_COUNT = 12;

/**
 * @param {() => Query} getQuery returns the latest status
 * @param {Element} table
 * @param {Element} plot
 * @param {AbortSignal} signal
 */
export function followResults(getQuery, table, plot, signal) {
  /** @type {ResultRow[]} */
  let rows = [];
  /** @type {ResultRow[] | undefined} */
  let shownRows;
  const ended = new AbortController();
  repeatTask(AbortSignal.any([signal, ended.signal]), 2000, async () => {
    const query = getQuery();
    const from = query.live_frontier && new Date(Date.parse(query.live_frontier) - HISTORY_MILLIS).toISOString();
    /** @type {ResultRow[]} */
    let connectionRows = [];
    try {
      for await (const event of readEvents(
        `v1/queries/${encodeURIComponent(query.name)}/events${from ? `?from=${from}` : ""}`,
        signal,
      )) {
        if (event.type === "error") {
          throw new Error(event.message);
        }
        if (event.type !== "status") {
          connectionRows = applyEvent(connectionRows, event);
        }
        if (event.type === "stable" && event.to === null) {
          ended.abort();
        }
        rows = connectionRows;
      }
    } catch (error) {
      shownRows = rows;
      table.replaceChildren(createError(error));
    }
  });
  repeatTask(signal, 500, () => {
    if (rows !== shownRows) {
      shownRows = rows;
      table.replaceChildren(createResultTable(rows.slice(-TABLE_ROW_COUNT).reverse()));
      plot.replaceChildren(createSkyPlot(rows));
    }
  });
}

/** @param {ResultRow[]} rows */
function createResultTable(rows) {
  if (rows.length === 0) {
    return createElement("p", { class: "note" }, "No recent rows.");
  }
  return createTable(
    ["State", "Result time", ...Object.keys(rows[0].values)],
    rows.map((row) => [
      createBadge(row.state),
      row.time,
      ...Object.values(row.values).map((value) => String(value ?? "NULL")),
    ]),
  );
}
