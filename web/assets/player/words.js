/** @import { Refusal } from '../common/refusal.js' */
/** @import { State } from './viewer.js' */

/** @typedef {[headline: string, explanation: string]} Notice */

/** @type {Record<State, Notice>} */
const STATES = {
  connecting: ['Connecting', ''],
  playing: ['Live', ''],
  reconnecting: ['Reconnecting', 'The picture will be back by itself.'],
  'not-live': ['Not live', 'The picture will appear here as soon as there is one.'],
  full: ['The broadcast is full', 'Stay on this page: it keeps trying for a seat.'],
  busy: ['The servers are busy', 'Stay on this page: it keeps trying.'],
  'too-thin': ['Your connection is too slow', 'It cannot carry even the lowest quality. The picture will appear when it can.'],
  failed: ['Cannot play', ''],
  closed: ['Stopped', ''],
};

/** These say more than "Connecting", "Reconnecting" or "busy". @type {Record<string, Notice | undefined>} */
const WAITS = {
  'door-busy': ['The servers are busy', 'None has answered yet, or your connection is down. Stay on this page: it keeps trying.'],
  measuring: ['Checking for room', 'The servers are measuring how many viewers they can carry. Stay on this page: it keeps trying.'],
  'no-connection': ['The video cannot get through', 'A firewall may be blocking it. Stay on this page: it keeps trying.'],
  offline: ['Offline', 'This device has no network. The picture will be back when it has.'],
  unreachable: ['Reconnecting', 'No server can be reached. Stay on this page: it keeps trying.'],
  early: ['This link is not valid yet', 'Stay on this page: it starts by itself when the link does.'],
  'no-picture': ['Waiting for the picture', 'It will appear here as soon as there is one.'],
};

/** @type {Record<string, string | undefined>} */
const FAILURES = {
  expired: 'This link has expired. Ask for a new one.',
  unauthorized: 'This link is incomplete or damaged. Copy all of it, or ask for a new one.',
  revoked: 'This link has been withdrawn.',
  'by-operator': 'The broadcaster has stopped the video on this screen.',
  'time-up': 'The time for this link is over.',
  'too-many-screens': 'This account is now watching on another screen. Reload the page to watch here.',
  'unsupported-codec': 'This browser cannot play this kind of video. Try another browser.',
};

/** Why a viewer watches by HLS. @type {Record<string, string | undefined>} */
const BEHIND_LIVE = {
  'no-webrtc': 'This browser has no WebRTC, so the video is a few seconds late.',
  'unsupported-codec': 'This browser cannot play the live video, so this one is a few seconds late.',
  'no-connection': 'The live video cannot get through, so this one is a few seconds late. It goes live by itself when it can.',
};

/**
 * Says that the viewer watches by HLS.
 * @param {string} reason
 * @returns {Notice}
 */
export function describeBehindLive(reason) {
  return ['Behind live', BEHIND_LIVE[reason] ?? 'The broadcast has no seat free, so the video is a few seconds late. It goes live by itself when there is one.'];
}

/**
 * Says what a replay is doing.
 * @param {{state: State, refusal?: Refusal}} replay
 * @returns {Notice}
 */
export function describeReplay({ state, refusal }) {
  if (refusal?.reason === 'not-found') return ['No recording', 'There is no recording of this broadcast.'];
  if (refusal?.reason === 'unavailable') return ['Unavailable', 'Recordings are unavailable for now.'];
  return state === 'playing' ? ['Replay', ''] : describe(state, refusal);
}

/** What a picture says about its own stream. */
const PICTURE_WORDS = { starting: '', playing: '', sound: 'Sound only', 'not-live': 'Not live yet', stalled: 'Waiting for the sender', idle: 'Choose to watch' };

/**
 * Returns the note on a picture.
 * @param {keyof typeof PICTURE_WORDS} state
 * @param {Refusal} [refusal] of the session that it waits for
 * @param {boolean} [keyless] whether the edge said that the stream can start only at its next keyframe
 */
export function describePicture(state, refusal, keyless) {
  if (refusal?.reason === 'unsupported-codec') return 'This browser cannot play one of the new streams';
  return (refusal || keyless) && state === 'not-live' ? 'Waiting for the picture' : PICTURE_WORDS[state];
}

/** @param {number} ms */
function describeWait(ms) {
  const seconds = Math.ceil(ms / 1000);
  if (seconds >= 90) return `about ${Math.round(seconds / 60)} minutes`;
  return seconds > 1 ? `about ${seconds} seconds` : 'a moment';
}

/**
 * Says in plain words what the viewer is doing.
 * @param {State} state
 * @param {Refusal} [refusal]
 * @returns {Notice}
 */
export function describe(state, refusal) {
  if (state === 'failed' && refusal?.reason === 'forbidden') return [STATES.failed[0], `This link does not allow it: ${refusal.message}.`];
  if (state === 'failed' && refusal) return [STATES.failed[0], FAILURES[refusal.expired ? 'expired' : refusal.reason] ?? refusal.message];
  if (state === 'too-thin' && refusal?.reason === 'packet-loss') return ['The connection is unsteady', 'Part of the video is being lost on the way. The picture will be back by itself.'];
  if (state === 'busy' && refusal?.reason === 'queued') return ['You are in the queue', `Your turn comes in ${describeWait(refusal.waitMs)}. Stay on this page.`];
  return (['connecting', 'reconnecting', 'busy'].includes(state) && WAITS[refusal?.early ? 'early' : (refusal?.reason ?? '')]) || STATES[state];
}
