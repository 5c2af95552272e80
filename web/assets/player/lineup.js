import { LONGEST_MS } from '../common/backoff.js';
import { Refusal } from '../common/refusal.js';
import { listOf, textOf } from './bulletin.js';
import { Lists } from './lists.js';

/** @import { Doors } from '../common/doors.js' */
/** @import { Bulletin, List } from './bulletin.js' */
/** @import { Commentary } from './languages.js' */

const NAME = /^\w[\w.-]{0,63}$/;
// The most streams that an edge puts in one session.
const MAX_STREAMS = 8;
// Between one and two times this passes between looks, so that an audience does not look together. It also spreads the requests for a new stream.
const LOOK_MS = 4000;
// The same while no picture moves. An audience that waits for the start looks as often.
const STANDING_LOOK_MS = 1000;

/** The streams to watch: those that were named, or else whichever are seen to be live. */
export class Lineup {
  /** Why no more streams can be found with this token. @type {Refusal | undefined} */
  denial;
  /** Whether a look since the pictures stopped has found none of the streams live. */
  offAir = false;
  /** Whether a renewed token leaves nothing to watch. */
  barred = false;
  /** Those of the names that are commentaries. Streams that were named are never taken for any. @type {Commentary[]} */
  commentaries = [];
  /** The streams that the last look found live. @type {string[]} */
  live = [];
  /** The base URLs at which the fleet serves HLS. @type {string[]} */
  hlsServers = [];
  /** The only streams that the token allows, with commas, or null if it allows all. It is undefined until a door has said. @type {string | null | undefined} */
  only;
  /** The latest list, as a bulletin has it. @type {string | undefined} */
  #text;
  /** Whether that is a door's, of which no bulletin has been told. */
  #fresh = false;
  /** The one that is being listened to. @type {Bulletin | undefined} */
  #bulletin;
  /** When the new streams that it has named are added. */
  #growAt = Infinity;
  /** How long the last look's door wants before the next, and over how long it wants a waiting crowd to come in. */
  #againMs = 0;
  #spreadMs = 0;
  #lists;
  #fixed;
  #named;
  #nextLookAt = 0;
  #standingLookMs = STANDING_LOOK_MS * (1 + Math.random());
  #standingSince = Infinity;
  /** When the last look ended; Infinity while one is under way. */
  #lookedAt = 0;
  /** When each of the names was last seen live. @type {Map<string, number>} */
  #liveAt = new Map();
  /** Every name so far, so that one which returns has its old place. @type {Set<string>} */
  #order = new Set();
  /** How often the token has changed, and how often it had when the names were last looked for. */
  #tokens = 0;
  #namesToken = 0;

  /**
   * @param {Doors} doors
   * @param {string} broadcast
   * @param {string[]} [names]
   */
  constructor(doors, broadcast, names = []) {
    this.#lists = new Lists(doors, broadcast);
    this.#fixed = names.length > 0;
    this.names = this.#named = [...new Set(names)];
  }

