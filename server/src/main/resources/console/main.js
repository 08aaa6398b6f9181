// Signs in, routes by the URL's fragment, and polls the status for the current page.
/** @import { Page } from "./types" */
import { deleteToken, hasToken, repeatTask, saveToken, sendRequest } from "./api.js";
import { createClusterPage } from "./cluster-page.js";
import { createElement, createError, createSection } from "./elements.js";
import { createQueryPage } from "./query-page.js";
import { createSqlEditor } from "./sql-page.js";

const POLL_PAUSE_MILLIS = 2000;
const POLL_TIMEOUT_MILLIS = 20_000;
const PROBE_PAUSE_MILLIS = 500;
const PROBE_TIMEOUT_MILLIS = 2500;

const container = /** @type {HTMLElement} */ (document.getElementById("page"));
const connection = /** @type {HTMLElement} */ (document.getElementById("connection"));
const warning = /** @type {HTMLElement} */ (document.getElementById("warning"));
let lastAnswerTime = new Date();
let navigation = new AbortController();

function showCurrentPage() {
  navigation.abort();
  navigation = new AbortController();
  connection.replaceChildren();
  container.classList.remove("outdated");
  const queryName = location.hash.match(/^#\/queries\/(.+)$/)?.[1];
  if (!hasToken()) {
    container.replaceChildren(createSignInForm());
  } else if (location.hash === "#/sql") {
    container.replaceChildren(createSqlEditor());
  } else {
    const { signal } = navigation;
    try {
      const page = queryName ? createQueryPage(decodeURIComponent(queryName), signal) : createClusterPage();
      container.replaceChildren(...page.sections);
      repeatTask(signal, POLL_PAUSE_MILLIS, () => pollStatus(page, signal));
    } catch (error) {
      container.replaceChildren(createError(error));
    }
  }
}

/** Detects a silent node on every page. A status request cannot, since it is slow in a split. */
async function probeNode() {
  const isHealthy = await fetch("healthz", { signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLIS) }).then(
    (response) => response.ok,
    () => false,
  );
  lastAnswerTime = isHealthy ? new Date() : lastAnswerTime;
  container.classList.toggle("stale", !isHealthy);
  warning.textContent = isHealthy
    ? ""
    : `No answer from the node since ${lastAnswerTime.toLocaleTimeString()}. A running statement may still take effect.`;
}

/**
 * @param {Page} page
 * @param {AbortSignal} signal
 */
async function pollStatus(page, signal) {
  try {
    const response = await sendRequest(page.statusPath, {
      signal: AbortSignal.any([signal, AbortSignal.timeout(POLL_TIMEOUT_MILLIS)]),
    });
    const status = await response.json();
    page.showStatus(status);
    container.classList.remove("outdated");
    connection.replaceChildren(
      status.catalog_available ? "Catalog available" : createError("No catalog majority on this side"),
    );
  } catch (error) {
    if (!signal.aborted) {
      container.classList.add("outdated");
      connection.replaceChildren("Not updating: ", createError(error));
    }
  }
}

/** @returns {Element} */
function createSignInForm() {
  const input = createElement("input", { type: "password", placeholder: "Token", required: "", size: 48 });
  const message = createElement(
    "p",
    { class: "note" },
    "A read token shows the cluster and its results. SQL needs an admin token.",
  );
  const form = createElement("form", {}, input, " ", createElement("button", {}, "Sign in"), message);
  form.onsubmit = async (event) => {
    event.preventDefault();
    saveToken(input.value.trim());
    try {
      await sendRequest("metrics", {});
      // The user may have opened a page meanwhile, whose content must stay.
      if (form.isConnected) {
        showCurrentPage();
      }
    } catch (error) {
      deleteToken();
      message.replaceChildren(createError(error));
    }
  };
  return createSection("Sign in", "wide", form);
}

document.getElementById("sign-out")?.addEventListener("click", () => {
  deleteToken();
  showCurrentPage();
});
addEventListener("hashchange", showCurrentPage);
showCurrentPage();
repeatTask(new AbortController().signal, PROBE_PAUSE_MILLIS, probeNode);
