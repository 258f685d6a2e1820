// The calls for one selected cell that make the validator ask its peers. Each runs once, in sequence.

/** @import { Guarantee, Position, QuorumCheck } from "./api.js" */
import { checkQuorum, fetchCoreGuarantees } from "./api.js";

/**
 * @template T
 * @typedef {{ isPending?: boolean, result?: T, error?: string }} Lookup
 */

/** Cells that the arrow keys only pass through cause no lookup. */
const DEBOUNCE_MS = 300;

export class Lookups {
  #entries = new Map();
  #controller = new AbortController();
  #queue = new Promise((resolve) => setTimeout(resolve, DEBOUNCE_MS));
  #position;
  #onResult;

  /**
   * @param {Position} position
   * @param {() => void} onResult
   */
  constructor(position, onResult) {
    this.#position = position;
    this.#onResult = onResult;
  }

  /** @returns {Lookup<Guarantee[]>} */
  getGuarantees() {
    return this.#getOrEnqueue("guarantees", (signal) => fetchCoreGuarantees(this.#position, signal));
  }

  /**
   * @param {string} hash
   * @returns {Lookup<QuorumCheck | null>}
   */
  getQuorumCheck(hash) {
    return this.#getOrEnqueue(hash, (signal) => checkQuorum(hash, signal));
  }

  cancelAll() {
    this.#controller.abort();
  }

  /**
   * @param {string} key
   * @param {(signal: AbortSignal) => Promise<unknown>} fetchResult
   */
  #getOrEnqueue(key, fetchResult) {
    if (!this.#entries.has(key)) {
      this.#entries.set(key, { isPending: true });
      const { signal } = this.#controller;
      this.#queue = this.#queue.then(async () => {
        if (signal.aborted) return;
        const entry = await fetchResult(signal).then(
          (result) => ({ result }),
          (error) => ({ error: error.message }),
        );
        this.#entries.set(key, entry);
        this.#onResult();
      });
    }
    return this.#entries.get(key);
  }
}
