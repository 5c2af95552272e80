import { Backoff } from '../common/backoff.js';
import { prepareCertificate } from '../common/certificate.js';
import { Connection } from '../common/connection.js';
import { sessionPath } from '../common/doors.js';
import { Refusal } from '../common/refusal.js';
import { Bulletin } from './bulletin.js';
import { CommentaryDelay } from './commentary-delay.js';
import { edgeOfPair, selectedEdge } from '../common/migration.js';
import { Drain } from './drain.js';
import { MAX_LINES, extendAnswer, readLines } from './late-lines.js';
import { Line } from './line.js';
import { Progress } from './progress.js';
import { tuneOffer, watchPath } from './request.js';
import { prepareSmooth } from './smooth.js';
import { prepareSEI } from './sei.js';

/** @import { Doors, Interest } from '../common/doors.js' */
/** @import { Placement, StreamChoice } from './request.js' */

/** One WHEP session with an edge, carrying every stream. */
export class Session {
  /** The name of the edge that holds it now. A migration changes that. */
  edge = '';
  /** Shown when moving, to be let in ahead of newcomers, on another edge. @type {string | undefined} */
  ticket;
  /** Whether the viewer has given it up, and so asks for the next like a newcomer. */
  left = false;
  /** What its edge says of the live streams, if it says anything. @type {Bulletin | undefined} */
  bulletin;
  /** Whether it was granted for the whole broadcast, with the right to add streams. */
  open = false;
  /** With those that have been dropped. @type {Line[]} */
  lines = [];
  /** How many of those its offer named, how many the browser is ready for, and how many the edge has confirmed. */
  #offered;
  #granted;
  #negotiated;
  /** Whether it has been told to add or drop a stream, and whether something on the way has not taken that. */
  #altered = false;
  #rebuffed = false;
  /** By line. @type {boolean[]} */
  #dropped = [];
  #firstEdge = '';
  #doors;
  #choices;
  #commentaries = new CommentaryDelay([]);
  /** The choices that the edge knows of, as text to compare. */
  #told = '';
  #patching = false;
  /** Numbers the requests, so that the edge ignores one that a slow door brings late. */
  #serial = 0;
  #patchBackoff = new Backoff();
  #drain = new Drain();
  /** @type {{refusal: Refusal, token: string | undefined} | undefined} */
  #dismissal;

  /**
   * @param {Doors} doors
   * @param {StreamChoice[]} choices
   * @param {number} soughtAt when the viewer began to ask for a session, in ms
   */
  constructor(doors, choices, soughtAt) {
    this.progress = new Progress(soughtAt);
    this.#doors = doors;
    this.#choices = choices;
    this.connection = new Connection(doors);
    for (const choice of choices) this.#addLine(choice);
    this.#offered = this.#negotiated = this.#granted = choices.length;
  }

