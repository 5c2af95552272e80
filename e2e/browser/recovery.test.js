import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { goLive, openStudio } from './support/studio.js';
import { sleep, until } from './support/wait.js';
import { plays, says, sounds } from './support/watch-page.js';

test('a publish page learns that it is on air though its door has died, and says so when no door can tell', async (t) => {
  const cluster = await Cluster.start(t);
  const main = await cluster.send([{ stream: 'cam1' }]);
  const studio = await openStudio(t, `${cluster.node('edge-2').http}/publish/cup/cam1#token=${cluster.publishToken}&priority=-1`);
  await goLive(studio).click();
  await studio.getByText('Standing by').waitFor();
  await cluster.inflict('edge-2', 'killed');
  await main.stop();
  await studio.getByText('Live on').waitFor();
  await studio.route('**/session/**', (route) => route.abort());
  await studio.getByText('perhaps on air').waitFor();
});

test('a mistyped priority in a link is refused, and replaces nobody', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const studio = await openStudio(t, `${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}`);
  for (const priority of ['-1.', '%E2%88%921', 'backup']) {
    await studio.goto(`${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}&priority=${priority}`);
    await studio.getByText('Not live').waitFor();
    await goLive(studio).click();
    await studio.getByText('Refused: priority=').waitFor();
  }
});

test('a publish page whose token has expired outlives a false alarm, and takes a new token', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const { door, program } = await cluster.link('delay: 10ms');
  const address = `${door}/publish/cup/cam1`;
  const studio = await openStudio(t, `${address}#token=${cluster.publishToken}`);
  await goLive(studio).click();
  await studio.getByText('Live on').waitFor();
  const renew = async (/** @type {string} */ token) => {
    const answer = studio.waitForResponse((response) => response.request().method() === 'PATCH' && response.request().headers().authorization === `Bearer ${token}`);
    await studio.goto(`${address}#token=${token}`);
    assert.ok((await answer).ok(), 'the new token was refused');
  };
  // A token ends on a whole second, so it has up to one less than it is signed for.
  const brief = cluster.sign('--action=publish', '--ttl=6s');
  const expiry = sleep(6000);
  await renew(brief);
  await expiry;
  program.type('cut: down');
  await studio.getByText('Reconnecting: the token has expired').waitFor();
  program.type('delay: 10ms');
  await studio.getByText('Live on').waitFor();
  await renew(cluster.publishToken);
  await plays(await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`), 'cam1');
});

test('a publish page leaves the origin of its choice if it cannot reach it', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const studio = await openStudio(t, `${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}&priority=1&origin=origin-1`);
  await studio.route('**/whip/**', async (route) => {
    const response = await route.fetch();
    const answer = await response.text();
    const cut = response.headers()['spillway-origin'] === 'origin-1';
    await route.fulfill({ response, body: cut ? answer.replaceAll(/a=candidate:.*\r\n/g, '') : answer });
  });
  await goLive(studio).click();
  await studio.getByText('Live on origin-2').waitFor();
});

test('a new token counts even before the old one is refused, and may be for fewer streams', async (t) => {
  const cluster = await Cluster.start(t);
  await cluster.send([{ stream: 'game' }, { stream: 'cam1' }]);
  const page = await openPage(t, 'about:blank');
  await page.route('**/streams/cup', async (route) => {
    await page.evaluate(`player.viewer.token = '${cluster.token}'`);
    await route.continue();
  }, { times: 1 });
  await page.goto(`${cluster.door}/watch/cup?edge=edge-1#token=damaged`);
  await plays(page, 'game');

  await page.evaluate(`player.viewer.token = '${cluster.sign('--stream=cam1')}'`);
  await cluster.inflict('edge-1', 'killed');
  await until('a session on the other edge', () => page.evaluate('player.viewer.session.edge === "edge-2"'));
  await plays(page, 'cam1');
});

