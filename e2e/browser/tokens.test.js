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

test('a token sells two streams on a low layer, on one screen, until a time', async (t) => {
  const cluster = await Cluster.start(t, { edges: 2 });
  await cluster.send([{ stream: 'game' }, { stream: 'bench' }]);
  const limits = ['--holder=ann', '--screens=1', '--streams=game,cam1', '--max-layer=1'];
  const link = `${cluster.door}/watch/cup#token=${cluster.sign(...limits)}`;
  const first = await openPage(t, link);
  await plays(first, 'game', 180);
  await cluster.send([{ stream: 'cam1' }]);
  await plays(first, 'cam1');
  assert.equal(await first.locator('video[data-stream="bench"]').count(), 0);

  const second = await openPage(t, link);
  await says(first, 'This account is now watching on another screen');
  await first.goto(`${cluster.door}/watch/cup#token=${cluster.sign(...limits)}`); // a site that renews its tokens does not bring it back
  await sleep(3000);
  await says(first, 'This account is now watching on another screen');
  await plays(second, 'cam1', 180);

  await second.goto(`${cluster.door}/watch/cup#token=${cluster.sign('--holder=ann', '--screens=1')}`);
  await plays(second, 'cam1', 270);
  await plays(second, 'bench');
  await second.goto(`${cluster.door}/watch/cup#token=${cluster.sign('--holder=ann', `--until=${new Date(Date.now() + 5000).toISOString()}`)}`);
  await says(second, 'The time for this link is over');
});