  /** @param {StreamChoice} choice */
  #addLine(choice) {
    const line = new Line(this.connection.peer, choice.name, choice.after, choice.askedAt);
    if (choice.commentary) this.#commentaries.add(line.audio);
    else if (choice.timedData) line.collectSEI();
    this.lines.push(line);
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
    const { headers, body } = await this.connection.request(watchPath(broadcast, this.#choices, placement), tuneOffer, interest);
    const { tells, base } = readLines(body);
    [this.bulletin, this.open] = [tells ? new Bulletin(performance.now()) : undefined, base > 0];
    this.#told = JSON.stringify(this.#changeFor(this.#choices));
    this.progress.minBitrate = Number(headers.get('Spillway-Min-Bitrate'));
    this.edge = this.#firstEdge = headers.get('Spillway-Edge') ?? '';
    this.ticket = headers.get('Spillway-Ticket') ?? undefined;
    const [notLive, keyless] = ['Spillway-Not-Live', 'Spillway-Keyless'].map((name) => headers.get(name)?.split(/\s*,\s*/) ?? []);
    const undecodable = body.match(/^a=spillway-undecodable:(\S+)/m)?.[1].split(',') ?? [];
    for (const line of this.lines) {
      line.undecodable = undecodable.includes(line.name);
      line.notLive = line.undecodable || notLive.includes(line.name);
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

  /** Whether the token has changed since it was granted. */
  get renewed() {
    return this.connection.reply?.token !== this.#doors.bearer;
  }

  /** Why its edge has ended it, which a door beyond a network partition cannot know. A new token is for a door to judge. */
  get dismissal() {
    return this.#dismissal?.token === this.#doors.bearer ? this.#dismissal?.refusal : undefined;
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
    this.progress.sample(now, stats);
    this.bulletin?.sample(now, stats);
    if (this.bulletin?.dismissal) this.#dismissal ??= { refusal: new Refusal(this.bulletin.dismissal, 'the edge has ended the session'), token: this.#doors.bearer };
    this.#commentaries.follow(this.connection.stats, this.lines[0]?.video.track.id);
    for (const line of this.lines) {
      line.poll();
      line.mistiming.sample(now, line.cursor, stats.find((entry) => entry.type === 'inbound-rtp' && entry.trackIdentifier === line.video.track.id)?.framesReceived);
      line.leadMs = this.#commentaries.lead(line.audio);
    }
    this.#drain.follow(now, this.lines);
  }

  /**
   * Whether the edge has asked us to move while it goes on sending.
   * @param {number} now ms
   */
  draining(now) {
    return this.#drain.due(now);
  }

  /** @param {string} name */
  line(name) {
    return this.lines.find((line) => line.name === name);
  }

  /** Whether any of its tracks has had media. A browser shows the sender reports of no other, so a bulletin needs one. */
  get readable() {
    return this.lines.some((line) => line.cursor !== undefined || line.soundStamp !== undefined);
  }

  /** Whether its edge stops the video that is paused. */
  get pauses() {
    return this.bulletin?.plain === false;
  }

  /**
   * Whether it has lines for just these streams, or can be given them.
   * @param {string[]} names
   */
  canCarry(names) {
    const added = names.filter((name) => !this.line(name)).length;
    if (this.open && this.pauses && !this.#rebuffed) return this.lines.length + added <= MAX_LINES;
    return !this.#altered && added === 0 && this.lines.length === names.length;
  }

  /**
   * Tells the edge of any change in what is wanted. One request runs at a time, so that the last
   * choice wins; call this until there is nothing left to tell.
   * @param {number} now ms
   * @param {StreamChoice[]} choices
   * @param {boolean} carries whether it is to have just their streams. Otherwise another session is about to replace it
   */
  async syncChoices(now, choices, carries) {
    if (choices.every(({ paused, commentary }) => paused || commentary)) this.progress.rest(now);
    const path = this.connection.reply && sessionPath(this.connection.reply);
    if (!path || this.#patching || !this.#patchBackoff.ready(now)) return;
    if (this.#altered && (this.#rebuffed || !this.pauses)) { // it plays on with the lines that its edge has, until another replaces it
      for (const line of this.lines.splice(this.pauses ? this.#granted : this.#offered)) line.close();
      [this.#dropped, this.#negotiated] = [this.#dropped.slice(0, this.lines.length), this.lines.length];
    }
    if (carries) for (const choice of choices) if (!this.line(choice.name)) this.#addLine(choice);
    const change = this.#changeFor(choices, carries);
    if (JSON.stringify(change) === this.#told) return;
    this.#patching = true;
    try {
      await this.#negotiate();
      const { headers } = await this.#doors.ask(path, { method: 'PATCH', type: 'application/json', body: JSON.stringify({ ...change, serial: ++this.#serial }) });
      this.#rebuffed ||= this.#altered && !headers.has('Spillway-Lines');
      this.#granted = Number(headers.get('Spillway-Lines') ?? this.#granted);
      this.#told = JSON.stringify(change);
      this.#patchBackoff.reset();
    } catch (error) {
      const { passing, reason } = Refusal.from(error, 'browser');
      this.#rebuffed ||= this.#altered && (reason === 'browser' || (!passing && reason !== 'no-session'));
      this.#told = ''; // it may or may not have arrived
      this.#doors.preferOthers();
      this.#patchBackoff.failed(performance.now());
    }
    this.#patching = false;
  }

  /** Makes the browser ready for the lines that have been added, before their first packets can come. */
  async #negotiate() {
    const { length } = this.lines;
    if (length > this.#negotiated) await this.connection.extend(tuneOffer, (offer) => extendAnswer(this.connection.reply?.body ?? '', offer));
    this.#negotiated = length;
  }

  /**
   * Returns the body of a PATCH.
   * @param {StreamChoice[]} choices
   * @param {boolean} [drops] whether lines that they do not name are to be dropped
   */
  #changeFor(choices, drops = true) {
    const each = this.lines.map((line) => choices.find(({ name }) => name === line.name));
    if (drops) this.#dropped = each.map((choice) => !choice);
    this.#altered ||= this.lines.length > this.#offered || this.#dropped.includes(true);
    return {
      layer: each.map((choice) => choice?.layer ?? 0),
      mute: each.map((choice) => !!choice?.muted),
      ...(this.bulletin && { pause: each.map((choice) => !!choice?.paused), height: each.map((choice) => choice?.height ?? 0) }),
      ...(this.#altered && { streams: this.lines.map(({ name }) => name), after: this.lines.map(({ after }) => after ?? null), drop: this.#dropped }),
    };
  }

  close() {
    for (const line of this.lines) line.close();
    this.connection.close();
  }
}
