// The form that finds a package's cell by its hash. Its result replaces the details.

/** @import { PackageStatus, Position } from "./api.js" */
import { fetchPackageStatus, locatePackage } from "./api.js";
import { formatHash, getElement } from "./elements.js";

const HEX_HASH = /^(?:0x)?([0-9a-f]{64})$/i;
const BASE64_HASH = /^[A-Za-z0-9+/]{43}=$/;
const RETRY_INTERVAL_MS = 2000;

export class SearchForm {
  /**
   * The `hash` of a package that the selected cell has, or else a `message`.
   * @type {{ hash?: string, message?: string } | undefined}
   */
  lookup;
  #controller = new AbortController();
  #isRevealPending = false;
  #onChange;
  #onFound;

  /**
   * @param {() => void} onChange
   * @param {(position: Position) => void} onFound
   */
  constructor(onChange, onFound) {
    this.#onChange = onChange;
    this.#onFound = onFound;
    getElement("search").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#runLookup(/** @type {HTMLInputElement} */ (getElement("hash")).value.trim());
    });
  }

  clearLookup() {
    this.#controller.abort();
    this.#controller = new AbortController();
    this.lookup = undefined;
    this.#isRevealPending = false;
  }

  /** Scrolls to the details once they have their final height. On a phone they are below the fold. */
  revealResult() {
    if (this.#isRevealPending && getElement("details").querySelector("code")) {
      this.#isRevealPending = false;
      scrollToDetails();
    }
  }

  /** @param {string} text */
  async #runLookup(text) {
    this.clearLookup();
    const { signal } = this.#controller;
    if (!HEX_HASH.test(text) && !BASE64_HASH.test(text))
      return this.#showMessage("A package hash has 64 hexadecimal digits, or 44 characters of Base64.");
    const hash = HEX_HASH.test(text) ? text.replace(HEX_HASH, "0x$1").toLowerCase() : formatHash(text);
    try {
      this.#showMessage(`Looking up ${hash}…`);
      if (await this.#selectPackage(hash, signal)) return;
      this.#showMessage(`This validator does not have ${hash}. Asking its peers…`);
      this.#showMessage(`${hash}: ${describeStatus(await fetchPackageStatus(hash, signal))}`);
    } catch (error) {
      const { message } = /** @type {Error} */ (error);
      if (!signal.aborted) this.#showMessage(`${hash}: Unknown. The lookup failed: ${message}.`);
    }
    // The message is outdated once this validator has the package. The banner reports failed calls.
    do await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    while (
      !signal.aborted &&
      (document.hidden || !(await this.#selectPackage(hash, signal).catch(() => false)))
    );
  }

  /**
   * Returns whether this validator has the package.
   * @param {string} hash
   * @param {AbortSignal} signal
   */
  async #selectPackage(hash, signal) {
    const position = await locatePackage(hash, signal);
    if (!position) return false;
    this.lookup = { hash };
    this.#isRevealPending = true;
    this.#onFound(position);
    return true;
  }

  /** @param {string} message */
  #showMessage(message) {
    this.lookup = { message };
    this.#onChange();
    scrollToDetails();
  }
}

function scrollToDetails() {
  getElement("selection").scrollIntoView({ block: "nearest" });
}

/** @param {PackageStatus} status */
function describeStatus({ status, guarantee, message }) {
  if (guarantee)
    return `Its peers have it, on core ${guarantee.core} with anchor slot ${guarantee.anchor_slot}, but this validator does not. Look it up on validator ${guarantee.signers[0]}, which signed it.`;
  if (status === "failed") return `Its submission through this validator failed: ${message}.`;
  if (status === "unknown")
    return "No guarantee was found: the package is not guaranteed, or its retention has ended.";
  return "The package is being submitted, and has no guarantee yet.";
}
