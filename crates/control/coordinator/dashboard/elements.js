// Builds elements. Every value enters the page as text, never as markup.

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {(string | Node)[]} children @param {string} className */
export function createElement(tag, children, className = "") {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {(string | Node)[]} cells */
export function createRow(cells, isProblem = false) {
  return createElement(
    "tr",
    cells.map((cell) => createElement("td", [cell])),
    isProblem ? "problem" : "",
  );
}

/** @param {string} id @param {string[]} header @param {HTMLElement[]} rows */
export function renderTable(id, header, rows) {
  const headerRow = createElement(
    "tr",
    header.map((name) => createElement("th", [name])),
  );
  getElement(id).replaceChildren(headerRow, ...rows);
}

/** @param {string} id @param {string[][]} cards the label and the value of each card */
export function renderCards(id, cards) {
  getElement(id).replaceChildren(
    ...cards.map(([label, value]) =>
      createElement("div", [createElement("b", [value]), label], label),
    ),
  );
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en");
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

/** @param {string} id @param {import("./api.js").Problem[]} problems */
export function renderProblems(id, problems) {
  getElement(id).replaceChildren(
    ...problems.map(({ severity, message }) => createElement("li", [message], severity)),
  );
}

/** Returns a space and a link for each of the replicas' `urls`. @param {string[]} urls */
export function createDashboardLinks(urls) {
  const createLink = (/** @type {string} */ url) =>
    Object.assign(createElement("a", [url]), { href: `${url}/dashboard` });
  return urls.filter((url) => /^https?:/.test(url)).flatMap((url) => [" ", createLink(url)]);
}
