import { addFormatParameter } from '../common/sdp.js';
import { stateSmooth } from './smooth.js';

const FLAGS = 'a=spillway-overlap\r\na=spillway-asks-again\r\na=spillway-names\r\na=spillway-lines\r\na=spillway-undecodable\r\n';

/**
 * The last frame that was played of one track: its publication's name, its RTP timestamp, and when, in ms.
 * @typedef {{publication: number, timestamp: number, at: number}} Sighting
 */

/**
 * What to ask of one stream.
 * @typedef {object} StreamChoice
 * @property {string} name
 * @property {number} layer the highest wanted; 0 is the lowest
 * @property {boolean} [muted] its audio is not to be sent
 * @property {boolean} [paused] nor is its video
 * @property {number} [height] at which its video is shown, in pixels; 0 if that is not known
 * @property {boolean} [commentary] its audio goes with another stream's video
 * @property {boolean} [timedData] its frames' SEI is to be read
 * @property {number} [after] start after this cursor
 * @property {Sighting} [seen] the last video frame
 * @property {boolean} [playing] an older session may yet show more of its video
 * @property {Sighting} [heard] the last audio frame
 * @property {number} [askedAt] when those were read, in ms
 */

/**
 * Where to be seated, and how.
 * @typedef {object} Placement
 * @property {string} [ticket] of the last session, for a viewer that has played
 * @property {string} [avoid] the same, for one that has not
 * @property {string} [from] the backup edge to which that session had migrated
 * @property {string} [replaces] that session's id, to keep its seat
 * @property {boolean} [stalled] that session's video has stalled, and the door is to decide whether another edge would do better
 * @property {string} [edge] the one to try first
 * @property {number} [waited] for the broadcast to start, in ms, which tells which of an account's screens is the newest
 * @property {number | string} [playoutDelay] in ms unless it has a unit, if the site fixes it
 */

/** @param {Sighting} last */
function ageOf(last) {
  return Math.min(Math.floor(performance.now() - last.at), 2 ** 32 - 1);
}

/**
 * Returns the WHEP path for a session.
 * @param {string} broadcast
 * @param {StreamChoice[]} choices
 * @param {Placement} placement
 */
export function watchPath(broadcast, choices, { ticket, avoid, from, replaces, stalled, edge, waited, playoutDelay }) {
  const query = new URLSearchParams({
    streams: choices.map((choice) => choice.name).join(),
    layer: choices.map((choice) => choice.layer).join(),
  });
  for (const [key, wish] of /** @type {const} */ ([['mute', 'muted'], ['pause', 'paused'], ['height', 'height']])) {
    if (choices.some((choice) => choice[wish])) query.set(key, choices.map((choice) => Number(choice[wish] ?? 0)).join());
  }
  if (choices.some((choice) => choice.after !== undefined)) query.set('after', choices.map((choice) => choice.after).join());
  for (const key of /** @type {const} */ (['seen', 'heard'])) {
    const items = choices.map(({ [key]: last, playing }) => last && `${last.publication}:${last.timestamp}:${playing && key === 'seen' ? 'playing' : ageOf(last)}`);
    if (items.some(Boolean)) query.set(key, items.join());
  }
  if (ticket) query.set('ticket', ticket);
  else if (avoid) query.set('avoid', avoid);
  else if (edge) query.set('edge', edge);
  if (from) query.set('from', from);
  if (replaces) query.set('replaces', replaces);
  if (stalled) query.set('stalled', '1');
  if (waited) query.set('waited', String(waited));
  if (playoutDelay !== undefined) query.set('playout-delay', `${playoutDelay}${Number.isFinite(Number(playoutDelay)) ? 'ms' : ''}`);
  return `/whep/${encodeURIComponent(broadcast)}?${query}`;
}

/**
 * Sets two switches that browsers read only from their own offer. Without the first, Chromium decodes
 * a keyframe whose parameter sets are still being repaired, and shows damage until the next one.
 * Without the second it mixes the sound down to mono. It also asks a draining edge to keep the sound going until we have moved,
 * asks for the names of publications and of the live streams, and says that we ask again if the session is ended, that we want the streams that we can decode even without the others, and which sizes we decode smoothly.
 * @param {string} sdp
 */
export function tuneOffer(sdp) {
  const flagged = sdp.includes(FLAGS) ? sdp : sdp.replace(/^m=/m, `${FLAGS}m=`);
  return addFormatParameter(addFormatParameter(stateSmooth(flagged), 'H264', 'sps-pps-idr-in-keyframe=1'), 'opus', 'stereo=1');
}
