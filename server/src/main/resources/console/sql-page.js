// The SQL editor.
/** @import { SqlResult } from "./types" */
import { sendRequest } from "./api.js";
import { createElement, createError, createSection, createTable } from "./elements.js";

const DRAFT_KEY = "australis-sql";

/** @returns {Element} */
export function createSqlEditor() {
  const editor = createElement(
    "textarea",
    { spellcheck: "false", "aria-label": "Statements" },
    sessionStorage.getItem(DRAFT_KEY) ?? "SHOW QUERIES;",
  );
  const button = createElement("button", { type: "button" }, "Run (Ctrl+Enter)");
  const output = createElement("div");
  editor.oninput = () => sessionStorage.setItem(DRAFT_KEY, editor.value);
  editor.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      button.click();
    }
  };
  button.onclick = async () => {
    button.disabled = true;
    output.replaceChildren("Running…");
    try {
      const response = await postSql(editor.value);
      output.replaceChildren(...(await response.json()).results.map(createResult));
    } catch (error) {
      output.replaceChildren(createError(error));
      selectErrorPosition(editor, error instanceof Error ? error.message : "");
    }
    button.disabled = false;
  };
  return createSection("SQL", "wide", editor, createElement("p", {}, button), output);
}

/**
 * Repeats the request once if the node asks to confirm a stream statement.
 * @param {string} sql
 */
async function postSql(sql) {
  const { version } = await (await sendRequest("v1/catalog", {})).json();
  const path = `v1/sql?catalog_version=${version}`;
  const options = { method: "POST", body: sql };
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

/** @param {SqlResult} result */
function createResult({ message, columns, rows }) {
  return columns.length === 0
    ? createElement("p", {}, message)
    : createTable(
        columns,
        rows.map((row) => row.map(String)),
      );
}
