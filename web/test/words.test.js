import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Refusal } from '../assets/common/refusal.js';
import { describe, describePicture } from '../assets/player/words.js';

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
