// Polls the validator and keeps the selection.

/** @import { Dashboard, Position } from "./api.js" */
import { fetchCoreDetails, fetchDashboard } from "./api.js";
import { renderDetails } from "./details.js";
import { createVerdict, getElement, setContent } from "./elements.js";
import { Grid } from "./grid.js";
import { Lookups } from "./lookups.js";
import { listCells, ON_TIME_STATES, PROBLEM_STATES, renderPanels } from "./panels.js";
import { handleSearches } from "./search.js";

const POLL_INTERVAL_MS = 1000;

/**
 * Until the operator selects a cell, the page follows the newest problem.
 * @type {Position | undefined}
 */
let chosenPosition;
/** @type {Position | undefined} */
let displayedPosition;
/** @type {Lookups | undefined} */
let lookups;
/** Discards the responses of a refresh that a later one has superseded. */
let refreshCount = 0;

const grid = new Grid(/** @type {HTMLCanvasElement} */ (getElement("grid")), selectPosition);

/** @param {Position} position */
function selectPosition({ core, slot }) {
  chosenPosition = { core, slot };
  lookups?.cancelAll();
  lookups = new Lookups(chosenPosition, refreshPage);
  history.replaceState(null, "", `#core=${core}&slot=${slot}`);
  refreshPage();
}

function selectFromUrl() {
  const match = /^#core=(\d+)&slot=(\d+)$/.exec(location.hash);
  if (match) selectPosition({ core: Number(match[1]), slot: Number(match[2]) });
}

/**
 * @param {Dashboard} dashboard
 * @returns {Position}
 */
function chooseDefaultPosition(dashboard) {
  const lastSlot = Math.min(dashboard.slot, dashboard.schedule_end_slot - 1);
  return (
    listCells(dashboard, PROBLEM_STATES)[0] ??
    listCells(dashboard, [...ON_TIME_STATES, "backfilled"])[0] ?? { core: 0, slot: lastSlot }
  );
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
    const selection = chosenPosition ?? chooseDefaultPosition(dashboard);
    const details = await fetchCoreDetails(selection).catch((/** @type {Error} */ error) => error);
    if (refreshIndex !== refreshCount) return;
    renderBanner(dashboard.readiness_error && `Not ready: ${dashboard.readiness_error}.`, false);
    renderPanels(dashboard, selection);
    grid.draw(dashboard.slots, selection);
    displayedPosition = selection;
    setContent("details-title", `Core ${selection.core}, slot ${selection.slot}`);
    if (details instanceof Error) {
      setContent("details", createVerdict(["failed", `No details: ${details.message}.`]));
      setContent("guarantors");
    } else {
      renderDetails(details, dashboard, lookups);
    }
  } catch (error) {
    if (refreshIndex !== refreshCount) return;
    const { message } = /** @type {Error} */ (error);
    renderBanner(`No current data from the validator: ${message}. Retrying.`, true);
  }
}

getElement("details").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement && displayedPosition) selectPosition(displayedPosition);
});
getElement("problems").addEventListener("click", ({ target }) => {
  const data = /** @type {HTMLElement} */ (target).closest("button")?.dataset;
  if (data) selectPosition({ core: Number(data.core), slot: Number(data.slot) });
});
window.addEventListener("hashchange", selectFromUrl);
handleSearches(selectPosition);
selectFromUrl();

for (;;) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
