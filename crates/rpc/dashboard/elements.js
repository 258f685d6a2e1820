// Elements and number formats. Strings become text nodes, never markup.

/** @import { CellState, Health, Peer, Tone } from "./api.js" */
/** @typedef {Node | string} Child */

const MAX_LISTED_COUNT = 20;

/** @type {Record<CellState, string>} */
export const STATE_LABELS = {
  certified: "Certified",
  untimed: "Certified, timing unknown",
  no_shard: "Certified, shard missing",
  late: "Certified late",
  running: "In progress",
  guaranteed: "Guaranteed, quorum unknown",
  no_quorum: "No quorum",
  failed: "Failed here",
  expired: "Expired",
  expired_unknown: "Expired, quorum unknown",
  expired_without_quorum: "Expired without a quorum",
  stalled: "Stalled",
  unknown: "Unknown",
  empty: "No package",
};

/**
 * The work that ends at each milestone.
 * @type {Record<string, string>}
 */
export const STAGE_LABELS = {
  resolved: "Resolve imports",
  received: "Receive data",
  imported: "Fetch imports",
  verified: "Verify bundle",
  refined: "Refine",
  encoded: "Erasure-code",
  signed: "Log and sign",
  guaranteed: "Second signature",
  assured: "Quorum of assurances",
  scattered: "Remaining shards",
};

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {Child[]} children
 */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/**
 * Leaves unchanged content in place, which preserves the text selection. In changed content, the
 * focus moves to the element with the same `data-key`, or else to the container.
 * @param {string} id
 * @param {Child[]} children
 */
export function setContent(id, ...children) {
  const target = getElement(id);
  const content = createElement("div", {}, ...children);
  if (content.innerHTML === target.innerHTML) return;
  const { activeElement } = document;
  const focusedKey = target.contains(activeElement) && activeElement?.getAttribute("data-key");
  target.replaceChildren(...content.childNodes);
  if (!focusedKey) return;
  const successor = target.querySelector(`[data-key="${focusedKey}"]`) ?? target;
  /** @type {HTMLElement} */ (successor).focus({ preventScroll: true });
}

/** @param {string} text */
export function createNote(text) {
  return createElement("span", { class: "muted" }, text);
}

/**
 * @param {Tone} tone
 * @param {string} text
 * @param {string} tag
 */
export function createLabel(tone, text, tag = "span") {
  return createElement(tag, { class: "dot", "data-tone": tone }, text);
}

/** @param {[Tone, string]} verdict */
export function createVerdict([tone, text]) {
  return createElement("p", { class: "verdict", "data-tone": tone }, text);
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
export function createTable(headings, rows) {
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement(
    "table",
    {},
    createRow("th", headings),
    ...rows.map((cells) => createRow("td", cells)),
  );
}

/**
 * Draws `bars` on an axis from 0 to `axisEnd`.
 * @param {Tone} tone
 * @param {number} axisEnd
 * @param {{ start?: number, end: number, kind?: "range" | "marker" }[]} bars
 */
export function createTrack(tone, axisEnd, ...bars) {
  /** @type {(value: number) => string} */
  const toPercent = (value) => `${Math.min(100, (100 * value) / axisEnd)}%`;
  const children = bars.map(({ start = 0, end, kind = "" }) => {
    const bar = createElement("div", { class: kind });
    Object.assign(bar.style, { left: toPercent(start), width: toPercent(end - start) });
    return bar;
  });
  return createElement("div", { class: "track", "data-tone": tone }, ...children);
}

/**
 * @param {Peer} peer
 * @param {Health} health
 */
export function createConnectionLabel({ index, connection, has_sent_bad_reply }, health) {
  if (health.failing_disks.includes(index)) return createLabel("error", "disk failing");
  if (health.skewed.includes(index)) return createLabel("error", "clock differs");
  if (health.syncing.includes(index)) return createLabel("late", "syncing");
  if (connection === "local") return createLabel("guaranteed", "this validator");
  if (connection !== "connected") return createLabel("error", connection);
  if (health.silent.includes(index)) return createLabel("unknown", "no answer yet");
  return has_sent_bad_reply ? createLabel("late", "sent a bad reply") : createLabel("healthy", connection);
}

/** @param {number[]} indices */
export function formatIndices(indices) {
  const names = indices.slice(0, MAX_LISTED_COUNT).map(String);
  if (indices.length > names.length) names.push(`${indices.length - names.length} more`);
  return new Intl.ListFormat("en-GB").format(names);
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** @param {number | null} ms */
export function formatDuration(ms) {
  if (ms === null) return "–";
  if (ms < 1000) return `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
  if (ms < 120_000) return `${(ms / 1000).toFixed(ms < 10_000 ? 2 : 0)} s`;
  if (ms < 7_200_000) return `${Math.round(ms / 60_000)} min`;
  return ms < 172_800_000 ? `${Math.round(ms / 3_600_000)} h` : `${Math.round(ms / 86_400_000)} days`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

/**
 * Returns the hexadecimal form that the CLI and the logs use.
 * @param {string} base64
 */
export function formatHash(base64) {
  return `0x${Array.from(atob(base64), (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0")).join("")}`;
}
