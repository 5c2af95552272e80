// Takes the fleet's webhooks.
import { createHmac, timingSafeEqual } from 'node:crypto';
import { Refusal } from './fleet.js';

const RECENT_S = 300;

export class Webhooks {
  #key;
  /** By their IDs, since one may come twice. A real back end keeps them in its database. @type {Map<string, any>} */
  #events = new Map();

  /** @param {string} key as `spillway webhook-key` prints it */
  constructor(key) {
    this.#key = Buffer.from(key.replace(/^whsec_/, ''), 'base64');
  }

  /**
   * @param {import('node:http').IncomingHttpHeaders} headers
   * @param {string} body
   */
  take({ 'webhook-id': id, 'webhook-timestamp': sentAt, 'webhook-signature': signatures }, body) {
    const wanted = Buffer.from(`v1,${createHmac('sha256', this.#key).update(`${id}.${sentAt}.${body}`).digest('base64')}`);
    const genuine = String(signatures).split(' ').map((given) => Buffer.from(given)).some((given) => given.length === wanted.length && timingSafeEqual(given, wanted));
    if (!genuine || !(Math.abs(Date.now() / 1000 - Number(sentAt)) < RECENT_S)) throw new Refusal(401, 'the signature is not good');
    this.#events.set(String(id), JSON.parse(body));
  }

  /**
   * Returns a broadcast's events in order, which is not always that of their arrival.
   * @param {string} broadcast
   */
  of(broadcast) {
    return [...this.#events.values()].filter(({ data }) => data.broadcast === broadcast).sort((a, b) => Date.parse(a.timestamp) - Date.parse(b.timestamp));
  }
}
