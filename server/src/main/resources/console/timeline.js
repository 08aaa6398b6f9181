// The states that this page has seen for each query, by the browser's clock.
/** @import { State } from "./types" */
import { createShape } from "./elements.js";

const MAX_LENGTH_MILLIS = 900_000;
const MIN_LENGTH_MILLIS = 30_000;
/** A longer time without an observation is drawn as a gap. */
const MAX_GAP_MILLIS = 10_000;

/** @type {Map<string, {state: State, from: number, to: number}[]>} */
const spansByQuery = new Map();

/**
 * @param {string} queryName
 * @param {State} state
 */
export function recordState(queryName, state) {
  const now = performance.now();
  const spans = (spansByQuery.get(queryName) ?? []).filter((span) => span.to > now - MAX_LENGTH_MILLIS);
  const last = spans.at(-1);
  const isContiguous = last !== undefined && now - last.to < MAX_GAP_MILLIS;
  if (isContiguous) {
    last.to = now;
  }
  if (!isContiguous || last.state !== state) {
    spans.push({ state, from: now, to: now });
  }
  spansByQuery.set(queryName, spans);
}

/** @returns {number} */
export function getTimelineMillis() {
  return Math.min(MAX_LENGTH_MILLIS, Math.max(MIN_LENGTH_MILLIS, performance.now()));
}

/** @param {string} queryName */
export function createTimeline(queryName) {
  const length = getTimelineMillis();
  const start = performance.now() - length;
  return createShape(
    "svg",
    { class: "timeline", viewBox: `0 0 ${length} 1`, preserveAspectRatio: "none" },
    ...(spansByQuery.get(queryName) ?? []).map(({ state, from, to }) =>
      createShape(
        "rect",
        { class: state, x: from - start, width: to - from, height: 1 },
        createShape("title", {}, `${state} for ${Math.round((to - from) / 1000)} s`),
      ),
    ),
  );
}
