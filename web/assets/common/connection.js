import { certificates } from './certificate.js';
import { Backoff } from './backoff.js';
import { sessionPath } from './doors.js';
import { iceServers } from './links.js';
import { deferBackups } from './migration.js';
import { Pulse } from './pulse.js';
import { Refusal } from './refusal.js';
import { sleep } from './sleep.js';

/** @import { Doors, Interest, Reply } from './doors.js' */

// Browsers refresh their counters every 50 ms, and reading them costs a millisecond or two.
const SAMPLE_MS = 100;
// A handshake may be silent for long enough to lose a flight, which is repeated after a second, but not once the browser's next
// check has gone unanswered too. An edge that answers no check at all is given up sooner, so that two such leave
// time for a third; but not through TURN, which takes several round trips to begin.
const HANDSHAKE_MS = 2000;
const RECHECK_MS = 1500;
const ANSWER_MS = 1000;
// An offer at a new door takes so many round trips. While a check is unanswered, the search begins that much sooner.
// An edge that is alive answers before a door can, and that calls the search off.
const OFFER_TRIPS = 3;
// A sound handshake can take so many round trips after a check's answer, and the search is not brought forward into those.
const HANDSHAKE_TRIPS = 3;
// A long or lossy path may need more, so all double from the second failure in a row. No handshake may take longer than this.
const LONGEST_HANDSHAKE_MS = 10_000;

// So much memory outside the heap makes a browser collect its garbage. It is never touched.
const BALLAST_BYTES = 128 * 2 ** 20;
const COLLECT_MS = 500;

/** Returns the refusal of a browser that has no WebRTC, or has it turned off. */
export function lackOfWebRTC() {
  return typeof RTCPeerConnection === 'function' ? undefined : new Refusal('no-webrtc', 'This browser has no WebRTC, or has it turned off. Try another browser.');
}

/** Chromium allows a page 500 peers, and counts closed ones until it has collected them. A page that only waits gives it no other cause to. */
function newPeer() {
  try {
    return new RTCPeerConnection({ bundlePolicy: 'max-bundle', certificates: certificates() });
  } catch (error) {
    if (!(error instanceof DOMException && error.name === 'UnknownError')) throw error;
    new ArrayBuffer(BALLAST_BYTES);
    throw new Refusal('browser', String(error), COLLECT_MS);
  }
}

/** One WHIP or WHEP session, which notices within a set time that its server has gone. */
export class Connection {
  peer = newPeer();
  /** The latest entries of getStats(). @type {any[]} */
  stats = [];
  /** @type {Reply | undefined} */
  reply;
  /** Whether the server has said that what is sent does not reach it. */
  unheard = false;
  #doors;
  #silenceMs;
  #answerMs = ANSWER_MS;
  /** How many connections in a row had failed to connect before this one. */
  #failedBefore = 0;
  #offer = '';
  #pulse = new Pulse(0);
  #nextSampleAt = 0;
  #sampledEnd = false;
  /** The last token that the server has judged since the offer's. @type {string | undefined} */
  #renewedTo;
  #renewing = false;
  /** Numbers the renewals, so that one which a slow door brings late undoes no newer one. */
  #renewals = 0;
  #renewBackoff = new Backoff();
  /** Each ends the wait for one of the peer's operations. @type {Set<() => void>} */
  #waits = new Set();

  /**
   * @param {Doors} doors
   * @param {number} [silenceMs] how long the server may send nothing before it counts as lost; by default that follows the media's rate
   */
  constructor(doors, silenceMs) {
    this.#doors = doors;
    this.#silenceMs = silenceMs;
  }

  /**
   * Posts an offer for the peer's transceivers. Nothing flows until `start`.
   * @param {string | (() => string)} path
   * @param {(sdp: string) => string} [edit]
   * @param {Interest} [interest]
   */
  async request(path, edit = (sdp) => sdp, interest = {}) {
    this.#offer = edit((await this.#unlessClosed(() => this.peer.createOffer())).sdp ?? '');
    this.reply = await this.#doors.ask(path, { method: 'POST', type: 'application/sdp', body: this.#offer }, interest);
    return this.reply;
  }

  /**
   * Applies the offer and its answer. The server is ICE-lite and learns our address from our checks,
   * so no candidate is ever sent, and gathering can wait for the TURN servers that the reply names.
   * @param {Connection} [previous] the connection that this one replaces
   */
  async start(previous) {
    this.#failedBefore = previous?.failedInARow ?? 0;
    const servers = iceServers(this.reply?.headers.get('Link') ?? null);
    if (servers.length > 0) {
      this.peer.setConfiguration({ ...this.peer.getConfiguration(), iceServers: servers });
      this.#answerMs = HANDSHAKE_MS;
    }
    await this.#unlessClosed(() => this.peer.setLocalDescription({ type: 'offer', sdp: this.#offer }));
    await this.#unlessClosed(() => this.peer.setRemoteDescription({ type: 'answer', sdp: deferBackups(this.peer, this.reply?.body ?? '') }));
    this.#pulse = new Pulse(performance.now(), Number(this.reply?.headers.get('Spillway-Stagger')));
  }

