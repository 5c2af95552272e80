// The card of the gateways' feeds.
import { html, table } from '../common/dom.js';
import { bitrate, count } from '../common/units.js';

/**
 * @typedef {object} Feed
 * @property {string} gateway
 * @property {string} broadcast
 * @property {string} stream
 * @property {string} encoder
 * @property {keyof typeof TONES} state
 * @property {string} [detail]
 * @property {number} bitrate
 * @property {number} losses
 * @property {number} times
 */

const TONES = { passing: 'good', converting: 'good', impaired: 'warn', refused: 'bad', lost: 'bad', 'bad-token': 'warn' };
const MOST_ROWS = 24;

/**
 * Lists the feeds, those in trouble first.
 * @param {Feed[]} feeds
 */
export function list(feeds) {
  if (feeds.length === 0) return [html('p', { class: 'faint' }, 'No gateway has a feed.')];
  const rows = feeds.toSorted((a, b) => Number(TONES[a.state] === 'good') - Number(TONES[b.state] === 'good')).slice(0, MOST_ROWS).map((feed) => [
    feed.gateway,
    `${feed.broadcast}/${feed.stream}`,
    feed.encoder,
    html('span', { 'data-tone': TONES[feed.state] }, feed.times > 1 ? `${feed.state}, ${count(feed.times)} times` : feed.state),
    ['passing', 'converting', 'impaired'].includes(feed.state) ? bitrate(feed.bitrate) : '',
    count(feed.losses),
    html('span', { class: 'sentence' }, feed.detail ?? ''),
  ]);
  const rest = feeds.length > MOST_ROWS ? [html('p', { class: 'faint' }, `and ${count(feeds.length - MOST_ROWS)} more`)] : [];
  return [table(['Gateway', 'Stream', 'Encoder', 'State', 'Bitrate', 'Losses', 'Detail'], rows), ...rest];
}
