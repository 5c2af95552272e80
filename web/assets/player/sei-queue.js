import { isBefore } from './cursor.js';

/** @import { FrameSEI } from './sei.js' */

// A packet is repaired for 2 s at most, which at 120 frames a second is fewer frames than this.
const REMEMBERED = 256;

/**
 * Holds frames' SEI until those frames are shown. A browser hands a frame over as soon as it is whole,
 * so a repaired frame comes after later ones, and one whose packet came twice can come twice.
 */
export class SEIQueue {
  /** Oldest first. @type {FrameSEI[]} */
  #waiting = [];
  /** The timestamps of the latest frames, in the order of their arrival. @type {Set<number>} */
  #known = new Set();

  /** @param {FrameSEI} frame */
  add(frame) {
    if (this.#known.has(frame.timestamp)) return;
    const [oldest] = this.#known.add(frame.timestamp);
    if (this.#known.size > REMEMBERED) this.#known.delete(oldest);
    this.#waiting.splice(this.#waiting.findLastIndex(({ timestamp }) => !isBefore(frame.timestamp, timestamp)) + 1, 0, frame);
  }

  /** Drops what is waiting. */
  clear() {
    this.#waiting = [];
  }

  /**
   * Returns, once and in order, the SEI of the frames up to a cursor.
   * @param {number} cursor
   */
  take(cursor) {
    const ahead = this.#waiting.findIndex(({ timestamp }) => isBefore(cursor, timestamp));
    return this.#waiting.splice(0, ahead < 0 ? Infinity : ahead);
  }
}