  /** @param {string[]} names to watch from now on; with none, whichever are live */
  choose(names) {
    if (!Array.isArray(names) || !names.every((name) => typeof name === 'string' && NAME.test(name))) throw new TypeError('streams must be an array of names');
    if (new Set(names).size > MAX_STREAMS) throw new RangeError(`at most ${MAX_STREAMS} streams can be watched at once`);
    [this.#fixed, this.#named, this.commentaries] = [names.length > 0, [...new Set(names)], []];
    if (this.#fixed) this.#keepNamed();
    else if (this.#text !== undefined) this.#take(performance.now(), listOf(this.#text));
  }

  /**
   * Whether a stream is not known to have ended.
   * @param {string} name
   */
  mayBeLive(name) {
    return this.#text === undefined || this.live.includes(name);
  }

  /**
   * Takes an edge's word on the live streams, in place of looks. Call it regularly.
   * @param {number} now ms
   * @param {{bulletin?: Bulletin, open: boolean}} [session] one that is alive
   */
  hear(now, session) {
    const fits = this.only === undefined || session?.open === !this.#sole; // its list is for the token that it was granted on
    const bulletin = fits ? session?.bulletin : undefined;
    if (this.#text !== undefined && (this.#fresh || bulletin !== this.#bulletin)) bulletin?.assume(this.#text);
    [this.#bulletin, this.#fresh] = [bulletin, false];
    if (bulletin?.text === undefined || !bulletin.informs(now)) return;
    const grows = now >= this.#growAt;
    if (bulletin.text !== this.#text || grows) {
      const list = listOf((this.#text = bulletin.text));
      const within = this.#standingSince <= now ? 2 * STANDING_LOOK_MS : LOOK_MS;
      this.#growAt = grows ? Infinity : this.#growAt < Infinity ? this.#growAt : now + within * Math.random();
      this.#take(now, { ...list, streams: list.streams.filter((name) => grows || this.#fixed || this.names.includes(name)) });
    }
    this.offAir = !this.names.some((name) => this.live.includes(name));
  }

  /** The names that are not commentaries. */
  get shown() {
    return this.names.filter((name) => !this.commentaries.some(({ stream }) => stream === name));
  }

  /** Whether it takes a look to know what to ask for. */
  get unsure() {
    return this.names.length === 0 || this.#namesToken !== this.#tokens;
  }

  /** Why no picture moves. One also stands while its stream is live, until a keyframe or the next slide, so only a door can say that it is not. */
  get excuse() {
    if (this.offAir) return new Refusal('not-live', 'the broadcast has no live stream');
    return new Refusal('no-picture', 'the edge is heard, but no picture has come for 3 s');
  }

  /** Notes a new token, which may be for other streams. */
  doubt() {
    this.denial = undefined;
    this.barred = false;
    this.#tokens++;
    this.#nextLookAt = 0;
  }

  /** Has the next look show the token, where it might have used the shared address. */
  showToken() {
    this.#lists.forget();
  }

  /**
   * @param {number} now ms
   * @param {boolean} standing whether every picture has stopped
   */
  noteStanding(now, standing) {
    this.#standingSince = standing ? Math.min(this.#standingSince, now) : Infinity;
    this.offAir &&= standing;
  }

  /** @param {number} now ms */
  due(now) {
    if (this.#againMs > 0 && now < this.#lookedAt + this.#againMs) return false;
    if (this.#bulletin?.informs(now) && this.#namesToken === this.#tokens) return false;
    if (!this.denial && now >= Math.max(this.#standingSince, this.#lookedAt) + this.#standingLookMs) return true;
    return (!this.#fixed || this.#namesToken !== this.#tokens) && now >= this.#nextLookAt;
  }

  /**
   * Looks, and rejects with a Refusal unless an offer should follow at once. A page that has waited with a crowd is given a turn.
   * @param {number} now ms
   * @param {string | undefined} ticket
   * @param {boolean} waiting
   */
  async admit(now, ticket, waiting) {
    if (!(await this.look(now, ticket, waiting))) throw new Refusal('not-live', 'the broadcast has no live stream', this.#againMs);
    if (!waiting || this.#spreadMs <= Math.max(this.#againMs, LONGEST_MS)) return; // the crowd's looks are spread enough
    const waitMs = (Math.random() * this.#spreadMs) / 2; // a Backoff can double it
    throw Object.assign(new Refusal('queued', 'the audience is being let in', waitMs), { waitMs });
  }

  /**
   * Asks which streams are live, and returns whether any of those to watch is. Rejects with a Refusal.
   * @param {number} now ms
   * @param {string} [ticket] of the last session, with which an expired token still holds
   * @param {boolean} [waiting] whether the page has been told that nothing is live, and has no session
   * @returns {Promise<boolean>}
   */
  async look(now, ticket, waiting = false) {
    this.#nextLookAt = now + LOOK_MS * (1 + Math.random());
    this.#lookedAt = Infinity;
    const token = this.#tokens;
    const reply = await this.#lists.fetch(now, waiting, ticket).catch((/** @type {Refusal} */ refusal) => {
      if (refusal.denied) this.denial = refusal;
      throw refusal;
    }).finally(() => (this.#lookedAt = performance.now()));
    if (token !== this.#tokens) return this.look(now, ticket, waiting); // that list was for a token that has gone
    this.denial = undefined;
    /** @type {Partial<List> & {hls?: string[], again_ms?: number, spread_ms?: number}} */
    const { streams = [], commentaries = [], partial, hls = [], again_ms: againMs = 0, spread_ms: spreadMs = 0 } = JSON.parse(reply.body);
    [this.hlsServers, this.#againMs, this.#spreadMs, this.only] = [hls, againMs, spreadMs, reply.headers.get('Spillway-Only') || null];
    [this.#text, this.#fresh] = [textOf({ streams, commentaries, partial }), true];
    if (this.#fixed && this.#namesToken !== token) this.#keepNamed();
    this.#take(now, { streams, commentaries });
    this.#namesToken = token;
    return !this.offAir;
  }

  /** Whether the token is for one stream. */
  get #sole() {
    return !!this.only && !this.only.includes(',');
  }

  /** @param {string} name */
  #allows(name) {
    return !this.only || this.only.split(',').includes(name);
  }

  #keepNamed() {
    const allowed = this.#named.filter((name) => this.#allows(name));
    this.barred = allowed.length === 0;
    this.names = this.barred ? this.#named : allowed;
  }

  /**
   * @param {number} now ms
   * @param {List} list
   */
  #take(now, { streams: live, commentaries }) {
    this.live = live;
    if (!this.#fixed) {
      if (this.#sole) this.commentaries = []; // a token for one stream plays it as it is
      const names = mergeStreams(this.names.filter((name) => this.#allows(name)), live, this.#liveAt);
      for (const name of names) this.#order.add(name);
      this.names = [...this.#order].filter((name) => names.includes(name));
      this.barred = this.names.length === 0;
      this.commentaries = this.names.flatMap((name) => (this.#canTell(name, live) ? commentaries : this.commentaries)
        .filter(({ stream }) => stream === name).map((commentary) => ({ ...commentary, live: live.includes(name) })));
      this.#liveAt = new Map(this.names.map((name) => [name, live.includes(name) ? now : (this.#liveAt.get(name) ?? 0)]));
    }
    this.offAir = !this.names.some((name) => live.includes(name));
  }

  /**
   * Whether a door's list shows if a stream is a commentary. It names one only beside a live stream that it belongs to.
   * @param {string} name
   * @param {string[]} live
   */
  #canTell(name, live) {
    const known = this.commentaries.find(({ stream }) => stream === name);
    return live.includes(name) && (!known || (known.of ? [known.of] : this.shown).some((other) => live.includes(other)));
  }
}

/**
 * Adds live streams to the known ones. A stream that has stopped keeps its place, since its sender
 * is probably coming back, until a live one needs the room. The one that stopped longest ago goes first.
 * @param {string[]} known
 * @param {string[]} live
 * @param {Map<string, number>} [liveAt] when each was last seen live
 */
export function mergeStreams(known, live, liveAt = new Map()) {
  const all = [...new Set([...known, ...live])];
  const stopped = all.filter((name) => !live.includes(name)).sort((a, b) => (liveAt.get(a) ?? 0) - (liveAt.get(b) ?? 0));
  const dropped = stopped.slice(0, Math.max(0, all.length - MAX_STREAMS));
  return all.filter((name) => !dropped.includes(name)).slice(0, MAX_STREAMS);
}
