import { Backoff } from '../common/backoff.js';
import { Connection } from '../common/connection.js';
import { sessionPath } from '../common/doors.js';
import { Refusal } from '../common/refusal.js';
import { pickCodecs } from '../common/sdp.js';
import { sleep } from '../common/sleep.js';
import { encodings, refit } from './layers.js';
import { Uplink } from './uplink.js';

/** @import { Doors } from '../common/doors.js' */

const TICK_MS = 100;
// An origin sends a receiver report every 100 ms: this is six of them missed.
const SILENCE_MS = 600;
// How often the origin is asked whether we are on air, and how long it is given to answer.
const STATUS_MS = 500;
const STATUS_TIMEOUT_MS = 1000;
// An older answer no longer says whether we are.
const STATUS_LIFE_MS = 2500;
// A first offer is made again if its time differs by more than this from what it has allowed for.
const TRANSIT_SLACK_MS = 300;
// The most origins that a door takes in avoid=.
const MAX_AVOIDED = 8;
// These refusals are of the sender itself, and so hold for a session that it already has.
const DISMISSALS = ['replaced', 'revoked'];

/**
 * @typedef {object} PublisherOptions
 * @property {Doors} doors which outlive it, so that the next publisher knows all that this one has learnt of
 * @property {string} broadcast
 * @property {string} stream
 * @property {string} [priority] a sender that gives one stands by while it is outranked
 * @property {string} [trail] how much later than the stream's other senders this one gets the picture; none by default
 * @property {string} [origin] a first choice
 * @property {boolean} [apart] whether to wait for an origin that has no other sender of the stream
 * @property {MediaStream} media at most one video track and one audio track
 * @property {string} codec "H264", "VP8" or "AV1"
 * @property {boolean} simulcast
 */

/**
 * What an origin says of a sender's session.
 * @typedef {object} Status
 * @property {'starting' | 'on-air' | 'standby' | 'ended'} state
 * @property {boolean} [takes_over] whether a standby outranks the sender on air
 * @property {boolean} [chosen] whether it is the sender that an operator has chosen, if one has
 * @property {string[]} [warnings]
 * @property {number} [quiet_ms] how long it has had no media
 * @property {string} [reason] why it has ended
 * @property {string} [detail]
 */

/** Publishes over WHIP, and publishes again whenever its origin goes silent, stops hearing it or hangs up, unless another sender has replaced it. */
export class Publisher {
  /** @type {Connection | undefined} */
  connection;
  /** The last refusal, until a session is granted. @type {Refusal | undefined} */
  refusal;
  /** @type {Status} */
  status = { state: 'starting' };
  /** Whether a session has been granted and could not connect, since one was last alive. */
  blocked = false;
  /** Whether it has been on air, as far as origins have said. It is undefined while none has said anything of its session. @type {boolean | undefined} */
  aired = false;
  /** Why the newest token was refused, while it goes on with an earlier one. @type {Refusal | undefined} */
  tokenRefusal;
  #options;
  #doors;
  #backoff = new Backoff();
  #uplink = new Uplink();
  #closed = false;
  #wasAlive = false;
  /** The connection that is being opened. @type {Connection | undefined} */
  #next;
  #statusDueAt = 0;
  /** When `status` was true. */
  #statusAt = 0;
  /** The origins that have failed since a session was last alive, oldest first. @type {string[]} */
  #unreached = [];
  /** From the first session: it shows that later ones are no new sender's. */
  #resume = '';
  /** By the wall clock, which also runs while the machine sleeps. */
  #beganAt = Date.now();
  /** How long the last offer that was held up took. Later ones count that as time waited, since an origin dates them by their arrival. */
  #transitMs = 0;
  /** Whether that has once proved too long. It is lowered only once, so that an unsteady path cannot keep the sender out. */
  #transitLowered = false;
  /** The last token that a server has accepted. @type {string | undefined} */
  #provenToken;

  /** @param {PublisherOptions} options */
  constructor(options) {
    this.#options = options;
    this.#doors = options.doors;
    this.#run();
  }

