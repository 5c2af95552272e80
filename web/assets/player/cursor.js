// A cursor is the RTP timestamp of a picture: 32 bits of a 90 kHz clock that all edges share.

/** No edge is this far behind another. */
const TIMELINE_MS = 30_000;
const TICKS_PER_MS = 90;
/** An edge stamps a cached group as live. Until it has caught up, the pictures advance this many times as fast as their stamps. */
const CATCH_UP = 3;

/**
 * Whether one timestamp is before another. One that is far before lies on another timeline, as after
 * a restart of the whole fleet, and does not count.
 * @param {number} timestamp
 * @param {number} other
 */
export function isBefore(timestamp, other) {
  const ticks = (other - timestamp) | 0;
  return ticks > 0 && ticks < TIMELINE_MS * TICKS_PER_MS;
}

/**
 * Returns the later of two cursors, or the second if they cannot be compared.
 * @param {number | undefined} first
 * @param {number | undefined} second
 */
export function later(first, second) {
  if (first === undefined || second === undefined) return second ?? first;
  return isBefore(second, first) ? first : second;
}

/**
 * What has been on the screen: the last frame, its publication, when the frame came, and the drain's cursor on the line that brought it.
 * @typedef {{cursor?: number, publication?: number, movedAt?: number, handover?: number}} Shown
 */

/**
 * A newer session's line: where it was told to start and when, and its first and last frames so far.
 * @typedef {{after?: number, askedAt?: number, publication?: number, first?: number, cursor?: number}} Next
 */

/**
 * Whether a line has gone past a drain's cursor with frames that do not carry it. They are then from a backup that has
 * taken the session over without hearing of the drain, and that will not stop where the next edge begins.
 * @param {Shown} line
 * @param {number | undefined} markedAt the timestamp of its last frame that carried a cursor
 */
export function outlivesDrain({ cursor, handover }, markedAt) {
  const last = later(handover, markedAt);
  return handover !== undefined && last !== undefined && cursor !== undefined && isBefore(last, cursor);
}

/**
 * Whether a new line may be bringing pictures that the old one has shown since the request. Its own
 * stamps do not tell, but it began after the cursor that it was given, and has gained on them since.
 * @param {Shown} shown
 * @param {Next} next
 */
function mayRepeat({ cursor = 0, handover }, { after, first = 0, cursor: last = 0 }) {
  if (after === undefined) return true;
  if (handover !== undefined && ((handover - after) | 0) <= 0) return false; // the old line ends where this one begins
  return CATCH_UP * ((last - first) | 0) < ((cursor - after) | 0);
}

/**
 * Decides what a picture does when a newer session offers its stream: `keep` the old line running,
 * `hold` the last frame, or `show` the new line. Nothing older than the last frame is ever shown.
 *
 * Timestamps can be compared only within one publication. If frames have been shown since the request and the new line begins in
 * another, only an edge can put the two in order. So the picture must hold its last frame and `ask` again.
 * @param {Shown & {running: boolean}} picture and whether more may follow
 * @param {Next} next
 * @returns {'keep' | 'hold' | 'show' | 'ask'}
 */
export function changeover(picture, next) {
  if (picture.cursor === undefined) return 'show';
  if ((picture.movedAt ?? 0) > (next.askedAt ?? Infinity) && picture.publication !== next.publication) {
    if (next.cursor !== undefined) return 'ask';
    return picture.running ? 'keep' : 'hold';
  }
  if (mayRepeat(picture, next)) return picture.running ? 'keep' : 'hold';
  if (next.cursor === undefined) return picture.running ? 'keep' : 'show';
  return isBefore(next.cursor, picture.cursor) ? 'hold' : 'show';
}
