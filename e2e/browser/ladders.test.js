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

// Chromium has AV1 and H.264 for the two sizes. This Firefox lacks H.264, and so gets VP8 for the larger.
for (const [browser, larger] of /** @type {const} */ ([['chromium', 'H264'], ['firefox', 'VP8']])) {
  test(`${browser} changes codec with its layer, and keeps it through a migration`, async (t) => {
    const cluster = await Cluster.start(t, { edges: 3 });
    const sender = new Program(t, built('ladders'), [`${cluster.door}/whip/cup/game`, 'AV1:180', 'VP8:270', 'H264:180', 'H264:270'], { SPILLWAY_TOKEN: cluster.publishToken });
    const call = await openSite(t, browser, cluster.door);
    await sender.prints(/publishing/);
    await cluster.live('game');
    await join(call, ['game'], { token: cluster.token }); // on a busy machine, its first offer may go before it knows what it decodes smoothly
    await join(call, ['game'], { token: cluster.token, quality: 'low' });
    const { offers } = await call('status');
    await changeTo(call, 'low', 'AV1', 180);
    const since = Date.now();
    await changeTo(call, 'auto', larger, 270);
    await changeTo(call, 'low', 'AV1', 180);
    const gap = longestGap((await call('sights')).game, since).ms;
    t.diagnostic(`longest gap through two changes of codec: ${gap} ms`);
    assert.ok(gap < 1000 && (await call('status')).offers === offers);
    await survive(t, cluster, call, ['game'], 'drained', 'migrates');
    assert.equal(await call('codec'), 'video/AV1');
  });
}
