import { addFormatParameter } from '../common/sdp.js';

/**
 * What to ask of one stream.
 * @typedef {object} Wish
 * @property {string} name
 * @property {number} layer the highest wanted; 0 is the lowest
 * @property {number} [after] start after this cursor
 */

/**
 * Returns the WHEP path for a session.
 * @param {string} broadcast
 * @param {Wish[]} wishes
 * @param {{ticket?: string, edge?: string}} placement the edge to leave, or the one to try first
 */
export function watchPath(broadcast, wishes, { ticket, edge }) {
  const query = new URLSearchParams({
    streams: wishes.map((wish) => wish.name).join(),
    layer: wishes.map((wish) => wish.layer).join(),
  });
  if (wishes.some((wish) => wish.after !== undefined)) query.set('after', wishes.map((wish) => wish.after).join());
  if (ticket) query.set('ticket', ticket);
  else if (edge) query.set('edge', edge);
  return `/whep/${encodeURIComponent(broadcast)}?${query}`;
}

/**
 * Sets two switches that browsers read only from their own offer. Without the first, Chromium decodes
 * a keyframe whose parameter sets are still being repaired, and shows damage until the next one.
 * Without the second it mixes the sound down to mono.
 * @param {string} sdp
 */
export function tuneOffer(sdp) {
  return addFormatParameter(addFormatParameter(sdp, 'H264', 'sps-pps-idr-in-keyframe=1'), 'opus', 'stereo=1');
}
