// An edge stamps no picture later than its sender's last. So if the sender stops while a viewer catches up, the rest are a few ticks apart.
const FLAT_TICKS = 90;
const FLAT_FRAMES = 5;
const HELD_MS = 500;

/**
 * Tells when a receiver holds its frames back because such stamps have misled its clock. Firefox's then
 * does so for up to 10 s, and only a new receiver has a new clock. Chromium's mends itself sooner than a new session could begin.
 */
export class Mistiming {
  /** Whether whole frames keep coming after such stamps, and none is played. */
  stuck = false;
  /** How many of the last steps of the cursor were flat. */
  #flat = 0;
  /** @type {number | undefined} */
  #cursor;
  #received = 0;
  #heldSince = Infinity;

  /**
   * @param {number} now ms
   * @param {number | undefined} cursor the last frame that was played
   * @param {number} [received] how many whole frames have come
   */
  sample(now, cursor, received = this.#received) {
    if (cursor !== this.#cursor) {
      this.#flat = Math.abs((Number(cursor) - Number(this.#cursor)) | 0) < FLAT_TICKS ? this.#flat + 1 : 0;
      [this.#heldSince, this.stuck] = [Infinity, false];
    } else if (received > this.#received) {
      this.#heldSince = Math.min(this.#heldSince, now);
      this.stuck = this.#flat >= FLAT_FRAMES && now - this.#heldSince >= HELD_MS && navigator.userAgent.includes('Firefox/');
    }
    [this.#cursor, this.#received] = [cursor, received];
  }
}
