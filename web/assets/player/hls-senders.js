const TICKS_PER_MS = 90;
const DATE_TAG = '#EXT-X-PROGRAM-DATE-TIME:';
// A segment's name holds its publication, and a part's also its position.
const FILE_NAME = /\/(part-)?(?:video\d|opus)-([\da-f]{8})-(\d+)/;

/**
 * Remembers when each of a stream's senders was on air, by the playlists so far. Senders follow each other at any one packager.
 * Two that overlap come from the two sides of a split fleet, and a player cannot go on from one to the other.
 */
export class Senders {
  /** In ms, by publication. @type {Map<string, {from: number, to: number}>} */
  #spans = new Map();

  /**
   * Takes a playlist, and returns whether it agrees with the earlier ones. If it does not, all are forgotten.
   * @param {string} playlist
   */
  admit(playlist) {
    let segmentAt = NaN;
    const named = new Set();
    for (const line of playlist.split('\n')) {
      if (line.startsWith(DATE_TAG)) segmentAt = Date.parse(line.slice(DATE_TAG.length));
      const [, part, publication, position] = FILE_NAME.exec(line) ?? [];
      if (!publication) continue;
      const at = part ? Number(position) / TICKS_PER_MS : segmentAt;
      const { from, to } = this.#spans.get(publication) ?? { from: at, to: at };
      this.#spans.set(publication, { from: Math.min(from, at), to: Math.max(to, at) });
      named.add(publication);
    }
    const spans = [...this.#spans];
    const overlap = spans.some(([name, a]) => named.has(name) && spans.some(([, b]) => a !== b && a.from < b.to && b.from < a.to));
    if (overlap) this.#spans.clear();
    return !overlap;
  }
}
