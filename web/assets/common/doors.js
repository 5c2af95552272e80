import { parseLinks } from './links.js';
import { Refusal } from './refusal.js';
import { Policy, TIMEOUT_MS } from './retry.js';
import { search } from './search.js';

// What an Authorization header can hold, and a door will read.
const BEARER_TOKEN = /^[\x21-\x7e]{1,4096}$/;
// A viewer's request that has a ticket. A sender's avoid= names origins.
const SHOWS_TICKET = /^\/(whep|streams)\/.*[?&](ticket|avoid)=/;
const MOST_SCOUTS = 2;
const DENIALS_BELIEVED = 4;

/**
 * @typedef {object} Reply
 * @property {string} door the front door that answered
 * @property {Headers} headers
 * @property {string} body
 * @property {string} token the one that the request showed
 * @property {number} tookMs since this door was asked
 */

/** @typedef {{method?: string, type?: string, accept?: string, body?: string, keepalive?: boolean, credentials?: RequestCredentials, shared?: boolean}} Message */
// A shared message is the same for all viewers. It shows no token, and a cache may answer it.
/** @typedef {Pick<import('./search.js').Errand<Reply>, 'wanted' | 'refused'>} Interest */

/** The front doors that a client knows of: the one that it was given, and those that replies list. */
export class Doors {
  /** Those of the latest list that anything on this page has had. @type {string[]} */
  static lastListed = [];
  #home;
  #token = '';
  /** The one on which the last session was granted. Only that is good past its expiry, beside the session's ticket. */
  #ticketToken = '';
  /** How often in a row that one has been refused. */
  #denials = 0;
  /** A door that has listed itself first, and so does not hold the session. @type {string | undefined} */
  #apart;
  /** In the order in which to ask them. */
  #doors;
  #offers;
  /** Whether home's last word was `unavailable`. */
  #homeUnsure = false;
  /** The lost doors that are being tried. @type {Set<string>} */
  #scouted = new Set();
  /** A lost door that has answered, and that the doors on this side of the cut never list. @type {string[]} */
  #beyond = [];

  /**
   * @param {string} home base URL of any node
   * @param {string} [token]
   * @param {{sender?: boolean}} [role] a sender never backs off as far as a viewer does
   */
  constructor(home, token, { sender = false } = {}) {
    this.#home = baseOf(home);
    this.#offers = new Policy(Math.random, this.#home);
    this.#offers.sender = sender;
    this.token = token;
    this.#doors = [this.#home];
  }

  /** The token as requests show it. */
  get bearer() {
    return this.#token;
  }

  /**
   * One that a link has mangled past sending is left out, so that a door gives its verdict on the rest.
   * @param {string | undefined} token
   */
  set token(token) {
    this.#token = token?.trim().match(BEARER_TOKEN)?.[0] ?? '';
  }

