import { Backoff } from '../common/backoff.js';
import { lackOfWebRTC } from '../common/connection.js';
import { Doors } from '../common/doors.js';
import { Refusal } from '../common/refusal.js';
import { sleep } from '../common/sleep.js';
import { Fallback } from './fallback.js';
import { Focus } from './focus.js';
import { Languages } from './languages.js';
import { Lineup } from './lineup.js';
import { reportOn } from './reports.js';
import { Session } from './session.js';
import { Sound } from './sound.js';
import { Stage } from './stage.js';
import { Stalls } from './stalls.js';
import { causeOf, stateOf, summaryOf } from './state.js';
import { Wait } from './wait.js';
import { LAYERS, Wishes } from './wishes.js';

// How late a picture may change over to a new session.
const TICK_MS = 50;
// A silent session is given up only when the next has connected, and on a short path that is put off for this long.
// So an edge that stood still for just long enough to be missed keeps its viewers.
const WAKE_GRACE_MS = 150;
// A door is asked whether the streams are live from this long before the last picture counts as stalled, so that the answer is in by then.
const FORESIGHT_MS = 2000;

/** @typedef {keyof typeof LAYERS} Quality */
/** @typedef {import('./state.js').State} State */
/** @typedef {import('./options.js').ViewerOptions} ViewerOptions */

/**
 * Watches a broadcast through every failure of an edge, and leaves the layout to its user.
 * It fires "change" whenever its state, its pictures or its settings have changed.
 */
export class Viewer extends EventTarget {
  /** How many times it has needed a new session because its edge failed or was draining. */
  moves = 0;
  /** From construction to the first decoded frame. @type {number | undefined} */
  firstPictureMs;
  #options;
  #lineup;
  #stage;
  #wishes;
  #fallback;
  /** Paces what the doors' policy for offers does not: looks at a broadcast that is not live, and the browser's own errors. */
  #backoff = new Backoff();
  #wait = new Wait();
  #stalls = new Stalls();
  #refusal = lackOfWebRTC();
  /** The session that is being opened. @type {Session | undefined} */
  #next;
  #startedAt = performance.now();
  #focus = new Focus();
  /** @type {Quality} */
  #quality = 'auto';
  #opening = false;
  #restarted = false;
  /** Whether it has had a picture or sound, and so moves ahead of newcomers. */
  #played = false;
  #pageHidden = false;
  /** @type {{state: State} | undefined} */ #replay;
  #closing = new AbortController();
  #announced = '';

