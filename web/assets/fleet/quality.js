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

/** @import { Fleet } from './status.js' */

const MOST_ROWS = 24;
const MOST_NAMES = 3;
// Viewers notice when they are frozen for this share of their time.
const NOTICED = 0.005;
// A group's watch time is counted in whole milliseconds, so it can fall short by this share.
const ROUNDING = 0.01;

/**
 * @param {number} part
 * @param {number} whole
 */
function share(part, whole) {
  return whole > 0 ? `${((100 * part) / whole).toFixed(1)}%` : UNKNOWN;
}

/** @param {string[]} nodes */
function named(nodes) {
  return nodes.slice(0, MOST_NAMES).join(', ') + (nodes.length > MOST_NAMES ? ` and ${count(nodes.length - MOST_NAMES)} more` : '');
}

/**
 * Says what the groups leave out. Only running nodes have them, while the broadcast's totals, which were read before, outlast any edge.
 * @param {string} broadcast
 * @param {{groups: Group[], unreached: string[]}} quality
 * @param {Pick<Fleet, 'nodes' | 'broadcasts'>} [fleet]
 */
export function omissions(broadcast, { groups, unreached }, fleet) {
  const others = unreached.filter((node) => fleet?.nodes.some(({ name, roles }) => name === node && roles?.length && !roles.includes('edge')));
  const edges = unreached.filter((node) => !others.includes(node));
  const whole = fleet?.broadcasts?.find(({ name }) => name === broadcast) ?? { watch_seconds: 0, freezes: 0 };
  const sum = (/** @type {'watch_ms' | 'freezes'} */ figure) => groups.reduce((total, group) => total + group[figure], 0);
  const [unlisted, freezes] = [1 - sum('watch_ms') / (1000 * whole.watch_seconds), whole.freezes - sum('freezes')];
  const lacks = [unlisted > ROUNDING && `${share(unlisted, 1)} of the watch time`, freezes > 0 && `${count(freezes)} of the ${count(whole.freezes)} freezes`].filter(Boolean);
  return [
    lacks.length > 0 && `This is incomplete: it lacks at least ${lacks.join(' and ')}, from edges that have stopped or are silent.`,
    edges.length > 0 && `The viewers of ${named(edges)} are left out, for want of an answer.`,
    others.length > 0 && `Players' reports to ${named(others)} are left out, for want of an answer.`,
  ].filter((note) => note !== false);
}

/**
 * Lists the groups that have watched the most.
 * @param {string} broadcast
 * @param {{groups: Group[], unreached: string[]}} quality
 * @param {Fleet} [fleet] as it was before
 */
export function list(broadcast, quality, fleet) {
  const { groups } = quality;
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
  return [
    ...(rows.length > 0 ? [table(headings, rows)] : []),
    ...(groups.length > MOST_ROWS ? [html('p', { class: 'faint' }, `The largest ${MOST_ROWS} of ${count(groups.length)}.`)] : []),
    ...omissions(broadcast, quality, fleet).map((note) => html('p', { 'data-tone': 'warn' }, note)),
  ];
}
