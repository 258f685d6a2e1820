// Polls the validator and keeps the selection.

/** @import { Dashboard, Position } from "./api.js" */
import { fetchDashboard } from "./api.js";
import { renderDetails } from "./details.js";
import { createNote, getElement, setContent } from "./elements.js";
import { Grid } from "./grid.js";
import { renderPanels } from "./panels.js";
import { SearchForm } from "./search.js";

const POLL_INTERVAL_MS = 1000;
/** Data counts as old this long after its request. One poll then has a second for its answer. */
const MAX_AGE_MS = 2000;
const AGE_CHECK_INTERVAL_MS = 100;

/**
 * Until the operator selects a cell, the validator selects the newest problem.
 * @type {Position | undefined}
 */
let chosenPosition;
/** @type {Dashboard | undefined} */
let dashboard;
/** When `dashboard` was requested, by the wall clock, which also advances while the computer sleeps. */
let requestTimeMs = Date.now();
/**
 * The lookup that had ended before that request.
 * @type {SearchForm["lookup"]}
 */
let answeredLookup;
/** @type {string | undefined} */
let callError;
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
  else if (core !== details.core || slot !== details.slot || (hash && search.lookup !== answeredLookup))
    setContent("details", createNote("Loading…"));
  else renderDetails(dashboard, hash);
}

function renderBanner() {
  const isOld = Math.abs(Date.now() - requestTimeMs) > MAX_AGE_MS;
  const isStale = isOld || callError !== undefined;
  const message = isStale
    ? `No current data from the validator: ${callError ? `${callError}. Retrying` : "waiting for its answer"}.`
    : (dashboard?.readiness_error && `Not ready: ${dashboard.readiness_error}.`) || null;
  setContent("banner", message ?? "");
  getElement("banner").hidden = message === null;
  document.querySelector("main")?.classList.toggle("stale", isStale);
}

async function refreshPage() {
  const [timeMs, lookup] = [Date.now(), search.lookup];
  try {
    dashboard = await fetchDashboard(chosenPosition);
    [requestTimeMs, answeredLookup, callError] = [timeMs, lookup, undefined];
    renderSelection();
    search.revealResult();
  } catch (error) {
    callError = /** @type {Error} */ (error).message;
  }
  renderBanner();
}

getElement("problems").addEventListener("click", ({ target }) => {
  const data = /** @type {HTMLElement} */ (target).closest("button")?.dataset;
  if (data) selectCell({ core: Number(data.core), slot: Number(data.slot) });
});
window.addEventListener("hashchange", selectFromUrl);
document.addEventListener("visibilitychange", () => {
  renderBanner();
  wakePoll();
});
setInterval(renderBanner, AGE_CHECK_INTERVAL_MS);
selectFromUrl();

// One request runs at a time, so a burst of key presses costs two.
for (;;) {
  const [requestedPosition, startTime] = [chosenPosition, performance.now()];
  if (!document.hidden) await refreshPage();
  if (requestedPosition !== chosenPosition) continue;
  await new Promise((resolve) => {
    wakePoll = () => resolve(undefined);
    setTimeout(resolve, startTime + POLL_INTERVAL_MS - performance.now());
  });
}
