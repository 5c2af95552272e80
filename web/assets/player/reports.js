// Tells the fleet what the player really showed, so that a complaint can be explained. A player that plays well sends nothing.
import { sessionPath } from '../common/doors.js';

const TICK_MS = 100;
// A gap between frames is a freeze if it is this much longer than the usual one, and three times as long.
const FREEZE_MS = 400;
// A picture is promised within 3 s.
const SLOW_START_MS = 3000;
const NO_START_MS = 10_000;
// A fault freezes a whole crowd at once, so each player waits for a random part of this. It doubles with each report.
const FIRST_SPREAD_MS = 60_000;
const LONGEST_SPREAD_MS = 600_000;
const LEAST_WAIT_MS = 10_000;
// These are a door's limits.
const MOST_EVENTS = 16;
const LONGEST_MS = 86_400_000;

/**
 * @typedef {object} Sight what a viewer shows at one moment
 * @property {boolean} wanted whether anybody is waiting for a picture: the page is seen, and the stream is not known to be off the air
 * @property {boolean} started whether it has had a picture or sound
 * @property {number} [frameAt] when the main picture last moved, in ms
 * @property {string} [reason] why there may be no picture
 */
/** @typedef {{kind: 'freeze' | 'slow-start' | 'no-start', at: number, lastedMs: number, reason: string}} Trouble */

/** Finds the freezes and the failures to start in what a viewer shows. */
export class Troubles {
  /** Those that have yet to be reported. @type {Trouble[]} */
  found = [];
  #started = false;
  #failed = false;
  /** Since when a picture has been wanted without a break. @type {number | undefined} */
  #wantedSince;
  /** @type {number | undefined} */
  #frameAt;
  #usualGapMs = 0;
  #reason = '';

