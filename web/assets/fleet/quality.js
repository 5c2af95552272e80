// The fleet page's table of one broadcast's quality, by zone and kind of device.
import { html, table } from '../common/dom.js';
import { UNKNOWN, count } from '../common/units.js';

/**
 * @typedef {object} Group
 * @property {string} zone
 * @property {string} device
 * @property {number} viewers
 * @property {number} on_best
 * @property {number} watch_ms
 * @property {number} limited_ms
 * @property {number} freezes
 * @property {number} frozen_ms
 * @property {number} player_freezes
 * @property {number} slow_starts
 * @property {number} failed_starts
 */

const MOST_ROWS = 24;
// Viewers notice when they are frozen for this share of their time.
const NOTICED = 0.005;

/**
 * @param {number} part
 * @param {number} whole
 */
function share(part, whole) {
  return whole > 0 ? `${((100 * part) / whole).toFixed(1)}%` : UNKNOWN;
}

/**
 * Lists the groups that have watched the most.
 * @param {string} broadcast
 * @param {{groups: Group[], unreached: string[]}} quality
 */
export function list(broadcast, { groups, unreached }) {
  const largest = new Set([...groups].sort((a, b) => b.watch_ms - a.watch_ms).slice(0, MOST_ROWS));
  const rows = groups.filter((group) => largest.has(group)).map((group) => [
    group.zone || UNKNOWN,
    group.device,
    count(group.viewers),
    share(group.on_best, group.viewers),
    share(group.limited_ms, group.watch_ms),
    html('span', { 'data-tone': group.frozen_ms > NOTICED * group.watch_ms && 'warn' }, share(group.frozen_ms, group.watch_ms)),
    count(group.freezes),
    [group.player_freezes, group.slow_starts, group.failed_starts].map(count).join(' · '),
  ]);
  const headings = [`Zone of ${broadcast}`, 'Device', 'Viewers', 'On the best layer', 'Time held down', 'Time frozen', 'Freezes', 'Players report: freezes, slow and failed starts'];
  const notes = [
    groups.length > MOST_ROWS && `The largest ${MOST_ROWS} of ${count(groups.length)}.`,
    unreached.length > 0 && `${count(unreached.length)} nodes did not answer, and their viewers are left out.`,
  ].filter((note) => note !== false);
  return [...(rows.length > 0 ? [table(headings, rows)] : []), ...notes.map((note) => html('p', { class: 'faint' }, note))];
}
