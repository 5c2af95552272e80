import { setTimeout as sleep } from 'node:timers/promises';

export { sleep };

/**
 * Polls until `check` returns something truthy, and returns that.
 * @template T
 * @param {string} what for the error
 * @param {() => T | Promise<T>} check
 * @param {number} [timeoutMs]
 */
export async function until(what, check, timeoutMs = 15_000) {
  const deadline = Date.now() + timeoutMs;
  for (;;) {
    const result = await check();
    if (result) return result;
    if (Date.now() > deadline) throw new Error(`waited ${timeoutMs} ms for ${what}`);
    await sleep(50);
  }
}
