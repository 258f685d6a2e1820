// Polls the validator and keeps the selection.

/** @import { Position } from "./api.js" */
import { fetchCoreDetails, fetchDashboard } from "./api.js";
import { renderDetails } from "./details.js";
import { getElement, setContent } from "./elements.js";
import { Grid } from "./grid.js";
import { listCells, renderPanels } from "./panels.js";

const POLL_INTERVAL_MS = 1000;

/**
 * Until the operator selects a cell, the page follows the newest problem.
 * @type {Position | undefined}
 */
let chosenPosition;
/** Discards the responses of a refresh that a later one has superseded. */
let refreshCount = 0;

const grid = new Grid(/** @type {HTMLCanvasElement} */ (getElement("grid")), selectPosition);

/** @param {Position} position */
function selectPosition(position) {
  chosenPosition = position;
  refreshPage();
}

/**
 * @param {string | null} message
 * @param {boolean} isStale
 */
function renderBanner(message, isStale) {
  setContent("banner", message ?? "");
  getElement("banner").hidden = message === null;
  document.querySelector("main")?.classList.toggle("stale", isStale);
}

async function refreshPage() {
  const refreshIndex = ++refreshCount;
  try {
    const dashboard = await fetchDashboard();
    const cells = listCells(dashboard);
    const lastSlot = Math.min(dashboard.slot, dashboard.schedule_end_slot - 1);
    const selection = chosenPosition ??
      cells.find(({ state }) => state !== "stored") ??
      cells[0] ?? { core: 0, slot: lastSlot };
    // The validator forgets slots that leave the grid, so their details stay as they were.
    const isRetained = dashboard.slot - selection.slot < dashboard.slots.length;
    const details = isRetained && selection.slot <= lastSlot ? await fetchCoreDetails(selection) : undefined;
    if (refreshIndex !== refreshCount) return;
    renderBanner(dashboard.readiness_error && `Not ready: ${dashboard.readiness_error}.`, false);
    renderPanels(dashboard, selection);
    grid.draw(dashboard.slots, selection);
    if (details) renderDetails(details, dashboard.parameters.slot_ms);
  } catch (error) {
    renderBanner(`No current data from the validator (${error}). Retrying.`, true);
  }
}

getElement("problems").addEventListener("click", ({ target }) => {
  const data = /** @type {HTMLElement} */ (target).closest("button")?.dataset;
  if (data) selectPosition({ core: Number(data.core), slot: Number(data.slot) });
});

for (;;) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
