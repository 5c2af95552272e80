// When a client gives its edge up, when it sends its next offer, and to which front door. The Go client follows the same
// policy, in internal/client/retry, which gives the reason for each number. The cases in web/test/retry.json test both.

import { NO_ROOM } from './refusal.js';

export const HEDGE_MS = 450;
export const TIMEOUT_MS = 4000;
const HEAD_START_MS = 100;
const LEAST_DOORS = 3;
const FREE_FAILURES = 2;
const LEAST_PAUSE_MS = 200;
const MOST_PAUSE_MS = 2000;
const PROMPT_OFFERS = 6;
const OFFER_EVERY_MS = 2500;
const QUICK_EVERY_MS = 1000;
const BACK_OFF_AFTER_MS = 8000;
const MOST_BACK_OFF_MS = 10000;
const LEAST_SILENCE_MS = 600;
const MOST_SILENCE_MS = 1250;
const MOST_STAGGER_MS = 2000;
const BURST_PACKETS = 24;
const SPACING_SPAN_MS = 1000;

/** @typedef {{asked: number, freeAt: number, underWay: number, failed: boolean}} DoorState */
/** @typedef {{nextAt: number, heldUntil: number, failures: number, unfed: number, told: boolean, sent: number, abroad: boolean, homeUnsure: boolean, hasTurn: boolean, passedUp: boolean, doors: Map<string, DoorState>}} Search */
/** @typedef {{door: string, at: number, search: Search}} Offer */

/** @type {DoorState} */
const UNASKED = { asked: -Infinity, freeAt: -Infinity, underWay: 0, failed: false };

/** One client's pace. It lasts through any number of searches for a session. Times are in ms. */
export class Policy {
  /** An address that has named itself as the first alternative. If a search's first offer stays unanswered there, it gets the second. */
  shared = '';
  /** A sender keeps its pace however late the doors are. */
  sender = false;
  #random;
  #home;
  /** When every offer that was sent will have been earned back. */
  #spent = -Infinity;
  #grantedAt = -Infinity;
  /** Since when offers have failed slowly, or sessions have failed to connect. */
  #lateSince = Infinity;
  /** @type {Search | undefined} */
  #search;

  /**
   * @param {() => number} [random] uniform in [0, 1)
   * @param {string} [home] the door that the client was given
   */
  constructor(random = Math.random, home = '') {
    this.#home = home;
    this.#random = random;
  }

  /**
   * Starts a search, after a rest if the last session was granted only a moment ago.
   * @param {number} failedSessions how many in a row have failed to connect
   */
  begin(failedSessions) {
    if (failedSessions === 0) this.#lateSince = Infinity;
    else if (this.everGranted) this.#backOff(this.#grantedAt);
    const nextAt = this.#grantedAt + this.#jitter(2 * LEAST_PAUSE_MS * 2 ** Math.min(failedSessions, 3));
    this.#search = { nextAt, heldUntil: -Infinity, failures: 0, unfed: 0, told: false, sent: 0, abroad: false, homeUnsure: false, hasTurn: false, passedUp: false, doors: new Map() };
  }

  /** Calls the search off. */
  end() {
    this.#search = undefined;
  }

  get everGranted() {
    return this.#grantedAt > -Infinity;
  }

  get searching() {
    return this.#search !== undefined;
  }

  /**
   * Whether an offer belongs to the present search.
   * @param {Offer} offer
   */
  wants(offer) {
    return offer.search === this.#search;
  }

