import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { Program, built, installed, scratch } from './support/programs.js';
import { assertRising, moving } from './support/screen.js';
import { openSite } from './support/site.js';
import { until } from './support/wait.js';
import { says } from './support/watch-page.js';

test('a stock hls.js plays through a break between two senders, and replays all of it afterwards', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1', `--record=${scratch()}`] });
  const address = (/** @type {string} */ name) => `${cluster.node('packager-1').http}/hls/cup/game/${name}.m3u8?token=${cluster.token}`;
  await cluster.send([{ stream: 'game', audio: '64kbit', origin: 'origin-1' }]);
  const call = await openSite(t, 'chromium', cluster.door);
  await call('playWithStockHLS', address('index'));
  await moving(call, ['game'], 30);
  assert.deepEqual(await call('fetched', '/aac.m3u8'), [], 'it prefers the audio that only one packager has');
  await cluster.inflict('origin-1', 'killed');
  const [live] = await moving(call, ['game'], 150);
  assertRising(live);

  await call('playWithStockHLS', address('recording'), { startPosition: 0 });
  await until('the replay to pass the live picture', async () => Number((await call('sights')).game?.at(-1)?.number) > Number(live[110].number), 40_000);
  const { game: replayed } = await call('sights');
  assertRising(replayed);
  assert.ok(Number(replayed[0].number) <= Number(live[0].number), `the replay began at frame ${replayed[0].number}`);
});

test('a stock hls.js that plays a commentary goes on when only the main sender changes', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1'] });
  const gateway = new Program(t, built('spillway'), ['ingest', cluster.door, '--rtmp=127.0.0.1:0']);
  const commentary = `${await gateway.prints(/rtmp:[/\d.:]+/)}/cup/game.es?token=${cluster.publishToken}`;
  new Program(t, installed('ffmpeg'), [...'-re -f lavfi -i sine=500:r=48000 -c:a aac -f flv'.split(' '), commentary]);
  const first = await cluster.send([{ stream: 'game', audio: '64kbit' }]);
  const index = `${cluster.node('packager-1').http}/hls/cup/game/index.m3u8?token=${cluster.token}`;
  await until('the commentary to be offered', async () => (await (await fetch(index)).text()).includes('LANGUAGE="es"'), 30_000);
  const call = await openSite(t, 'chromium', cluster.door);
  await call('playWithStockHLS', index, { audioPreference: { lang: 'es' } });
  await moving(call, ['game'], 30);
  assert.notDeepEqual(await call('fetched', '/game.es/'), []);
  await first.stop();
  await cluster.send([{ stream: 'game', audio: '64kbit' }]);
  await moving(call, ['game'], 180);
});

test('a browser with neither WebRTC nor Media Source plays HLS by itself, and can choose another stream', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1'] });
  await cluster.send([{ stream: 'game', audio: '64kbit' }, { stream: 'cam1' }]);
  const page = await openPage(t, 'about:blank');
  await page.addInitScript('delete window.RTCPeerConnection; delete window.MediaSource');
  await page.goto(`${cluster.door}/watch/cup#token=${cluster.token}&streams=game,cam1`);
  for (const stream of ['game', 'cam1']) {
    await page.getByLabel(`Watch ${stream}`).click();
    const video = page.locator(`video[data-stream="${stream}"]`);
    await until(`${stream} to play`, () => video.evaluate((/** @type {HTMLVideoElement} */ element) => element.getVideoPlaybackQuality().totalVideoFrames > 45), 40_000);
    await says(page, 'Behind live');
  }
  const src = `${cluster.node('packager-1').http}/hls/cup/game/index.m3u8?token=${cluster.token}`;
  await page.evaluate(`player.close(); window.bare = document.body.appendChild(Object.assign(document.createElement('video'), ${JSON.stringify({ autoplay: true, src })})); 0`);
  await until('a bare video element to play', () => page.evaluate('bare.getVideoPlaybackQuality().totalVideoFrames > 90'), 40_000);
});

test('a bare video element plays if it is started once it has loaded', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1'] });
  await cluster.send([{ stream: 'game', audio: '64kbit' }]);
  const page = await openPage(t, `${cluster.door}/assets/player/index.js`); // any page without a player
  const src = `${cluster.node('packager-1').http}/hls/cup/game/index.m3u8?token=${cluster.token}`;
  await page.evaluate(`{
    window.bare = Object.assign(document.createElement('video'), ${JSON.stringify({ src })});
    bare.onloadedmetadata = () => setTimeout(() => bare.play().catch(() => {}), 700);
    document.body.replaceChildren(bare);
  }`);
  await until('it to play or fail', () => page.evaluate('!!bare.error || bare.getVideoPlaybackQuality().totalVideoFrames > 90'), 40_000);
  assert.equal(await page.evaluate('bare.error?.message'), undefined);
});

test('a bare video element gets one playlist without HTTPS too', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1'] });
  await cluster.send([{ stream: 'game', audio: '64kbit' }]);
  // A browser treats loopback as it does HTTPS, but not a name for it.
  const named = (/** @type {string} */ url) => url.replace(/127[\d.]+/, 'plain.test');
  const packager = cluster.node('packager-1').http;
  const page = await openPage(t, named(`${packager}/assets/player/index.js`), [`--host-resolver-rules=MAP plain.test ${new URL(packager).hostname}, MAP * ~NOTFOUND`]);
  /** @type {string[]} */
  const playlists = [];
  page.on('request', (request) => /\.m3u8/.test(request.url()) && playlists.push(new URL(request.url()).pathname));
  const src = named(`${packager}/hls/cup/game/index.m3u8?token=${cluster.token}`);
  await page.evaluate(`window.bare = Object.assign(document.createElement('video'), ${JSON.stringify({ autoplay: true, src })}); document.body.replaceChildren(bare)`);
  await until('it to play or fail', () => page.evaluate('!!bare.error || bare.getVideoPlaybackQuality().totalVideoFrames > 30'), 40_000);
  assert.deepEqual(await page.evaluate('[isSecureContext, bare.error?.message, bare.webkitAudioDecodedByteCount > 0]'), [false, undefined, true]);
  assert.ok(playlists.some((path) => /video\d/.test(path)) && !playlists.some((path) => /aac|opus/.test(path)), `it read ${playlists}`);
});
