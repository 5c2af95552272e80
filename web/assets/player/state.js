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

/**
 * Returns a text that changes whenever the viewer must fire "change".
 * @param {import('./viewer.js').Viewer} viewer
 * @param {number} now ms
 */
export function summaryOf({ state, main, quality, languages, sound, refusal, session, pictures, behindLive }, now) {
  const states = pictures.map((picture) => [picture.name, picture.state(now), picture.needsClick]);
  return JSON.stringify([state, main, quality, languages.current, languages.all, sound.muted, sound.volume, refusal?.reason, refusal?.waitMs, session?.edge, states, !!behindLive]);
}

/** @typedef {'join' | 'lost' | 'drain' | 'lineup' | 'false-start' | 'mistimed' | 'stalled'} Cause */

/**
 * Returns why the viewer needs a new session, if it does.
 * @param {number} now ms
 * @param {import('./stage.js').Stage} stage
 * @param {{names: string[], only?: string | null}} lineup the streams to watch, and the only one that the token allows
 * @param {boolean} restarted whether the newest session has itself replaced a false start
 * @returns {Cause | undefined}
 */
export function causeOf(now, stage, { names, only }, restarted) {
  const session = stage.newest;
  if (!session) return 'join';
  if (session.connection.lost) return 'lost';
  if (session.draining(now)) return 'drain';
  if (session.progress.falseStart && !restarted) return 'false-start';
  if (names.some((name) => session.line(name)?.mistiming.stuck)) return 'mistimed';
  // An edge ends a session that may add streams soon after its token has been narrowed to one.
  const serves = names.every((name) => !session.line(name) || stage.serves(name));
  return serves && session.canCarry(names) && !(only && session.open && session.renewed) ? undefined : 'lineup';
}
