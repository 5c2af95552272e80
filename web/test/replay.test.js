import assert from 'node:assert/strict';
import { test } from 'node:test';
import { placeOf } from '../assets/player/hls-playback.js';

test('a place in a recording counts from its start or its end, and stays within it', () => {
  assert.deepEqual([20, -30, 500, -500].map((seconds) => placeOf({ seconds }, 100, [])), [20, 70, 99, 0]);
});

test('a time of day is found in a recording that lacks a minute', () => {
  const segments = [1000, 3000, 65_000].map((programDateTime, index) => ({ programDateTime, start: 2 * index, duration: 2 }));
  assert.deepEqual([0, 3500, 30_000, 66_000, 99_000].map((date) => placeOf({ seconds: 50, date }, 6, segments)), [0, 2.5, 4, 5, 4]);
});
