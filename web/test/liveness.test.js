import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Backoff } from '../assets/common/backoff.js';
import { Pulse } from '../assets/common/pulse.js';

/**
 * @param {number} packetsReceived
 * @param {string} [dtlsState]
 */
const transport = (packetsReceived, dtlsState = 'connected') => [{ type: 'transport', packetsReceived, dtlsState }];

test('silence runs from the last packet of any kind', () => {
  const pulse = new Pulse(0);
  pulse.sample(100, transport(5));
  pulse.sample(200, [...transport(5), { type: 'remote-outbound-rtp', reportsSent: 1 }]);
  pulse.sample(900, [...transport(5), { type: 'remote-outbound-rtp', reportsSent: 1 }]);
  assert.deepEqual([pulse.heard, pulse.silentMs], [true, 700]);
});

test('a page that was busy does not blame the server', () => {
  const pulse = new Pulse(0);
  pulse.sample(100, transport(5));
  pulse.sample(5000, transport(6));
  assert.equal(pulse.silentMs, 0);
});

test('half a handshake is not a sign of life', () => {
  const pulse = new Pulse(0);
  pulse.sample(100, transport(2, 'connecting'));
  pulse.sample(800, transport(3, 'connecting'));
  assert.deepEqual([pulse.heard, pulse.silentMs], [false, 800]);
});

/**
 * Returns how long a backoff waits after each of its failures.
 * @param {number} random
 * @param {number[]} retryAfters
 */
function waits(random, retryAfters) {
  const backoff = new Backoff(() => random);
  return retryAfters.map((retryAfter) => {
    backoff.failed(0, retryAfter);
    let now = 0;
    while (!backoff.ready(now)) now++;
    return now;
  });
}

test('retries spread out, up to a limit', () => {
  assert.deepEqual(waits(0, Array(7).fill(0)), [100, 200, 400, 800, 1600, 2000, 2000]);
  assert.deepEqual(waits(0.5, [0, 0]), [150, 300]);
});

test('Retry-After is a floor, with jitter above it', () => {
  assert.deepEqual([waits(0, [2000]), waits(0.75, [2000])], [[2000], [3500]]);
});

test('a check that was only sent is no answer', () => {
  const pulse = new Pulse(0);
  pulse.sample(100, [{ type: 'candidate-pair', state: 'in-progress', responsesReceived: 0 }]);
  assert.equal(pulse.answered, false);
  pulse.sample(200, [{ type: 'candidate-pair', state: 'in-progress', responsesReceived: 1 }]);
  assert.deepEqual([pulse.answered, pulse.heard], [true, false]);
});

test('answers keep a handshake alive, but not a session', () => {
  const pair = (/** @type {number} */ requestsSent, responsesReceived = requestsSent) => ({ type: 'candidate-pair', requestsSent, responsesReceived });
  const pulse = new Pulse(0);
  pulse.sample(1300, [pair(4)]);
  pulse.sample(2800, [pair(5, 4)]);
  assert.deepEqual([pulse.silentMs, pulse.unanswered], [1500, true]);
  pulse.sample(2900, [...transport(5), pair(5)]);
  pulse.sample(3900, [...transport(5), pair(6)]);
  assert.deepEqual([pulse.silentMs, pulse.unanswered], [1000, false]);
});

test('a path that the browser gives up is no sign of life', () => {
  const pulse = new Pulse(0);
  const media = { type: 'inbound-rtp', packetsReceived: 50 };
  pulse.sample(1000, [media, { type: 'candidate-pair', bytesReceived: 9000 }]);
  pulse.sample(16_000, [media]);
  assert.equal(pulse.silentMs, 15_000);
});

test('a viewer whose packets come from another edge waits out no stagger until it has video', () => {
  const pulse = new Pulse(0);
  const picturelessAfter = (/** @type {number[]} */ [packetsReceived, first, second]) => {
    const pairs = [first, second].map((bytesReceived, i) => ({ type: 'candidate-pair', id: `pair-${i}`, bytesReceived }));
    pulse.sample(0, [{ type: 'inbound-rtp', kind: 'video', packetsReceived }, ...pairs]);
    return pulse.watchdog.pictureless;
  };
  const samples = [[5, 0, 5000], [5, 0, 5100], [5, 100, 5100], [6, 1100, 5100], [6, 1200, 5100]];
  assert.deepEqual(samples.map(picturelessAfter), [false, false, true, false, false]);
});
