import assert from 'node:assert/strict';
import { test } from 'node:test';
import { TimedData } from '../assets/player/timed-data.js';

/** @param {number} serial */
function message(serial, text = `${serial}:0`) {
  const content = Buffer.from(`${serial.toString(16).padStart(16, '0')}${text}`);
  return { type: 5, payload: Buffer.concat([Buffer.from('9b4f1c6e52d74a38a16ce32785f94db2', 'hex'), content]) };
}

test('a newcomer gets only the latest of the messages that a keyframe repeats', async () => {
  for (const key of [true, false]) {
    const target = new EventTarget();
    /** @type {string[]} */
    const got = [];
    target.addEventListener('message', (event) => got.push(/** @type {CustomEvent} */ (event).detail.text));
    new TimedData('game', target).show({ timestamp: 0, messages: [message(1), message(2)], key });
    await Promise.resolve();
    assert.deepEqual(got, key ? ['2:0'] : ['1:0', '2:0']);
  }
});

test('a repeat that has a new number is fired once, and its key is no SEI of the sender', async () => {
  const target = new EventTarget();
  /** @type {string[]} */
  const got = [];
  for (const type of ['message', 'sei']) target.addEventListener(type, (event) => got.push(/** @type {CustomEvent} */ (event).detail.text));
  const key = (/** @type {string} */ digit) => ({ type: 5, payload: Buffer.concat([Buffer.from('3de871a59c464b1fb7526ad914c38e67', 'hex'), Buffer.from(digit.repeat(16))]) });
  const data = new TimedData('game', target);
  for (const messages of [[message(1, 'a'), key('1')], [message(2, 'b')], [message(3, 'a'), key('1')], [message(4, 'b')], [message(5, 'a'), key('2')], [message(1e8, 'a'), key('1')]]) {
    data.show({ timestamp: 0, messages, key: false });
  }
  await Promise.resolve();
  assert.deepEqual(got, ['a', 'b', 'b', 'a', 'a']);
});

test('a viewer who returns gets only the latest message, and none a second time', async () => {
  const target = new EventTarget();
  /** @type {string[]} */
  const got = [];
  target.addEventListener('message', (event) => got.push(/** @type {CustomEvent} */ (event).detail.text));
  const data = new TimedData('game', target);
  for (const [serials, latest] of /** @type {const} */ ([[[1], '1:0'], [[1], '1:0'], [[1, 2, 3], '3:0']])) {
    data.show({ timestamp: 0, messages: serials.map((serial) => message(serial)), key: true });
    assert.equal(data.message, latest);
    data.leave();
    assert.equal(data.message, '');
  }
  data.show({ timestamp: 0, messages: [], key: true });
  data.show({ timestamp: 0, messages: [message(4), message(5)], key: true });
  await Promise.resolve();
  assert.deepEqual(got, ['1:0', '3:0', '4:0', '5:0']);
});