  /** @param {ViewerOptions} options */
  constructor(options) {
    super();
    if (typeof options?.server !== 'string' || !options.broadcast) throw new TypeError('the options must have a server and a broadcast');
    if (!Array.isArray(options.streams ?? [])) throw new TypeError('streams must be an array of names');
    this.#options = options;
    this.doors = new Doors(options.server, options.token);
    this.#lineup = new Lineup(this.doors, options.broadcast, options.streams);
    this.quality = options.quality ?? 'auto';
    this.languages = new Languages(this.#lineup, options.language, navigator.languages);
    this.sound = new Sound(options.muted ?? false);
    this.#stage = new Stage(this.sound, this, this.#closing.signal);
    this.#wishes = new Wishes(this, this.#stage, this.#lineup, options);
    this.#fallback = new Fallback(this, options, this.#lineup, () => this.doors.bearer);
    const { signal } = this.#closing;
    addEventListener('pagehide', () => this.#release(true), { signal });
    addEventListener('pageshow', () => (this.#pageHidden = false), { signal });
    reportOn(this, options, signal);
    this.#run();
  }

  /** Why there is no picture: the last refusal until a session is granted, or a reason of the viewer's own. */
  get refusal() {
    return this.#fallback.explain(this.#webrtcRefusal);
  }

  /** Why it plays by HLS, and how far behind; undefined if it does not. */
  get behindLive() {
    return this.#fallback.status;
  }

  get #webrtcRefusal() {
    const now = performance.now();
    const ended = this.#refusal?.reason === 'full' && this.#lineup.offAir;
    if (!this.#stage.connected) return this.session?.dismissal ?? this.#wait.excuse(now, navigator.onLine) ?? (ended ? this.#lineup.excuse : this.#refusal);
    const rate = this.session?.progress.tooThin(now);
    if (rate !== undefined) return new Refusal('link-too-thin', `only ${Math.round(rate / 1000)} kbit/s arrive`);
    if (this.session?.progress.tooLossy(now)) return new Refusal('packet-loss', 'video arrives, but packets were lost on the way from the edge');
    return this.#refusal ?? this.#lineup.denial ?? (this.#stage.onAir(now) ? undefined : this.#lineup.excuse);
  }

  get #closed() {
    return this.#closing.signal.aborted;
  }

  /** One for each stream but the commentaries, in a steady order. */
  get pictures() {
    return [...this.#stage.pictures.values()].filter(({ name }) => this.#lineup.shown.includes(name));
  }

  /** The newest session. */
  get session() {
    return this.#stage.newest;
  }

  /** The stream that is watched at `quality`. The others get their lowest layer. While it has ended, a live one takes its place. */
  get main() {
    const now = performance.now();
    return this.#focus.among(this.#lineup.shown.map((name) => ({ name, state: this.#fallback.prospect(now, this.#stage.pictures.get(name)) })));
  }

  set main(name) {
    this.#focus.choose(name);
  }

  /**
   * Takes the place of the token, also for the running session. The streams that it allows go on, or start if the old one was refused.
   * @param {string | undefined} token
   */
  set token(token) {
    this.doors.token = token;
    this.#lineup.doubt();
    if (this.#refusal?.denied) this.#refusal = undefined;
    this.#backoff.reset();
  }

  /** The streams that are watched. Setting none watches whichever are live. */
  get streams() {
    return [...this.#lineup.names];
  }

  set streams(names) {
    this.#lineup.choose(names);
  }

  get quality() {
    return this.#quality;
  }

  set quality(quality) {
    if (!Object.hasOwn(LAYERS, quality)) throw new RangeError(`quality must be one of ${Object.keys(LAYERS).join(', ')}`);
    this.#quality = quality;
  }

  /** @returns {State} */
  get state() {
    if (this.#closed) return 'closed';
    return this.#replay?.state ?? stateOf(this.refusal, this.#playsWebRTC || !!this.behindLive, !this.#played && !this.session?.connection.lost);
  }

  get #playsWebRTC() {
    return this.#stage.connected && this.#stage.onAir(performance.now());
  }

  /** @param {{state: State}} [replay] for which to give up the seat; without one, it joins again like a newcomer */
  yieldTo(replay) {
    this.#replay = replay;
    if (replay) this.#release();
  }

  /** Leaves the broadcast and frees the seat. */
  close() {
    this.#closing.abort();
    this.#release(true);
    this.#announce(performance.now());
  }

  /** Frees the seat, also as the page is left. A page that comes back from its cache finds its session lost, and asks again. */
  #release(leavingPage = false) {
    this.#pageHidden ||= leavingPage;
    this.doors.rest();
    this.#next?.close();
    this.#fallback.close();
    this.#stage.clear();
  }

  async #run() {
    while (!this.#closed) {
      const now = performance.now();
      await this.#stage.poll(now);
      if (this.#replay) this.#announce(now);
      else if (!this.#closed && !this.#pageHidden) this.#tick(now);
      await sleep(TICK_MS);
    }
  }

  /** @param {number} now ms */
  #tick(now) {
    if (this.pictures.some((picture) => picture.cursor !== undefined)) this.firstPictureMs ??= now - this.#startedAt;
    this.#played ||= this.firstPictureMs !== undefined || !!this.session?.lines.some((line) => line.sounding);
    this.#lineup.hear(now, this.session?.connection.alive ? this.session : undefined);
    const cause = causeOf(now, this.#stage, this.#lineup, this.#restarted) ?? this.#stalls.cause(now, this.#played && this.session, this.#opening);
    if (cause) {
      if (this.#opening) this.#wait.begin(now);
      if (this.#mayOpen(now)) this.#open(now, cause);
    } else if (this.session?.connection.alive) {
      this.#refusal = undefined;
      this.#backoff.reset();
      this.#wait.end();
      this.doors.rest();
    }
    this.#lineup.noteStanding(now, !this.#stage.onAir(now + FORESIGHT_MS));
    if (this.session?.connection.alive) this.#wishes.tend(now, this.session, !cause && !this.#opening);
    if (!this.session && !this.#opening) this.#stage.arrange(this.#lineup.names);
    this.#fallback.tick(now, this.#webrtcRefusal, LAYERS[this.#quality]);
    this.#announce(now);
  }

  /** @param {number} now ms */
  #mayOpen(now) {
    if (this.#opening || this.session?.connection.endUnread || !this.#backoff.ready(now) || stateOf(this.#webrtcRefusal, this.#playsWebRTC, false) === 'failed') return false;
    return this.doors.seek(now, this.session?.connection.failedInARow ?? 0);
  }

  /**
   * @param {number} now ms
   * @param {import('./state.js').Cause} cause
   */
  async #open(now, cause) {
    this.#opening = true;
    this.#wait.begin(now);
    try {
      // An audience that waits for the start looks, which costs a door far less than an offer.
      const unsure = this.#lineup.unsure || this.#refusal?.reason === 'not-live' || (this.#refusal?.reason === 'full' && this.#lineup.offAir);
      // In a fleet that may be split, a stream that has ended is `unavailable`, and another may be live meanwhile.
      // A broadcast that has ended is still `full`, since its viewers keep their seats.
      if (['unavailable', 'full'].includes(this.#refusal?.reason ?? '') && this.#lineup.due(now)) this.#lineup.look(now, this.session?.ticket).catch(() => {});
      if (unsure) await this.#lineup.admit(now, this.session?.ticket, this.#refusal?.reason === 'not-live');
      await this.#replaceSession(cause);
      this.#refusal = undefined;
    } catch (error) {
      const refusal = Refusal.from(error, 'browser');
      if (cause !== 'stalled') this.#refused(refusal); // the session goes on
      if (this.#next === undefined || !refusal.passing) this.#backoff.failed(performance.now(), refusal.retryAfterMs);
    }
    this.#next = undefined;
    this.#opening = false;
  }

  /** @param {Refusal} refusal */
  #refused(refusal) {
    this.#refusal = refusal;
    this.#wait.refuse(refusal);
  }

  /** @param {import('./state.js').Cause} cause */
  async #replaceSession(cause) {
    const old = this.session;
    const [stalled, stuck] = [cause === 'stalled', cause === 'stalled' || cause === 'mistimed'];
    const moving = cause === 'lost' || cause === 'drain' || stalled;
    const askedAt = performance.now();
    if (moving && !this.#refusal) this.doors.preferOthers();
    this.#stage.arrange(this.#lineup.names);
    this.#announce(askedAt); // so that new pictures are laid out, and the offer can give their size
    const choices = this.#wishes.choices(askedAt).map((choice) => (stuck ? { ...choice, playing: false } : choice));
    const session = (this.#next = await Session.create(this.doors, choices, Math.min(this.#wait.since, askedAt)));
    const wanted = () => !this.#pageHidden && !this.#replay && !session.connection.closed && (cause !== 'lost' || !!old?.connection.lost) &&
      (!stalled || !!old?.progress.stalled(performance.now()));
    try {
      const { broadcast, edge, playoutDelay } = this.#options;
      await session.request(broadcast, { ...(old?.placementOfNext(moving, this.#played) ?? { edge, waited: this.#wait.forStart(askedAt) }), stalled, playoutDelay }, { wanted, refused: (refusal) => stalled || this.#refused(refusal) });
      this.#wait.answer(performance.now());
      const mayWake = cause === 'lost' && old?.connection.heard && !old.connection.ended;
      // Connecting takes at least as long as the offer did.
      if (mayWake) await sleep(WAKE_GRACE_MS - 2 * (performance.now() - askedAt));
      if (!wanted()) return;
      await session.connection.start(old?.connection);
      if (mayWake) await session.connection.handshake(wanted);
      if (!wanted()) return;
      if (old && (old.connection.lost || stuck)) this.#stage.retire(old);
      this.#stage.add(session);
      this.#restarted = cause === 'false-start';
      if (moving && !old?.left) this.moves++;
    } finally {
      if (this.session !== session) session.close();
    }
  }

  /** @param {number} now ms */
  #announce(now) {
    const summary = summaryOf(this, now);
    if (summary === this.#announced) return;
    this.#announced = summary;
    this.dispatchEvent(new Event('change'));
  }
}
