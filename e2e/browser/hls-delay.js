// Measures how far behind the camera the player is by HLS, from its pixels: node --test e2e/browser/hls-delay.js
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { assertRising, moving, spread } from './support/screen.js';
import { openSite } from './support/site.js';

const FRAME_MS = 1000 / 30;
const JOINS = 5;
const FRAMES_PER_JOIN = 300;
const TARGET_MS = 3000;

test('the player is under 3 s behind the camera', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1', '--public'] });
  await cluster.send([{ stream: 'game', audio: '64kbit' }]);
  // The first segment's date is when the origin got frame 0, which on loopback is when the sender made it.
  const read = async (/** @type {string} */ name) => (await fetch(`${cluster.node('packager-1').http}/hls/cup/game/${name}`)).text();
  const playlist = await read(/^video0.*/m.exec(await read('index.m3u8'))?.[0] ?? '');
  const firstFrameAt = Date.parse(/PROGRAM-DATE-TIME:(.*)/.exec(playlist)?.[1] ?? '');
  const call = await openSite(t, 'chromium', cluster.door);
  await call('removeWebRTC');
  const [starts, delays] = /** @type {number[][]} */ ([[], []]);
  for (let join = 0; join < JOINS; join++) {
    const askedAt = await call('join', {});
    const [shown] = await moving(call, ['game'], FRAMES_PER_JOIN);
    assertRising(shown);
    starts.push(shown[0].at - askedAt);
    delays.push(...shown.map(({ at, number }) => Math.round(at - firstFrameAt - Number(number) * FRAME_MS)));
  }
  t.diagnostic(`first picture: ${spread(starts)}`);
  t.diagnostic(`camera to screen: ${spread(delays)}`);
  assert.ok(Math.max(...delays) < TARGET_MS);
});
