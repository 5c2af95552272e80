import { iceServers } from './links.js';
import { Pulse } from './pulse.js';

/** @import { Doors, Reply } from './doors.js' */

// Browsers refresh their counters every 50 ms, and reading them costs a millisecond or two.
const SAMPLE_MS = 100;
// Enough for a handshake with one lost flight, which is repeated after a second.
const HANDSHAKE_MS = 2000;
// An edge that answers no check is given up sooner, so that two such leave time for a third. That
// holds for ANSWER_TRIES in a row, and not through TURN, which takes several round trips to begin.
const ANSWER_MS = 1000;
const ANSWER_TRIES = 2;
// A long or lossy path may need more, so each handshake in a row that fails gives the next more time.
const LONGEST_HANDSHAKE_MS = 10_000;

/** One WHIP or WHEP session, which notices within a set time that its server has gone. */
export class Connection {
  peer = new RTCPeerConnection({ bundlePolicy: 'max-bundle' });
  /** The latest entries of getStats(). @type {any[]} */
  stats = [];
  /** @type {Reply | undefined} */
  reply;
  #doors;
  #silenceMs;
  #handshakeMs = HANDSHAKE_MS;
  #answerTries = ANSWER_TRIES;
  #offer = '';
  #pulse = new Pulse(0);
  #nextSampleAt = 0;
  #abandonSample = () => {};

  /**
   * @param {Doors} doors
   * @param {number} silenceMs how long the server may send nothing before it counts as lost
   */
  constructor(doors, silenceMs) {
    this.#doors = doors;
    this.#silenceMs = silenceMs;
  }

  /**
   * Posts an offer for the peer's transceivers. Nothing flows until `start`.
   * @param {string} path
   * @param {(sdp: string) => string} [edit]
   */
  async request(path, edit = (sdp) => sdp) {
    this.#offer = edit((await this.peer.createOffer()).sdp ?? '');
    this.reply = await this.#doors.ask(path, { method: 'POST', type: 'application/sdp', body: this.#offer });
    return this.reply;
  }

  /**
   * Applies the offer and its answer. The server is ICE-lite and learns our address from our checks,
   * so no candidate is ever sent, and gathering can wait for the TURN servers that the reply names.
   * @param {Connection} [previous] the connection that this one replaces
   */
  async start(previous) {
    if (previous && !previous.heard) {
      this.#handshakeMs = Math.min(previous.#handshakeMs * 1.5, LONGEST_HANDSHAKE_MS);
      this.#answerTries = previous.#answerTries - 1;
    }
    const servers = iceServers(this.reply?.headers.get('Link') ?? null);
    if (servers.length > 0) {
      this.peer.setConfiguration({ ...this.peer.getConfiguration(), iceServers: servers });
      this.#answerTries = 0;
    }
    await this.peer.setLocalDescription({ type: 'offer', sdp: this.#offer });
    await this.peer.setRemoteDescription({ type: 'answer', sdp: this.reply?.body });
    this.#pulse = new Pulse(performance.now());
  }

  /**
   * Reads the counters if it is time to.
   * @param {number} now ms
   */
  async sample(now) {
    if (now < this.#nextSampleAt || this.closed) return;
    this.#nextSampleAt = now + SAMPLE_MS;
    /** @type {RTCStatsReport} */
    const report = await new Promise((resolve) => {
      // Once the peer is closed, a reading under way may be rejected, and in Firefox it never settles.
      this.#abandonSample = () => resolve(new Map());
      this.peer.getStats().then(resolve, this.#abandonSample);
    });
    this.stats = [...report.values()];
    this.#pulse.sample(now, this.stats);
  }

  /** Whether the handshake has finished. */
  get heard() {
    return this.#pulse.heard;
  }

  /** Whether the server is silent or has hung up. A silent one may yet come back. */
  get lost() {
    if (this.closed) return true;
    const state = this.peer.getReceivers()[0]?.transport?.state;
    if (state === 'closed' || state === 'failed') return true;
    if (this.heard) return this.#pulse.silentMs >= this.#silenceMs;
    return this.#pulse.silentMs >= (this.#pulse.answered || this.#answerTries <= 0 ? this.#handshakeMs : ANSWER_MS);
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
    this.#abandonSample();
    if (this.reply) this.#doors.release(this.reply);
    this.reply = undefined;
  }
}
