// The pause doubles, since a stall that comes again is most likely in the viewer's own link. The Go client has the same rules.
const FIRST_PAUSE_MS = 10_000;
const LONGEST_PAUSE_MS = 160_000;

/** Paces the offers with which a viewer whose video has stalled asks a door for another edge. */
export class Stalls {
  #pauseMs = 0;
  #nextAt = 0;
  #asking = false;

  /**
   * Returns the cause for such an offer when one is due, and for as long as it is under way.
   * @param {number} now ms
   * @param {{progress: import('./progress.js').Progress} | undefined | false} session that of a viewer who has played
   * @param {boolean} opening whether an offer is under way
   * @returns {'stalled' | undefined}
   */
  cause(now, session, opening) {
    this.#asking &&= opening;
    if (!opening && now >= this.#nextAt && session && session.progress.stalled(now)) {
      this.#asking = true;
      this.#pauseMs = Math.min(Math.max(2 * this.#pauseMs, FIRST_PAUSE_MS), LONGEST_PAUSE_MS);
      this.#nextAt = now + this.#pauseMs * (1 + Math.random());
    }
    return this.#asking ? 'stalled' : undefined;
  }
}
