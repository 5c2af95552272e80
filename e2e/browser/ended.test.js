import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { plays, says } from './support/watch-page.js';

test('a screen that is ended learns why from its edge, since a door beyond a partition would seat it again', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send([{ stream: 'game' }]);
  const link = `${cluster.door}/watch/cup#token=${cluster.sign('--holder=ann', '--screens=1')}`;
  const first = await openPage(t, link);
  await plays(first, 'game');
  await first.route('**/whep/**', (route) => route.abort());
  await openPage(t, link);
  await says(first, 'This account is now watching on another screen');
  assert.equal(await first.evaluate('player.viewer.state'), 'failed');
});

test('of the pages that wait for a broadcast, the last to be opened plays, and a token for more screens brings another back', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const link = (/** @type {number} */ screens) => `${cluster.door}/watch/cup#token=${cluster.sign('--holder=ann', `--screens=${screens}`)}`;
  const first = await openPage(t, link(1));
  await first.waitForFunction("player.viewer.refusal?.reason === 'not-live'");
  await sleep(3000);
  const last = await openPage(t, link(1));
  await last.waitForFunction("player.viewer.refusal?.reason === 'not-live'");
  await first.route('**/streams/**', async (route) => { // so that its offer comes second
    await plays(last, 'game');
    await route.continue();
  });
  await cluster.send([{ stream: 'game' }]);
  await says(first, 'This account is now watching on another screen');
  await first.unrouteAll({ behavior: 'ignoreErrors' });
  await first.goto(link(2));
  await plays(first, 'game');
  await sleep(3000);
  assert.deepEqual([await first.evaluate('player.viewer.state'), await last.evaluate('player.viewer.state')], ['playing', 'playing']);
});
