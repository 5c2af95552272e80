/** Turns the byte counters of successive stats into bit rates. */
export class Meter {
  /** @type {Map<string, {timestamp: number, bytes: number}>} */
  #last = new Map();

  /**
   * Returns bit/s since the last call with the same key, or nothing if the counter has restarted.
   * @param {string} key
   * @param {number} timestamp ms
   * @param {number} bytes
   */
  rate(key, timestamp, bytes) {
    const last = this.#last.get(key);
    this.#last.set(key, { timestamp, bytes });
    if (!last || timestamp <= last.timestamp || bytes < last.bytes) return undefined;
    return ((bytes - last.bytes) * 8000) / (timestamp - last.timestamp);
  }
}
