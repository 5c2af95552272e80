// Each function returns the contents of one card of the fleet page.
import { html, table } from '../common/dom.js';
import { UNKNOWN, bitrate, count, duration, size } from '../common/units.js';
import { TIERS, seatsInService, stateOf, worseFirst } from './model.js';

/** @import { Flow, Node, View } from './model.js' */
/** @import { Audience, Fleet, Report } from './status.js' */

const LAYER_NAMES = ['Best', 'Second', 'Third'];
const SENDER_STATES = { starting: 'starting', 'on-air': 'on air', standby: 'standing by', stalled: 'stalled', ended: 'ended' };
const SENDER_TONES = { starting: 'idle', 'on-air': 'good', standby: 'idle', stalled: 'bad', ended: 'idle' };
const MOST_ROWS = 12;
const MOST_SENDERS = 24;
const MOST_NAMES = 3;

/** @param {Audience} totals */
export function viewers(totals) {
  const troubles = Object.entries({ frozen: totals.frozen, 'on too thin a link': totals.too_thin })
    .filter(([, many]) => many > 0)
    .map(([trouble, many]) => html('div', { 'data-tone': 'warn' }, `${count(many)} ${trouble}`));
  return [...figure(count(totals.viewers), `of ${count(seatsInService(totals))} seats in service`), ...troubles];
}

/**
 * Says how many of the seated viewers have nothing to watch. The broadcasts' counts trail the seats by a few seconds.
 * @param {Fleet} fleet
 */
export function waiting({ totals, broadcasts = [], senders: all, counted_by: countedBy }) {
  const watching = broadcasts.reduce((sum, broadcast) => sum + broadcast.viewers, 0);
  if (!countedBy || watching >= totals.viewers) return [];
  const onAir = all?.some(({ state }) => state === 'on-air');
  return [html('div', { class: 'faint' }, `${count(totals.viewers - watching)} waiting for a stream${onAir ? ', or not counted yet' : ''}`)];
}

/**
 * Says how many edges may die, and how many have no stated capacity.
 * @param {Fleet} fleet
 */
export function capacity({ survived_deaths: deaths, nodes: all }) {
  const unknown = all.filter((report) => report.seats > 0 && !report.capacity).length;
  const lines = [html('div', { 'data-tone': deaths > 0 ? 'idle' : 'warn' }, `room for ${count(deaths)} edge ${deaths === 1 ? 'death' : 'deaths'}`)];
  if (unknown > 0) lines.push(html('div', { class: 'faint' }, `capacity unknown on ${count(unknown)} ${unknown === 1 ? 'edge' : 'edges'}`));
  return lines;
}

/** @param {Audience} totals */
export function firstFrame({ first_frame_ms: { p50, p99 } }) {
  return p99 > 0 ? figure(duration(p99), `p99; p50 ${duration(p50)}; worst edge`) : figure(UNKNOWN, 'no joins yet');
}

/** @param {Audience} totals */
export function layers(totals) {
  const all = Math.max(totals.below_best.reduce((a, b) => a + b), 1);
  return totals.below_best.map((watched, layer) =>
    html('label', { class: 'bar' }, html('span', {}, LAYER_NAMES[layer]), html('progress', { value: watched, max: all }), html('b', {}, count(watched))));
}

/** @param {Node[]} nodes */
export function readiness(nodes) {
  const unready = nodes.filter((node) => node.report.state !== 'ready');
  const byTier = TIERS.map((tier) => {
    const all = nodes.filter((node) => node.tier === tier).length;
    return all > 0 && `${count(all - unready.filter((node) => node.tier === tier).length)}/${count(all)} ${tier}s`;
  });
  const states = [...new Set(unready.map(stateOf))].map((state) => {
    const those = unready.filter((node) => stateOf(node) === state);
    return html('div', { 'data-tone': those[0].tone }, `${count(those.length)} ${state}`);
  });
  return [...figure(count(nodes.length - unready.length), byTier.filter(Boolean).join(', ')), ...states];
}

