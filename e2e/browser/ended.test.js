import assert from 'node:assert/strict';
import { test } from 'node:test';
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
