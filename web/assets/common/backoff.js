const FIRST_MS = 200;
// Someone who waits for a broadcast to begin, or for a seat, is never more than this behind.
export const LONGEST_MS = 4000;

/** Spaces out retries, at random so that an audience that failed together does not return together. */
export class Backoff {
  #failures = 0;
  #notBefore = -Infinity;
  #random;

  /** @param {() => number} [random] uniform in [0, 1) */
  constructor(random = Math.random) {
    this.#random = random;
  }

  /** @param {number} now ms */
  ready(now) {
    return now >= this.#notBefore;
  }

  /**
   * @param {number} now ms
   * @param {number} [atLeastMs] the wait that the server asked for
   */
  failed(now, atLeastMs = 0) {
    const ceiling = Math.min(FIRST_MS * 2 ** this.#failures++, LONGEST_MS);
    const floor = Math.max(ceiling / 2, atLeastMs);
    this.#notBefore = now + floor * (1 + this.#random());
  }

  reset() {
    this.#failures = 0;
    this.#notBefore = -Infinity;
  }
}
