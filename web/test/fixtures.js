/** @import { Fleet, Link, Report } from '../assets/fleet/status.js' */

const NOBODY = { viewers: 0, seats: 0, frozen: 0, too_thin: 0, layers: [0, 0, 0], below_best: [0, 0, 0], first_frame_ms: { p50: 0, p99: 0 }, viewer_repairs: 0, refusals: null };

/**
 * Returns a healthy fleet with two origins, as /api/v1/fleet would describe it.
 * @param {number} relays
 * @param {number} edges
 * @returns {Fleet}
 */
export function healthyFleet(relays, edges) {
  const nodes = [
    ...tier('origin', 2, () => ({})),
    ...tier('relay', relays, () => ({ parents: [link('origin-1', 'active'), link('origin-2', 'active')] })),
    ...tier('edge', edges, (index) => ({
      seats: 5000,
      viewers: 1000 + ((index * 7919) % 3900),
      parents: [link(`relay-${(index % relays) + 1}`, 'active'), link(`relay-${((index + 1) % relays) + 1}`, 'standby')],
    })),
  ];
  const viewers = nodes.reduce((sum, node) => sum + node.viewers, 0);
  return { time: new Date(0).toISOString(), survived_deaths: 0, self: 'origin-1', totals: { ...NOBODY, viewers, seats: edges * 5000 }, senders: null, nodes, releases: null, protocols_in_use: null };
}

/**
 * @param {string} role
 * @param {number} length
 * @param {(index: number) => Partial<Report>} fields
 * @returns {Report[]}
 */
function tier(role, length, fields) {
  const idle = { zone: '', version: '', http: '', drained: false, parents: null, children: 0, requests_received: 0, warnings: null };
  return Array.from({ length }, (_, index) => ({ ...NOBODY, ...idle, name: `${role}-${index + 1}`, roles: [role], state: 'ready', ...fields(index) }));
}

/**
 * @param {string} name
 * @param {Link['state']} state
 */
function link(name, state) {
  return { name, state, rtt_ms: 1, repairs: 0 };
}
