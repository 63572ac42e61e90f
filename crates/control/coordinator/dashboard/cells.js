// Renders the cells of the cluster's region. Each has a dashboard of its own.

import {
  createDashboardLinks,
  createElement,
  createRow,
  getElement,
  renderTable,
} from "./elements.js";

/** @import { Cell } from "./api.js" */

/** @param {Cell | undefined} cell */
export function renderCells(cell) {
  // A failed request keeps the links, which an operator needs most while this cell has no quorum.
  if (!cell) return;
  const { number, region, is_open } = cell;
  getElement("cell-section").hidden = number === null;
  getElement("cell-name").textContent =
    number === null ? "" : `cell ${number} of ${region.members.length}`;
  const rows = region.members.map(({ cluster, urls }, index) => {
    const state = is_open ? "this cell" : "this cell; repeat `cell add` to finish its addition";
    const isShown = index + 1 === number;
    const details = isShown ? state : createElement("span", createDashboardLinks(urls));
    return createRow([`${index + 1}`, cluster, details], isShown && !is_open);
  });
  renderTable("cells", ["Cell", "Cluster", "Dashboards"], rows);
}
