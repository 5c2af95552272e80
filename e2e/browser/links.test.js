// Chromium behind narrow links. LINKS, a list with "|" between its items, replaces the test by a report on each.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { openPage } from './support/browsers.js';
import { plays } from './support/watch-page.js';

/** @import { TestContext } from 'node:test' */

const LAYERS = [{ height: 270, rate: '500kbit' }, { height: 360, rate: '2Mbit' }, { height: 540, rate: '6Mbit' }];

/**
 * Watches the layers through a link.
 * @param {TestContext} t
 * @param {string} link
 * @param {number} seconds
 */
async function watch(t, link, seconds) {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send([{ stream: 'game', layers: LAYERS, frame_rate: 30, audio: '32kbit' }]);
  const page = await openPage(t, `${(await cluster.link(link)).door}/watch/cup#token=${cluster.token}`);
  const recording = page.locator('video[data-stream="game"]').evaluate(record, seconds * 1000);
  await plays(page, 'game');
  const seen = await recording;
  const changes = seen.changes.map(({ at, height }) => `${height} lines at ${Math.round(at)} ms`);
  t.diagnostic(`${link}: ${changes.join(', ')}; longest gap ${Math.round(seen.gap)} ms; ${Math.round(seen.frozen)} ms in gaps over 200`);
  return seen;
}

/**
 * Notes each change of the picture's height, from the first frame, and the gaps between frames.
 * @param {HTMLVideoElement} video
 * @param {number} length in milliseconds
 * @returns {Promise<{changes: {at: number, height: number}[], gap: number, frozen: number}>}
 */
function record(video, length) {
  /** @type {{at: number, height: number}[]} */
  const changes = [];
  let [first, last, gap, frozen] = [0, 0, 0, 0];
  return new Promise((resolve) => {
    video.requestVideoFrameCallback(function note(now, { height }) {
      [first, last] = [first || now, last || now];
      if (height !== changes.at(-1)?.height) changes.push({ at: now - first, height });
      [gap, frozen, last] = [Math.max(gap, now - last), frozen + (now - last > 200 ? now - last : 0), now];
      if (now - first < length) video.requestVideoFrameCallback(note);
      else resolve({ changes, gap, frozen });
    });
  });
}

if (process.env.LINKS) {
  for (const link of process.env.LINKS.split('|')) test(link, async (t) => void (await watch(t, link, 40)));
} else {
  test('on a link that just carries a layer, the picture settles and does not flap', async (t) => {
    const { changes, gap } = await watch(t, 'delay: 20ms, rate: 2.5Mbit, queue: 100ms', 15);
    assert.ok(changes.length <= 2 && changes.every(({ height }) => height < 540), 'it tried a layer and gave it up');
    assert.ok(changes.every(({ height }) => height >= changes[0].height), 'it went down a layer');
    assert.ok(gap < 1000, 'it froze');
    await t.test('it settles within 5 s', { todo: 'some runs take longer: see journal/bugs/slow-rise-to-a-snug-layer.md' }, () => {
      assert.ok(changes.every(({ at }) => at < 5000) && changes.at(-1)?.height === LAYERS[1].height, 'it settled late');
    });
  });
}
