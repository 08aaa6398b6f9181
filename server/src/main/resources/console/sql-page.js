// The SQL editor.
/** @import { SqlResult } from "./types" */
import { parseKeepingDigits, sendRequest } from "./api.js";
import { createElement, createError, createSection, createTable } from "./elements.js";

const DRAFT_KEY = "australis-sql";
const MAX_SHOWN_ROW_COUNT = 1000;
const MAX_RESPONSE_LENGTH = 32 << 20;

/** @returns {Element} */
export function createSqlEditor() {
  const editor = createElement(
    "textarea",
    { spellcheck: "false", "aria-label": "Statements" },
    sessionStorage.getItem(DRAFT_KEY) ?? "SHOW QUERIES;",
  );
  const button = createElement("button", { type: "button" }, "Run (Ctrl+Enter)");
  const cancelButton = createElement("button", { type: "button", disabled: "" }, "Cancel");
  const output = createElement("div");
  editor.oninput = () => sessionStorage.setItem(DRAFT_KEY, editor.value);
  editor.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      button.click();
    }
  };
  button.onclick = async () => {
    const controller = new AbortController();
    cancelButton.onclick = () => controller.abort(new Error("Cancelled. Earlier statements may have taken effect."));
    cancelButton.disabled = false;
    button.disabled = true;
    output.replaceChildren("Running…");
    try {
      const response = await postSql(editor.value, controller.signal);
      output.replaceChildren(...(await readResults(response)).map(createResult));
    } catch (error) {
      output.replaceChildren(createError(error));
      selectErrorPosition(editor, error instanceof Error ? error.message : "");
    }
    cancelButton.disabled = true;
    button.disabled = false;
  };
  return createSection("SQL", "wide", editor, createElement("p", {}, button, " ", cancelButton), output);
}

/**
 * Repeats the request once if the node asks to confirm a stream statement.
 * @param {string} sql
 * @param {AbortSignal} signal
 */
async function postSql(sql, signal) {
  const { version } = await (await sendRequest("v1/catalog", { signal })).json();
  const path = `v1/sql?catalog_version=${version}`;
  const options = { method: "POST", body: sql, signal };
  try {
    return await sendRequest(path, options);
  } catch (error) {
    const isConflict = error instanceof Error && error.cause === "conflict";
    const confirmation = isConflict && error.message.match(/stream_version=\d+$/);
    if (!confirmation) {
      throw error;
    }
    return sendRequest(`${path}&${confirmation[0]}`, options);
  }
}

/**
 * @param {HTMLTextAreaElement} editor
 * @param {string} message
 */
function selectErrorPosition(editor, message) {
  const [, line, column] = message.match(/^line (\d+), column (\d+)/) ?? [];
  if (line) {
    const earlierLines = editor.value.split("\n").slice(0, Number(line) - 1);
    const offset = earlierLines.reduce((sum, text) => sum + text.length + 1, Number(column) - 1);
    editor.focus();
    editor.setSelectionRange(offset, offset);
  }
}

/**
 * Throws the error on the last line of an unfinished response.
 * @param {Response} response
 * @returns {Promise<SqlResult[]>}
 */
async function readResults(response) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let chunk = await reader?.read(); chunk?.value !== undefined; chunk = await reader?.read()) {
    text += chunk.value;
    if (text.length > MAX_RESPONSE_LENGTH) {
      await reader?.cancel();
      throw new Error(`The results exceed ${MAX_RESPONSE_LENGTH >> 20} MiB. Add LIMIT, or use australis sql.`);
    }
  }
  const [document = "", error] = text.split("\n");
  if (error) {
    throw new Error(JSON.parse(error).message);
  }
  return parseKeepingDigits(document).results;
}

/** @param {SqlResult} result */
function createResult({ message, columns, types, rows }) {
  if (columns.length === 0) {
    return createElement("p", {}, message);
  }
  const shownRows = types ? rows.slice(0, MAX_SHOWN_ROW_COUNT) : rows;
  const note = shownRows.length < rows.length ? `The first ${shownRows.length} of ${message}` : message;
  const table = createTable(
    columns,
    shownRows.map((row) => row.map(formatValue)),
  );
  return createElement("div", {}, ...(note ? [createElement("p", {}, note)] : []), table);
}

/**
 * @param {unknown} value
 * @returns {string}
 */
function formatValue(value) {
  return Array.isArray(value) ? `[${value.map(formatValue).join(", ")}]` : String(value ?? "NULL");
}
