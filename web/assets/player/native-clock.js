/** @import { Mirrors } from './mirrors.js' */

/** The first and the last time of day, in ms, that the frame on the screen may have. @typedef {{earliest: number, latest: number}} Dates */

/**
 * Bounds the date of the frame that a browser's own HLS player shows, which such a player does not tell.
 * The bounds come from a playlist that was read just before the player read its own.
 */
export class NativeClock {
  /** The index's `spillway.restart-skip-ms`. */
  restartSkipMs;
  #start;
  #end;
  #readAt;
  /** A time of the video that is no earlier than the playlist's start, in seconds. @type {number | undefined} */
  #origin;

  /**
   * @param {string} index
   * @param {string} playlist one of its variants
   * @param {number} now ms
   */
  constructor(index, playlist, now) {
    const dates = [...playlist.matchAll(/^#EXT-X-PROGRAM-DATE-TIME:(.*)$/gm)].map(([, date]) => Date.parse(date));
    if (dates.length === 0) throw new Error('the playlist has no dates');
    this.restartSkipMs = Number(/"spillway\.restart-skip-ms",VALUE="(\d+)"/.exec(index)?.[1] ?? 0);
    this.#start = dates[0];
    this.#end = dates[dates.length - 1];
    this.#readAt = now;
  }

  /**
   * Reads a live stream's index and its first playlist. It rejects with the packager's `Response` if that refuses.
   * @param {Mirrors} mirrors
   * @param {string} path of the index, with its query
   * @param {AbortSignal} signal
   */
  static async read(mirrors, path, signal) {
    const index = await mirrors.fetch(path, signal);
    if (!index.ok) throw index;
    const text = await index.text();
    const playlist = await fetch(new URL(/^[^#\s].*$/m.exec(text)?.[0] ?? '', index.url), { signal });
    return new NativeClock(text, await playlist.text(), performance.now());
  }

  /**
   * The player began within that playlist or a later one. And it keeps more than a segment behind the stream, which runs no faster than the clock.
   * @param {number} now ms
   * @param {Pick<HTMLVideoElement, 'currentTime' | 'seekable'>} video which has a frame
   * @returns {Dates}
   */
  dates(now, { currentTime, seekable }) {
    this.#origin ??= seekable.length > 0 ? seekable.start(0) : currentTime;
    return { earliest: this.#start + 1000 * (currentTime - this.#origin), latest: this.#end + now - this.#readAt };
  }
}
