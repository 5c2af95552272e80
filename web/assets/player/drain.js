// A drain marks every line at once, but each mark is seen only when that line's next frame is.
const COLLECT_MS = 250;

/**
 * When a line last played a frame that carried a drain's cursor, and a picture past that cursor which did not, in ms.
 * @typedef {{markedAt: number, resumedAt: number}} Marks
 */

/** Tells whether a session's edge is asking its viewer to move. An edge calls that off by going on past its cursor without it. */
export class Drain {
  #since = Infinity;

  /**
   * @param {number} now ms
   * @param {Marks[]} lines
   */
  follow(now, lines) {
    const calledOffAt = Math.max(...lines.map(({ resumedAt }) => resumedAt));
    const marked = lines.filter(({ markedAt }) => markedAt > calledOffAt).length;
    this.#since = marked === 0 ? Infinity : Math.min(this.#since, marked === lines.length ? -Infinity : now);
  }

  /**
   * Whether it is time to seek the next session.
   * @param {number} now ms
   */
  due(now) {
    return now - this.#since >= COLLECT_MS;
  }
}
