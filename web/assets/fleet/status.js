// The shape of /api/v1/fleet, as package status defines it. Go writes an empty list or map as null.

/**
 * @typedef {object} Fleet
 * @property {string} time
 * @property {string} self
 * @property {Audience} totals
 * @property {Broadcast[]} [broadcasts] the largest audience first
 * @property {string} [counted_by] empty if no origin has answered
 * @property {number} survived_deaths
 * @property {Sender[] | null} senders
 * @property {Report[]} nodes
 * @property {import('./feeds.js').Feed[]} [feeds]
 * @property {{version: string, protocol: string, nodes: string[]}[] | null} releases
 * @property {number[] | null} protocols_in_use
 */

/**
 * @typedef {object} Audience
 * @property {number} viewers
 * @property {number} seats
 * @property {number} [withheld] those of the seats that no newcomer can have
 * @property {number} frozen
 * @property {number} too_thin
 * @property {number[]} layers
 * @property {number[]} below_best
 * @property {{p50: number, p99: number}} first_frame_ms
 * @property {number} viewer_repairs
 * @property {Record<string, number> | null} refusals
 */

/**
 * @typedef {object} Broadcast
 * @property {string} name
 * @property {number} viewers
 * @property {number} peak
 * @property {number} sessions
 * @property {number} watch_seconds
 * @property {{p50: number, p99: number}} first_frame_ms
 * @property {number} frozen
 * @property {number} freezes
 * @property {number[]} layers
 * @property {Record<string, number>} refusals
 * @property {{at: number, viewers: number, frozen: number}[]} [trend] only from /broadcasts/NAME
 */

/**
 * @typedef {object} NodeFields
 * @property {string} name
 * @property {string[] | null} roles
 * @property {string} zone
 * @property {string} version
 * @property {string} http
 * @property {'ready' | 'unfed' | 'draining' | 'unreachable' | 'stopped'} state
 * @property {boolean} drained
 * @property {{mbit: number, packets: number}} [capacity] of an edge's path, as stated; a rate of zero is unknown
 * @property {Link[] | null} parents
 * @property {number} children
 * @property {number} requests_received
 * @property {string[] | null} warnings
 */

/** @typedef {NodeFields & Audience} Report */

/**
 * @typedef {object} Link
 * @property {string} name
 * @property {'dialling' | 'active' | 'standby' | 'silent'} state
 * @property {number} rtt_ms
 * @property {number} repairs
 */

/**
 * @typedef {object} Sender
 * @property {string} broadcast
 * @property {string} stream
 * @property {string} origin
 * @property {string} holder
 * @property {string} address
 * @property {'starting' | 'on-air' | 'standby' | 'stalled' | 'ended'} state
 * @property {number} [priority]
 * @property {boolean} [chosen] by an operator, whatever its priority
 * @property {number} [trail_ms] what its trail would add to the gap, if it took over now
 * @property {string} codec
 * @property {{width: number, height: number, bitrate: number}[] | null} layers
 * @property {number} requests_received
 * @property {number} requests_passed
 * @property {number} repairs
 * @property {string[] | null} warnings
 */

export {};