  /**
   * Applies transceivers that have been added since `start`, without a word to the server.
   * @param {(sdp: string) => string} edit
   * @param {(offer: string) => string} answer
   */
  async extend(edit, answer) {
    const sdp = edit((await this.#unlessClosed(() => this.peer.createOffer())).sdp ?? '');
    await this.#unlessClosed(() => this.peer.setLocalDescription({ type: 'offer', sdp }));
    await this.#unlessClosed(() => this.peer.setRemoteDescription({ type: 'answer', sdp: answer(sdp) }));
  }

  /**
   * Waits until the handshake has finished or failed.
   * @param {() => boolean} wanted whether to go on waiting
   */
  async handshake(wanted) {
    while (this.peer.connectionState !== 'connected' && !this.lost && wanted()) {
      const changed = new Promise((resolve) => (this.peer.onconnectionstatechange = resolve));
      await this.sample(performance.now());
      await Promise.race([changed, sleep(SAMPLE_MS / 2)]);
    }
  }

  /**
   * Puts the session on the doors' token if that has changed, so that revoking the new one ends it. Call this regularly.
   * @param {number} now ms
   * @returns {Promise<{token: string, refusal?: Refusal, ticket?: string} | undefined>} the server's verdict, if this call brought one
   */
  async syncToken(now) {
    const token = this.#doors.bearer;
    if (!this.reply || token === (this.#renewedTo ?? this.reply.token) || this.#renewing || !this.#renewBackoff.ready(now)) return;
    this.#renewing = true;
    let verdict;
    try {
      const body = JSON.stringify({ renew: true, serial: ++this.#renewals });
      const reply = await this.#doors.ask(sessionPath(this.reply) ?? '', { method: 'PATCH', type: 'application/json', body });
      verdict = { token: reply.token, ticket: reply.headers.get('Spillway-Ticket') ?? undefined };
      this.#renewBackoff.reset();
    } catch (error) {
      const refusal = Refusal.from(error, 'unreachable');
      if (refusal.passing) this.#renewBackoff.failed(performance.now(), refusal.retryAfterMs);
      else verdict = { token, refusal };
    }
    [this.#renewing, this.#renewedTo] = [false, verdict?.token ?? this.#renewedTo];
    return verdict;
  }

  /** How many connections in a row have not connected, up to this one. */
  get failedInARow() {
    return this.heard ? 0 : this.#failedBefore + 1;
  }

  /**
   * Reads the counters if it is time to.
   * @param {number} now ms
   */
  async sample(now) {
    if (this.closed || (now < this.#nextSampleAt && !this.endUnread)) return;
    this.#sampledEnd = this.ended;
    this.#nextSampleAt = now + SAMPLE_MS;
    const report = await this.#unlessClosed(() => this.peer.getStats()).catch(() => new Map());
    this.stats = [...report.values()];
    this.#pulse.sample(now, this.stats);
  }

  /**
   * Runs one of the peer's operations, which may never settle once the peer is closed. Closing is no error of the browser's.
   * @template T
   * @param {() => Promise<T>} operation
   * @returns {Promise<T>}
   */
  #unlessClosed(operation) {
    return new Promise((resolve, reject) => {
      const abandon = () => reject(new Refusal('unreachable', 'the request was called off'));
      if (this.closed) return abandon();
      this.#waits.add(abandon);
      operation().then(resolve, reject).finally(() => this.#waits.delete(abandon));
    });
  }

  /** Whether the handshake has finished. */
  get heard() {
    return this.#pulse.heard;
  }

  /** The ID of the candidate pair that brought the latest packets. */
  get source() {
    return this.#pulse.source;
  }

  /** How long the server may be silent before it counts as lost. */
  get silenceMs() {
    return this.#silenceMs ?? this.#pulse.watchdog.silenceMs;
  }

  /** Notes that the session has gone on at a backup edge. */
  migrated() {
    this.#pulse.migrated();
  }

  /** Whether the server is silent, deaf or has hung up. Only the last is final. */
  get lost() {
    if (this.ended || this.unheard) return true;
    if (this.heard) return this.#pulse.silentMs >= this.silenceMs;
    const { answered, unanswered, silentMs, ageMs, roundTripMs } = this.#pulse;
    const soonerMs = Math.max(RECHECK_MS - OFFER_TRIPS * roundTripMs, HANDSHAKE_TRIPS * roundTripMs);
    const handshakeMs = unanswered ? Math.min(soonerMs, RECHECK_MS) : HANDSHAKE_MS;
    return silentMs >= (answered ? handshakeMs : this.#answerMs) * 2 ** Math.max(this.#failedBefore - 1, 0) || ageMs >= LONGEST_HANDSHAKE_MS;
  }

  /** Whether either side has hung up. */
  get ended() {
    return this.closed || ['closed', 'failed'].includes(this.peer.getReceivers()[0]?.transport?.state ?? '');
  }

  /** Whether the server has hung up since the counters were read. Its last reports may say why. */
  get endUnread() {
    return this.ended && !this.closed && !this.#sampledEnd;
  }

  /** Whether the server is being heard. */
  get alive() {
    return this.heard && !this.lost;
  }

  get closed() {
    return this.peer.signalingState === 'closed';
  }

  close() {
    this.peer.close();
    for (const abandon of this.#waits) abandon();
    if (this.reply) this.#doors.release(this.reply);
    this.reply = undefined;
  }
}