  /**
   * Takes the place of the token, also for the running session. If a server refuses it, the last one that worked is used again.
   * @param {string} token
   */
  set token(token) {
    [this.#doors.token, this.tokenRefusal] = [token, undefined];
    if (this.refusal?.denied && this.#going) this.refusal = undefined;
  }

  /**
   * It is `sending` while it does not know whether it is on air.
   * @returns {'connecting' | 'live' | 'standby' | 'sending' | 'reconnecting' | 'failed'}
   */
  get state() {
    const { refusal, connection } = this;
    // A refusal of the next session does not end one that may still be heard.
    const mayBeHeard = connection?.heard && !connection.ended && connection.peer.connectionState !== 'failed' && this.status.state !== 'ended';
    if (refusal && !refusal.passing && (!mayBeHeard || DISMISSALS.includes(refusal.reason))) return 'failed';
    if (!connection?.alive) return this.#wasAlive ? 'reconnecting' : 'connecting';
    if (performance.now() - this.#statusAt > STATUS_LIFE_MS) return 'sending';
    if (this.status.state === 'standby') return 'standby';
    return this.status.state === 'on-air' ? 'live' : 'connecting';
  }

  /** The name of the origin that holds the publication. */
  get origin() {
    return originOf(this.connection);
  }

  /** Ends the publication. The media's tracks stay with their owner. */
  close() {
    if (!this.#closed) this.#doors.rest();
    this.#closed = true;
    this.#next?.close();
    this.connection?.close();
  }

  get #going() {
    return !this.#closed && this.state !== 'failed';
  }

  async #run() {
    while (this.#going) {
      const now = performance.now();
      await this.connection?.sample(now);
      if (this.connection?.heard) this.#uplink.sample(now, this.connection.stats);
      if (this.connection?.alive) await Promise.allSettled(this.connection.peer.getSenders().map((sender) => refit(sender, this.connection?.stats ?? [])));
      // An origin that has hung up is there to say why. One that is silent is not waited for.
      if (this.connection?.ended) await Promise.race([this.#askStatus(), sleep(STATUS_TIMEOUT_MS)]);
      else if (now >= this.#statusDueAt) this.#askStatus();
      const mayAsk = this.#going && (this.refusal?.passing ?? true) && this.#backoff.ready(now);
      if (this.connection?.alive) this.#recover(now);
      else if (mayAsk && (this.connection?.lost ?? true)) await this.#publish();
      await sleep(TICK_MS);
    }
    this.close();
  }

  /** @param {number} now ms */
  #recover(now) {
    this.connection?.syncToken(now).then((verdict) => verdict && this.#judged(verdict.token, verdict.refusal));
    [this.#wasAlive, this.blocked] = [true, false];
    this.#backoff.reset();
    this.#unreached = [];
    if (this.#going) this.refusal = undefined;
  }

  /**
   * Takes a server's answer to a request that showed a token, and returns whether it has gone back to an earlier one.
   * @param {string} token
   * @param {Refusal} [refusal]
   */
  #judged(token, refusal) {
    if (!refusal) this.#provenToken = token;
    if (this.#closed || !refusal?.denied || token !== this.#doors.bearer || token === (this.#provenToken ?? token)) return false;
    [this.#doors.token, this.tokenRefusal] = [this.#provenToken, refusal];
    return true;
  }

  async #askStatus() {
    const { connection } = this;
    const path = connection?.reply && sessionPath(connection.reply);
    if (!path) return;
    const askedAt = performance.now();
    this.#statusDueAt = Infinity;
    const wanted = () => connection === this.connection && performance.now() - askedAt < STATUS_LIFE_MS;
    /** @type {Status | undefined} */
    const status = await this.#doors.ask(path, { accept: 'application/json' }, { wanted })
      .then((reply) => JSON.parse(reply.body))
      .catch(() => this.#doors.preferOthers()); // the session's own silence tells of a dead origin
    this.#statusDueAt = askedAt + STATUS_MS;
    if (!status || connection !== this.connection || this.status.state === 'ended') return;
    [this.status, this.#statusAt] = [status, performance.now()];
    this.aired ||= status.state === 'on-air';
    connection.unheard = this.#uplink.cut(status.quiet_ms ?? 0, askedAt, this.#statusAt);
    if (status.reason) this.refusal = new Refusal(status.reason, status.detail ?? '');
  }

  /** A session that is only silent may still be heard, so it goes on sending until the next is up, or it hears again. */
  async #publish() {
    const previous = this.connection;
    const wanted = () => this.#going && (previous?.lost ?? true);
    let next;
    try {
      next = this.#next = new Connection(this.#doors, SILENCE_MS);
    } catch (error) {
      this.refusal = Refusal.from(error, 'browser');
      return this.#backoff.failed(performance.now(), this.refusal.retryAfterMs);
    }
    const sampling = setInterval(() => previous?.sample(performance.now()), TICK_MS);
    if (previous) this.#doors.preferOthers();
    if (previous && !(previous.heard && !previous.unheard && this.#options.priority)) this.#avoid(previous); // a standby's own origin gets another chance
    try {
      const attach = this.#addLines(next.peer);
      const reply = await next.request(() => this.#path(), undefined, { wanted }).catch((error) => {
        if (error.reason === 'replaced') this.#checkTransit();
        throw error;
      });
      this.#judged(reply.token);
      this.#checkTransit(reply.tookMs);
      await next.start(previous);
      if (previous?.heard && !previous.ended) await next.handshake(wanted);
      if (wanted() && (!next.lost || !previous?.heard || previous.ended)) {
        previous?.close();
        [this.connection, this.refusal, this.status, this.#statusAt] = [next, undefined, { state: 'starting' }, performance.now()];
        this.aired ||= undefined;
        this.#uplink = new Uplink();
        this.#resume ||= next.reply?.headers.get('Spillway-Resume') ?? '';
        await attach();
      } else if (next.lost) this.#avoid(next);
    } catch (error) {
      const refusal = Refusal.from(error, 'browser');
      if (wanted() && !this.#judged(this.#doors.bearer, refusal)) this.refusal = refusal;
    }
    clearInterval(sampling);
    if (!wanted() && !this.#closed) this.#doors.rest(); // once closed, they may be searching for another publisher
    if (this.connection !== next) next.close();
    this.#backoff.failed(performance.now(), this.refusal?.retryAfterMs);
  }

  /**
   * A first offer that was held up may have been numbered after a sender that began later, and would replace that one.
   * One that has allowed for too long a way may lose to a sender that began earlier. This throws if the offer must be made again.
   * @param {number} [tookMs] none if it was refused as replaced
   */
  #checkTransit(tookMs) {
    if (this.#resume || this.#options.priority) return;
    const early = tookMs === undefined || tookMs < this.#transitMs - TRANSIT_SLACK_MS;
    if (!early && tookMs > this.#transitMs + TRANSIT_SLACK_MS) this.#transitMs = Math.ceil(tookMs);
    else if (early && this.#transitMs > 0 && !this.#transitLowered) [this.#transitMs, this.#transitLowered] = [0, true];
    else return;
    this.#doors.offerAgain();
    this.#backoff.reset();
    throw new Refusal('unreachable', 'the offer was held up on its way');
  }

  /**
   * Notes an origin that has failed this sender, which doors will then choose last.
   * @param {Connection} connection
   */
  #avoid(connection) {
    const origin = originOf(connection);
    this.blocked ||= !connection.heard;
    if (origin && !(connection.heard && this.#unreached.includes(origin))) {
      this.#unreached = [...this.#unreached.filter((other) => other !== origin), origin].slice(-MAX_AVOIDED);
    }
  }

  #path() {
    const { broadcast, stream, priority, origin, apart, trail = '0' } = this.#options;
    const query = new URLSearchParams({ trail, encoder: 'own', markers: 'exact', ...(priority && { priority }), ...(origin && { origin }), ...(apart && { apart: '' }) });
    if (this.#unreached.length > 0) query.set('avoid', this.#unreached.join());
    if (this.#resume) query.set('resume', this.#resume);
    query.set('waited', String(Math.max(Date.now() - this.#beganAt, 0) + this.#transitMs));
    return `/whip/${encodeURIComponent(broadcast)}/${encodeURIComponent(stream)}${query.size > 0 ? `?${query}` : ''}`;
  }

  /**
   * Adds a line for each track, and returns what starts sending on them. Two sessions must not send the same picture.
   * @param {RTCPeerConnection} peer
   */
  #addLines(peer) {
    const { media, codec, simulcast } = this.#options;
    const starts = [...media.getVideoTracks(), ...media.getAudioTracks()].map((track) => {
      const video = track.kind === 'video';
      const sendEncodings = video ? encodings(track.getSettings(), simulcast) : [];
      const transceiver = peer.addTransceiver(track.kind, { direction: 'sendonly', streams: [media], sendEncodings });
      if (video) transceiver.setCodecPreferences(pickCodecs(RTCRtpSender.getCapabilities('video'), [codec, 'rtx']));
      return () => transceiver.sender.replaceTrack(track);
    });
    return () => Promise.all(starts.map((start) => start()));
  }
}

/** @param {Connection | undefined} connection */
function originOf(connection) {
  return connection?.reply?.headers.get('Spillway-Origin') ?? '';
}
