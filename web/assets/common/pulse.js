import { Watchdog } from './retry.js';

/**
 * Tells how long a peer has been silent, from samples of the browser's counters. Silence is measured
 * between samples and not up to the present, so a page that was busy does not blame the server.
 */
export class Pulse {
  /** Whether anything has arrived since the connection was set up. */
  heard = false;
  /** Whether one of the browser's checks has been answered, which comes before any handshake. */
  answered = false;
  /** Whether one of them has not been. Firefox does not say. */
  unanswered = false;
  /** The round trip of its checks, or 0 if the browser does not say. */
  roundTripMs = 0;
  /** The ID of the candidate pair that brought the latest packets. */
  source = '';
  #count = 0;
  #packets = 0;
  #videoPackets = 0;
  #answers = 0;
  /** @type {Map<string, number>} the bytes that each candidate pair has brought */
  #pairBytes = new Map();
  #startedAt;
  #changedAt;
  #sampledAt;

  /**
   * @param {number} now ms
   * @param {number} [staggerMs]
   */
  constructor(now, staggerMs) {
    this.watchdog = new Watchdog(staggerMs);
    this.#startedAt = this.#changedAt = this.#sampledAt = now;
  }

  /**
   * @param {number} now ms
   * @param {Iterable<any>} stats the entries of an RTCStatsReport
   */
  sample(now, stats) {
    let count = 0;
    let media = 0;
    let packets = 0;
    let videoPackets = 0;
    let answers = 0;
    this.unanswered = false;
    for (const entry of stats) {
      count += arrivals(entry);
      media += evidenceOfKeys(entry);
      if (entry.type === 'inbound-rtp') packets += entry.packetsReceived ?? 0;
      if (entry.type === 'inbound-rtp' && entry.kind === 'video') videoPackets += entry.packetsReceived ?? 0;
      if (entry.type !== 'candidate-pair') continue;
      this.#followSource(entry.id, entry.bytesReceived ?? 0);
      if (entry.currentRoundTripTime) this.roundTripMs = 1000 * entry.currentRoundTripTime;
      answers += entry.responsesReceived ?? 0;
      this.answered ||= answers > 0 || entry.state === 'succeeded';
      this.unanswered ||= entry.responsesReceived > 0 && entry.requestsSent > entry.responsesReceived;
    }
    if (packets > this.#packets) this.watchdog.count(now, packets - this.#packets);
    if (videoPackets > this.#videoPackets) this.watchdog.pictureless = false;
    this.#packets = packets;
    this.#videoPackets = videoPackets;
    this.#sampledAt = now;
    this.heard ||= media > 0;
    // Answers keep a handshake that waits its turn alive. Later they do not count: an edge that has lost its feed gives them too.
    // The count falls when the browser gives a path up, which is no sign of life.
    if (this.heard ? count > this.#count : answers > this.#answers) this.#changedAt = now;
    this.#answers = answers;
    this.#count = count;
  }

  /**
   * Notices a migration to an earlier edge, which changes the source of the packets and not the selected pair.
   * @param {string} pair
   * @param {number} bytes
   */
  #followSource(pair, bytes) {
    if (pair !== this.source && bytes > (this.#pairBytes.get(pair) ?? 0)) {
      this.source = pair;
      this.watchdog.pictureless = this.#videoPackets > 0;
    }
    this.#pairBytes.set(pair, bytes);
  }

  /** Notes that the session has gone on at a backup edge. */
  migrated() {
    this.watchdog.pictureless = this.#videoPackets > 0;
    this.#changedAt = this.#sampledAt; // its silence counts anew
  }

  get ageMs() {
    return this.#sampledAt - this.#startedAt;
  }

  /** Until something is heard, it is counted from the start or from the last answer to a check. */
  get silentMs() {
    return this.#sampledAt - this.#changedAt;
  }
}

/**
 * Browsers differ in where they count a heartbeat, which is RTCP, so every such counter is added up.
 * @param {any} entry
 */
function arrivals(entry) {
  switch (entry.type) {
    case 'transport':
    case 'inbound-rtp':
      return entry.packetsReceived ?? 0;
    case 'candidate-pair':
      return entry.bytesReceived ?? 0;
    case 'remote-outbound-rtp':
      return entry.reportsSent ?? 0;
    default:
      return 0;
  }
}

/**
 * The transport's counters also count the handshake, whose retransmissions come a second apart.
 * @param {any} entry
 */
function evidenceOfKeys(entry) {
  if (entry.type === 'transport') return Number(entry.dtlsState === 'connected');
  return entry.type === 'inbound-rtp' ? (entry.packetsReceived ?? 0) : 0;
}
