import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { sleep } from './support/wait.js';
import { plays, says } from './support/watch-page.js';

test('a link that is mangled or has expired says so, and a new token starts the picture', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const stale = cluster.sign('--ttl=1s');
  await cluster.send([{ stream: 'game' }]);
  const page = await openPage(t, 'about:blank');
  const { token } = cluster;
  for (const mangled of [`${token.slice(0, 90)}…`, `${token.slice(0, 60)}%0A${token.slice(60)}`, token.repeat(200), `${token}).`]) {
    await page.goto('about:blank');
    await page.goto(`${cluster.door}/watch/cup#token=${mangled}`);
    await says(page, 'This link is incomplete');
  }

  await page.evaluate(() => (document.title = 'not reloaded'));
  await page.goto(`${cluster.door}/watch/cup#token=${stale}`);
  await says(page, 'This link has expired');
  await page.goto(`${cluster.door}/watch/cup#token=${token}`);
  await plays(page, 'game');
  assert.equal(await page.title(), 'not reloaded');
});

test('a viewer whose token has expired finds new streams, and one of them takes the place of a main stream that ends', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const game = await cluster.send([{ stream: 'game' }]);
  const page = await openPage(t, 'about:blank');
  const expiry = sleep(4000);
  await page.goto(`${cluster.door}/watch/cup#token=${cluster.sign('--ttl=4s')}`);
  await plays(page, 'game');
  await expiry;
  const camera = await cluster.send([{ stream: 'cam1' }]);
  await plays(page, 'cam1', 90);

  await game.stop();
  await page.getByRole('button', { name: 'Watch cam1', pressed: true }).waitFor();
  await plays(page, 'cam1', 270);

  // Without its ticket the token is what it will be once the ticket's hours of grace are over.
  await page.route('**/streams/cup?*', (route) => route.continue({ url: `${cluster.door}/streams/cup` }));
  await camera.stop();
  await says(page, 'Not live');
  await page.evaluate('player.viewer.session.close()'); // only a page without a session asks a door
  await says(page, 'This link has expired');
});
