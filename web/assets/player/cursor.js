// A cursor is the RTP timestamp of a picture: 32 bits of a 90 kHz clock that all edges share.

/** After this long without a picture, anything that an edge has cached is newer than the cursor. */
export const CURSOR_LIFE_MS = 30_000;
const TICKS_PER_MS = 90;
/** A draining edge's lead, and the stall that has held up its cursor on one line. */
const GUESSED_LEAD_MS = 700;
/** How far a picture may play on between two looks at it. */
const OVERSHOOT_MS = 100;

/**
 * Whether one timestamp is before another. One that is far before lies on another timeline, as after
 * a restart of the whole fleet, and does not count.
 * @param {number} timestamp
 * @param {number} other
 */
export function isBefore(timestamp, other) {
  const ticks = (other - timestamp) | 0;
  return ticks > 0 && ticks < CURSOR_LIFE_MS * TICKS_PER_MS;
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
 * Stands in for a drain's cursor that has not come. The last frame shown will not do, because the old
 * session plays on past it.
 * @param {number} cursor
 */
export function guessHandover(cursor) {
  return (cursor + GUESSED_LEAD_MS * TICKS_PER_MS) >>> 0;
}

/**
 * Whether a drained line must stop at the guess that stood in for its cursor. If the guess fell short,
 * the next edge may start at a keyframe that this one plays past, and stamp it as live.
 * @param {{cursor?: number, guess?: number, handover?: number}} line
 */
export function outrunsGuess({ cursor, guess, handover }) {
  if (cursor === undefined || guess === undefined) return false;
  return isBefore(guess, cursor + OVERSHOOT_MS * TICKS_PER_MS) && (handover === undefined || isBefore(guess, handover));
}

/**
 * Decides what a picture does when a newer session offers its stream: `keep` the old line running,
 * `hold` the last frame, or `show` the new line. Nothing older than the last frame is ever shown.
 * @param {{cursor?: number, running: boolean}} picture its last frame, and whether more may follow
 * @param {{after?: number, cursor?: number}} next where the new line was told to start, and its last frame
 * @returns {'keep' | 'hold' | 'show'}
 */
export function changeover({ cursor, running }, next) {
  if (cursor === undefined) return 'show';
  if (next.cursor !== undefined) return isBefore(next.cursor, cursor) ? 'hold' : 'show';
  if (running) return 'keep';
  return next.after === undefined || isBefore(next.after, cursor) ? 'hold' : 'show';
}