  /**
   * Returns the door to ask next and when: the first to be free, and of those the one asked longest ago.
   * Once the prompt offers are spent and no door answers, home has every second turn.
   * @param {number} now
   * @param {string[]} doors
   */
  next(now, doors) {
    const search = /** @type {Search} */ (this.#search);
    const earliest = Math.max(now, search.nextAt, search.heldUntil, this.#spent - (PROMPT_OFFERS - 1) * OFFER_EVERY_MS);
    if (this.#secondTurn) return { door: this.shared, at: earliest };
    let best = { door: '', at: Infinity, asked: Infinity };
    const homeward = search.abroad && search.sent >= PROMPT_OFFERS;
    for (const door of doors) {
      const { asked, freeAt, underWay } = search.doors.get(door) ?? UNASKED;
      const ahead = homeward ? door === this.#home || (asked < best.asked && best.door !== this.#home) : asked < best.asked;
      const at = Math.max(freeAt, earliest);
      if (underWay * doors.length < LEAST_DOORS && (at < best.at || (at === best.at && ahead))) best = { door, at, asked };
    }
    return best;
  }

  get #secondTurn() {
    return this.#search?.sent === 1 && this.#search.doors.get(this.shared)?.underWay === 1;
  }

  /**
   * Counts an offer.
   * @param {number} now
   * @param {string} door
   * @returns {Offer}
   */
  send(now, door) {
    const search = /** @type {Search} */ (this.#search);
    search.nextAt = now + (this.#secondTurn ? HEAD_START_MS : HEDGE_MS);
    search.sent++;
    search.abroad = door !== this.#home;
    this.#spent = Math.max(this.#spent, now) + OFFER_EVERY_MS;
    const { underWay, failed } = search.doors.get(door) ?? UNASKED;
    search.doors.set(door, { asked: now, freeAt: now + HEDGE_MS, underWay: underWay + 1, failed });
    return { door, at: now, search };
  }

  /**
   * Ends the search with a session.
   * @param {number} now
   */
  granted(now) {
    this.#search = undefined;
    this.#grantedAt = now;
    this.#spent = Math.min(this.#spent, now + PROMPT_OFFERS * OFFER_EVERY_MS);
  }

  /** Gives the last offer back, whose session is dropped although nothing has failed. */
  refund() {
    this.#spent -= OFFER_EVERY_MS;
    this.#grantedAt = -Infinity;
  }

  /**
   * Takes an offer's refusal. Returns whether asking on is pointless for now, because the whole
   * fleet has refused or an offer has failed at each of the doors.
   * @param {number} now
   * @param {Offer} offer
   * @param {{reason: string, retryAfterMs: number, limit?: string, waitMs?: number}} refusal
   * @param {number} doors
   */
  failed(now, { door, at, search }, { reason, retryAfterMs, limit, waitMs }, doors) {
    const turn = reason === 'queued' || !!waitMs;
    const short = !turn && !limit && (reason === 'unreachable' || reason === 'busy');
    if (turn) { // the door has paced the crowd, so the offer counts for nothing
      this.#spent -= OFFER_EVERY_MS;
      search.failures = 0;
    } else if (now - at < HEDGE_MS) this.#spent += QUICK_EVERY_MS - OFFER_EVERY_MS;
    else if (short && search === this.#search) this.#backOff(now);
    if (!short) this.#lateSince = Infinity;
    search.failures++;
    if (reason === 'unfed') search.unfed++;
    if (door === this.#home) search.homeUnsure = reason === 'unavailable';
    const pause = this.#jitter(Math.min(LEAST_PAUSE_MS * 2 ** Math.max(search.failures - FREE_FAILURES - 1, 0), MOST_PAUSE_MS));
    const freeAt = now + Math.max(pause, retryAfterMs * (1 + this.#random() / 4));
    const { asked, underWay } = search.doors.get(door) ?? UNASKED;
    search.doors.set(door, { asked, freeAt, underWay: underWay - 1, failed: true });
    const told = reason !== 'unreachable';
    search.told ||= told;
    if (told) Object.assign(search, { abroad: false, hasTurn: turn });
    search.nextAt = search.failures > FREE_FAILURES && (told || !search.told) ? now + pause : now;
    const final = NO_ROOM.includes(reason) || !!limit || reason === 'not-live';
    if (final || search.unfed > FREE_FAILURES) search.heldUntil = Math.max(search.heldUntil, freeAt);
    return final || [...search.doors.values()].filter((state) => state.failed).length >= doors;
  }

  /**
   * Returns whether a refusal at a door sends the client to the door that it was given, and puts that first in turn if so.
   * @param {Offer} offer
   * @param {string} reason
   */
  turnsHome({ door, search }, reason) {
    const home = this.#home;
    if (reason !== 'not-live' && (reason !== 'draining' || door === home)) return false;
    search.doors.set(home, { ...(search.doors.get(home) ?? UNASKED), asked: -Infinity });
    return true;
  }

  /**
   * Returns whether a viewer gives a session back, to ask home once more and then the same door again. Its caller puts them first in that order.
   * @param {number} now
   * @param {Offer} offer
   */
  passesUp(now, { door, search }) {
    if (this.everGranted || door === this.#home || !search.homeUnsure || search.passedUp || search.failures <= FREE_FAILURES) return false;
    Object.assign(search, { passedUp: true, failures: 0, nextAt: now, heldUntil: -Infinity });
    this.#spent -= 2 * OFFER_EVERY_MS;
    for (const next of [this.#home, door]) {
      const { underWay, failed } = search.doors.get(next) ?? UNASKED;
      search.doors.set(next, { ...UNASKED, underWay: underWay - Number(next === door), failed });
    }
    return true;
  }

  /**
   * Charges for a failure that may have cost a busy fleet much.
   * @param {number} now
   */
  #backOff(now) {
    this.#lateSince = Math.min(this.#lateSince, now);
    const overdue = Math.floor((now - this.#lateSince) / 1000) * 1000 - BACK_OFF_AFTER_MS;
    if (overdue <= 0 || this.sender) return;
    const latest = now + (PROMPT_OFFERS - 1) * OFFER_EVERY_MS + MOST_BACK_OFF_MS;
    this.#spent = Math.min(this.#spent + this.#jitter(Math.min(overdue / 2, MOST_BACK_OFF_MS)), latest);
  }

  /** @param {number} ms */
  #jitter(ms) {
    return (ms / 2) * (1 + this.#random());
  }
}

/** Says how long a session may be silent before its edge counts as dead. On a stream of few packets, a burst of loss lasts long. */
export class Watchdog {
  /** Set from a migration until the next video packet. The viewer has no time to spare for the stagger then. */
  pictureless = false;
  #measuredMs = 0;
  #since = -Infinity;
  #last = -Infinity;
  #packets = 0;
  #staggerMs;

  /** @param {number} [staggerMs] what its edge asks it to add once it plays, so that not all viewers move at once */
  constructor(staggerMs = 0) {
    this.#staggerMs = staggerMs > 0 ? Math.min(staggerMs, MOST_STAGGER_MS) : 0;
  }

  get silenceMs() {
    if (this.#measuredMs === 0) return LEAST_SILENCE_MS;
    return this.#measuredMs + (this.pictureless ? 0 : this.#staggerMs);
  }

  /**
   * Notes media packets that have just come.
   * @param {number} now ms
   * @param {number} packets
   */
  count(now, packets) {
    const paused = now - this.#last > LEAST_SILENCE_MS;
    const span = now - this.#since;
    this.#last = now;
    this.#packets += packets;
    if (!paused && span < SPACING_SPAN_MS) return;
    if (!paused) this.#measuredMs = Math.min(Math.max((BURST_PACKETS * span) / this.#packets, LEAST_SILENCE_MS), MOST_SILENCE_MS);
    this.#since = now;
    this.#packets = 0;
  }
}
