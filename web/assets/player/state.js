/** @typedef {'connecting' | 'playing' | 'reconnecting' | 'not-live' | 'full' | 'busy' | 'too-thin' | 'failed' | 'closed'} State */

/** The reasons behind the state `busy`. */
const BUSY = ['door-busy', 'busy', 'queued', 'measuring'];

/**
 * Returns the state of a viewer that is not closed.
 * @param {import('../common/refusal.js').Refusal | undefined} refusal
 * @param {boolean} playing whether an edge is heard, and a stream is on air
 * @param {boolean} first whether the viewer has neither played nor lost a session
 * @returns {State}
 */
export function stateOf(refusal, playing, first) {
  if (refusal?.reason === 'link-too-thin' || refusal?.reason === 'packet-loss') return 'too-thin';
  if (playing) return 'playing';
  if (refusal?.reason === 'full' || refusal?.reason === 'not-live') return refusal.reason;
  if (refusal && !refusal.passing) return 'failed';
  if (refusal && BUSY.includes(refusal.reason)) return 'busy';
  return first && (!refusal || refusal.early || refusal.reason === 'no-picture') ? 'connecting' : 'reconnecting';
}
