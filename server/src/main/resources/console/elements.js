// DOM construction. Strings become text nodes, so no text from the cluster is parsed as markup.

/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {Attributes} attributes
 * @param {...(Node | string)} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {...(Node | string)} children
 */
export function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {string} title
 * @param {"wide" | "half"} width
 * @param {...(Node | string)} children
 */
export function createSection(title, width, ...children) {
  return createElement("section", { class: width, "aria-label": title }, createElement("h2", {}, title), ...children);
}

/**
 * @param {string[]} headings
 * @param {(Node | string)[][]} rows
 */
export function createTable(headings, rows) {
  return createElement(
    "table",
    {},
    createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading))),
    ...rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)))),
  );
}

/** @param {string} state */
export function createBadge(state) {
  return createElement("span", { class: `badge ${state}` }, state);
}

/** @param {unknown} error */
export function createError(error) {
  return createElement("span", { class: "error" }, error instanceof Error ? error.message : String(error));
}
