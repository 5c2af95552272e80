import { sleep } from './sleep.js';

/** @import { Refusal } from './refusal.js' */

// A paused or cut-off door never answers, so the next is asked without waiting to find out.
export const HEDGE_MS = 250;
// Two silent doors are likelier to be busy, and a crowd that kept asking as often would keep them so.
export const LATER_HEDGE_MS = 450;
// A client that has been failing for a while asks more slowly still.
export const WEARY_HEDGE_MS = 2500;
// Once one door has given a reason, a silent one may not hold up the retry for longer than this.
export const GRACE_MS = 1000;
// One door that finds no fed edge may be cut off itself. This many mean that the origins are down.
const UNFED_DOORS = 3;

/**
 * Runs attempts in order, starting each when the one before has failed or is slow, and resolves
 * with the first success.
 * @template T
 * @param {(() => Promise<T>)[]} attempts at least one; each rejects with a Refusal
 * @param {(late: T) => void} discard undoes a success that came too late
 * @param {() => boolean} [mayHurry] called for each attempt: whether it may soon be overtaken
 * @returns {Promise<T>}
 */
export function hedge(attempts, discard, mayHurry = () => true) {
  return new Promise((resolve, reject) => {
    let started = 0;
    let failed = 0;
    let unfed = 0;
    let settled = false;
    /** @type {Refusal | undefined} */
    let told;

    function launch() {
      if (settled || started === attempts.length) return;
      const index = started++;
      attempts[index]().then(succeed, fail);
      const soon = index === 0 ? HEDGE_MS : LATER_HEDGE_MS;
      sleep(mayHurry() ? soon : WEARY_HEDGE_MS).then(() => started === index + 1 && launch());
    }

    /** @param {T} result */
    function succeed(result) {
      if (settled) discard(result);
      settled = true;
      resolve(result);
    }

    /** @param {Refusal} refusal */
    function fail(refusal) {
      if (refusal.reason !== 'unreachable') {
        told = refusal;
        sleep(GRACE_MS).then(() => giveUp(refusal));
      }
      if (refusal.reason === 'unfed') unfed++;
      if (!refusal.local || unfed === UNFED_DOORS || ++failed === attempts.length) giveUp(told ?? refusal);
      launch();
    }

    /** @param {Refusal} refusal */
    function giveUp(refusal) {
      settled = true;
      reject(refusal);
    }

    launch();
  });
}
