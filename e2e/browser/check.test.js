import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { imitateIPhone } from './support/iphone.js';
import { ROOT } from './support/programs.js';
import { goLive } from './support/studio.js';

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
  const [refused, lone] = await Promise.all(['wrong', cluster.sign('--holder=ann', '--screens=1')].map(async (token) => resultOf(await openPage(t, `${cluster.door}/check/cup#token=${token}`))));
  assert.match(refused, /Start: FAILED \(Cannot play: This link is incomplete or damaged/);
  assert.equal(refused.match(/: passed/g)?.length, 1);
  for (const line of [/Start: passed/, /Audio: not tried/, /layer: not tried/, /Migration: not tried \(no backup/, /HLS: not tried \(a token with screens/]) assert.match(lone, line);
  assert.equal(refused.match(/: FAILED/g)?.length, 1);
});

test('the check of a device passes a stream without video, and tells of TCP', async (t) => {
  const cluster = await Cluster.start(t, { flags: ['--packagers=1'] });
  const studio = await openPage(t, `${cluster.door}/publish/cup/radio#token=${cluster.publishToken}`);
  await studio.getByLabel('Source').selectOption('microphone');
  await goLive(studio).click();
  await cluster.live('radio');
  const page = await openPage(t, `${cluster.door}/check/cup#token=${cluster.token}`);
  const open = await resultOf(page);
  for (const line of [/Start: passed \(audio alone/, /Audio: passed/, /layer: not tried/, /Migration: passed/, /Reconnection: passed/, /HLS: passed/]) assert.match(open, line);

  await page.route('**/whep/**', async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: (await response.text()).replace(/^a=candidate:\S+ \d+ udp .*\r\n/gim, '') });
  });
  await Promise.all([page.waitForEvent('load'), page.evaluate(`location.hash = 'token=${cluster.sign()}'`)]);
  await page.getByLabel('Result').getByText(/Start: passed \(.*over TCP/).waitFor();
});
