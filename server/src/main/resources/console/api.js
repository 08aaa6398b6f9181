// Calls to the node that served the page. The token lasts as long as the browser tab.
/** @import { QueryEvent } from "./types" */

const TOKEN_KEY = "australis-token";
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** @returns {boolean} */
export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** Also deletes what the token's user has stored, such as the SQL draft. */
export function deleteToken() {
  sessionStorage.clear();
}

/**
 * Throws the node's message, with its code as the cause, unless the status is 2xx.
 * @param {string} path
 * @param {RequestInit} options
 * @returns {Promise<Response>}
 */
export async function sendRequest(path, options) {
  const response = await fetch(path, {
    ...options,
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
  });
  if (!response.ok) {
    const { message, code } = await response.json();
    throw new Error(message, { cause: code });
  }
  return response;
}

/**
 * @param {string} path
 * @param {AbortSignal} signal
 * @returns {AsyncGenerator<QueryEvent>}
 */
export async function* readEvents(path, signal) {
  const reader = (await sendRequest(path, { signal })).body?.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  try {
    for (let chunk = await reader?.read(); chunk?.value !== undefined; chunk = await reader?.read()) {
      const lines = chunk.value.split("\n");
      lines[0] = partialLine + lines[0];
      partialLine = lines.pop() ?? "";
      yield* lines.map(parseKeepingDigits);
    }
  } finally {
    await reader?.cancel();
  }
}

/**
 * Parses JSON with each number as its text, since a JavaScript number would round a BIGINT or DECIMAL.
 * @param {string} json
 */
export function parseKeepingDigits(json) {
  return JSON.parse(json.replace(STRING_OR_NUMBER, (token) => (token.startsWith('"') ? token : `"${token}"`)));
}

/**
 * Runs `task` until `signal` is aborted, with `pauseMillis` between runs.
 * @param {AbortSignal} signal
 * @param {number} pauseMillis
 * @param {() => Promise<void> | void} task
 */
export async function repeatTask(signal, pauseMillis, task) {
  while (!signal.aborted) {
    await task();
    await new Promise((resolve) => setTimeout(resolve, pauseMillis));
  }
}
