import { Backoff } from '../common/backoff.js';
import { Doors } from '../common/doors.js';
import { Refusal } from '../common/refusal.js';
import { sleep } from '../common/sleep.js';
import { Lineup } from './lineup.js';
import { Session } from './session.js';
import { Sound } from './sound.js';
import { Stage } from './stage.js';

// How late a picture may change over to a new session.
const TICK_MS = 50;
// An edge treats a layer as a ceiling, and sends the best one below it that the link carries.
const LAYERS = { auto: 2, medium: 1, low: 0 };

/** @typedef {keyof typeof LAYERS} Quality */
/** @typedef {'connecting' | 'playing' | 'reconnecting' | 'not-live' | 'full' | 'failed' | 'closed'} State */
/** Why a new session is needed. @typedef {'join' | 'lost' | 'drain' | 'lineup'} Cause */

/**
 * @typedef {object} ViewerOptions
 * @property {string} server base URL of any node
 * @property {string} broadcast
 * @property {string} [token] a view token, unless the fleet is public
 * @property {string[]} [streams] the main picture first; by default, whichever are live
 * @property {Quality} [quality] of the main picture; "auto" by default
 * @property {boolean} [muted] false by default, which plays sound if the browser allows it
 * @property {string} [edge] the edge to try first
 */

/**
 * Watches a broadcast through every failure of an edge, and leaves the layout to its user.
 * It fires "change" whenever its state, its pictures or its settings have changed.
 */
export class Viewer extends EventTarget {
  /** The last refusal, until a session is granted. @type {Refusal | undefined} */
  refusal;
  /** How many times it has left an edge that failed or was draining. */
  moves = 0;
  /** From construction to the first decoded frame. @type {number | undefined} */
  firstPictureMs;
  #options;
  #doors;
  #lineup;
  #stage;
  #backoff = new Backoff();
  #startedAt = performance.now();
  #main = '';
  /** @type {Quality} */
  #quality = 'auto';
  #opening = false;
  #closed = false;
  #announced = '';

  /** @param {ViewerOptions} options */
  constructor(options) {
    super();
    this.#options = options;
    this.#doors = new Doors(options.server, options.token);
    this.#lineup = new Lineup(this.#doors, options.broadcast, options.streams);
    this.quality = options.quality ?? 'auto';
    this.sound = new Sound(options.muted ?? false);
    this.#stage = new Stage(this.sound);
    this.#run();
  }

  /** One for each stream, in a steady order. */
  get pictures() {
    return [...this.#stage.pictures.values()];
  }

  /** The newest session. */
  get session() {
    return this.#stage.newest;
  }

  /** The stream that is watched at `quality`. The others get their lowest layer. */
  get main() {
    return this.#lineup.names.includes(this.#main) ? this.#main : (this.#lineup.names[0] ?? '');
  }

  set main(name) {
    this.#main = name;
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
    if (this.#stage.connected) return this.pictures.some((picture) => picture.onAir(performance.now())) ? 'playing' : 'not-live';
    if (this.refusal && !this.refusal.passing) return 'failed';
    if (this.refusal?.reason === 'full' || this.refusal?.reason === 'not-live') return this.refusal.reason;
    return this.firstPictureMs === undefined && !this.refusal && !this.session?.connection.lost ? 'connecting' : 'reconnecting';
  }

  /** Leaves the broadcast and frees the seat. */
  close() {
    this.#closed = true;
    this.#stage.close();
    this.#announce(performance.now());
  }

  async #run() {
    while (!this.#closed) {
      const now = performance.now();
      await this.#stage.poll(now);
      if (!this.#closed) this.#tick(now);
      await sleep(TICK_MS);
    }
  }

  /** @param {number} now ms */
  #tick(now) {
    if (this.pictures.some((picture) => picture.cursor !== undefined)) this.firstPictureMs ??= now - this.#startedAt;
    const cause = this.#cause(now);
    if (cause) {
      if (!this.#opening && this.#backoff.ready(now) && this.state !== 'failed') this.#open(cause);
    } else if (this.session?.connection.alive) {
      this.refusal = undefined;
      this.#backoff.reset();
      if (this.#lineup.due(now)) this.#lineup.look(now).catch(() => {}); // there is always the next look
    }
    if (this.session?.connection.alive) this.session.syncLayers(now, (name) => this.#layer(name));
    this.#announce(now);
  }

  /**
   * @param {number} now ms
   * @returns {Cause | undefined}
   */
  #cause(now) {
    const { session } = this;
    if (!session) return 'join';
    if (session.connection.lost) return 'lost';
    if (session.draining(now)) return 'drain';
    return this.#lineup.names.every((name) => this.#stage.serves(name)) ? undefined : 'lineup';
  }

  /** @param {Cause} cause */
  async #open(cause) {
    this.#opening = true;
    try {
      if (cause === 'join' || this.refusal?.reason === 'not-live') await this.#lineup.look(performance.now());
      if (this.#lineup.names.length === 0) throw new Refusal('not-live', 'the broadcast has no live stream');
      await this.#replaceSession(cause);
      this.refusal = undefined;
    } catch (error) {
      this.refusal = Refusal.from(error, 'browser');
    }
    // Even a granted session counts as a failure until it plays, or broken ones would spin.
    this.#backoff.failed(performance.now(), this.refusal?.retryAfterMs);
    this.#opening = false;
  }

  /** @param {Cause} cause */
  async #replaceSession(cause) {
    const old = this.session;
    const moving = cause === 'lost' || cause === 'drain';
    if (moving) this.#doors.preferOthers();
    this.#stage.arrange(this.#lineup.names);
    const wishes = this.pictures.map(({ name, resumePoint }) => ({ name, layer: this.#layer(name), after: resumePoint }));
    const session = new Session(this.#doors, wishes);
    try {
      await session.request(this.#options.broadcast, moving ? { ticket: old?.ticket } : { edge: old?.edge ?? this.#options.edge });
      const revived = cause === 'lost' && !old?.connection.lost;
      if (revived || this.#closed) return;
      if (old?.connection.lost) this.#stage.retire(old);
      await session.connection.start(old?.connection);
      if (this.#closed) return;
      this.#stage.add(session);
      if (moving) this.moves++;
    } finally {
      if (this.session !== session) session.close();
    }
  }

  /** @param {string} name */
  #layer(name) {
    return name === this.main ? LAYERS[this.#quality] : 0;
  }

  /** @param {number} now ms */
  #announce(now) {
    const pictures = this.pictures.map((picture) => [picture.name, picture.state(now)]);
    const { state, main, quality, sound, refusal, session } = this;
    const summary = JSON.stringify([state, main, quality, sound.muted, sound.volume, refusal?.reason, session?.edge, pictures]);
    if (summary === this.#announced) return;
    this.#announced = summary;
    this.dispatchEvent(new Event('change'));
  }
}
