import { byId, html, setAttributes, setText } from '../common/dom.js';
import { Refusal } from '../common/refusal.js';
import * as broadcasts from './broadcasts.js';
import * as feeds from './feeds.js';
import { Model } from './model.js';
import * as panels from './panels.js';
import { patch } from './patch.js';
import * as quality from './quality.js';
import { drawTree } from './tree.js';
import { Trend } from './trend.js';

/** @import { View } from './model.js' */
/** @import { Fleet } from './status.js' */

// The node that serves this page asks every other for each view.
const REFRESH_MS = 2000;
const TIMEOUT_MS = 10_000;
// A view takes up to 3 s while a node of another zone is silent.
const LATE_MS = 4000;
const LONGEST_PRESS_MS = 5000;

const status = byId('status', HTMLElement);
const tree = byId('tree', HTMLElement);
const filter = byId('filter', HTMLInputElement);
const broadcastFilter = byId('broadcast-filter', HTMLInputElement);
const senderFilter = byId('sender-filter', HTMLInputElement);
const drainButton = byId('drain', HTMLButtonElement);
const drainResult = byId('drain-result', HTMLElement);
const model = new Model();
const viewerTrend = new Trend();
const firstFrameTrend = new Trend();

/** @type {View | undefined} */
let view;
/** @type {Fleet | undefined} */
let latest;
let selected = '';
/** The broadcast whose chart is shown. Until one is chosen, that is the largest. */
let chosenBroadcast = '';
/** By node, what has come of the last press of Drain. @type {Map<string, string>} */
const drainOutcomes = new Map();
/** The nodes for which a press is still being answered. @type {Set<string>} */
const pressed = new Set();
let readOnly = false;
/** Settles once no button is held down. A redraw could move what is being clicked, or selected. */
let released = Promise.resolve();

/**
 * @param {string} path
 * @param {string} method
 */
