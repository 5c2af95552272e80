/** @import { Line } from './line.js' */
/** @import { Sighting } from './request.js' */

/** At a takeover two edges change publication up to this far apart. */
const CHANGE_MS = 250;

/** Passes one stream's audio from session to session, so that nothing is heard twice. */
export class Voice {
  /** The last audio frame that was played. @type {Sighting | undefined} */
  heard;
  /** The line that may be heard. @type {Line | undefined} */
  #line;
  /** When each line was first seen in a publication that could not be put in order. @type {WeakMap<Line, number>} */
  #unorderedAt = new WeakMap();

  /**
   * Keeps `heard` up to date, and unmutes the newest session's line once that is known to follow it.
   * @param {number} now ms
   * @param {Line | undefined} newest
   */
  follow(now, newest) {
    const old = this.#line;
    if (old?.soundPublication !== undefined && old.soundStamp !== undefined) {
      this.heard = { publication: old.soundPublication, timestamp: old.soundStamp, at: old.heardAt };
    }
    if (!newest || newest === old || newest.outdated) return;
    const edgeKnowsAll = !this.heard || this.heard.at <= newest.askedAt;
    const mayGoOn = old !== undefined && !old.closed;
    if (newest.soundStamp === undefined && (mayGoOn || !edgeKnowsAll)) return;
    const unordered = !edgeKnowsAll && newest.soundPublication !== this.heard?.publication;
    if (unordered && mayGoOn && newest.cursor !== undefined) { // asking again would waste its video
      const since = this.#unorderedAt.get(newest) ?? now;
      this.#unorderedAt.set(newest, since);
      if (now - since < CHANGE_MS) return;
    }
    old?.silence();
    newest.outdated = unordered;
    newest.audio.track.enabled = !newest.outdated;
    this.#line = newest.outdated ? undefined : newest;
  }
}
