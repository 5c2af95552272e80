import assert from 'node:assert/strict';
import { test } from 'node:test';
import { describePicture } from '../assets/player/words.js';

test('a live stream that must wait for a keyframe is not called not live', () => {
  assert.equal(describePicture('not-live', undefined, true), 'Waiting for the picture');
  assert.equal(describePicture('not-live', undefined, false), 'Not live yet');
  assert.equal(describePicture('playing', undefined, true), '');
});
