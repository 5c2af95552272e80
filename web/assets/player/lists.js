/** @import { Doors, Reply } from '../common/doors.js' */

// A page without a session shows its token this often. Doors count a waiting crowd by that, and have the same number.
const RENEW_MS = 120_000;

/** Fetches a broadcast's list of streams. A page that asks again and again uses an address that all viewers share, so that a cache can answer. */
export class Lists {
  #doors;
  #path;
  /** @type {string | null} */
  #shared = null;
  #renewAt = -Infinity;
  /** Whether the page said that it waits, when it last showed its token. */
  #counted = false;
  /** The token for which the shared address was given. */
  #token = '';

  /**
   * @param {Doors} doors
   * @param {string} broadcast
   */
  constructor(doors, broadcast) {
    this.#doors = doors;
    this.#path = `/streams/${encodeURIComponent(broadcast)}`;
  }

  /** Forgets the shared address. */
  forget() {
    this.#shared = null;
  }

  /**
   * Rejects with a Refusal.
   * @param {number} now ms
   * @param {boolean} waiting whether the page has no session, and has found none of its streams live
   * @param {string} [ticket] of the last session, with which an expired token still holds
   * @returns {Promise<Reply>}
   */
  async fetch(now, waiting, ticket) {
    const token = this.#doors.bearer;
    if (this.#shared && token === this.#token && now < this.#renewAt && (waiting ? this.#counted : !ticket)) {
      try {
        return await this.#doors.ask(this.#shared, { shared: true });
      } catch (refusal) {
        if (/** @type {import('../common/refusal.js').Refusal} */ (refusal).passing) throw refusal;
      }
    }
    const query = [ticket && `ticket=${ticket}`, waiting && 'waits=1'].filter(Boolean).join('&');
    const reply = await this.#doors.ask(query ? `${this.#path}?${query}` : this.#path);
    [this.#shared, this.#token, this.#renewAt, this.#counted] = [reply.headers.get('Spillway-Shared'), token, now + RENEW_MS, waiting];
    return reply;
  }
}
