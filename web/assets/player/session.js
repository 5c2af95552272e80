import { Backoff } from '../common/backoff.js';
import { prepareCertificate } from '../common/certificate.js';
import { Connection } from '../common/connection.js';
import { sessionPath } from '../common/doors.js';
import { CommentaryDelay } from './commentary-delay.js';
import { edgeOfPair, selectedEdge } from '../common/migration.js';
import { Line } from './line.js';
import { Progress } from './progress.js';
import { tuneOffer, watchPath } from './request.js';
import { prepareSmooth } from './smooth.js';
import { prepareSEI } from './sei.js';

/** @import { Doors, Interest } from '../common/doors.js' */
/** @import { Placement, StreamChoice } from './request.js' */

// A drain marks every line at once, but each mark is seen only when that line's next frame is.
const COLLECT_MS = 250;

/** One WHEP session with an edge, carrying every stream. */
export class Session {
  /** The name of the edge that holds it now. A migration changes that. */
  edge = '';
  /** Shown when moving, to be let in ahead of newcomers, on another edge. @type {string | undefined} */
  ticket;
  /** Whether the viewer has given it up, and so asks for the next like a newcomer. */
  left = false;
  #firstEdge = '';
  #doors;
  #choices;
  #commentaries;
  /** The layers and the muted streams that the edge knows of, as text to compare. */
  #told;
  #patching = false;
  /** Numbers the requests, so that the edge ignores one that a slow door brings late. */
  #serial = 0;
  #patchBackoff = new Backoff();
  #drainSeenAt = Infinity;

  /**
   * @param {Doors} doors
   * @param {StreamChoice[]} choices
   * @param {number} soughtAt when the viewer began to ask for a session, in ms
   */
  constructor(doors, choices, soughtAt) {
    this.progress = new Progress(soughtAt);
    this.#doors = doors;
    this.#choices = choices;
    this.#told = [choices.map((choice) => choice.layer), choices.map((choice) => !!choice.muted)].join();
    this.connection = new Connection(doors);
    this.lines = choices.map((choice) => new Line(this.connection.peer, choice.name, choice.after, choice.askedAt));
    for (const [index, line] of this.lines.entries()) {
      if (choices[index].timedData && !choices[index].commentary) line.collectSEI();
    }
    this.#commentaries = new CommentaryDelay(this.lines.filter((_, index) => choices[index].commentary).map((line) => line.audio));
  }

  /**
   * Makes a session that has the page's certificate, which its ticket will be bound to.
   * @param {ConstructorParameters<typeof Session>} args
   */
  static async create(...args) {
    const [, choices] = args;
    await Promise.all([prepareCertificate(), prepareSmooth(), choices.some(({ timedData }) => timedData) && prepareSEI()]);
    return new Session(...args);
  }

  /**
   * Asks for a seat. Nothing flows until the connection is started.
   * @param {string} broadcast
   * @param {Placement} placement
   * @param {Interest} interest
   */
  async request(broadcast, placement, interest) {
    const { headers } = await this.connection.request(watchPath(broadcast, this.#choices, placement), tuneOffer, interest);
    this.progress.minBitrate = Number(headers.get('Spillway-Min-Bitrate'));
    this.edge = this.#firstEdge = headers.get('Spillway-Edge') ?? '';
    this.ticket = headers.get('Spillway-Ticket') ?? undefined;
    const [notLive, keyless] = ['Spillway-Not-Live', 'Spillway-Keyless'].map((name) => headers.get(name)?.split(/\s*,\s*/) ?? []);
    for (const line of this.lines) {
      line.notLive = notLive.includes(line.name);
      line.keyless = keyless.includes(line.name);
    }
  }

  /**
   * Returns where the session that follows this one is to be seated.
   * @param {boolean} moving whether it is to be at another edge
   * @param {boolean} played whether the viewer has had a picture or sound
   * @returns {Placement}
   */
  placementOfNext(moving, played) {
    if (!moving) return { ticket: this.ticket, replaces: this.id };
    const { reply, stats, source } = this.connection;
    const edge = (reply && edgeOfPair(sessionPath(reply) ?? '', reply.body, stats, source)) ?? this.edge;
    const from = edge === this.#firstEdge ? undefined : edge;
    return played && !this.left ? { ticket: this.ticket, from } : { avoid: this.ticket, from };
  }

  /** The edge's name for it. */
  get id() {
    return this.connection.reply && sessionPath(this.connection.reply)?.split('/').at(-1);
  }

  /**
   * A ticket is good only while its token is not revoked, so a renewal brings a new one.
   * @param {number} now ms
   */
  async #syncToken(now) {
    const verdict = await this.connection.syncToken(now);
    this.ticket = verdict?.ticket ?? this.ticket;
  }

  /** @param {number} now ms */
  async poll(now) {
    await this.connection.sample(now);
    if (this.connection.closed) return;
    if (this.connection.alive) this.#syncToken(now); // also in a hand-over, or this session would outlive its successor's revocation
    const { reply, stats } = this.connection;
    const edge = (reply && selectedEdge(sessionPath(reply) ?? '', reply.body, stats)) ?? this.edge;
    if (edge !== this.edge) this.connection.migrated();
    this.edge = edge;
    this.progress.sample(now, this.connection.stats);
    this.#commentaries.follow(this.connection.stats, this.lines[0]?.video.track.id);
    for (const line of this.lines) line.poll();
    if (this.lines.some((line) => line.draining)) this.#drainSeenAt = Math.min(this.#drainSeenAt, now);
  }

  /**
   * Whether the edge has asked us to move while it goes on sending.
   * @param {number} now ms
   */
  draining(now) {
    return now - this.#drainSeenAt >= COLLECT_MS || this.lines.every((line) => line.draining);
  }

  /** @param {string} name */
  line(name) {
    return this.lines.find((line) => line.name === name);
  }

  /**
   * Tells the edge of any change in the wanted layers and audio. One request runs at a time, so that the last
   * choice wins; call this until there is nothing left to tell.
   * @param {number} now ms
   * @param {(name: string) => number} layerOf
   * @param {(name: string) => boolean} isMuted
   */
  async syncChoices(now, layerOf, isMuted) {
    const layer = this.lines.map((line) => layerOf(line.name));
    const mute = this.lines.map((line) => isMuted(line.name));
    const path = this.connection.reply && sessionPath(this.connection.reply);
    if (!path || this.#patching || [layer, mute].join() === this.#told || !this.#patchBackoff.ready(now)) return;
    this.#patching = true;
    try {
      await this.#doors.ask(path, { method: 'PATCH', type: 'application/json', body: JSON.stringify({ layer, mute, serial: ++this.#serial }) });
      this.#told = [layer, mute].join();
      this.#patchBackoff.reset();
    } catch {
      this.#told = ''; // it may or may not have arrived
      this.#doors.preferOthers();
      this.#patchBackoff.failed(performance.now());
    }
    this.#patching = false;
  }

  close() {
    for (const line of this.lines) line.close();
    this.connection.close();
  }
}
