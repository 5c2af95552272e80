import { writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { scratch } from './support/programs.js';
import { goLive, openStudio } from './support/studio.js';
import { until } from './support/wait.js';
import { plays, says } from './support/watch-page.js';

test('a player follows the token that it is renewed to: fewer streams, more, and its revocation', async (t) => {
  const revoked = `${scratch()}/revoked`;
  writeFileSync(revoked, '');
  const cluster = await Cluster.start(t, { edges: 1, flags: [`--revoked-file=${revoked}`] });
  await cluster.send([{ stream: 'game' }, { stream: 'cam1' }]);
  const narrow = cluster.sign('--stream=cam1');
  const page = await openPage(t, `${cluster.door}/watch/cup/?streams=game,cam1#token=${narrow}`);
  const renew = (/** @type {string} */ token) => page.evaluate(`player.viewer.token = '${token}'`);
  await says(page, 'This link does not allow it: the token is only for the stream "cam1"');
  await renew(cluster.token);
  await plays(page, 'game');

  await renew(narrow);
  await page.locator('video[data-stream="game"]').waitFor({ state: 'detached' });
  await until('a session of one stream', () => page.evaluate('player.viewer.session.lines.length === 1'));
  await plays(page, 'cam1');
  await renew(cluster.token);
  await plays(page, 'game');

  await Promise.all([page.waitForResponse((response) => /^{"renew":true,"serial":[1-9]\d*}$/.test(response.request().postData() ?? '')), renew(cluster.sign('--holder=bob'))]);
  const revokedAt = Date.now();
  writeFileSync(revoked, 'bob\n');
  await until('the edge to hang up', () => page.evaluate('player.viewer.session.connection.ended'));
  t.diagnostic(`the session ended ${Date.now() - revokedAt} ms after its revocation`);
  await says(page, 'This link has been withdrawn');
});

test('a publish page whose new token is refused says so, and fails over on the one that works', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const link = `${cluster.node('edge-1').http}/publish/cup/cam1#token=${cluster.publishToken}`;
  const studio = await openStudio(t, link);
  await goLive(studio).click();
  const origin = (await studio.getByText('Live on').innerText()).replace('Live on ', '');
  await studio.goto(link.slice(0, -5));
  await studio.getByText('The new token was refused').waitFor();
  await cluster.inflict(origin, 'killed');
  await studio.getByText(`Live on ${origin === 'origin-1' ? 'origin-2' : 'origin-1'}`).waitFor();
});