  /**
   * Sends a request to as many doors as it takes. Rejects with a Refusal.
   * @param {string | (() => string)} path with its leading slash, or what makes it anew for each door
   * @param {Message} [message]
   * @param {Interest} [interest]
   * @returns {Promise<Reply>}
   */
  async ask(path, message = {}, interest = {}) {
    const policy = message.method === 'POST' ? this.#offers : new Policy(Math.random, this.#home); // the callers pace the others
    /** The doors that have yet to answer a request on the browser's usual connection. */
    const awaited = new Set();
    const watches = () => (typeof path === 'string' ? path : path()).startsWith('/whep/');
    if (!policy.searching) policy.begin(0);
    const reply = await search(policy, {
      doors: () => this.#doors,
      send: (door, atTurn) => {
        let target = typeof path === 'string' ? path : path();
        if (atTurn) target += `${target.includes('?') ? '&' : '?'}turn=1`;
        if (awaited.has(door)) return this.#sendApart(door, target, message);
        awaited.add(door);
        return this.#send(door, target, message).finally(() => awaited.delete(door));
      },
      discard: (late) => this.release(late),
      reorder: (offer, { reason }) => policy.turnsHome(offer, reason) && this.#prefer(this.#home),
      passUp: (offer) => {
        if (!watches() || !policy.passesUp(performance.now(), offer)) return false;
        this.#prefer(this.#home, offer.door);
        return true;
      },
      ...interest,
    });
    this.#prefer(reply.door);
    if (message.method === 'POST' && watches()) policy.shared = this.#apart === reply.door && this.#doors.length > 1 ? reply.door : '';
    // A page that waits for the start looks at every door in turn. Its first offer goes home all the same.
    if (this.#homeUnsure && !this.#offers.everGranted) this.#prefer(this.#home);
    return reply;
  }

  /**
   * Over HTTP/2 a second request would follow the first into a connection that may be dead. Browsers keep another for
   * requests without cookies. A proxy may want those, so only a refusal that passes is believed.
   * @param {string} door
   * @param {string} path
   * @param {Message} message
   */
  #sendApart(door, path, message) {
    return this.#send(door, path, { ...message, credentials: 'omit' }).catch((/** @type {Refusal} */ refusal) => {
      throw refusal.passing ? refusal : new Refusal('unreachable', refusal.message);
    });
  }

  /** @param {string[]} doors */
  #prefer(...doors) {
    this.#doors = [...new Set([...doors, ...this.#doors])];
  }

  /**
   * Begins a search for a session unless one is on, and returns whether its next offer is due.
   * @param {number} now ms
   * @param {number} failedSessions how many in a row have failed to connect
   */
  seek(now, failedSessions) {
    if (!this.#offers.searching) this.#offers.begin(failedSessions);
    return this.#offers.next(now, this.#doors).at <= now;
  }

  /** Lets the next offer go at once, in place of the last. */
  offerAgain() {
    this.#offers.refund();
  }

  /** Calls the search off. */
  rest() {
    this.#offers.end();
  }

  /** Moves the door that answered last to the back: it may be the very node that has just failed. */
  preferOthers() {
    if (this.#doors[0] !== this.#apart) this.#doors = [...this.#doors.slice(1), this.#doors[0]];
    this.#apart = undefined;
  }

  /**
   * Frees the session that a reply made, if it made one. A server that misses this times it out.
   * @param {Reply} reply
   */
  release(reply) {
    const session = sessionPath(reply);
    if (session) this.#send(reply.door, session, { method: 'DELETE', keepalive: true }).catch(() => {});
  }

  /**
   * @param {string} door
   * @param {string} path
   * @param {Message} message
   * @param {number} [sentAt] when the path was made, in ms
   * @param {string} [token]
   * @returns {Promise<Reply>}
   */
  async #send(door, path, message, sentAt = performance.now(), token = this.#token) {
    const { type, accept, shared, ...init } = message;
    const newest = this.#token;
    try {
      const headers = new Headers();
      if (type) headers.set('Content-Type', type);
      if (accept) headers.set('Accept', accept);
      if (token && !shared) headers.set('Authorization', `Bearer ${token}`);
      // By default a GET waits for an earlier one of the same address, which may be at a silent door behind a balancer.
      const cache = init.method || shared ? 'default' : 'no-store';
      const response = await fetch(door + path, { ...init, headers, cache, signal: AbortSignal.timeout(TIMEOUT_MS) });
      this.#learn(door, response.headers.get('Link'));
      if (!response.ok) throw await Refusal.read(response);
      if (door === this.#home) this.#homeUnsure = false;
      if (init.method === 'POST') this.#ticketToken = token;
      if (!shared && !path.startsWith('/session/')) this.#denials = 0;
      return { door, token, headers: response.headers, body: await response.text(), tookMs: performance.now() - sentAt };
    } catch (error) {
      const refusal = Refusal.from(error, 'unreachable');
      if (door === this.#home) this.#homeUnsure = refusal.reason === 'unavailable';
      if (refusal.denied && newest !== this.#token) return this.#send(door, path, message, sentAt); // that verdict is on a token that has gone
      if (refusal.expired && token !== this.#ticketToken && SHOWS_TICKET.test(path)) return this.#send(door, path, message, sentAt, this.#ticketToken);
      // A token that has worked may have met the one door behind a balancer that has an old secret.
      const doubted = refusal.reason === 'unauthorized' && !refusal.expired && token !== '' && token === this.#ticketToken;
      throw doubted && ++this.#denials < DENIALS_BELIEVED ? new Refusal('unreachable', refusal.message) : refusal;
    }
  }

  /**
   * @param {string} door
   * @param {string | null} links
   */
  #learn(door, links) {
    const usable = (/** @type {string} */ url) => url.startsWith('https:') || !this.#home.startsWith('https:');
    const named = (/** @type {string} */ relation) => parseLinks(links, relation).map((link) => baseOf(link.url)).filter(usable);
    const [others, lost] = [named('alternate'), named('related')];
    for (const url of lost) this.#scout(url);
    if (others.length === 0) return;
    this.#doors = [...new Set([door, ...(lost.length > 0 ? this.#beyond : []), ...others, this.#home])];
    Doors.lastListed = this.#doors;
    this.#apart = others[0] === door ? door : undefined;
  }

  /**
   * A door that the fleet has lost is on the other side of a cut, or dead. So it gets a turn only once it has answered.
   * @param {string} door
   */
  #scout(door) {
    if (this.#doors.includes(door) || this.#scouted.has(door) || this.#scouted.size === MOST_SCOUTS) return;
    this.#scouted.add(door);
    fetch(`${door}/whep/any`, { cache: 'no-store', signal: AbortSignal.timeout(TIMEOUT_MS) })
      .then((response) => response.ok && this.#prefer(...(this.#beyond = [door])), () => {})
      .finally(() => this.#scouted.delete(door));
  }
}

/**
 * Returns the path of the session that a reply made, without its door's prefix. Every door answers for it.
 * @param {Reply} reply
 */
export function sessionPath({ headers }) {
  return headers.get('Location')?.match(/\/session\/[^/]+\/[^/]+$/)?.[0];
}

/** @param {string} url */
function baseOf(url) {
  return url.replace(/\/+$/, '');
}
