// Subscribes to a query, and shows its newest rows as a table and on the sky.
/** @import { Query, ResultRow, State } from "./types" */
import { parseKeepingDigits, readEvents, repeatTask, sendRequest } from "./api.js";
import { runWithStreamLock } from "./connection-limit.js";
import { createBadge, createElement, createError, createTable } from "./elements.js";
import { applyEvent, MAX_ROW_COUNT } from "./recent-rows.js";
import { createSkyPlot } from "./sky-plot.js";

const MIN_HISTORY_MILLIS = 30_000;
const HISTORY_GROWTH_FACTOR = 16;
const MAX_HISTORY_MILLIS = 400 * 86_400_000;
const TABLE_ROW_COUNT = 12;

/**
 * @param {() => Query} getQuery returns the latest status
 * @param {(state: State | undefined) => void} setState gets the state of the subscription, or undefined without one
 * @param {Element} table
 * @param {Element} plot
 * @param {AbortSignal} signal
 */
export function followResults(getQuery, setState, table, plot, signal) {
  /** @type {ResultRow[]} */
  let rows = [];
  /** @type {ResultRow[] | undefined} */
  let shownRows;
  let firstId = "";
  let hasEnded = false;
  let historyMillis = MIN_HISTORY_MILLIS;

  /**
   * Reads events until the response ends. Returns true instead, once it knows that the history has too few rows.
   * @param {string} path
   * @param {AbortSignal} streamSignal
   */
  async function readRows(path, streamSignal) {
    const { stable_frontier: stableFrontier, live_frontier: liveFrontier } = getQuery();
    const stableRows = rows.filter((row) => row.state === "stable");
    const oldestNeededMillis = stableRows.length < MAX_ROW_COUNT ? -Infinity : Date.parse(stableRows[0].time);
    const fromMillis = Math.max(parseFrontier(liveFrontier) - historyMillis, oldestNeededMillis);
    const from = Number.isFinite(fromMillis) ? `?from=${new Date(fromMillis).toISOString()}` : "";
    /** @type {ResultRow[]} */
    let connectionRows = [];
    let [stableMillis, liveMillis] = [fromMillis, fromMillis];
    let isShown = false;
    for await (const event of readEvents(`${path}/events${from}`, streamSignal)) {
      if (event.type === "error") {
        throw new Error(event.message, { cause: event.code });
      }
      if (event.type === "status") {
        setState(event.state);
        continue;
      }
      connectionRows = applyEvent(connectionRows, event);
      const endMillis = event.to === null ? Infinity : Date.parse(event.to);
      stableMillis = event.type === "stable" ? endMillis : stableMillis;
      liveMillis = event.type === "undo" ? liveMillis : Math.max(liveMillis, endMillis);
      const hasHistory = stableMillis >= parseFrontier(stableFrontier) && liveMillis >= parseFrontier(liveFrontier);
      const needsHistory = hasHistory && fromMillis > oldestNeededMillis && connectionRows.length < MAX_ROW_COUNT;
      // The rows of the previous connection stay until this one can replace them.
      const hasNewestRow = rows.length === 0 || liveMillis >= Date.parse(rows[rows.length - 1].time);
      isShown ||= (hasNewestRow && connectionRows.length >= rows.length) || (hasHistory && !needsHistory);
      rows = isShown ? connectionRows : rows;
      if (needsHistory) {
        return true;
      }
      hasEnded = stableMillis === Infinity;
    }
    return false;
  }

  repeatTask(signal, 2000, async () => {
    const query = getQuery();
    const path = `v1/queries/${encodeURIComponent(query.name)}`;
    try {
      const description = parseKeepingDigits(await (await sendRequest(path, { signal })).text());
      if (description.first_id !== firstId) {
        const isSuccessor = firstId !== "";
        [firstId, rows, hasEnded, historyMillis] = [description.first_id, [], false, MIN_HISTORY_MILLIS];
        if (isSuccessor) {
          // The status may still be that of the purged query.
          return;
        }
      }
      // Without a replica of the last stage, the status has no current frontier.
      if (hasEnded || !query.fragments.some((fragment) => fragment.stage === query.stages.length - 1)) {
        return;
      }
      await runWithStreamLock(signal, async (streamSignal) => {
        while (await readRows(path, streamSignal)) {
          historyMillis =
            historyMillis * HISTORY_GROWTH_FACTOR > MAX_HISTORY_MILLIS
              ? Infinity
              : historyMillis * HISTORY_GROWTH_FACTOR;
        }
      });
    } catch (error) {
      // The start of the history has expired.
      if (error instanceof Error && error.cause === "not_found") {
        historyMillis = Infinity;
        rows = [];
      }
      shownRows = rows;
      table.replaceChildren(createError(error));
    } finally {
      setState(undefined);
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

/** @param {string | null} frontier */
function parseFrontier(frontier) {
  return frontier === null ? -Infinity : Date.parse(frontier);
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
