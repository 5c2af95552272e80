import assert from 'node:assert/strict';
import { test } from 'node:test';
import { readSEI } from '../assets/player/sei.js';

test('SEI is read without its escapes, as far as it is whole, wherever it stands', () => {
  const frame = [0, 0, 0, 1, 0x67, 66, 0, 0, 0, 1, 6, 4, 3, 0, 0, 3, 1, 255, 1, 1, 7, 0x80, 0, 0, 1, 6, 5, 9, 1, 0x80, 0, 0, 1, 0x41, 0x9a, 0, 0, 1, 6, 5, 1, 1, 0x80];
  assert.deepEqual(readSEI(Uint8Array.from(frame)).map(({ type, payload }) => [type, ...payload]), [[4, 0, 0, 1], [256, 7], [5, 1]]);
});

test('no frame makes the reader fail, which would stop the video', () => {
  const bytes = [0, 0, 0, 1, 3, 6, 255, 0x80];
  for (let digits = 0; digits < 8 ** 6; digits++) {
    const frame = Uint8Array.from([0, 0, 1, 6, ...[...digits.toString(8)].map((digit) => bytes[Number(digit)])]);
    assert.ok(readSEI(frame).every(({ type, payload }) => type >= 0 && payload.length < frame.length));
  }
  assert.deepEqual(readSEI(new Uint8Array()), []);
});