test('a picture that has ended stays gone through a move, and its sound alone is live and moves with a ticket', async (t) => {
  const cluster = await Cluster.start(t, { edges: 3, flags: ['--no-migration'] });
  const camera = await cluster.send([{ stream: 'cam1' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup?edge=edge-1#token=${cluster.token}`);
  await plays(page, 'cam1');
  await camera.stop();
  const opacity = () => page.locator('.spillway-picture').evaluate((element) => getComputedStyle(element).opacity);
  await until('the picture to go', async () => (await opacity()) === '0');

  const studio = await openPage(t, `${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}`);
  await studio.getByLabel('Source').selectOption('microphone');
  await goLive(studio).click();
  await page.getByText('Sound only').waitFor();

  const listener = await openPage(t, `${cluster.door}/watch/cup?edge=edge-1#token=${cluster.token}`);
  await sounds(listener);
  const offer = listener.waitForRequest((request) => request.method() === 'POST' && !request.url().includes('/report'));
  await cluster.inflict('edge-1', 'killed');
  for (const end = Date.now() + 3000; Date.now() < end; await sleep(50)) assert.equal(await opacity(), '0');
  assert.match((await offer).url(), /[?&]ticket=/);
});

test('a player that leaves the document for a moment plays on', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send([{ stream: 'game' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'game');
  await page.evaluate('player.element.remove()');
  await sleep(300);
  await page.evaluate('document.body.append(player.element)');
  await until('everything to play', () => page.evaluate(() => [...document.querySelectorAll('video'), ...document.querySelectorAll('audio')].every(({ paused }) => !paused)));
  await plays(page, 'game');

  await page.evaluate('player.element.remove(); setTimeout(() => document.body.append(player.element))');
  await sleep(300);
  await until('the picture to play', () => page.evaluate('!player.viewer.pictures[0].video.paused'));

  await page.evaluate('[window.picture] = player.viewer.pictures; picture.element.style.opacity = 0.5; document.body.append(player.element); picture.video.pause()');
  await sleep(300);
  assert.deepEqual(await page.evaluate('[picture.element.style.opacity, picture.video.paused]'), ['0.5', true]);
});

test('the page says that no edge can be reached', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send([{ stream: 'game' }]);
  const { door, program } = await cluster.link('cut: up');
  const page = await openPage(t, `${door}/watch/cup#token=${cluster.token}`);
  await says(page, 'The video cannot get through');
  program.type('delay: 10ms');
  await plays(page, 'game');
});

test('a player asks to resume after its last picture, however long ago that was', async (t) => {
  const cluster = await Cluster.start(t, { flags: ['--no-migration'] });
  const sender = await cluster.send([{ stream: 'game' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup?edge=edge-1#token=${cluster.token}`);
  await plays(page, 'game');
  await sender.stop();
  await sleep(1000);
  await page.evaluate(() => {
    const now = performance.now.bind(performance);
    performance.now = () => now() + 3_600_000;
  });
  await sleep(500);
  const offer = page.waitForRequest((request) => request.method() === 'POST' && !request.url().includes('/report'));
  await cluster.inflict('edge-1', 'killed');
  assert.match((await offer).url(), /[?&]after=\d/);
});

test('a listener keeps its sound while the session for a new stream is slow to connect', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const studio = await openPage(t, `${cluster.door}/publish/cup/radio#token=${cluster.publishToken}`);
  await studio.getByLabel('Source').selectOption('microphone');
  await goLive(studio).click();
  await studio.getByText('Live on').waitFor();
  const page = await openPage(t, 'about:blank');
  const answersLack = (/** @type {RegExp} */ lines, /** @type {number | undefined} */ times) => page.route('**/whep/**', async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: (await response.text()).replaceAll(lines, '') });
  }, { times });
  await answersLack(/a=spillway-lines.*\r\n/g, undefined); // so a new stream takes a second session, as at an older edge
  await page.goto(`${cluster.door}/watch/cup#token=${cluster.token}`);
  await sounds(page);
  await page.evaluate('window.first = player.viewer.session');
  await answersLack(/a=candidate:.*\r\n/g, 1);
  await cluster.send([{ stream: 'game' }]);
  await until('a second session', () => page.evaluate('player.viewer.session !== first'));
  assert.equal(await page.evaluate('first.connection.closed && !player.viewer.session.connection.heard'), false);
  await plays(page, 'game');
  await until('the first session to close', () => page.evaluate('first.connection.closed'));
});

// Each try of a page that waits takes one, so it gets there in a quarter of an hour.
test('a page that has used up its peer connections plays all the same', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send([{ stream: 'game' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'game');
  await page.evaluate('window.peers = []; try { for (;;) { peers.push(new RTCPeerConnection()); peers.at(-1).close(); } } catch {}');
  await page.evaluate('window.first = player.viewer.session; first.close()');
  await until('the browser to refuse', () => page.evaluate('player.viewer.refusal?.reason === "browser"'));
  await page.evaluate('peers.length = 0');
  await until('another session', () => page.evaluate('player.viewer.session !== first'));
  await plays(page, 'game');
});
