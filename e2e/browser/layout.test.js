import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster, LAYERS } from './support/cluster.js';
import { ROOT } from './support/programs.js';
import { plays } from './support/watch-page.js';

const STREAMS = ['game', 'cam1', 'cam2', 'cam3', 'cam4', 'cam5', 'cam6', 'cam7'];
const STATES = ['playing', 'connecting', 'reconnecting', 'not-live', 'full', 'busy', 'too-thin', 'failed'];

/** Returns the controls and pictures that are not wholly in the window, with the badge of each state in turn. Runs in the page. */
function clipped(/** @type {string[]} */ states) {
  const { viewer } = Reflect.get(window, 'player');
  const outside = states.flatMap((state) => {
    Object.defineProperty(viewer, 'state', { value: state, configurable: true });
    viewer.dispatchEvent(new Event('change'));
    return [...document.querySelectorAll('.spillway-controls > *, .spillway-tile')].filter((element) => {
      const { left, top, right, bottom } = element.getBoundingClientRect();
      return left < 0 || top < 0 || right > innerWidth || bottom > innerHeight;
    }).map((element) => `${state}: ${element.ariaLabel ?? element.className}`);
  });
  delete viewer.state;
  viewer.dispatchEvent(new Event('change'));
  return outside;
}

test('the pictures and controls fit a small phone, upright and in full screen on its side', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send(STREAMS.slice(0, 2).map((stream) => ({ stream, layers: LAYERS.slice(0, 1) })));
  const page = await openPage(t, 'about:blank');
  for (const streams of [1, 4, 8]) {
    await page.setViewportSize({ width: 360, height: 640 });
    await page.goto(`${cluster.door}/watch/cup?streams=${STREAMS.slice(0, streams)}#token=${cluster.token}`);
    await plays(page, 'game');
    await page.screenshot({ path: `${ROOT}/reports/browser/upright-${streams}.png` });
    assert.deepEqual(await page.evaluate(clipped, STATES), [], `${streams} streams, upright`);

    await page.setViewportSize({ width: 568, height: 320 });
    await page.getByRole('button', { name: 'Full screen' }).click();
    await page.locator('.spillway:fullscreen').waitFor();
    await page.screenshot({ path: `${ROOT}/reports/browser/full-screen-${streams}.png` });
    assert.deepEqual(await page.evaluate(clipped, STATES), [], `${streams} streams, in full screen`);
    await page.evaluate(() => document.exitFullscreen());
  }
});

test('a setting that is added to the fragment applies, and all the menus together fit a small phone', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await page.setViewportSize({ width: 360, height: 640 });
  for (const name of ['captions', 'messages', 'rewind']) await Promise.all([page.waitForEvent('load'), page.evaluate(`setTimeout(() => (location.hash += '&${name}'))`)]);
  await page.evaluate(`Object.defineProperty(player, 'captionChannels', { value: ['CC1'] });
    Object.defineProperty(player.viewer.languages, 'all', { value: ['original', 'es'] }); 0`);
  assert.deepEqual(await page.evaluate(clipped, STATES), []);
  for (const label of ['Rewind', 'Language', 'Captions']) assert.ok(await page.getByLabel(label).isVisible(), label);
});
