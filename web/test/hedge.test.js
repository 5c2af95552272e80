import assert from 'node:assert/strict';
import { test } from 'node:test';
import { GRACE_MS, HEDGE_MS, LATER_HEDGE_MS, WEARY_HEDGE_MS, hedge } from '../assets/common/hedge.js';
import { Refusal } from '../assets/common/refusal.js';
import { sleep } from '../assets/common/sleep.js';

const NEVER = 60_000;

/**
 * Plays doors out in virtual time. Each takes some milliseconds, then answers or gives its reason.
 * @param {import('node:test').TestContext} t
 * @param {[ms: number, reason?: string][]} doors
 * @param {() => boolean} [mayHurry]
 */
async function play(t, doors, mayHurry) {
  t.mock.timers.enable({ apis: ['setTimeout'] });
  let now = 0;
  const result = { outcome: '', at: -1, asked: /** @type {number[]} */ ([]), discarded: /** @type {string[]} */ ([]) };
  const attempts = doors.map(([ms, reason], index) => async () => {
    result.asked.push(now);
    await sleep(ms);
    if (reason) throw new Refusal(reason, '');
    return `door ${index}`;
  });
  hedge(attempts, (late) => result.discarded.push(late), mayHurry)
    .catch((refusal) => refusal.reason)
    .then((outcome) => Object.assign(result, { outcome, at: now }));
  while (now < 3000) {
    now += 10;
    t.mock.timers.tick(10);
    await new Promise(setImmediate);
  }
  return result;
}

test('a prompt door is the only one asked', async (t) => {
  assert.deepEqual(await play(t, [[40], [40]]), { outcome: 'door 0', at: 40, asked: [0], discarded: [] });
});

test('a slow door is overtaken, and its seat given back', async (t) => {
  const expected = { outcome: 'door 1', at: HEDGE_MS + 40, asked: [0, HEDGE_MS], discarded: ['door 0'] };
  assert.deepEqual(await play(t, [[900], [40]]), expected);
});

test('a dead or unfed door costs no waiting', async (t) => {
  const { outcome, asked } = await play(t, [[10, 'unreachable'], [40, 'unfed'], [40]]);
  assert.deepEqual([outcome, asked], ['door 2', [0, 10, 50]]);
});

test('a full fleet is not asked again at every door', async (t) => {
  assert.deepEqual(await play(t, [[40, 'full'], [40]]), { outcome: 'full', at: 40, asked: [0], discarded: [] });
});

test('nor is a fleet without origins', async (t) => {
  const { outcome, asked } = await play(t, Array(9).fill([40, 'unfed']));
  assert.deepEqual([outcome, asked], ['unfed', [0, 40, 80]]);
});

test("a server's reason is preferred to a network error", async (t) => {
  assert.equal((await play(t, [[40, 'draining'], [10, 'unreachable']])).outcome, 'draining');
});

test('a hung door does not hold up the retry', async (t) => {
  const { outcome, at } = await play(t, [[40, 'unavailable'], [NEVER]]);
  assert.deepEqual([outcome, at], ['unavailable', 40 + GRACE_MS]);
});

test('silent doors are asked less often, yet the sixth within 3 s', async (t) => {
  const { outcome, asked } = await play(t, [...Array(5).fill([NEVER]), [40]]);
  assert.deepEqual([outcome, asked.slice(1)], ['door 5', [0, 1, 2, 3, 4].map((n) => HEDGE_MS + n * LATER_HEDGE_MS)]);
});

test('a client that has spent its offers waits long for a silent door', async (t) => {
  assert.deepEqual((await play(t, [[NEVER], [40]], () => false)).asked, [0, WEARY_HEDGE_MS]);
});
