// A cursor is the RTP timestamp of a picture: 32 bits of a 90 kHz clock that all edges share.

/** No edge is this far behind another. */
const TIMELINE_MS = 30_000;
const TICKS_PER_MS = 90;
/** An edge stamps a cached group as live. Until it has caught up, the pictures advance this many times as fast as their stamps. */
const CATCH_UP = 3;
/** How much later one side of a split fleet may have a picture than the other. */
const SIDE_LAG_MS = 500;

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
 * What has been on the screen: the last frame, when it came, and the drain's cursor on the line that brought it.
 * @typedef {{cursor?: number, movedAt?: number, handover?: number}} Shown
 */

/**
 * A newer session's line: where it was told to start and when, and its first and last frames so far.
 * @typedef {{after?: number, askedAt?: number, apart?: boolean, first?: number, firstAt?: number, cursor?: number}} Next
 */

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
 * The same for a line that is on another timeline. The sides of a split fleet keep to even and to odd stamps, or a door
 * says that they are apart, and only time orders their pictures. The line began with one from after the request, and has been catching up since.
 * @param {Shown} shown
 * @param {Next} next
 * @param {number} now ms
 */
function mayRepeatAcrossSplit({ cursor = 0, movedAt = 0 }, { askedAt = Infinity, apart, first, firstAt = 0 }, now) {
  if (first === undefined || (!apart && ((first ^ cursor) & 1) === 0) || movedAt <= askedAt) return false;
  return Math.min(now, askedAt + CATCH_UP * (now - firstAt)) < movedAt + SIDE_LAG_MS;
}

/**
 * Decides what a picture does when a newer session offers its stream: `keep` the old line running,
 * `hold` the last frame, or `show` the new line. Nothing older than the last frame is ever shown.
 * @param {Shown & {running: boolean}} picture and whether more may follow
 * @param {Next} next
 * @param {number} now ms
 * @returns {'keep' | 'hold' | 'show'}
 */
export function changeover(picture, next, now) {
  if (picture.cursor === undefined) return 'show';
  if (mayRepeatAcrossSplit(picture, next, now)) return 'hold';
  if (mayRepeat(picture, next)) return picture.running ? 'keep' : 'hold';
  if (next.cursor === undefined) return picture.running ? 'keep' : 'show';
  return isBefore(next.cursor, picture.cursor) ? 'hold' : 'show';
}