  /**
   * @param {number} now ms
   * @param {Sight} sight
   */
  see(now, { wanted, started, frameAt, reason }) {
    this.#wantedSince = wanted ? (this.#wantedSince ?? now) : undefined;
    this.#reason = wanted ? (reason ?? this.#reason) : '';
    if (!this.#started) this.#awaitStart(now, started);
    else if (frameAt !== this.#frameAt && frameAt !== undefined) this.#endGap(frameAt);
    this.#frameAt = frameAt;
  }

  /**
   * Notes a wait that has not ended as the viewer leaves.
   * @param {number} now ms
   */
  leave(now) {
    if (this.#started) this.#endGap(now);
    else if (!this.#failed && now - (this.#wantedSince ?? now) >= SLOW_START_MS) this.#note('no-start', this.#wantedSince ?? now, now);
    this.#wantedSince = undefined;
  }

  /**
   * @param {number} now ms
   * @param {boolean} started
   */
  #awaitStart(now, started) {
    const since = this.#wantedSince ?? now;
    if (started && now - since > SLOW_START_MS) this.#note('slow-start', since, now);
    else if (!this.#failed && now - since >= NO_START_MS) {
      this.#failed = true;
      this.#note('no-start', since, now);
    }
    if ((this.#started = started)) this.#reason = '';
  }

  /** @param {number} at when the picture moved again, in ms */
  #endGap(at) {
    const from = this.#frameAt;
    if (from !== undefined && this.#wantedSince !== undefined && from >= this.#wantedSince) {
      const usual = this.#usualGapMs || at - from;
      if (at - from >= Math.max(3 * usual, usual + FREEZE_MS)) this.#note('freeze', from, at);
      this.#usualGapMs = usual + (Math.min(at - from, 2 * usual + FREEZE_MS) - usual) / 4; // a screen that has become still soon counts as usual
    }
    this.#reason = '';
  }

  /**
   * @param {Trouble['kind']} kind
   * @param {number} at ms
   * @param {number} until ms
   */
  #note(kind, at, until) {
    this.found.push({ kind, at, lastedMs: until - at, reason: this.#reason });
    if (this.found.length <= MOST_EVENTS) return;
    const shortest = Math.min(...this.found.map(({ lastedMs }) => lastedMs));
    this.found.splice(this.found.findIndex(({ lastedMs }) => lastedMs === shortest), 1);
  }
}

/**
 * Watches a viewer until it is closed, and reports its troubles.
 * @param {import('./viewer.js').Viewer} viewer
 * @param {import('./options.js').ViewerOptions} options
 * @param {AbortSignal} closing
 */
export function reportOn(viewer, options, closing) {
  if (options.reports === false) return;
  const reports = new Reports(viewer, `${options.server.replace(/\/+$/, '')}/report/${encodeURIComponent(options.broadcast)}`);
  const timer = setInterval(() => reports.tick(performance.now()), TICK_MS);
  addEventListener('pagehide', () => reports.leave(performance.now()), { signal: closing });
  closing.addEventListener('abort', () => {
    clearInterval(timer);
    reports.leave(performance.now());
  });
}

/** Sends a viewer's troubles through its session, or to its first door if it has none. */
class Reports {
  #troubles = new Troubles();
  #viewer;
  #doorURL;
  /** That of the session which was alive at the last tick. Its edge takes reports also once it has ended. @type {string | undefined} */
  #sessionURL;
  #spreadMs = FIRST_SPREAD_MS;
  /** @type {number | undefined} */
  #dueAt;
  /** @type {string | undefined} */
  #main;
  #started = false;

  /**
   * @param {import('./viewer.js').Viewer} viewer
   * @param {string} doorURL
   */
  constructor(viewer, doorURL) {
    this.#viewer = viewer;
    this.#doorURL = doorURL;
  }

  /** @param {number} now ms */
  tick(now) {
    const { main, pictures, state, refusal, behindLive, session, firstPictureMs } = this.#viewer;
    const [picture, reply] = [pictures.find(({ name }) => name === main), session?.connection.alive && session.connection.reply];
    const seen = this.#started ? main === this.#main && !!session && !picture?.video.paused && !!picture?.exposure.read(now).seen : state !== 'playing' || !!session;
    const wanted = seen && !document.hidden && state !== 'not-live' && !refusal?.denied && !refusal?.early;
    this.#started ||= firstPictureMs !== undefined || !!behindLive || !!session?.lines.some((line) => line.sounding);
    [this.#main, this.#sessionURL] = [main, reply ? `${reply.door}${sessionPath(reply)}/report` : undefined];
    this.#troubles.see(now, { wanted, started: this.#started, frameAt: picture?.seen?.at, reason: refusal?.reason ?? (state === 'playing' ? undefined : state) });
    if (this.#troubles.found.length > 0) this.#dueAt ??= now + LEAST_WAIT_MS + Math.random() * this.#spreadMs;
    if (now >= (this.#dueAt ?? Infinity)) this.#send(now);
  }

  /** @param {number} now ms */
  leave(now) {
    this.#troubles.leave(now);
    this.#send(now);
  }

  /** @param {number} now ms */
  async #send(now) {
    const troubles = this.#troubles.found.splice(0).filter(({ at }) => now - at < LONGEST_MS);
    this.#dueAt = undefined;
    if (troubles.length === 0) return;
    this.#spreadMs = Math.min(2 * this.#spreadMs, LONGEST_SPREAD_MS);
    const events = troubles.map(({ kind, at, lastedMs, reason }) => ({ kind, ago_ms: Math.ceil(now - at), lasted_ms: Math.floor(lastedMs), reason }));
    const { bearer } = this.#viewer.doors;
    const headers = !this.#sessionURL && bearer ? { Authorization: `Bearer ${bearer}` } : undefined;
    const response = await fetch(this.#sessionURL ?? this.#doorURL, { method: 'POST', headers, body: JSON.stringify({ events }), keepalive: true }).catch(() => undefined);
    if (response && response.status !== 429 && response.status !== 503) return;
    this.#troubles.found = [...troubles, ...this.#troubles.found].slice(-MOST_EVENTS); // they go with the next report
  }
}
