// A stream with layers in several codecs.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { Program, built } from './support/programs.js';
import { assertRising, join, longestGap, moving, survive } from './support/screen.js';
import { openSite } from './support/site.js';
import { until } from './support/wait.js';

/** @import { Call } from './support/site.js' */

/**
 * Has a site ask for a quality, and waits until its pictures move in that codec and size.
 * @param {Call} call
 * @param {'low' | 'auto'} quality
 * @param {string} codec
 * @param {number} height
 */
async function changeTo(call, quality, codec, height) {
  await call('setQuality', quality);
  await until(`${codec} at ${height}`, async () => (await call('codec')) === `video/${codec}` && (await call('status')).heights[0] === height, 25_000);
  assertRising((await moving(call, ['game'], 15))[0]);
}

test('Chromium changes codec with its layer and keeps it through a migration, and Firefox takes the one that it has', async (t) => {
  const cluster = await Cluster.start(t, { edges: 3 });
  new Program(t, built('ladders'), [`${cluster.door}/whip/cup/game`, 'VP8:180', 'VP8:270', 'H264:270'], { SPILLWAY_TOKEN: cluster.publishToken });
  const [chromium, firefox] = await Promise.all([openSite(t, 'chromium', cluster.door), openSite(t, 'firefox', cluster.door)]);
  await cluster.live('game');
  await join(chromium, ['game'], { token: cluster.token, quality: 'low' });
  await changeTo(chromium, 'low', 'VP8', 180);
  const since = Date.now();
  await changeTo(chromium, 'auto', 'H264', 270);
  await changeTo(chromium, 'low', 'VP8', 180);
  await changeTo(chromium, 'auto', 'H264', 270);
  const gap = longestGap((await chromium('sights')).game, since).ms;
  t.diagnostic(`longest gap through three changes of codec: ${gap} ms`);
  assert.ok(gap < 1000 && (await chromium('status')).offers === 1);
  await survive(t, cluster, chromium, ['game'], 'drained', 'migrates');
  assert.equal(await chromium('codec'), 'video/H264');

  await join(firefox, ['game'], { token: cluster.token });
  await changeTo(firefox, 'auto', 'VP8', 270);
});
