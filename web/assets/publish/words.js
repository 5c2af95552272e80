/** @import { Publisher } from './publisher.js' */

/** @typedef {[text: string, tone: 'good' | 'warn' | 'bad']} Notice */

const BLOCKED = "the origin's media port does not answer. A firewall may be blocking it";

/**
 * Says in plain words what the publisher is doing.
 * @param {Pick<Publisher, 'state' | 'origin' | 'refusal' | 'status' | 'blocked' | 'aired'>} publisher
 * @param {boolean} frozen whether the camera has stopped giving frames
 * @returns {Notice}
 */
export function describe({ state, origin, refusal, status, blocked, aired }, frozen) {
  if (state === 'failed' && refusal?.reason === 'replaced') return [`${aired === false ? 'Not on air' : 'Replaced'}: ${refusal.message}`, 'bad'];
  if (state === 'failed') return [`Refused: ${refusal?.message}`, 'bad'];
  if (state === 'connecting' || state === 'reconnecting') {
    const why = refusal?.reason === 'unreachable' ? 'no server answers' : (refusal?.message ?? (blocked ? BLOCKED : ''));
    if (why || !frozen) return [`${state === 'connecting' ? 'Connecting' : 'Reconnecting'}${why && `: ${why}`}`, 'warn'];
  }
  if (frozen) return ['No picture is being sent: the camera has stopped giving frames', 'bad'];
  if (state === 'live') return [`Live on ${origin}${status.chosen ? ", by an operator's choice" : ''}`, 'good'];
  if (state === 'sending') return [`Sending to ${origin}, and perhaps on air: no server says which`, 'warn'];
  if (status.takes_over) return [`Taking over on ${origin} in a few seconds: ${status.chosen ? 'an operator has chosen this sender' : 'the sender on air has a lower priority'}`, 'warn'];
  if (status.chosen === false) return [`Standing by on ${origin}: an operator has chosen another sender`, 'warn'];
  return [`Standing by on ${origin}: another sender is on air`, 'warn'];
}

/**
 * Says what going live with a priority will do to another sender of the stream.
 * @param {string} priority as typed
 */
export function describePriority(priority) {
  if (!priority.trim()) return 'With none, this replaces the sender on air. Give -1 to stand by for it.';
  if (!/^[+-]?\d+$/.test(priority.trim())) return 'Give a whole number from -1000 to 1000.';
  if (Number(priority) > 0) return 'This takes over from a sender with a lower priority, and ends one that has none. An operator can choose otherwise.';
  return 'This stands by, unless the sender on air has a lower priority. An operator can choose otherwise.';
}
