// Subscribes to a query, and shows its newest rows as a table and on the sky.
/** @import { Query, ResultRow } from "./types" */
import { parseKeepingDigits, readEvents, repeatTask, sendRequest } from "./api.js";
import { createBadge, createElement, createError, createTable } from "./elements.js";
import { applyEvent, MAX_ROW_COUNT } from "./recent-rows.js";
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
  let firstId = "";
  let hasEnded = false;
  let isHistoryExpired = false;
  repeatTask(signal, 2000, async () => {
    const query = getQuery();
    const path = `v1/queries/${encodeURIComponent(query.name)}`;
    /** @type {ResultRow[]} */
    let connectionRows = [];
    try {
      const description = parseKeepingDigits(await (await sendRequest(path, { signal })).text());
      if (description.first_id !== firstId) {
        const isSuccessor = firstId !== "";
        [firstId, rows, hasEnded, isHistoryExpired] = [description.first_id, [], false, false];
        if (isSuccessor) {
          // The status may still be that of the purged query.
          return;
        }
      }
      // Without a replica of the last stage, the status has no current frontier.
      if (hasEnded || !query.fragments.some((fragment) => fragment.stage === query.stages.length - 1)) {
        return;
      }
      const from =
        !isHistoryExpired &&
        query.live_frontier &&
        new Date(Date.parse(query.live_frontier) - HISTORY_MILLIS).toISOString();
      for await (const event of readEvents(`${path}/events${from ? `?from=${from}` : ""}`, signal)) {
        if (event.type === "error") {
          throw new Error(event.message, { cause: event.code });
        }
        if (event.type !== "status") {
          connectionRows = applyEvent(connectionRows, event);
        }
        if (event.type === "stable" && event.to === null) {
          hasEnded = true;
        }
        rows = connectionRows;
      }
    } catch (error) {
      isHistoryExpired ||= error instanceof Error && error.cause === "not_found";
      shownRows = rows;
      table.replaceChildren(createError(error));
    }
  });
  repeatTask(signal, 500, () => {
    if (rows !== shownRows) {
      shownRows = rows;
      table.replaceChildren(createResultTable(rows.slice(-TABLE_ROW_COUNT).reverse()));
      plot.replaceChildren(createSkyPlot(rows.slice(-MAX_ROW_COUNT)));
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
      createElement("span", {}, createBadge(row.state), row.versionLabel),
      row.time,
      ...Object.values(row.values).map((value) =>
        value === null ? createElement("i", { class: "note" }, "NULL") : String(value),
      ),
    ]),
  );
}
