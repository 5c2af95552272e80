import { Refusal } from '../common/refusal.js';
import { EXPLAIN_MS } from './progress.js';

/** The time from a viewer's first request to a connection or a refusal. A door that has no time for a handshake cannot say so, nor can a blocked port. */
export class Wait {
  /** In ms; Infinity while there is no wait. */
  since = Infinity;
  #answered = false;
  /** Whether the network failed the last request outright. */
  #unrouted = false;
  #openedAt = performance.now();
  #notLive = false;
  #forStartMs = 0;

  /**
   * Returns how long the viewer waited for its broadcast to start, in ms. Later offers repeat that, since each new URL costs a preflight.
   * @param {number} now ms
   */
  forStart(now) {
    if (this.#notLive) this.#forStartMs = Math.round(now - this.#openedAt);
    return this.#forStartMs;
  }

  /** @param {number} now ms */
  begin(now) {
    this.since = Math.min(this.since, now);
  }

  /**
   * Notes that a door has given a session. If that leaves half the wait for connecting, the doors are not to blame.
   * @param {number} now ms
   */
  answer(now) {
    if (this.#unrouted) this.since = now; // the wait so far was the network's doing
    this.#answered ||= now - this.since < EXPLAIN_MS / 2;
    this.#unrouted = false;
  }

  /**
   * Takes a request's failure. A server's refusal ends the wait, and the next request begins another.
   * @param {Refusal} refusal
   */
  refuse(refusal) {
    this.#notLive = refusal.reason === 'not-live';
    if (refusal.reason === 'unreachable') this.#unrouted = refusal.unrouted;
    else this.end();
  }

  end() {
    this.since = Infinity;
    this.#answered = this.#unrouted = false;
  }

  /**
   * Returns the reason for a wait that is about to be too long, for a viewer that hears no edge.
   * @param {number} now ms
   * @param {boolean} [online] as the browser says. It also says no where only loopback works, so that is believed only beside a failure
   */
  excuse(now, online = true) {
    if (now - this.since < EXPLAIN_MS) return undefined;
    if (this.#unrouted) return online ? new Refusal('unreachable', 'no front door can be reached') : new Refusal('offline', 'this device has no network');
    if (this.#answered) return new Refusal('no-connection', "a session was granted, but no edge's media port answers");
    return new Refusal('door-busy', 'no front door has answered in time');
  }
}
