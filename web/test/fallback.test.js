import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import { Doors } from '../assets/common/doors.js';
import { Refusal } from '../assets/common/refusal.js';
import { Fallback } from '../assets/player/fallback.js';
import { layerWithin } from '../assets/player/hls-playback.js';
import { Lineup } from '../assets/player/lineup.js';
import { NativeClock } from '../assets/player/native-clock.js';

test('a viewer whose token has expired looks for packagers with its ticket', async (t) => {
  Object.assign(globalThis, { MediaSource: {} });
  const asked = new Promise((resolve) => t.mock.method(globalThis, 'fetch', async (/** @type {URL} */ url) => (resolve(String(url)), Response.json({ streams: ['game'] }))));
  const viewer = /** @type {any} */ ({ pictures: [], main: 'game', session: { ticket: 'stub', connection: { alive: false } } });
  new Fallback(viewer, { server: 'http://home', broadcast: 'cup' }, new Lineup(new Doors('http://home'), 'cup', ['game']), () => 'expired').tick(0, new Refusal('no-connection', ''), 0);
  assert.equal(new URL(await asked).searchParams.get('ticket'), 'stub');
});

test('in HLS, a chosen stream that has ended is not live, whatever keeps the viewer from WebRTC', async (t) => {
  Object.assign(globalThis, { MediaSource: {} });
  let streams = ['game', 'cam1'];
  t.mock.method(globalThis, 'fetch', async () => Response.json({ streams, hls: ['http://packager'] }));
  for (const reason of ['full', 'no-connection', 'no-webrtc']) {
    streams = ['game', 'cam1'];
    const viewer = { pictures: [], main: 'game' };
    const fallback = new Fallback(viewer, { server: 'http://home', broadcast: 'cup' }, new Lineup(new Doors('http://home'), 'cup', streams), () => '');
    const refusal = new Refusal(reason, '');
    const reasonAfterTicks = async () => {
      for (let i = 0; i < 50; i++) await setImmediate(fallback.tick(i, refusal, 0));
      return fallback.explain(refusal)?.reason;
    };
    assert.notEqual(await reasonAfterTicks(), 'not-live');
    [streams, viewer.main] = [['game'], 'cam1'];
    assert.equal(await reasonAfterTicks(), 'not-live');
  }
});

test('the frame that a browser\'s own player shows lies between the bounds of its clock', () => {
  const start = Date.parse('2027-01-09T12:00:00Z');
  const playlist = [0, 2, 4, 6, 8].map((s) => `#EXT-X-PROGRAM-DATE-TIME:${new Date(start + 1000 * s).toISOString()}\n#EXTINF:2,\n${s}.m4s\n`).join('');
  const index = '#EXT-X-SESSION-DATA:DATA-ID="spillway.restart-skip-ms",VALUE="2500"\n';
  const seeks = new NativeClock(index, playlist, 100);
  assert.equal(seeks.restartSkipMs, 2500);
  assert.deepEqual(seeks.dates(1100, { currentTime: 505, seekable: { length: 1, start: () => 500 } }), { earliest: start + 5000, latest: start + 9000 });
  assert.equal(seeks.dates(9100, { currentTime: 513, seekable: { length: 1, start: () => 508 } }).earliest, start + 13_000);
  const cannotSeek = new NativeClock('', playlist, 100);
  assert.deepEqual([505, 507].map((currentTime) => cannotSeek.dates(0, { currentTime, seekable: { length: 0 } }).earliest), [start, start + 2000]);
});

test('HLS takes the lowest layer that has the height at which it is shown, up to the chosen quality', () => {
  const layers = [180, 360, 720].map((height) => ({ height }));
  assert.deepEqual([0, 135, 180, 240, 1080].map((height) => layerWithin(layers, { layer: 2, height })), [2, 0, 0, 1, 2]);
  assert.equal(layerWithin(layers, { layer: 1, height: 720 }), 1);
});

test('a change of stream during HLS is not called full, unless it takes too long', async (t) => {
  Object.assign(globalThis, { MediaSource: {} });
  const streams = ['game', 'cam1'];
  let now = 0;
  t.mock.method(performance, 'now', () => now);
  t.mock.method(globalThis, 'fetch', async () => Response.json({ streams, hls: ['http://packager'] }));
  const viewer = { pictures: [], main: 'game' };
  const fallback = new Fallback(viewer, { server: 'http://home', broadcast: 'cup' }, new Lineup(new Doors('http://home'), 'cup', streams), () => '');
  const full = new Refusal('full', '');
  for (; now < 50; now++) await setImmediate(fallback.tick(now, full, 0));
  assert.equal(fallback.explain(full), full);
  const playing = t.mock.getter(Fallback.prototype, 'status', () => ({ reason: 'full' }));
  viewer.main = 'cam1';
  fallback.tick(now, full, 0);
  playing.mock.restore();
  assert.equal(fallback.explain(full), undefined);
  now += 3000;
  assert.equal(fallback.explain(full), full);
});
