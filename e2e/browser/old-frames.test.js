import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { sleep, until } from './support/wait.js';
import { plays, says } from './support/watch-page.js';

test('a viewer on HLS never goes back when the playlist stops, and has no old thumbnail on its return to WebRTC', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1'] });
  await cluster.send([{ stream: 'game', audio: '64kbit' }]);
  const camera = await cluster.send([{ stream: 'cam1', audio: '64kbit' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup?streams=game,cam1#token=${cluster.token}`);
  await page.route('**/whep/**', (route) => route.fulfill({ status: 503, headers: { 'Retry-After': '1' }, json: { reason: 'full' } }));
  await page.reload();
  await says(page, 'Behind live');
  await plays(page, 'game');
  await page.evaluate('player.viewer.main = "cam1"');
  await plays(page, 'cam1');

  await page.evaluate(`{
    window.video = document.querySelector('video[data-stream="cam1"]');
    window.stepsBack = [];
    let reached = 0;
    video.ontimeupdate = video.onemptied = () => (reached = video.currentTime);
    video.onseeking = () => video.currentTime < reached && stepsBack.push(reached - video.currentTime);
  }`);
  await sleep(500);
  // hls.js does this by itself after some stops only.
  await page.evaluate('video.currentTime -= 0.5');
  await camera.stop();
  await until('the other stream to be chosen, or this one to stand', () => page.evaluate('!player.viewer.behindLive || player.viewer.main !== "cam1"'));
  const stepsBack = await page.evaluate('stepsBack');

  const oldThumbnail = await page.evaluate(`{
    const cover = player.viewer.pictures.find(({ name }) => name === 'game').element.querySelector('canvas');
    !cover.hidden && cover.getContext('2d').getImageData(0, 0, cover.width, cover.height).data.some((value, i) => i % 4 < 3 && value > 0);
  }`);
  assert.deepEqual({ stepsBack, oldThumbnail }, { stepsBack: [], oldThumbnail: false });
  await page.unroute('**/whep/**');
  await says(page, 'Live');
  await page.locator('.spillway-picture:has([data-stream="game"]) canvas').waitFor({ state: 'hidden' });
});
