// Subscribes to a query, and shows its newest rows as a table and on the sky.
/** @import { Query, ResultRow, State } from "./types" */
import { parseKeepingDigits, readEvents, repeatTask, sendRequest } from "./api.js";
import { runWithStreamLock } from "./connection-limit.js";
import { createBadge, createElement, createError, createTable } from "./elements.js";
import { applyEvent, MAX_ROW_COUNT } from "./recent-rows.js";
import { createHistoryCursor, readHistory } from "./record-history.js";
import { createSkyPlot } from "./sky-plot.js";

const RECENT_MILLIS = 30_000;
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
  let hasError = false;
  let isStartExpired = false;
  let stableEndMillis = -Infinity;
  let history = createHistoryCursor(-Infinity);

  /**
   * Follows the recent stable events and all later ones, and meanwhile adds earlier rows.
   * @param {string} path
   * @param {AbortSignal} streamSignal
   */
  async function readRows(path, streamSignal) {
    const stableMillis = isStartExpired ? -Infinity : parseFrontier(getQuery().stable_frontier);
    const fromMillis = Math.max(stableMillis - RECENT_MILLIS, findTentativeCutoff(rows));
    const historyEndMillis = Math.min(fromMillis, stableMillis);
    if (historyEndMillis > stableEndMillis || historyEndMillis === -Infinity) {
      history = createHistoryCursor(historyEndMillis);
    }
    const connection = new AbortController();
    const connectionSignal = AbortSignal.any([streamSignal, connection.signal]);
    // The live stream reports a failure of the node.
    repeatTask(connectionSignal, 2000, () => readEarlierRows(path, connectionSignal).catch(() => {}));
    const from = Number.isFinite(fromMillis) ? `?from=${new Date(fromMillis).toISOString()}` : "";
    let isFirstSpan = true;
    try {
      for await (const event of readEvents(`${path}/events${from}`, connectionSignal)) {
        if (event.type === "error" && event.dropped) {
          hasEnded = true;
          return;
        }
        if (event.type === "error") {
          throw new Error(event.message, { cause: event.code });
        }
        if (event.type === "status") {
          setState(event.state);
          continue;
        }
        rows = applyEvent(isFirstSpan ? rows.filter((row) => row.state === "stable") : rows, event);
        isFirstSpan = false;
        if (event.type === "stable") {
          hasEnded = event.to === null;
          stableEndMillis = parseFrontier(event.to);
        } else if (event.type === "tentative" && event.to && Date.parse(event.to) < findTentativeCutoff(rows)) {
          // An outage is sent newest first, so the next connection omits the rest of it.
          return;
        }
      }
    } finally {
      connection.abort();
    }
  }

  /**
   * @param {string} path
   * @param {AbortSignal} connectionSignal
   */
  async function readEarlierRows(path, connectionSignal) {
    const needsRows = () =>
      rows.filter((row) => row.state === "stable" && Date.parse(row.time) >= history.endMillis).length < MAX_ROW_COUNT;
    if (needsRows()) {
      for await (const events of readHistory(path, history, connectionSignal)) {
        rows = events.reduce(applyEvent, rows);
        if (!needsRows()) {
          return;
        }
      }
    }
  }

  repeatTask(signal, 2000, async () => {
    const query = getQuery();
    const path = `v1/queries/${encodeURIComponent(query.name)}`;
    try {
      const description = parseKeepingDigits(await (await sendRequest(path, { signal })).text());
      if (description.first_id !== firstId) {
        const isSuccessor = firstId !== "";
        [firstId, rows, hasEnded, isStartExpired, stableEndMillis] = [
          description.first_id,
          [],
          false,
          false,
          -Infinity,
        ];
        if (isSuccessor) {
          // The status may still be that of the purged query.
          return;
        }
      }
      // Without a replica of the last stage, the status has no current frontier.
      if (!hasEnded && !query.fragments.some((fragment) => fragment.stage === query.stages.length - 1)) {
        throw new Error("The rows are unknown or outdated, since no replica of the record answers.");
      }
      if (hasEnded) {
        // No event will replace an earlier error.
        shownRows = hasError ? undefined : shownRows;
        return;
      }
      await runWithStreamLock(signal, (streamSignal) => readRows(path, streamSignal));
    } catch (error) {
      isStartExpired ||= error instanceof Error && error.cause === "not_found";
      [shownRows, hasError] = [rows, true];
      table.replaceChildren(createError(error), ...(rows.length > 0 ? [createResultTable(rows)] : []));
      plot.replaceChildren(createSkyPlot(rows.slice(-MAX_ROW_COUNT)));
    } finally {
      setState(undefined);
    }
  });
  repeatTask(signal, 500, () => {
    if (rows !== shownRows) {
      [shownRows, hasError] = [rows, false];
      table.replaceChildren(createResultTable(rows));
      plot.replaceChildren(createSkyPlot(rows.slice(-MAX_ROW_COUNT)));
    }
  });
}

/**
 * Returns the time before which a tentative row would not be kept, in milliseconds.
 * @param {ResultRow[]} rows
 */
function findTentativeCutoff(rows) {
  const tentativeRows = rows.filter((row) => row.state === "tentative");
  return tentativeRows.length < MAX_ROW_COUNT ? -Infinity : Date.parse(tentativeRows[0].time);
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
    rows
      .slice(-TABLE_ROW_COUNT)
      .reverse()
      .map((row) => [
        createElement("span", {}, createBadge(row.state), row.versionLabel),
        row.time,
        ...Object.values(row.values).map((value) =>
          value === null ? createElement("i", { class: "note" }, "NULL") : String(value),
        ),
      ]),
  );
}