/**
 * Says how many nodes run each release, and which protocol they write.
 * @param {Fleet} fleet
 */
export function releases(fleet) {
  const all = fleet.releases ?? [];
  const tone = all.length > 1 ? 'warn' : 'idle';
  const lines = all.map((release) => html('div', { 'data-tone': tone }, `${count(release.nodes.length)} on ${release.version}`));
  return [...lines, html('div', { class: 'faint' }, `protocol ${fleet.protocols_in_use?.join(' and ') ?? UNKNOWN} in use`)];
}

/** @param {View['warnings']} list */
export function warnings(list) {
  return list.map(({ text, about }) => {
    const more = about.length > MOST_NAMES ? ` and ${count(about.length - MOST_NAMES)} more` : '';
    return html('li', {}, html('b', {}, about.slice(0, MOST_NAMES).join(', ') + more), `: ${text}`);
  });
}

/**
 * Lists the senders. Of many, it lists those that have stalled or have warnings first.
 * @param {View['senders']} all
 * @param {string} filter part of a name, holder, origin or state
 */
export function senders(all, filter) {
  const found = all.filter((sender) => contains(`${sender.name} ${sender.holder} ${sender.origin} ${SENDER_STATES[sender.state]}`, filter));
  /** @param {View['senders'][number]} sender */
  const urgency = (sender) => (sender.state === 'stalled' ? 2 : Math.min(sender.warnings?.length ?? 0, 1));
  if (found.length > MOST_SENDERS) found.sort((a, b) => urgency(b) - urgency(a));
  const rows = found.slice(0, MOST_SENDERS).map((sender) => [
    html('span', { 'data-tone': sender.warnings?.length ? 'warn' : undefined }, sender.name),
    html('span', { 'data-tone': SENDER_TONES[sender.state] }, SENDER_STATES[sender.state] + (sender.chosen ? ', chosen by an operator' : '')),
    count(sender.priority),
    sender.state === 'standby' ? `${((sender.trail_ms ?? 0) / 1000).toFixed(1)} s` : '',
    sender.holder,
    sender.address,
    sender.origin,
    sender.codec,
    html('span', { class: 'layers' }, ...(sender.layers ?? []).map((layer) => html('span', {}, `${size(layer.width, layer.height)} ${bitrate(layer.bitrate)}`))),
    `${count(sender.requests_received)} → ${count(sender.requests_passed)}`,
    count(sender.repairs),
  ]);
  const headings = ['Stream', 'State', 'Priority', 'Trail', 'Holder', 'Address', 'Origin', 'Codec', 'Layers', 'Requests → passed', 'Repairs'];
  return [...tableOr(all.length > 0 ? 'No sender matches.' : 'Nobody is sending.', headings, rows), ...rest(found.length - rows.length)];
}

/** @param {View} view */
export function requests({ nodes, senders: list }) {
  /** @param {number[]} values */
  const total = (values) => count(values.reduce((a, b) => a + b, 0));
  const received = TIERS.filter((tier) => tier !== 'door' && tier !== 'packager').reverse().map((tier) => [
    `Received by ${tier}s`,
    total(nodes.filter((node) => node.tier === tier).map((node) => node.report.requests_received)),
  ]);
  return [table(['', 'In all'], [...received, ['Passed to senders', total(list.map((sender) => sender.requests_passed))]])];
}

/** @param {View['repairs']} hops */
export function repairs(hops) {
  return [table(['Hop', 'A second', 'In all'], Object.entries(hops).map(([hop, flow]) => [hop, ...flowCells(flow)]))];
}

/** @param {View['refusals']} list */
export function refusals(list) {
  return tableOr('Nobody has been refused.', ['Reason', 'A second', 'In all'], list.map((refusal) => [refusal.reason, ...flowCells(refusal)]));
}

/**
 * Lists the nodes most in need of attention: those in trouble, then the busiest. Rows change places only
 * when a state does, so that the one being aimed at stays under the pointer.
 * @param {Node[]} all
 * @param {string} filter part of a name, zone, state or release
 */
