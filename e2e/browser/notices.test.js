import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { ROOT } from './support/programs.js';
import { plays, says } from './support/watch-page.js';

test('a viewer who waits for a seat hears that the broadcast has ended, that it is offline, or that it has no WebRTC', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, seats: 1 });
  const game = await cluster.send([{ stream: 'game' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'game');
  await page.evaluate(`player.element.remove(); new player.constructor(document.body, ${JSON.stringify({ server: cluster.door, broadcast: 'cup', token: cluster.token })}); 0`);
  await says(page, 'The broadcast is full');
  await game.stop();
  await says(page, 'Not live');

  await page.context().setOffline(true);
  await says(page, 'Offline');
  await page.context().setOffline(false);
  await page.addInitScript('delete window.RTCPeerConnection');
  await page.reload();
  await says(page, 'This browser has no WebRTC');
});

test("the player refuses bad arguments, and works in a shadow root and under its site's styles", async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send([{ stream: 'game' }, { stream: 'cam1' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await assert.rejects(page.evaluate(`new player.constructor(null, ${JSON.stringify({ server: cluster.door, broadcast: 'cup', token: cluster.token })})`), /container/);
  for (const bad of [NaN, 50]) await assert.rejects(page.evaluate(`player.viewer.sound.volume = ${bad}`), /volume/);
  await plays(page, 'game');
  assert.deepEqual([await cluster.viewers(), await page.evaluate('player.viewer.sound.volume')], [1, 1]);

  await page.evaluate(() => {
    const sheet = new CSSStyleSheet();
    sheet.replaceSync('select, button, input { width: 100%; min-width: 200px } td, th { background: #fff } section, div { padding: 2em }');
    document.adoptedStyleSheets = [sheet];
  });
  await page.keyboard.press('s');
  assert.ok(Number((await page.getByLabel('Volume').boundingBox())?.height) >= 24);
  assert.equal(await page.evaluate("getComputedStyle(document.querySelector('td')).backgroundColor"), 'rgba(0, 0, 0, 0)'); // a cell is replaced every second
  for (const width of [1100, 390, 320]) {
    await page.setViewportSize({ width, height: 640 });
    await page.screenshot({ path: `${ROOT}/reports/browser/site-styles-${width}.png` });
    const outside = await page.locator('.spillway-controls > *, td, dd').evaluateAll((all) => all.filter((one) => one.getBoundingClientRect().right > innerWidth).length);
    assert.equal(outside, 0, `at ${width} px`);
  }

  await page.evaluate("document.body.appendChild(document.createElement('span')).attachShadow({ mode: 'open' }).append(player.element)");
  for (const state of /** @type {const} */ (['attached', 'detached'])) {
    await page.getByRole('button', { name: 'Full screen' }).click();
    await page.locator('.spillway:fullscreen').waitFor({ state });
  }
});
