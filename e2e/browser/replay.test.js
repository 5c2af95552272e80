import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { ROOT, scratch } from './support/programs.js';
import { until } from './support/wait.js';
import { plays, says } from './support/watch-page.js';

const PATIENCE_MS = 60_000;

test('the watch page rewinds without a seat, changes camera in place, goes live again, and replays after the event', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1', `--record=${scratch()}`] });
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}&replay`);
  await page.getByText('There is no recording of this broadcast').waitFor();
  await page.getByRole('button', { name: 'Go live' }).click();
  const sender = await cluster.send([{ stream: 'game', audio: '64kbit' }, { stream: 'cam1' }]);
  await says(page, 'Live');
  for (const stream of ['game', 'cam1']) {
    const playlist = `${cluster.node('packager-1').http}/hls/cup/${stream}/recorded-video0.m3u8?token=${cluster.token}`;
    await until(`10 s of ${stream} on disk`, async () => (await (await fetch(playlist)).text()).split('#EXTINF').length > 5, PATIENCE_MS);
  }
  /** @param {string} what @param {string} condition of the replay's video */
  const video = (what, condition) => until(what, () => page.evaluate(`{ const video = window.player?.recording?.video; video && !video.seeking && ${condition} }`), PATIENCE_MS);
  /** @param {number} viewers */
  const seated = (viewers) => until(`${viewers} seats to be taken`, async () => (await (await fetch(`${cluster.node('edge-1').admin}/nodes/edge-1`)).json()).viewers === viewers, PATIENCE_MS);
  await seated(1);

  await page.getByRole('button', { name: 'Rewind' }).click();
  await video('the recording to play', 'video.getVideoPlaybackQuality().totalVideoFrames > 15');
  await seated(0);
  await page.evaluate('player.recording.video.currentTime = 7');
  await video('the seek', 'video.currentTime > 7.2');
  await page.evaluate('player.recording.video.pause()');
  await page.screenshot({ path: `${ROOT}/reports/browser/replay.png` });
  await page.getByLabel('Recorded stream').selectOption('cam1');
  await video('the other camera, paused at that place', 'video.paused && video.currentTime > 1');
  await page.locator('.spillway').press('s');
  assert.ok(await page.locator('.spillway-figures').isHidden(), 'it shows the figures of the live session');
  await page.locator('.spillway').press(String(await page.evaluate('player.recording.streams.indexOf("game") + 1')));
  assert.equal(await page.evaluate('player.recording.stream'), 'game');

  await page.keyboard.press('r');
  await says(page, 'Live');
  await seated(1);
  await sender.stop();
  await page.reload();
  await video('the main picture to play from its start', 'player.recording.stream === "game" && video.currentTime > 1 && video.played.length > 0 && video.played.start(0) < 4.5');
  await page.evaluate('player.replay(9999)');
  await video('the last pictures to play', 'video.played.length > 0 && video.played.start(0) > 4.5');
  await page.evaluate(`player.viewer.token = '${cluster.sign('--holder=ann', '--screens=1')}'; player.replay()`);
  await page.getByText('a token with screens opens no HLS or recording').waitFor();
});

test('a viewer who has given its seat up for a replay returns as a newcomer, without its old frame', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send([{ stream: 'game' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'game');
  await page.evaluate('player.replay()');
  const coverIsBlack = await page.locator('.spillway-picture canvas').evaluate((/** @type {HTMLCanvasElement} */ cover) =>
    cover.getContext('2d')?.getImageData(0, 0, cover.width, cover.height).data.every((value, i) => value === (i % 4 === 3 ? 255 : 0)));
  assert.ok(coverIsBlack, 'the last live frame would be shown again');
  const [offer] = await Promise.all([page.waitForRequest('**/whep/**'), page.evaluate('player.goLive()')]);
  assert.ok(!new URL(offer.url()).searchParams.has('ticket'), 'it asked for a seat that is kept for failovers');
  await plays(page, 'game');
  assert.equal(await page.evaluate('player.viewer.moves'), 0);
});

test('a replay opens the fuller of two recordings, and is unavailable while no packager runs', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=2', `--record=${scratch()}`] });
  /** @param {string} name */
  const recorded = async (name) => (await (await fetch(`${cluster.node(name).http}/hls/cup/recordings?token=${cluster.token}`)).json()).seconds?.game ?? 0;
  const listed = async () => (await (await fetch(`${cluster.door}/streams/cup`, { headers: { Authorization: `Bearer ${cluster.token}` } })).json()).hls ?? [];
  await cluster.inflict('packager-1', 'killed');
  await cluster.send([{ stream: 'game' }]);
  await until('12 s on one disk', async () => (await recorded('packager-2')) >= 12, PATIENCE_MS);
  await cluster.revive('packager-1', 'killed');
  await until('the other to record, and be listed', async () => (await recorded('packager-1')) > 0 && (await listed()).length === 2, PATIENCE_MS);

  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  const hls = [cluster.node('packager-1').http, cluster.node('packager-2').http];
  await page.route('**/streams/cup*', (route) => route.fulfill({ json: { streams: ['game'], hls } })); // a door lists them in any order
  await says(page, 'Live');
  const [index] = await Promise.all([page.waitForRequest(/recording\.m3u8/), page.evaluate('player.replay()')]);
  assert.equal(new URL(index.url()).origin, hls[1]);

  await page.unrouteAll();
  await Promise.all(['packager-1', 'packager-2'].map((name) => cluster.inflict(name, 'killed')));
  await until('no packager to be listed', async () => (await listed()).length === 0, PATIENCE_MS);
  await page.evaluate('player.goLive(); player.replay()');
  await page.getByText('Recordings are unavailable for now').waitFor();
});

test('a replay obeys the settings of the sound, is no reconnection, and does not start in a closed player', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send([{ stream: 'game' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'game');
  await page.evaluate('player.replay(); player.viewer.sound.muted = true; player.viewer.sound.volume = 0.5');
  assert.deepEqual(await page.evaluate('[player.recording.video.muted, player.recording.video.volume]'), [true, 0.5]);
  assert.notEqual(await page.evaluate('player.viewer.state'), 'reconnecting');
  assert.ok(await page.evaluate('player.viewer.state === player.recording.state'));
  await page.evaluate('player.recording.video.volume = 0.25; player.goLive()');
  assert.deepEqual(await page.evaluate('[player.viewer.sound.muted, player.viewer.sound.volume]'), [true, 0.25]);
  assert.equal(await page.evaluate('player.close(); player.replay(5); !!player.recording'), false);
});

test('a replay opens while no edge answers', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1', `--record=${scratch()}`] });
  const sender = await cluster.send([{ stream: 'game' }]);
  const list = `${cluster.node('packager-1').http}/hls/cup/recordings?token=${cluster.token}`;
  await until('8 s on disk', async () => (await (await fetch(list)).json()).seconds?.game >= 8, PATIENCE_MS);
  await sender.stop();
  await cluster.inflict('edge-1', 'paused');
  const door = cluster.node('relay-1').http;
  const headers = { Authorization: `Bearer ${cluster.token}` };
  await until('the door to list nothing', async () => (await fetch(`${door}/streams/cup`, { headers })).status === 503, PATIENCE_MS);
  const page = await openPage(t, `${door}/watch/cup#token=${cluster.token}&replay`);
  await until('the recording to play', () => page.evaluate('window.player?.recording?.video.currentTime > 1'), PATIENCE_MS);
});
