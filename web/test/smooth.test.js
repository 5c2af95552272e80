import assert from 'node:assert/strict';
import { test } from 'node:test';
import { largestSmooth, stateSmooth } from '../assets/player/smooth.js';

/** @param {(height: number) => boolean} isSmooth */
const browser = (isSmooth) => ({
  decodingInfo: async (/** @type {any} */ { video }) => /** @type {any} */ ({ supported: true, smooth: isSmooth(video.height) }),
});

test('a codec is smooth up to the first size of which the browser does not say so', async () => {
  assert.equal(await largestSmooth('AV1', browser((height) => height <= 720)), 1280 * 720);
  assert.equal(await largestSmooth('AV1', browser((height) => height !== 540)), 640 * 360);
  assert.equal(await largestSmooth('AV1', browser(() => false)), 0);
  assert.equal(await largestSmooth('AV1', { decodingInfo: () => Promise.reject(new TypeError('no such type')) }), 0);
  assert.equal(await largestSmooth('AV1', /** @type {any} */ (undefined)), 0);
});

test('an offer states each size once, ahead of its media', () => {
  const offer = stateSmooth(stateSmooth('v=0\r\nm=video 9\r\nm=audio 9\r\n'));
  assert.equal(offer, 'v=0\r\na=spillway-smooth:AV1 0\r\na=spillway-smooth:H265 0\r\nm=video 9\r\nm=audio 9\r\n');
});
