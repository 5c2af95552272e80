/** @import { Audience, Fleet, Link, Report } from './status.js' */

/** @typedef {'origin' | 'relay' | 'edge' | 'packager' | 'door'} Tier */
/** @typedef {'good' | 'warn' | 'bad' | 'idle'} Tone */
/** A counter, and how fast it has risen since the view before. @typedef {{total: number, perSecond: number}} Flow */

/**
 * @typedef {object} Node
 * @property {Report} report
 * @property {string} name
 * @property {Tier} tier
 * @property {Tone} tone
 * @property {(Link & {tone: Tone, repaired: Flow})[]} links
 * @property {string | undefined} feeder the parent that feeds it, or that last did
 * @property {Flow} viewerRepairs
 */

/** @typedef {ReturnType<Model['update']>} View */

/** @type {Tier[]} */
export const TIERS = ['origin', 'relay', 'edge', 'packager', 'door'];
/** @type {Tone[]} */
const WORST_FIRST = ['bad', 'warn', 'good', 'idle'];
/** @type {Record<Report['state'], Tone>} */
const NODE_TONES = { ready: 'good', draining: 'warn', unfed: 'bad', unreachable: 'bad', stopped: 'idle' };
/** @type {Record<Link['state'], Tone>} */
const LINK_TONES = { active: 'good', standby: 'idle', dialling: 'idle', silent: 'bad' };

/** Turns successive fleet views into what the page shows: tiers, health and rates. */
export class Model {
  /** @type {Map<string, number>} */
  #counters = new Map();
  /** @type {Map<string, string | undefined>} */
  #feeders = new Map();
  #time = 0;

  /** @param {Fleet} fleet */
  update(fleet) {
    const flow = this.#startReading(Date.parse(fleet.time));
    const down = new Set(fleet.nodes.filter((report) => report.state === 'unreachable').map((report) => report.name));
    const nodes = fleet.nodes.map((report) => this.#node(report, flow, down));
    this.#feeders = new Map(nodes.map((node) => [node.name, node.feeder]));
    const senders = (fleet.senders ?? []).map((sender) => {
      const name = `${sender.broadcast}/${sender.stream}`;
      return { ...sender, name, repaired: flow(['sender', name, sender.address], sender.repairs) };
    });
    const refusals = Object.entries(fleet.totals.refusals ?? {})
      .map(([reason, total]) => ({ reason, ...flow(['refusal', reason], total) }))
      .sort((a, b) => b.total - a.total);
    /** @param {Tier} tier */
    const into = (tier) => nodes.filter((node) => node.tier === tier).flatMap((node) => node.links.map((link) => link.repaired));
    const repairs = {
      'Senders to origins': sum(senders.map((sender) => sender.repaired)),
      'Links to relays': sum(into('relay')),
      'Links to edges': sum(into('edge')),
      'Edges to viewers': sum(nodes.map((node) => node.viewerRepairs)),
    };
    return { totals: fleet.totals, nodes, senders, refusals, repairs, warnings: warnings(senders, nodes) };
  }

  /**
   * Returns a function that gives a counter's rate. Counters that are not read again are forgotten.
   * @param {number} time ms
   */
  #startReading(time) {
    const before = this.#counters;
    const seconds = (time - this.#time) / 1000;
    this.#counters = new Map();
    this.#time = time;
    return (/** @type {string[]} */ path, /** @type {number} */ total) => {
      const key = JSON.stringify(path);
      this.#counters.set(key, total);
      const rise = Math.max(total - (before.get(key) ?? total), 0); // a restarted node counts from zero
      return { total, perSecond: seconds > 0 ? rise / seconds : 0 };
    };
  }

  /**
   * @param {Report} report
   * @param {(path: string[], total: number) => Flow} flow
   * @param {Set<string>} down the nodes that are unreachable
   * @returns {Node}
   */
  #node(report, flow, down) {
    const { name } = report;
    const links = (report.parents ?? []).map((link) => {
      const repaired = flow(['link', name, link.name], link.repairs);
      return { ...link, repaired, tone: linkTone(link, repaired, down.has(link.name)) };
    });
    const full = report.seats > 0 && report.viewers >= seatsInService(report);
    return {
      report,
      name,
      tier: TIERS.find((tier) => report.roles?.includes(tier)) ?? 'edge',
      tone: report.state === 'ready' && full ? 'warn' : NODE_TONES[report.state],
      links,
      feeder: links.find((link) => link.state === 'active')?.name ?? this.#feeders.get(name),
      viewerRepairs: flow(['viewers', name], report.viewer_repairs),
    };
  }
}

/**
 * Orders tones for sorting, the worst first.
 * @param {Tone} a
 * @param {Tone} b
 */
export function worseFirst(a, b) {
  return WORST_FIRST.indexOf(a) - WORST_FIRST.indexOf(b);
}

/**
 * Sums a node up in one word.
 * @param {Node} node
 */
export function stateOf({ report, tone }) {
  if (report.drained) return 'drained';
  return report.state === 'ready' && tone === 'warn' ? 'full' : report.state;
}

/**
 * @param {Link} link
 * @param {Flow} repaired
 * @param {boolean} parentDown
 * @returns {Tone}
 */
function linkTone({ state }, repaired, parentDown) {
  if (state === 'active' && repaired.perSecond > 0) return 'warn';
  return state === 'dialling' && parentDown ? 'bad' : LINK_TONES[state];
}

/** @param {Flow[]} flows */
function sum(flows) {
  return flows.reduce((a, b) => ({ total: a.total + b.total, perSecond: a.perSecond + b.perSecond }), { total: 0, perSecond: 0 });
}

/**
 * Lists each warning once, with whom it is about: a thousand hosts tend to share their faults.
 * @param {{name: string, warnings: string[] | null}[]} senders
 * @param {Node[]} nodes
 */
function warnings(senders, nodes) {
  /** @type {Map<string, string[]>} */
  const subjects = new Map();
  for (const { name, warnings: texts } of [...senders, ...nodes.map((node) => node.report)]) {
    for (const text of texts ?? []) {
      if (!subjects.has(text)) subjects.set(text, []);
      subjects.get(text)?.push(name);
    }
  }
  return [...subjects].map(([text, about]) => ({ text, about }));
}

/**
 * The number of viewers at which newcomers are refused.
 * @param {Audience} audience
 */
export function seatsInService({ seats, withheld = 0 }) {
  return seats - withheld;
}
