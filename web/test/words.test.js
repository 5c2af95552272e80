import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Refusal } from '../assets/common/refusal.js';
import { watchPath } from '../assets/player/request.js';
import { describe, describePicture } from '../assets/player/words.js';
import { describe as describeSender } from '../assets/publish/words.js';

test('a live stream that must wait for a keyframe is not called not live', () => {
  assert.equal(describePicture('not-live', undefined, true), 'Waiting for the picture');
  assert.equal(describePicture('not-live', undefined, false), 'Not live yet');
  assert.equal(describePicture('playing', undefined, true), '');
});

test('a link that is not valid yet is waited for, and is not called damaged', async () => {
  const refusal = await Refusal.read(Response.json({ reason: 'unauthorized', early: true }, { status: 401, headers: { 'Retry-After': '5' } }));
  assert.ok(refusal.passing);
  assert.equal(describe('connecting', refusal)[0], 'This link is not valid yet');
});

test('a queued viewer is told how long it will wait, and asks again at its turn or after Retry-After', async () => {
  for (const [waitMs, retryAfter, words, retryAfterMs] of [[400, 1, 'a moment', 400], [12_300, 6, 'about 13 seconds', 6000], [170_000, 6, 'about 3 minutes', 6000]]) {
    const refusal = await Refusal.read(Response.json({ reason: 'queued', wait_ms: waitMs }, { status: 503, headers: { 'Retry-After': String(retryAfter) } }));
    assert.deepEqual(describe('busy', refusal), ['You are in the queue', `Your turn comes in ${words}. Stay on this page.`]);
    assert.equal(refusal.retryAfterMs, retryAfterMs);
  }
});

test('a caster is told that it was replaced only if it may have been on air', () => {
  const failed = { state: 'failed', refusal: new Refusal('replaced', 'why') };
  assert.deepEqual([false, true, undefined].map((aired) => describeSender({ ...failed, aired }, false)[0]), ['Not on air: why', 'Replaced: why', 'Replaced: why']);
});

test("a caster is told of an operator's choice, and not of priorities that do not count", () => {
  const says = (/** @type {string} */ state, /** @type {object} */ status) => describeSender({ state, origin: 'origin-1', status }, false)[0];
  for (const text of [says('live', { chosen: true }), says('standby', { chosen: true, takes_over: true }), says('standby', { chosen: false })]) assert.match(text, /operator/);
  assert.match(says('standby', { chosen: false, takes_over: true }), /lower priority/); // the chosen one is away
});

test('a playout delay goes to the door as it was written, and a bare number is in milliseconds', () => {
  const sent = [300, '300', '300ms', '1.5s', 'soon'].map((playoutDelay) => new URLSearchParams(watchPath('cup', [], { playoutDelay })).get('playout-delay'));
  assert.deepEqual(sent, ['300ms', '300ms', '300ms', '1.5s', 'soon']);
});
