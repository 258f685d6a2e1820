// Polls the validator and keeps the selection.

/** @import { Dashboard, Position } from "./api.js" */
import { fetchDashboard } from "./api.js";
import { renderDetails } from "./details.js";
import { createNote, getElement, setContent } from "./elements.js";
import { Grid } from "./grid.js";
import { renderPanels } from "./panels.js";
import { SearchForm } from "./search.js";

const POLL_INTERVAL_MS = 1000;

/**
 * Until the operator selects a cell, the validator selects the newest problem.
 * @type {Position | undefined}
 */
let chosenPosition;
/** @type {Dashboard | undefined} */
let dashboard;
/** Ends the wait between two polls. */
let wakePoll = () => {};

const grid = new Grid(/** @type {HTMLCanvasElement} */ (getElement("grid")), selectCell);
const search = new SearchForm(renderSelection, setPosition);

/** @param {Position} position */
function selectCell(position) {
  search.clearLookup();
  setPosition(position);
}

/** @param {Position} position */
function setPosition({ core, slot }) {
  chosenPosition = { core, slot };
  history.replaceState(null, "", `#core=${core}&slot=${slot}`);
  renderSelection();
  wakePoll();
}

function selectFromUrl() {
  const match = /^#core=(\d{1,4})&slot=(\d{1,9})$/.exec(location.hash);
  if (match) selectCell({ core: Number(match[1]), slot: Number(match[2]) });
}

/** Needs no response, so a key press takes effect at once, and other details never stand in. */
function renderSelection() {
  if (!dashboard) return;
  const { details } = dashboard;
  const { core, slot } = chosenPosition ?? details;
  grid.draw(dashboard.slots, { core, slot });
  renderPanels(dashboard, { core, slot });
  const { message, hash } = search.lookup ?? {};
  setContent("details-title", message ? "Lookup" : `Core ${core}, slot ${slot}`);
  if (message) setContent("details", createNote(message));
  else if (core !== details.core || slot !== details.slot) setContent("details", createNote("Loading…"));
  else renderDetails(dashboard, hash);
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
  try {
    dashboard = await fetchDashboard(chosenPosition);
    renderBanner(dashboard.readiness_error && `Not ready: ${dashboard.readiness_error}.`, false);
    renderSelection();
    search.revealResult();
  } catch (error) {
    const { message } = /** @type {Error} */ (error);
    renderBanner(`No current data from the validator: ${message}. Retrying.`, true);
  }
}

getElement("problems").addEventListener("click", ({ target }) => {
  const data = /** @type {HTMLElement} */ (target).closest("button")?.dataset;
  if (data) selectCell({ core: Number(data.core), slot: Number(data.slot) });
});
window.addEventListener("hashchange", selectFromUrl);
selectFromUrl();

// One request runs at a time, so a burst of key presses costs two.
for (;;) {
  const requestedPosition = chosenPosition;
  if (!document.hidden) await refreshPage();
  if (requestedPosition !== chosenPosition) continue;
  await new Promise((resolve) => {
    wakePoll = () => resolve(undefined);
    setTimeout(resolve, POLL_INTERVAL_MS);
  });
}
