// The form that finds a package's cell by its hash.

/** @import { PackageStatus, Position } from "./api.js" */
import { fetchPackageStatus } from "./api.js";
import { getElement, setContent } from "./elements.js";

const HEX_HASH = /^(?:0x)?([0-9a-f]{64})$/i;
const BASE64_HASH = /^[A-Za-z0-9+/]{43}=$/;

/** @param {(position: Position) => void} onFound */
export function handleSearches(onFound) {
  let controller = new AbortController();
  getElement("search").addEventListener("submit", async (event) => {
    event.preventDefault();
    controller.abort();
    controller = new AbortController();
    const { signal } = controller;
    const text = /** @type {HTMLInputElement} */ (getElement("hash")).value.trim();
    if (!HEX_HASH.test(text) && !BASE64_HASH.test(text))
      return setContent(
        "search-status",
        "A package hash has 64 hexadecimal digits, or 44 characters of Base64.",
      );
    setContent("search-status", "Looking up the package…");
    try {
      const status = await fetchPackageStatus(text.replace(HEX_HASH, "0x$1"), signal);
      setContent("search-status", describeStatus(status));
      if (status.guarantee) onFound({ core: status.guarantee.core, slot: status.guarantee.anchor_slot });
    } catch (error) {
      const { message } = /** @type {Error} */ (error);
      if (!signal.aborted) setContent("search-status", `The lookup failed: ${message}.`);
    }
  });
}

/** @param {PackageStatus} status */
function describeStatus({ status, guarantee, message }) {
  if (guarantee) return `Found on core ${guarantee.core} with anchor slot ${guarantee.anchor_slot}.`;
  if (status === "failed") return `Its submission through this validator failed: ${message}.`;
  if (status === "unknown")
    return "No guarantee was found: the package is not guaranteed, or its retention has ended.";
  return "The package is being submitted, and has no guarantee yet.";
}
