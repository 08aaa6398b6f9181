// Reads a query's stable record backward, in spans that grow while they have few rows.
/** @import { SpanEvent } from "./types" */
import { readEvents } from "./api.js";

const INITIAL_SPAN_MILLIS = 30_000;
const MAX_SPAN_MILLIS = 400 * 86_400_000;
const MAX_SPAN_ROW_COUNT = 5000;

/** @param {number} endMillis the time before which nothing has been read */
export function createHistoryCursor(endMillis) {
  return { endMillis, spanMillis: Number.isFinite(endMillis) ? INITIAL_SPAN_MILLIS : 0 };
}

/**
 * Yields the events of ever earlier spans, and moves `cursor` past each. A span that is too large or has expired is divided.
 * @param {string} path
 * @param {ReturnType<typeof createHistoryCursor>} cursor
 * @param {AbortSignal} signal
 */
export async function* readHistory(path, cursor, signal) {
  while (cursor.spanMillis >= 1 && cursor.spanMillis <= MAX_SPAN_MILLIS) {
    const events = await readSpan(path, cursor.endMillis - cursor.spanMillis, cursor.endMillis, signal);
    if (events) {
      cursor.endMillis -= cursor.spanMillis;
      cursor.spanMillis *= 4;
      yield events;
    } else {
      cursor.spanMillis = Math.floor(cursor.spanMillis / 16);
    }
  }
}

/**
 * @param {string} path
 * @param {number} fromMillis
 * @param {number} toMillis
 * @param {AbortSignal} signal
 * @returns {Promise<SpanEvent[] | undefined>}
 */
async function readSpan(path, fromMillis, toMillis, signal) {
  const [from, until] = [fromMillis, toMillis].map((millis) => new Date(millis).toISOString());
  const events = [];
  let rowCount = 0;
  try {
    for await (const event of readEvents(`${path}/events?from=${from}&until=${until}`, signal)) {
      if (event.type === "error" || rowCount > MAX_SPAN_ROW_COUNT) {
        return undefined;
      }
      if (event.type === "stable") {
        events.push(event);
        rowCount += event.rows?.length ?? 0;
      }
    }
  } catch (error) {
    if (error instanceof Error && error.cause === "not_found") {
      return undefined;
    }
    throw error;
  }
  return events;
}
