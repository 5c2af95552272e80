// The fleet page's table of broadcasts, and its chart of one broadcast's audience.
import { html, svg, table } from '../common/dom.js';
import { UNKNOWN, count, duration } from '../common/units.js';

/** @import { Broadcast, Fleet, Sender } from './status.js' */

const MOST_ROWS = 8;
// The chart's own units. It is stretched to its card.
const WIDTH = 1000;
const HEIGHT = 100;

/**
 * Returns the broadcasts that a filter leaves, the largest first.
 * @param {Broadcast[] | undefined} broadcasts
 * @param {string} filter part of a name
 */
export function matching(broadcasts, filter) {
  return (broadcasts ?? []).filter(({ name }) => name.toLowerCase().includes(filter.toLowerCase()));
}

/**
 * Lists the largest broadcasts. They are in the order of their names, so that a row stays under the pointer.
 * @param {Fleet} fleet
 * @param {string} filter part of a name
 */
export function list({ broadcasts, counted_by: countedBy, senders }, filter) {
  const found = matching(withUnwatched(broadcasts ?? [], senders ?? []), filter);
  if (!countedBy) return [html('p', { 'data-tone': 'warn' }, 'No origin has answered with the figures.')];
  if (found.length === 0) return [html('p', { class: 'faint' }, filter ? 'No broadcast matches.' : 'Nobody has watched yet.')];
  const rows = found.slice(0, MOST_ROWS).sort((a, b) => a.name.localeCompare(b.name, 'en', { numeric: true })).map((broadcast) => [
    html('button', { type: 'button', class: 'name', 'data-broadcast': broadcast.name }, broadcast.name),
    count(broadcast.viewers),
    count(broadcast.peak),
    count(broadcast.sessions),
    watchTime(broadcast.watch_seconds),
    broadcast.first_frame_ms.p99 ? `${duration(broadcast.first_frame_ms.p50)}, ${duration(broadcast.first_frame_ms.p99)}` : UNKNOWN,
    html('span', { 'data-tone': broadcast.frozen > 0 && 'warn' }, count(broadcast.frozen)),
    count(broadcast.freezes),
    broadcast.layers.map(count).join(' · '),
    Object.entries(broadcast.refusals).map(([reason, many]) => `${count(many)} ${reason}`).join(', ') || '0',
  ]);
  const headings = ['Broadcast', 'Viewers', 'Peak', 'Sessions', 'Watch time', 'First frame p50, p99', 'Frozen', 'Freezes', 'Layers, lowest first', 'Refusals'];
  const more = found.length > MOST_ROWS ? [html('p', { class: 'faint' }, `The largest ${MOST_ROWS} of ${count(found.length)}`)] : [];
  return [table(headings, rows), ...more];
}

/**
 * Adds the broadcasts that are on air, and have no figures because nobody has watched them.
 * @param {Broadcast[]} watched
 * @param {Sender[]} senders
 * @returns {Broadcast[]}
 */
function withUnwatched(watched, senders) {
  const names = new Set(senders.filter(({ state }) => state === 'on-air').map(({ broadcast }) => broadcast));
  for (const { name } of watched) names.delete(name);
  const none = { viewers: 0, peak: 0, sessions: 0, watch_seconds: 0, first_frame_ms: { p50: 0, p99: 0 }, frozen: 0, freezes: 0, layers: [], refusals: {} };
  return [...watched, ...[...names].map((name) => ({ ...none, name }))];
}

/** @param {number} seconds */
function watchTime(seconds) {
  if (seconds < 120) return `${count(seconds)} s`;
  return seconds < 36_000 ? `${count(seconds / 60)} min` : `${count(seconds / 3600)} h`;
}

/**
 * Plots viewers, and frozen viewers, from zero to the highest point.
 * @param {Broadcast} broadcast
 */
export function chart({ name, sessions, viewers, trend = [] }) {
  if (trend.length < 2) return [html('p', { class: 'faint' }, sessions + viewers > 0 ? `The chart of ${name} begins once its viewers have been counted twice.` : `${name} has had no viewers yet.`)];
  const [from, to] = [trend[0].at, trend[trend.length - 1].at];
  const highest = Math.max(1, ...trend.map((point) => Math.max(point.viewers, point.frozen)));
  /** @param {'viewers' | 'frozen'} figure */
  const line = (figure) => `M${trend.map((point) => `${(WIDTH * (point.at - from)) / (to - from)} ${HEIGHT * (1 - point[figure] / highest)}`).join('L')}`;
  /** @param {string} kind @param {string[]} labels */
  const axis = (kind, labels) => html('div', { class: `axis ${kind} faint` }, ...labels.map((label) => html('span', {}, label)));
  const attributes = { class: 'trend', viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: 'none', role: 'img', 'aria-label': `Viewers of ${name} over time, up to ${count(highest)}` };
  return [
    html('div', { class: 'legend' }, html('span', { class: 'viewers' }, `viewers of ${name}`), html('span', { 'data-tone': 'warn' }, 'frozen')),
    axis('sizes', [count(highest), '0']),
    svg('svg', attributes,
      svg('path', { class: 'area', d: `${line('viewers')}V${HEIGHT}H0z` }),
      svg('path', { class: 'line frozen', d: line('frozen') }),
      svg('path', { class: 'line', d: line('viewers') })),
    axis('times', [from, (from + to) / 2, to].map((at) => new Date(1000 * at).toLocaleTimeString())),
  ];
}
