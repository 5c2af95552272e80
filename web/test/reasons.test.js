import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Refusal } from '../assets/common/refusal.js';
import { Progress } from '../assets/player/progress.js';
import { Wait } from '../assets/player/wait.js';

/**
 * Returns the progress of a session of 1 Mbit/s or more, after video has come at a rate from 400 ms on.
 * @param {number} ms
 * @param {number} rate bit/s
 * @param {(now: number) => object} [counters]
 */
function after(ms, rate, counters = () => ({})) {
  const progress = Object.assign(new Progress(0), { minBitrate: 1_000_000 });
  for (let now = 400; now <= ms; now += 100) {
    const bytesReceived = (rate * (now - 300)) / 8000;
    progress.sample(now, [{ type: 'inbound-rtp', kind: 'video', bytesReceived, packetsReceived: Math.ceil(bytesReceived / 1200), ...counters(now) }]);
  }
  return progress;
}

test('a thin link is named just before the 3 s are up', () => {
  assert.deepEqual([after(2700, 200_000).tooThin(2700), after(2800, 200_000).tooThin(2800)], [undefined, 200_000]);
});

test('a link is not blamed for a picture that moves, for a still sender or for loss', () => {
  assert.equal(after(5000, 200_000, (now) => ({ framesDecoded: Math.floor(now / 1000) })).tooThin(5000), undefined);
  assert.equal(after(5000, 0).tooThin(5000), undefined);
  assert.equal(after(5000, 1_000_000).tooThin(5000), undefined);
});

test('loss is named while it keeps video that arrives from making a frame', () => {
  const lossy = (/** @type {number} */ now) => ({ nackCount: Number(now > 1000) });
  assert.deepEqual([after(2700, 1e6, lossy).tooLossy(2700), after(2800, 1e6, lossy).tooLossy(2800)], [false, true]);
  assert.equal(after(1500, 1e6, lossy).tooLossy(2800), false, 'the video has stopped');
  assert.equal(after(2800, 1e6).tooLossy(2800), false, 'nothing was lost');
  assert.equal(after(6000, 1e6, (now) => ({ ...lossy(now), framesDecoded: Number(now > 2000) })).tooLossy(6000), false, 'the loss was repaired');
});

test('a start is false only if the keyframe must have arrived whole', () => {
  const starts = [[3e6, 0, 0], [3e6, 1, 0], [3e6, 0, 5], [2e5, 0, 0]].map(([rate, nackCount, framesDecoded]) =>
    after(1000, rate, () => ({ pliCount: 3, nackCount, framesDecoded })).falseStart);
  assert.deepEqual(starts, [true, false, false, false]);
});

test('silent doors are named just before the 3 s are up, or the media port if a door answered in good time', () => {
  const wait = new Wait();
  wait.begin(0);
  wait.begin(1000);
  assert.deepEqual([wait.excuse(2700), wait.excuse(2800)?.reason], [undefined, 'door-busy']);
  wait.answer(2000);
  assert.equal(wait.excuse(2800)?.reason, 'door-busy');
  wait.answer(1000);
  assert.deepEqual([wait.excuse(2700), wait.excuse(2800)?.reason], [undefined, 'no-connection']);
});

test('a link is not blamed for the pause of a sender, whatever came as that began', () => {
  for (const bytesReceived of [0, 500]) {
    const progress = Object.assign(new Progress(0), { minBitrate: 400_000 });
    progress.sample(100, [{ type: 'inbound-rtp', kind: 'video', bytesReceived, packetsReceived: 1 }]);
    progress.sample(8000, [{ type: 'inbound-rtp', kind: 'video', bytesReceived: 7000, packetsReceived: 7 }]);
    assert.equal(progress.tooThin(8000), undefined);
  }
});

test('the servers are not called busy when the network fails the requests', () => {
  const wait = new Wait();
  wait.begin(0);
  wait.refuse(Refusal.from(new TypeError('Failed to fetch'), 'unreachable'));
  assert.deepEqual([wait.excuse(3000, false)?.reason, wait.excuse(3000, true)?.reason], ['offline', 'unreachable']);
  wait.refuse(Refusal.from(new DOMException('', 'TimeoutError'), 'unreachable'));
  assert.equal(wait.excuse(3000, false)?.reason, 'door-busy');
  wait.refuse(Refusal.from(new TypeError('Failed to fetch'), 'unreachable'));
  wait.answer(60_000);
  assert.equal(wait.excuse(60_100), undefined);
});
