// Calls to the node that served the page. The token lasts as long as the browser tab.
/** @import { QueryEvent } from "./types" */

const TOKEN_KEY = "australis-token";

/** @returns {boolean} */
export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * Throws the node's message unless the status is 2xx.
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
    throw new Error((await response.json()).message);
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
  for (let chunk = await reader?.read(); chunk?.value !== undefined; chunk = await reader?.read()) {
    const lines = chunk.value.split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop() ?? "";
    yield* lines.map((line) => JSON.parse(line, preserveLargeInteger));
  }
}

/**
 * Keeps the text of a BIGINT that a JavaScript number would round.
 * @param {string} _key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
function preserveLargeInteger(_key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? (context?.source ?? value) : value;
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
