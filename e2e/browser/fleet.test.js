import assert from 'node:assert/strict';
import { test } from 'node:test';
import { healthyFleet } from '../../web/test/fixtures.js';
import { openPage } from './support/browsers.js';
import { Cluster, LAYERS } from './support/cluster.js';
import { ROOT, scratch } from './support/programs.js';
import { sleep } from './support/wait.js';

test('the fleet page follows a surge, a crash and a drain', async (t) => {
  const cluster = await Cluster.start(t, { edges: 4, seats: 15 });
  await cluster.send([{ stream: 'game', layers: LAYERS.slice(0, 2) }]);
  const page = await openPage(t, cluster.node('origin-1').admin);
  /** @param {string} id @param {RegExp} text */
  const shows = (id, text) => page.locator(`#${id}`, { hasText: text }).waitFor();
  await shows('senders', /cup\/gameon air.*token-\w+127\.0\.0\.1:.*320×180/);

  cluster.lab(['audience', `${ROOT}/e2e/browser/surge.yaml`, `--door=${cluster.door}`, '--broadcast=cup', `--record=${scratch()}/audience.json.gz`]);
  await shows('viewers', /^60of 60 seats/);
  await shows('refusals', /full/);
  await shows('broadcasts', /cup6060\d.* full/);
  await page.getByRole('img', { name: 'Viewers of cup over time, up to 60' }).waitFor();
  await shows('first-frame', /\d m?s/);
  await page.screenshot({ path: `${ROOT}/reports/browser/fleet-surge.png`, fullPage: true });

  await cluster.inflict('edge-1', 'killed');
  await cluster.inflict('relay-2', 'killed');
  await shows('readiness', /2 unreachable/);
  await page.locator('#tree [data-node="edge-1"][data-tone="bad"]').waitFor();
  await page.locator('#tree [data-node="edge-2"]').click();
  await page.screenshot({ path: `${ROOT}/reports/browser/fleet-crash.png`, fullPage: true });

  await shows('viewers', /of 45 seats in service/);
  await shows('viewers', /room for \d edge deaths?\s*capacity unknown on 3 edges/);
  await shows('detail', /Stated capacity\s*unknown/);
  const [dialog] = await Promise.all([page.waitForEvent('dialog').then((asked) => asked.accept().then(() => asked)), page.getByRole('button', { name: 'Drain' }).click()]);
  assert.match(dialog.message(), /the other edges have room for \d+ of its \d+ viewers/);
  await shows('viewers', /of 30 seats in service/);
  await shows('drain-result', /The drain is finished/);
  await shows('detail', /drained/);
});

test('the fleet page tells a drain that was refused from one that got no answer', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const page = await openPage(t, cluster.node('origin-1').admin);
  page.on('dialog', (asked) => asked.accept());
  await page.locator('#tree [data-node="edge-1"]').click();
  for (const [reason, status, outcome] of /** @type {const} */ ([['forbidden', 403, /was not drained/], ['unavailable', 503, /may still drain/]])) {
    await page.route('**/drain', (route) => route.fulfill({ status, json: { reason, detail: reason } }), { times: 1 });
    await page.getByRole('button', { name: 'Drain' }).click();
    assert.match(await page.locator('#drain-result', { hasText: reason }).innerText(), outcome);
  }

  const slow = new Promise((resolve) => page.route('**/drain', resolve, { times: 1 }));
  await page.getByRole('button', { name: 'Drain' }).click();
  const route = /** @type {import('playwright-core').Route} */ (await slow);
  assert.ok(await page.locator('#drain').isDisabled(), 'it can be pressed twice');
  await page.locator('#tree [data-node="relay-1"]').click();
  await Promise.all([page.waitForEvent('requestfinished', (request) => request === route.request()), route.fulfill({ status: 503, json: { reason: 'unavailable', detail: 'late' } })]);
  await page.waitForResponse('**/api/v1/fleet');
  assert.equal(await page.locator('#drain-result').innerText(), '');
  await Promise.all([page.waitForResponse('**/api/v1/nodes'), page.locator('#tree [data-node="edge-1"]').click()]);
  await page.locator('#drain-result', { hasText: 'late' }).waitFor();

  await page.route('**/api/v1/nodes', (asked) => asked.fulfill({ status: 403, json: { reason: 'forbidden' } }));
  await page.locator('#tree [data-node="relay-1"]').click();
  await page.getByText('It takes an admin token').waitFor();
  assert.ok(await page.locator('#drain').isHidden());
  await page.route('**/api/v1/fleet', (asked) => asked.fulfill({ status: 403, json: { reason: 'revoked', detail: 'the token is revoked' } }));
  await page.getByText('the token is revoked. Reload the page to sign in again').waitFor();
});

test('the fleet page loses no click, focus or selection when it redraws', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const page = await openPage(t, 'about:blank');
  await page.clock.install();
  const fleet = healthyFleet(2, 3);
  let views = 0;
  await page.route('**/api/v1/fleet', (route) => {
    fleet.nodes.slice(4).forEach((edge, index) => (edge.viewers = 100 * ((views + index) % 3))); // the busiest changes each time
    return route.fulfill({ json: { ...fleet, self: `view-${++views}` } });
  });
  await page.goto(cluster.node('origin-1').admin);
  const edge = page.getByRole('button', { name: 'edge-2' });
  await edge.hover();
  const fetchView = () => Promise.all([page.waitForResponse('**/api/v1/fleet'), page.clock.fastForward(2000)]);
  const drawn = () => page.locator('#status', { hasText: `view-${views} ` }).waitFor();

  await page.mouse.down();
  fleet.nodes[6].state = 'unfed'; // which takes it to the top of the table
  await fetchView();
  await sleep(100);
  await page.mouse.up();
  await page.locator('#selected', { hasText: 'edge-2' }).waitFor();
  await drawn();

  await page.locator('#detail dt').first().selectText();
  await fetchView();
  await drawn();
  assert.deepEqual(await page.evaluate(() => [String(getSelection()), document.activeElement?.textContent]), ['State', 'edge-2']);
});

