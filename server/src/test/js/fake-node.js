// Serves the console with responses that a test sets.
import { readFileSync } from "node:fs";
import { createServer } from "node:http";

const FILES = new URL("../../main/resources/console/", import.meta.url);
const CONTENT_TYPES = { js: "text/javascript", css: "text/css", html: "text/html" };

export const formatTime = (second) => new Date(Date.UTC(2027, 0, 1, 0, 0, second)).toISOString();

/** `valueTexts` are JSON objects as text, so that their numbers keep every digit. */
export function formatEvent(type, second, valueTexts, fields = {}) {
  const rows = valueTexts.map((values) => `{"time":"${formatTime(second)}","values":${values}}`);
  const event = { type, from: formatTime(second), to: formatTime(second + 1), ...fields };
  return `${JSON.stringify(event).slice(0, -1)},"rows":[${rows}]}\n`;
}

/** Returns a node with the query `q`. Its fields can be changed while it runs. */
export async function startFakeNode(context, fields) {
  const node = {
    firstId: 1,
    events: [],
    isPaused: false,
    isReachable: true,
    isTrimmed: false,
    isDown: false,
    statusFields: {},
    starts: [],
    responses: [],
    ...fields,
  };
  const server = createServer((request, response) => {
    const { pathname, searchParams } = new URL(request.url, "http://localhost");
    const fileName = pathname === "/" ? "index.html" : pathname.slice(1);
    const contentType = CONTENT_TYPES[fileName.split(".")[1]];
    if (node.isPaused) {
      return;
    }
    if (node.isDown) {
      response.destroy();
    } else if (contentType) {
      response.setHeader("Content-Type", contentType).end(readFileSync(new URL(fileName, FILES)));
    } else if (pathname.endsWith("/status")) {
      response.end(JSON.stringify(createStatus(node)));
    } else if (pathname === "/v1/catalog") {
      response.end(JSON.stringify({ version: 1 }));
    } else if (pathname === "/v1/sql") {
      response.writeHead(400).end(JSON.stringify({ code: "invalid", message: node.sqlError }));
    } else if (!pathname.endsWith("/events")) {
      response.end(JSON.stringify({ first_id: node.firstId }));
    } else if (node.isTrimmed && searchParams.has("from")) {
      response.writeHead(404).end(JSON.stringify({ code: "not_found", message: "the record has expired" }));
    } else if (searchParams.has("until")) {
      const isInSpan = ({ from }) => from >= searchParams.get("from") && from < searchParams.get("until");
      // A reader that waits for the whole history stays behind.
      if (!node.isHistorySlow) {
        response.end(node.events.filter((event) => isInSpan(JSON.parse(event))).join(""));
      }
    } else {
      node.responses.push(response);
      node.starts.push(searchParams.get("from"));
      const from = searchParams.get("from") ?? "";
      response.write(node.events.filter((event) => (JSON.parse(event).to ?? "9999") > from).join(""));
      if (node.events.at(-1)?.includes('"to":null')) {
        response.end();
      }
    }
  });
  await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));
  context.after(() => server.close().closeAllConnections());
  node.url = `http://127.0.0.1:${server.address().port}`;
  return node;
}

function createStatus({ isReachable, statusFields }) {
  const frontier = isReachable ? formatTime(60) : null;
  const progress = { state: isReachable ? "stable" : "stalled", stable_frontier: frontier, live_frontier: frontier };
  const query = {
    ...progress,
    name: "q",
    missing: [],
    blockers: [],
    fallback_heads: [],
    scan_error_count: 0,
    stages: [{ replicas_by_partition: [["a"]] }],
    fragments: isReachable
      ? [
          {
            ...progress,
            stage: 0,
            partition: 0,
            node: "a",
            cost: { input_row_count: 0, compute_nanos: 0, latency_nanos: null },
          },
        ]
      : [],
    record_reachable: isReachable,
    ...statusFields,
  };
  return { catalog_available: true, streams: [], queries: [query] };
}