async function call(path, method) {
  // A browser will not fetch relative to an address that has credentials in it.
  const response = await fetch(`${location.origin}/api/v1${path}`, { method, signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw await Refusal.read(response);
  return response;
}

async function refresh() {
  const late = setTimeout(() => showOutOfDate('this node does not answer (it has been asked, and is silent)'), LATE_MS);
  try {
    /** @type {Fleet} */
    const fleet = await call('/fleet', 'GET').then((response) => response.json()).finally(() => clearTimeout(late));
    await released;
    view = model.update(fleet);
    showFigures(view, fleet);
    showNodes();
    latest = fleet;
    showBroadcasts();
    showChart();
    setText(status, `Seen from ${fleet.self} at ${new Date(fleet.time).toLocaleTimeString()}`);
    setAttributes(status, { 'data-tone': undefined });
  } catch (error) {
    const { reason, denied, message } = Refusal.from(error, 'unreachable');
    if (denied) showOutOfDate(`${message}. Reload the page to sign in again`);
    else showOutOfDate(reason === 'unreachable' ? `this node does not answer (${message})` : message);
  }
}

/** @param {string} why */
function showOutOfDate(why) {
  setText(status, `Out of date: ${why}`);
  setAttributes(status, { 'data-tone': 'bad' });
}

async function refreshForever() {
  if (!document.hidden) await refresh();
  setTimeout(refreshForever, REFRESH_MS);
}

/**
 * @param {string} id
 * @param {Element[]} contents
 */
function fill(id, contents) {
  patch(byId(id, HTMLElement), contents);
}

/**
 * @param {View} shown
 * @param {Fleet} fleet
 */
function showFigures(shown, fleet) {
  const { totals } = shown;
  fill('viewers', [...panels.viewers(totals), ...panels.waiting(fleet), ...panels.capacity(fleet), viewerTrend.plot(totals.viewers)]);
  fill('first-frame', [...panels.firstFrame(totals), firstFrameTrend.plot(totals.first_frame_ms.p99)]);
  fill('layers', panels.layers(totals));
  fill('readiness', [...panels.readiness(shown.nodes), ...panels.releases(fleet)]);
  fill('warnings', panels.warnings(shown.warnings));
  showSenders();
  fill('feeds', feeds.list(fleet.feeds ?? []));
  fill('requests', panels.requests(shown));
  fill('repairs', panels.repairs(shown.repairs));
  fill('refusals', panels.refusals(shown.refusals));
}

function showBroadcasts() {
  if (latest) fill('broadcasts', broadcasts.list(latest, broadcastFilter.value.trim()));
}

function chartedBroadcast() {
  return chosenBroadcast || broadcasts.matching(latest?.broadcasts, broadcastFilter.value.trim())[0]?.name;
}

function showChart() {
  const before = latest;
  showOfBroadcast('chart', '', broadcasts.chart);
  showOfBroadcast('quality', '/quality', (answer, name) => quality.list(name, answer, before));
}

/**
 * Fills an element with something that the API says of the charted broadcast.
 * @param {string} id
 * @param {string} path below the broadcast's
 * @param {(answer: any, name: string) => Element[]} draw
 */
async function showOfBroadcast(id, path, draw) {
  const name = chartedBroadcast();
  /** @type {Element[]} */
  let contents = [];
  try {
    if (name) contents = draw(await (await call(`/broadcasts/${encodeURIComponent(name)}${path}`, 'GET')).json(), name);
  } catch (error) {
    contents = [html('p', { 'data-tone': 'warn' }, `No ${id} of ${name}: ${Refusal.from(error, 'unreachable').message}`)];
  }
  await released;
  if (name === chartedBroadcast()) fill(id, contents);
}

function showSenders() {
  if (view) fill('senders', panels.senders(view.senders, senderFilter.value.trim()));
}

function showNodes() {
  if (!view) return;
  const focused = document.activeElement;
  fill('tree', [drawTree(view.nodes, tree.clientWidth, selected)]);
  fill('nodes', panels.nodes(view.nodes, filter.value.trim()));
  if (focused instanceof HTMLElement) focused.focus({ preventScroll: true }); // its row may have moved

  const node = view.nodes.find(({ name }) => name === selected);
  setText(byId('selected', HTMLElement), node?.name ?? 'Choose a node');
  fill('detail', node ? panels.detail(node) : []);
  for (const { name, report } of view.nodes) if (report.state === 'draining') drainOutcomes.delete(name);
  setText(drainResult, node ? panels.drainProgress(node.report) || (drainOutcomes.get(node.name) ?? (readOnly ? 'It takes an admin token to drain a node.' : '')) : '');
  drainButton.hidden = !node || readOnly;
  drainButton.disabled = pressed.has(selected) || ['draining', 'unreachable', 'stopped'].includes(node?.report.state ?? '');
}

/** The node asks the same token for OPTIONS as for a drain, and changes nothing. */
async function learnRights() {
  readOnly = await call('/nodes', 'OPTIONS').then(() => false, (error) => error.reason === 'forbidden');
  showNodes();
}

async function drain() {
  const name = selected;
  const path = `/nodes/${encodeURIComponent(name)}`;
  let told = false;
  drainOutcomes.delete(name);
  pressed.add(name);
  showNodes();
  try {
    /** @type {{risks: string[] | null}} */
    const { risks } = await (await call(`${path}/drain-risks`, 'GET')).json();
    const question = `Drain ${name}? Everyone on it moves to other nodes if those can take them, and it takes nobody new until it is restarted.`;
    if (!confirm([question, ...(risks ?? []).map((risk) => `Warning: ${risk}.`)].join('\n\n'))) return;
    told = true;
    await call(`${path}/drain`, 'POST');
    drainOutcomes.set(name, `${name} has been told to drain.`);
  } catch (error) {
    const { reason, message } = Refusal.from(error, 'unreachable');
    const unanswered = told && (reason === 'unreachable' || reason === 'unavailable');
    drainOutcomes.set(name, `${name} ${unanswered ? 'did not answer, and may still drain' : 'was not drained'}: ${message}`);
  } finally {
    pressed.delete(name);
    showNodes();
  }
}

function holdRedraws() {
  released = new Promise((resolve) => {
    // The click comes after the release. A menu or another window may swallow that, so the hold also lapses.
    document.body.onpointerup = document.body.onpointercancel = () => setTimeout(resolve);
    setTimeout(resolve, LONGEST_PRESS_MS);
  });
}

document.body.onclick = ({ target }) => {
  const name = target instanceof Element && target.closest('[data-node]')?.getAttribute('data-node');
  if (!name) return;
  selected = name;
  showNodes();
  learnRights();
};
byId('broadcasts', HTMLElement).onclick = ({ target }) => {
  chosenBroadcast = (target instanceof HTMLElement && target.dataset.broadcast) || chosenBroadcast;
  showChart();
};
document.body.onpointerdown = holdRedraws;
drainButton.onclick = drain;
filter.oninput = showNodes;
broadcastFilter.oninput = () => {
  chosenBroadcast = '';
  showBroadcasts();
  showChart();
};
senderFilter.oninput = showSenders;
addEventListener('resize', showNodes);
learnRights();
refreshForever();