export function nodes(all, filter) {
  const found = all
    .filter((node) => contains(`${node.name} ${node.report.zone} ${stateOf(node)} ${node.report.version}`, filter))
    .sort((a, b) => worseFirst(a.tone, b.tone) || b.report.viewers - a.report.viewers);
  const shown = found.slice(0, MOST_ROWS).sort((a, b) => worseFirst(a.tone, b.tone) || all.indexOf(a) - all.indexOf(b));
  const rows = shown.map((node) => [
    html('button', { type: 'button', class: 'name', 'data-node': node.name }, node.name),
    html('span', { 'data-tone': node.tone }, stateOf(node)),
    node.report.zone,
    occupancy(node.report),
    duration(node.report.first_frame_ms.p99 || undefined),
  ]);
  return [...tableOr('No node matches.', ['Node', 'State', 'Zone', 'Viewers', 'First frame p99'], rows), ...rest(found.length - rows.length)];
}

/**
 * @param {string} text
 * @param {string} part
 */
function contains(text, part) {
  return text.toLowerCase().includes(part.toLowerCase());
}

/** @param {number} unlisted how many rows a table leaves out */
function rest(unlisted) {
  return unlisted > 0 ? [html('p', { class: 'faint' }, `and ${count(unlisted)} more`)] : [];
}

/** @param {Node} node */
export function detail(node) {
  const { report } = node;
  const facts = {
    State: html('span', { 'data-tone': node.tone }, stateOf(node)),
    Roles: report.roles?.join(', '),
    'Front door': report.http,
    Version: report.version,
    Viewers: occupancy(report),
    'Stated capacity': report.seats > 0 && statedCapacity(report),
    'Layers, low to top': report.seats > 0 && report.layers.map(count).join(' / '),
    'Keyframe requests': count(report.requests_received),
    'Repairs to viewers': report.seats > 0 && count(report.viewer_repairs),
  };
  const list = Object.entries(facts).flatMap(([name, value]) => (value ? [html('dt', {}, name), html('dd', {}, value)] : []));
  const links = node.links.map((link) => [link.name, html('span', { 'data-tone': link.tone }, link.state), duration(link.rtt_ms), count(link.repairs)]);
  return [html('dl', {}, ...list), ...tableOr('It has no parents.', ['Parent', 'Link', 'Round trip', 'Repairs'], links)];
}

/**
 * Says how far a drain has come.
 * @param {Report} report
 */
export function drainProgress({ name, state, drained, viewers: left, children }) {
  if (drained) return `The drain is finished: ${name} is empty, and can be stopped.`;
  return state === 'draining' ? `Draining: ${count(left)} viewers and ${count(children)} children are left.` : '';
}

/** @param {Report} report */
function statedCapacity({ capacity: stated }) {
  if (!stated) return 'unknown: give --max-mbit and --max-packets';
  return [stated.mbit > 0 && bitrate(stated.mbit * 1e6), stated.packets > 0 && `${count(stated.packets)} packets/s`].filter(Boolean).join(', ');
}

/** @param {Report} report */
function occupancy(report) {
  const { state, viewers: taken, seats } = report;
  if (seats === 0) return '';
  return state === 'ready' ? `${count(taken)} of ${count(seatsInService(report))}` : count(taken);
}

/**
 * @param {string} value
 * @param {string} caption
 */
function figure(value, caption) {
  return [html('strong', {}, value), html('div', { class: 'faint' }, caption)];
}

/** @param {Flow} flow */
function flowCells({ total, perSecond }) {
  return [html('span', { 'data-tone': perSecond > 0 ? 'warn' : 'idle' }, count(Math.ceil(perSecond))), count(total)];
}

/**
 * @param {string} otherwise
 * @param {string[]} headings
 * @param {(Element | string)[][]} rows
 */
function tableOr(otherwise, headings, rows) {
  return [rows.length > 0 ? table(headings, rows) : html('p', { class: 'faint' }, otherwise)];
}
