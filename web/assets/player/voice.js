/** @import { Line } from './line.js' */
/** @import { Sighting } from './request.js' */

/** Passes one stream's audio from session to session, so that nothing is heard twice. */
export class Voice {
  /** The last audio frame that was played. @type {Sighting | undefined} */
  heard;
  /** The line that may be heard. @type {Line | undefined} */
  #line;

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
    old?.silence();
    newest.outdated = !edgeKnowsAll && newest.soundPublication !== this.heard?.publication;
    newest.audio.track.enabled = !newest.outdated;
    this.#line = newest.outdated ? undefined : newest;
  }
}
