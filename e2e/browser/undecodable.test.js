import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { openSite } from './support/site.js';
import { until } from './support/wait.js';
import { plays } from './support/watch-page.js';

test('a stream that a browser cannot decode costs it no other, as it joins, adds one or loses its edge', async (t) => {
  const cluster = await Cluster.start(t, { flags: ['--no-migration'] });
  const sender = await openSite(t, 'chromium', cluster.door);
  await sender('publishNumbers', 'cam1', cluster.publishToken, 'VP8');
  await cluster.send([{ stream: 'game' }]);
  await cluster.live('cam1');
  const page = await openPage(t, 'about:blank');
  await page.addInitScript(() => {
    const all = RTCRtpReceiver.getCapabilities;
    RTCRtpReceiver.getCapabilities = (kind) => ({ headerExtensions: [], codecs: all(kind)?.codecs.filter(({ mimeType }) => mimeType !== 'video/H264') ?? [] });
  });
  await page.goto(`${cluster.door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'cam1');
  const notes = (/** @type {number} */ count) => until(`${count} notes`, async () => (await page.getByText('cannot play one of the new streams').count()) === count);
  await notes(1);

  await cluster.send([{ stream: 'bench' }]);
  await notes(2);
  await sender('publishNumbers', 'cam2', cluster.publishToken, 'VP8');
  await plays(page, 'cam2');

  const edge = await page.evaluate('player.viewer.session.edge');
  await cluster.inflict(edge, 'killed');
  await until('the new session', () => page.evaluate(`player.viewer.session.edge !== '${edge}' && ['cam1', 'cam2'].every((name) => player.viewer.session.line(name).cursor !== undefined)`));
  // The state follows the connection's counters, which are sampled every 100 ms, so a first frame can come before it.
  const shown = "player.viewer.pictures.filter((picture) => picture.line === player.viewer.session.line(picture.name) && picture.state(performance.now()) === 'playing').length";
  await until('both pictures to play from the new session', () => page.evaluate(`player.viewer.state === 'playing' && ${shown} === 2`), 500);
});
