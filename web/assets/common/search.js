import { Refusal } from './refusal.js';
import { HEDGE_MS, TIMEOUT_MS } from './retry.js';
import { sleep } from './sleep.js';

/** @import { Offer, Policy } from './retry.js' */

/**
 * @template T
 * @typedef {object} Errand
 * @property {() => string[]} doors in order; they may change as replies come
 * @property {(door: string, atTurn: boolean) => Promise<T>} send rejects with a Refusal; `atTurn` says that a door has given this time to come back
 * @property {(late: T) => void} discard undoes a success that came too late
 * @property {(offer: Offer, refusal: Refusal) => void} [reorder] hears each failure before the next door is chosen
 * @property {(offer: Offer) => boolean} [passUp] whether to discard a success and go on
 * @property {() => boolean} [wanted] whether to go on
 * @property {(refusal: Refusal) => void} [refused] hears each reason that a door gives
 */

/**
 * Sends a request at the pace of a policy that has begun a search, and resolves with the first success. It rejects
 * with the last reason once asking on is pointless for now. The policy's search then goes on, for the next call.
 * @template T
 * @param {Policy} policy
 * @param {Errand<T>} errand
 * @returns {Promise<T>}
 */
export function search(policy, { doors, send, discard, reorder = () => {}, passUp = () => false, wanted = () => true, refused = () => {} }) {
  return new Promise((resolve, reject) => {
    const giveUpAt = performance.now() + 2 * TIMEOUT_MS;
    let underWay = 0;
    let turn = 0;
    let settled = false;
    /** @type {Refusal | undefined} */
    let told;

    function step() {
      if (settled) return;
      if (!policy.searching || !wanted()) return giveUp(new Refusal('unreachable', 'the request was called off'));
      const now = performance.now();
      const { door, at } = policy.next(now, doors());
      if (at <= now) {
        const offer = policy.send(now, door);
        underWay++;
        send(door, offer.search.hasTurn).then((result) => succeed(offer, result), (refusal) => fail(offer, refusal));
      }
      const mine = ++turn;
      sleep(Math.min(policy.next(now, doors()).at - now, HEDGE_MS)).then(() => mine === turn && step());
    }

    /**
     * @param {Offer} offer
     * @param {T} result
     */
    function succeed(offer, result) {
      if (settled) return discard(result);
      if (passUp(offer)) {
        underWay--;
        discard(result);
        return step();
      }
      settled = true;
      policy.granted(performance.now());
      resolve(result);
    }

    /**
     * @param {Offer} offer
     * @param {Refusal} refusal
     */
    function fail(offer, refusal) {
      const now = performance.now();
      const exhausted = policy.failed(now, offer, refusal, doors().length);
      reorder(offer, refusal);
      underWay--;
      if (settled) return;
      if (refusal.reason !== 'unreachable') refused((told = refusal));
      // While a request is under way, it may be the only door that lives, and merely far away.
      if (!refusal.passing || (exhausted && (underWay === 0 || now >= giveUpAt))) giveUp(told ?? refusal);
      step();
    }

    /** @param {Refusal} refusal */
    function giveUp(refusal) {
      settled = true;
      reject(refusal);
    }

    step();
  });
}
