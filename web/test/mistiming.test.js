import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Mistiming } from '../assets/player/mistiming.js';

/**
 * Plays 20 frames whose stamps are so far apart, pauses for 8 s, and then takes frames that are not played.
 * @param {number} ticks
 */
function heldAfter(ticks, userAgent = 'Gecko/20100101 Firefox/140.0') {
  Object.defineProperty(globalThis, 'navigator', { value: { userAgent }, configurable: true });
  const mistiming = new Mistiming();
  let [now, cursor, received] = [0, 2 ** 32 - 20, 0];
  for (let i = 0; i < 20; i++) mistiming.sample((now += 50), (cursor = (cursor + ticks) % 2 ** 32), ++received);
  mistiming.sample((now += 8000), cursor, received);
  assert.equal(mistiming.stuck, false, 'a silent sender is no fault of the receiver');
  for (let i = 0; i < 12; i++) mistiming.sample((now += 50), cursor, ++received);
  return { mistiming, now, cursor };
}

test('a receiver is given up only while it holds frames back after flat stamps', () => {
  assert.equal(heldAfter(3000).mistiming.stuck, false);
  assert.equal(heldAfter(8, 'Chrome/140.0.0.0 Safari/537.36').mistiming.stuck, false);
  const { mistiming, now, cursor } = heldAfter(8);
  assert.equal(mistiming.stuck, true);
  mistiming.sample(now, cursor + 720_000);
  assert.equal(mistiming.stuck, false);
});