test('the fleet page stays small at 1,000 nodes, and shows their text as text', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const page = await openPage(t, 'about:blank');
  const fleet = healthyFleet(50, 948);
  const markup = '"><img src=x>';
  Object.assign(fleet.nodes[500], { name: markup, zone: markup, state: 'unfed', warnings: [markup] });
  await page.route('**/api/v1/fleet', (route) => route.fulfill({ json: fleet }));
  await page.goto(cluster.node('origin-1').admin);

  await page.getByRole('button', { name: markup }).click();
  assert.equal(await page.locator('#selected').innerText(), markup);
  assert.equal(await page.locator('main img').count(), 0);
  assert.equal(await page.locator('#tree [data-node]').count(), 1000);
  const { elements, height, ms } = await page.evaluate(() => {
    const started = performance.now();
    dispatchEvent(new Event('resize'));
    return { height: document.body.offsetHeight, ms: performance.now() - started, elements: document.querySelectorAll('*').length };
  });
  t.diagnostic(`${elements} elements, redrawn in ${Math.round(ms)} ms`);
  assert.ok(elements < 5000 && height < 2000);
  await page.getByLabel('Filter the nodes').fill('edge-777');
  await page.getByRole('button', { name: 'edge-777' }).waitFor();

  const sender = { stream: 'game', holder: 'studio', address: '192.0.2.1:5004', origin: 'origin-1', codec: 'H264', requests_received: 0, requests_passed: 0, repairs: 0 };
  const senders = Array.from({ length: 2000 }, (_, i) => ({ ...sender, broadcast: `match-${i}`, state: i === 1500 ? 'stalled' : 'on-air' }));
  Object.assign(fleet, { senders });
  await page.locator('#senders').getByText('and 1,976 more').waitFor();
  assert.match(await page.locator('#senders tbody tr').first().innerText(), /^match-1500\/game\s+stalled/);
  await page.getByLabel('Filter the senders').fill('match-1234/');
  await page.locator('#senders').getByText('match-1234/game').waitFor();
});

test('the fleet page says that it is out of date long before its request times out', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const page = await openPage(t, cluster.node('origin-1').admin);
  await page.getByText('Seen from').waitFor();
  await cluster.inflict('origin-1', 'paused');
  await page.getByText(/^Out of date.*is silent/).waitFor();
  await cluster.revive('origin-1', 'paused');
  await page.getByText('Seen from').waitFor();
});

test('the fleet page shows the mix of releases, and finds the nodes of one', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const fleet = healthyFleet(2, 4);
  for (const [index, node] of fleet.nodes.entries()) node.version = index < 6 ? 'v0.8.0' : 'v0.7.0';
  fleet.nodes[5].roles = ['added-later'];
  const release = (/** @type {string} */ version) => ({ version, protocol: '5-5', nodes: fleet.nodes.filter((node) => node.version === version).map(({ name }) => name) });
  const page = await openPage(t, cluster.node('origin-1').admin);
  await page.route('**/api/v1/fleet', (route) => route.fulfill({ json: { ...fleet, releases: ['v0.7.0', 'v0.8.0'].map(release), protocols_in_use: [5] } }));
  await page.locator('#readiness', { hasText: /2 on v0\.7\.0.*6 on v0\.8\.0.*protocol 5 in use/ }).waitFor();
  await page.getByLabel('Filter the nodes').fill('v0.7');
  assert.deepEqual(await page.locator('#nodes [data-node]').allTextContents(), ['edge-3', 'edge-4']);
  await page.screenshot({ path: `${ROOT}/reports/browser/fleet-upgrade.png`, fullPage: true });
});

test('the fleet page charts the broadcast that its filter finds, and finds one that nobody has watched', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const page = await openPage(t, 'about:blank');
  const fleet = healthyFleet(1, 1);
  const broadcasts = ['cup', 'derby'].map((name) => ({ ...fleet.totals, name, peak: 1, sessions: 1, watch_seconds: 1, freezes: 0, refusals: {} }));
  const senders = [{ broadcast: 'final', stream: 'game', state: 'on-air', holder: 'studio', address: '192.0.2.1:5004', origin: 'origin-1', codec: 'H264' }];
  Object.assign(senders[0], { chosen: true });
  fleet.totals = { ...fleet.totals, viewers: 2 * fleet.totals.viewers + 4 };
  await page.route('**/api/v1/fleet', (route) => route.fulfill({ json: { ...fleet, broadcasts, senders, counted_by: 'origin-1' } }));
  for (const json of broadcasts) await page.route(`**/broadcasts/${json.name}`, (route) => route.fulfill({ json }));
  await page.goto(cluster.node('origin-1').admin);
  await page.locator('#chart', { hasText: 'cup' }).waitFor();
  await page.locator('#quality', { hasText: 'This is incomplete' }).waitFor(); // no node of this fleet has counted that watch time
  assert.match(await page.locator('#viewers').innerText(), /\b4 waiting for a stream/);
  assert.match(await page.locator('#senders').innerText(), /on air, chosen by an operator/);
  await page.locator('#broadcast-filter').fill('derby');
  await page.locator('#chart', { hasText: 'derby' }).waitFor();
  await page.locator('#broadcast-filter').fill('final');
  const listed = await page.locator('#broadcasts', { hasNotText: 'derby' }).innerText();
  assert.match(listed, /final/);
});
