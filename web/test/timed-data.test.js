import assert from 'node:assert/strict';
import { test } from 'node:test';
import { TimedData } from '../assets/player/timed-data.js';

/** @param {number} serial */
function message(serial) {
  const content = Buffer.from(`${serial.toString(16).padStart(16, '0')}${serial}:0`);
  return { type: 5, payload: Buffer.concat([Buffer.from('9b4f1c6e52d74a38a16ce32785f94db2', 'hex'), content]) };
}

test('a newcomer gets only the latest of the messages that a keyframe repeats', async () => {
  for (const first of [true, false]) {
    const target = new EventTarget();
    /** @type {string[]} */
    const got = [];
    target.addEventListener('message', (event) => got.push(/** @type {CustomEvent} */ (event).detail.text));
    new TimedData('game', target).show({ timestamp: 0, messages: [1, 2].map(message), first });
    await Promise.resolve();
    assert.deepEqual(got, first ? ['2:0'] : ['1:0', '2:0']);
  }
});
