// The page of one query: its state, stages and live results.
/** @import { Page, Query, State, Status } from "./types" */
import { createBadge, createElement, createError, createSection, createTable } from "./elements.js";
import { followResults } from "./live-results.js";
import { createStateLabel, describeBlocker, formatLag, listBlockers } from "./progress.js";
import { createTimeline, getTimelineMillis, recordState } from "./timeline.js";

/**
 * @param {string} name
 * @param {AbortSignal} signal
 * @returns {Page}
 */
export function createQueryPage(name, signal) {
  const summary = createElement("div");
  const stages = createElement("div");
  const plot = createElement("div");
  const results = createElement("div");
  /** @type {Query | undefined} */
  let latestQuery;
  /** @type {State | undefined} */
  let subscriptionState;

  /** The subscription reports a change at once, whereas a status request is slow in a split. */
  function showSummary() {
    if (latestQuery) {
      const state = latestQuery.dropped ? "dropped" : (subscriptionState ?? latestQuery.state);
      const correction = state === "correcting" ? latestQuery.correction : undefined;
      recordState(latestQuery.name, state);
      summary.replaceChildren(...createSummary({ ...latestQuery, state, correction }));
    }
  }

  /** @param {State | undefined} state */
  function setState(state) {
    if (state !== subscriptionState) {
      subscriptionState = state;
      showSummary();
    }
  }

  return {
    sections: [
      createSection(name, "wide", summary),
      createSection("Sky", "half", plot),
      createSection("Latest rows", "half", results),
      createSection("Stages", "wide", stages),
    ],
    statusPath: `v1/queries/${encodeURIComponent(name)}/status`,
    showStatus(status) {
      const [query] = status.queries;
      if (!latestQuery) {
        followResults(() => latestQuery ?? query, setState, results, plot, signal);
      }
      latestQuery = query;
      showSummary();
      stages.replaceChildren(createStageTable(query, status));
    },
  };
}

/** @param {Query} query */
function describeFrontier(query) {
  if (!query.record_reachable) {
    return "The end of the stable record is unknown, since no current replica answers.";
  }
  return query.ended ? "The output has ended." : `Stable up to ${query.stable_frontier ?? "its start"}.`;
}

/** @param {Query} query */
function createSummary(query) {
  const frontier = describeFrontier(query);
  return [
    createElement("p", {}, createStateLabel(query), ` Max delay ${query.max_delay}. ${frontier}`),
    ...(query.plan_problem ? [createError(`The query is outdated: ${query.plan_problem}`)] : []),
    ...(query.scan_error_count > 0
      ? [createError(`${query.scan_error_count} expression errors in the scans yielded NULL.`)]
      : []),
    ...query.fallback_heads.map((head) =>
      createElement(
        "p",
        {},
        createBadge(head.state),
        ` A fallback head on ${head.node} serves ${head.subscriber_count} subscriber(s) that reach no chain of replicas.`,
      ),
    ),
    ...listBlockers(query).map((blocker) =>
      createElement(
        "p",
        {},
        `Waiting for ${describeBlocker(blocker)} since ${blocker.missing[0].since ?? "the start"} (${blocker.detail}).`,
      ),
    ),
    createElement("p", {}, createTimeline(query.name)),
    createElement(
      "div",
      { class: "axis note" },
      createElement("span", {}, `${Math.round(getTimelineMillis() / 1000)} s ago`),
      "now",
    ),
  ];
}

/**
 * A lag is the event time by which a frontier trails the newest input.
 * @param {Query} query
 * @param {Status} status
 */
function createStageTable(query, status) {
  const inputMillis = status.streams.reduce(
    (latest, stream) => (stream.live_frontier ? Math.max(latest, Date.parse(stream.live_frontier)) : latest),
    -Infinity,
  );
  const inputFrontier = Number.isFinite(inputMillis) ? new Date(inputMillis).toISOString() : null;
  const rows = query.stages.flatMap((stage, stageIndex) =>
    stage.replicas_by_partition.flatMap((nodes, partition) =>
      nodes.map((node) => {
        const fragment = query.fragments.find(
          (candidate) => candidate.stage === stageIndex && candidate.partition === partition && candidate.node === node,
        );
        const cells = [`${stageIndex + 1}`, `${partition + 1}`, node, `${Math.round(stage.deadline_nanos / 1e6)} ms`];
        return fragment
          ? [
              ...cells,
              fragment.failure
                ? createError(fragment.failure)
                : query.dropped
                  ? createBadge("dropped")
                  : createStateLabel(fragment),
              formatLag(inputFrontier, fragment.live_frontier),
              formatLag(inputFrontier, fragment.stable_frontier),
              fragment.cost.latency_nanos === null ? "" : `${Math.round(fragment.cost.latency_nanos / 1e6)} ms`,
              `${fragment.cost.input_row_count}`,
              `${(fragment.cost.compute_nanos / 1e9).toFixed(2)} s`,
              `${Math.ceil(fragment.state_bytes / 1024)} KiB` +
                (fragment.state_file_bytes > 0
                  ? ` + ${Math.ceil(fragment.state_file_bytes / 2 ** 20)} MiB on disk`
                  : ""),
              `${fragment.error_count}`,
            ]
          : [...cells, createBadge("unreachable"), ...Array(7).fill("")];
      }),
    ),
  );
  return createTable(
    [
      "Stage",
      "Partition",
      "Node",
      "Budget",
      "State",
      "Live lag",
      "Stable lag",
      "Latency",
      "Input rows",
      "Compute time",
      "State size",
      "Stage errors",
    ],
    rows,
  );
}
