import { LATER_HEDGE_MS, WEARY_HEDGE_MS, hedge } from './hedge.js';
import { parseLinks } from './links.js';
import { Refusal } from './refusal.js';

const REQUEST_TIMEOUT_MS = 4000;
// A client has this many offers in hand, and earns one more every WEARY_HEDGE_MS.
const PROMPT_OFFERS = 6;

/**
 * @typedef {object} Reply
 * @property {string} door the front door that answered
 * @property {Headers} headers
 * @property {string} body
 */

/** @typedef {{method?: string, type?: string, body?: string, keepalive?: boolean}} Message */

/** The front doors that a client knows of: the one that it was given, and those that replies list. */
export class Doors {
  #home;
  #token;
  /** In the order in which to ask them. */
  #doors;
  /** When it will have earned back the offers that it has sent, in ms. */
  #spent = 0;

  /**
   * @param {string} home base URL of any node
   * @param {string} [token]
   */
  constructor(home, token) {
    this.#home = baseOf(home);
    this.#token = token;
    this.#doors = [this.#home];
  }

  /**
   * Sends a request to as many doors as it takes. Rejects with a Refusal.
   * @param {string} path with its leading slash
   * @param {Message} [message]
   * @returns {Promise<Reply>}
   */
  async ask(path, message = {}) {
    const attempts = this.#doors.map((door) => () => this.#send(door, path, message));
    const mayHurry = () => message.method !== 'POST' || this.#spendOffer();
    const reply = await hedge(attempts, (late) => this.release(late), mayHurry);
    this.#doors = [...new Set([reply.door, ...this.#doors])];
    return reply;
  }

  /** Moves the door that answered last to the back: it may be the very node that has just failed. */
  preferOthers() {
    this.#doors = [...this.#doors.slice(1), this.#doors[0]];
  }

  /**
   * Frees the session that a reply made, if it made one. A server that misses this times it out.
   * @param {Reply} reply
   */
  release(reply) {
    const session = sessionPath(reply);
    if (session) this.#send(reply.door, session, { method: 'DELETE', keepalive: true }).catch(() => {});
  }

  /** Counts an offer, and tells whether another is in hand. */
  #spendOffer() {
    const now = performance.now();
    const most = PROMPT_OFFERS * WEARY_HEDGE_MS;
    this.#spent = Math.min(Math.max(this.#spent, now) + WEARY_HEDGE_MS, now + most);
    return this.#spent - now <= most - WEARY_HEDGE_MS;
  }

  /**
   * @param {string} door
   * @param {string} path
   * @param {Message} message
   * @returns {Promise<Reply>}
   */
  async #send(door, path, { type, ...init }) {
    const began = performance.now();
    try {
      const headers = new Headers();
      if (type) headers.set('Content-Type', type);
      if (this.#token) headers.set('Authorization', `Bearer ${this.#token}`);
      const response = await fetch(door + path, { ...init, headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
      this.#learn(door, response.headers.get('Link'));
      if (!response.ok) throw await Refusal.read(response);
      return { door, headers: response.headers, body: await response.text() };
    } catch (error) {
      if (init.method === 'POST' && performance.now() - began < LATER_HEDGE_MS) this.#spent -= WEARY_HEDGE_MS; // that door is not busy
      throw Refusal.from(error, 'unreachable');
    }
  }

  /**
   * @param {string} door
   * @param {string | null} links
   */
  #learn(door, links) {
    const others = parseLinks(links, 'alternate').map((link) => baseOf(link.url));
    if (others.length > 0) this.#doors = [...new Set([door, ...others, this.#home])];
  }
}

/**
 * Returns the path of the session that a reply made. Every door answers for it.
 * @param {Reply} reply
 */
export function sessionPath({ door, headers }) {
  const location = headers.get('Location');
  return location && new URL(location, door).pathname;
}

/** @param {string} url */
function baseOf(url) {
  return url.replace(/\/+$/, '');
}
