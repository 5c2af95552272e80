import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { imitateIPhone } from './support/iphone.js';
import { ROOT } from './support/programs.js';

/** @param {import('playwright-core').Page} page */
async function resultOf(page) {
  await page.getByRole('button', { name: 'Copy the result' }).waitFor({ timeout: 90_000 });
  return String(await page.getByLabel('Result').textContent());
}

test('the check of a device passes an iPhone in Low Power Mode, with a real migration', async (t) => {
  const cluster = await Cluster.start(t);
  await cluster.send([{ stream: 'game', audio: '32kbit' }]);
  const page = await openPage(t, 'about:blank');
  await page.setViewportSize({ width: 390, height: 800 });
  await page.addInitScript(imitateIPhone, { lowPower: true });
  await page.goto(`${cluster.door}/check/cup#token=${cluster.token}`);
  await page.getByRole('button', { name: 'Tap to go on' }).click();
  const result = await resultOf(page);
  await page.screenshot({ path: `${ROOT}/reports/browser/check.png` });
  t.diagnostic(result);
  for (const line of [/Codecs: passed \(H264, /, /Start: passed \(H264 after a click/, /Audio: passed/, /layer: passed \(from 90 to (180|270) lines/, /Migration: passed/, /Reconnection: passed/, /HLS: not tried/]) assert.match(result, line);
  assert.ok(!result.includes(cluster.token));
  const heir = cluster.node(String(result.match(/to (edge-\d)/)?.[1]));
  assert.match(await (await fetch(`${heir.admin}/metrics`)).text(), /^spillway_sessions_taken_over_total [1-9]/m);
});

test('the check of a device passes nothing that it has not seen', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send([{ stream: 'game', layers: [{ height: 90, rate: '100kbit' }] }]);
  const [refused, lone] = await Promise.all(['wrong', cluster.token].map(async (token) => resultOf(await openPage(t, `${cluster.door}/check/cup#token=${token}`))));
  assert.match(refused, /Start: FAILED \(Cannot play: This link is incomplete or damaged/);
  assert.equal(refused.match(/: passed/g)?.length, 1);
  for (const line of [/Start: passed/, /Audio: not tried/, /layer: not tried/, /Migration: not tried \(no backup/]) assert.match(lone, line);
});
