import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { createSocket } from 'node:dgram';
import { once } from 'node:events';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { scratch } from './support/programs.js';
import { RESUME_MS, STALL_MS, assertRising, longestGap, moving } from './support/screen.js';
import { openSite } from './support/site.js';
import { until } from './support/wait.js';
import { plays, says } from './support/watch-page.js';

/** @import { Call } from './support/site.js' */

const GAME = { stream: 'game', audio: '64kbit' };

/**
 * Waits until a viewer plays by HLS, and says so.
 * @param {Call} call
 * @param {string} reason
 */
async function behindLive(call, reason) {
  await until(`HLS because of ${reason}`, async () => {
    const status = await call('status');
    return status.state === 'playing' && status.behindLive?.reason === reason && status.badge === 'Behind live';
  }, 30_000);
  await moving(call, ['game'], 30);
}

/**
 * Ends a viewer's session, keeps its next ones from connecting, and waits until it plays by HLS.
 * @param {import('node:test').TestContext} t
 * @param {Cluster} cluster
 * @param {Call} call
 */
async function blockMedia(t, cluster, call) {
  const blackHole = createSocket('udp4').bind(0, '127.0.0.1');
  t.after(() => blackHole.close());
  await once(blackHole, 'listening');
  await call('blockTCP');
  await call('divertMedia', blackHole.address().port);
  for (const edge of ['edge-1', 'edge-2']) await cluster.inflict(edge, 'killed');
  await cluster.revive('edge-1', 'killed');
  await behindLive(call, 'no-connection');
}

test('a viewer without WebRTC and one whom a full fleet refuses both watch by HLS, through the death of a packager', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, seats: 1, flags: ['--packagers=2'] });
  await cluster.send([GAME]);
  const [seated, refused, bare] = await Promise.all([1, 2, 3].map(() => openSite(t, 'chromium', cluster.door)));
  await seated('join', { token: cluster.token });
  await moving(seated, ['game'], 5);
  await bare('removeWebRTC');
  for (const call of [refused, bare]) await call('join', { token: cluster.token });
  await Promise.all([behindLive(refused, 'full'), behindLive(bare, 'no-webrtc')]);
  assert.deepEqual(await seated('fetched', 'vendor/hls'), [], 'a viewer with a seat has loaded hls.js');

  // Each viewer is on one of the two. 90 frames are more than a player has buffered.
  for (const [name, fault] of /** @type {const} */ ([['packager-1', 'paused'], ['packager-2', 'killed']])) {
    const faultAt = Date.now();
    await cluster.inflict(name, fault);
    for (const [shown] of await Promise.all([refused, bare].map((call) => moving(call, ['game'], 90)))) {
      const { ms } = longestGap(shown, faultAt);
      t.diagnostic(`${name} ${fault}: longest gap ${ms} ms`);
      assert.ok(ms <= RESUME_MS, `the video froze for ${ms} ms`);
    }
    if (fault === 'killed') break;
    await cluster.revive(name, fault);
    await until(`${name} to have a playlist again`, async () => (await fetch(`${cluster.node(name).http}/hls/cup/game/index.m3u8?token=${cluster.token}`)).ok);
  }

  const [[live], [late]] = await Promise.all([seated, bare].map((call) => moving(call, ['game'], 1)));
  const delays = late.flatMap(({ at, number }) => live.filter((sight) => sight.number === number).map((sight) => at - sight.at)).sort((a, b) => a - b);
  t.diagnostic(`behind WebRTC: median ${delays[delays.length >> 1]} ms, at most ${delays.at(-1)} ms`);

  await seated('leave');
  await until('a return to WebRTC', async () => (await refused('status')).badge === 'Live', 30_000);
  for (const call of [refused, bare]) assertRising((await moving(call, ['game'], 15))[0]);
  t.diagnostic(`through the return to WebRTC: longest gap ${longestGap((await refused('sights')).game, Date.now() - 3000).ms} ms`);
});

test('a viewer whose media becomes blocked goes on by HLS, also through a change of sender, and sees no picture twice', async (t) => {
  const cluster = await Cluster.start(t, { flags: ['--packagers=1'] });
  await cluster.send([{ ...GAME, origin: 'origin-1' }]);
  const call = await openSite(t, 'chromium', cluster.door);
  await call('join', { token: cluster.token });
  await moving(call, ['game'], 60);
  await blockMedia(t, cluster, call);

  const faultAt = Date.now();
  await cluster.inflict('origin-1', 'killed');
  const [shown] = await moving(call, ['game'], 150);
  t.diagnostic(`origin killed: longest gap ${longestGap(shown, faultAt).ms} ms`);
  assertRising(shown);
});

test('a viewer without Media Source whose media becomes blocked sees no picture twice in the browser\'s own HLS player', async (t) => {
  const cluster = await Cluster.start(t, { flags: ['--packagers=1'] });
  await cluster.send([GAME]);
  const call = await openSite(t, 'chromium', cluster.door);
  await call('join', { token: cluster.token });
  await moving(call, ['game'], 240);
  await call('removeMediaSource');
  await blockMedia(t, cluster, call);
  assertRising((await moving(call, ['game'], 1))[0]);
});

test('on its return from HLS, the main picture plays on until its next keyframe, and stays the main one', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, seats: 1, flags: ['--packagers=1'] });
  await cluster.send(['game', 'cam1'].map((stream) => ({ stream, keyframes: { every: '8s', deaf: true } })));
  const [seated, call] = await Promise.all([1, 2].map(() => openSite(t, 'chromium', cluster.door)));
  await seated('join', { token: cluster.token });
  await moving(seated, ['game'], 5);
  await call('join', { token: cluster.token, streams: ['game', 'cam1'] });
  await behindLive(call, 'full');
  await until('a keyframe to have passed', async () => Number((await call('sights')).game.at(-1)?.number) % 240 < 30, 15_000);
  const leftAt = Date.now();
  await seated('leave');
  await until('a return to WebRTC', async () => {
    const { main, badge } = await call('status');
    assert.equal(main, 'game');
    return badge === 'Live';
  }, 30_000);
  const [shown] = await moving(call, ['game', 'cam1'], 15);
  assertRising(shown);
  const { ms } = longestGap(shown, leftAt);
  assert.ok(ms <= STALL_MS, `the video froze for ${ms} ms`);
});

// Two fleets with one secret stand in for the two sides of a split. The second one's sender shows each picture later.
test('a viewer who is passed to the other side of a split sees no picture twice', async (t) => {
  const secretFile = join(scratch(), 'key');
  writeFileSync(secretFile, randomUUID());
  const sides = await Promise.all([1, 2].map(() => Cluster.start(t, { edges: 1, flags: ['--packagers=1', `--secret-file=${secretFile}`] })));
  const [own, other] = sides.map((side) => side.node('packager-1').http);
  await sides[0].send([GAME]);
  await sides[1].send([GAME]);
  const call = await openSite(t, 'chromium', sides[0].door);
  await call('removeWebRTC');
  await call('join', { token: sides[0].token });
  await behindLive(call, 'no-webrtc');
  await call('divertRequests', own, other);
  const [shown] = await moving(call, ['game'], 90);
  assertRising(shown);
  assert.ok(shown.some(({ number }, index) => index > 0 && Number(number) > Number(shown[index - 1].number) + 15), 'it skipped nothing for the trail');
});

test('in HLS a live stream stands in for one that is not, and nothing from WebRTC is shown over it', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1'] });
  await cluster.send([GAME]);
  const camera = await cluster.send([{ stream: 'cam1' }]);
  const page = await openPage(t, 'about:blank');
  await page.addInitScript('delete window.RTCPeerConnection');
  await page.goto(`${cluster.door}/watch/cup?streams=late,cam1,game&messages&captions#token=${cluster.token}`);
  await plays(page, 'cam1');
  await camera.stop();
  await plays(page, 'game');
  const shown = await until('HLS to play', () => page.evaluate(`{
    const { timedData } = player.viewer.pictures[2];
    timedData.message = '1-0';
    timedData.captions.texts.set('CC1', 'Goal');
    player.viewer.dispatchEvent(new Event('change'));
    player.viewer.behindLive && player.element.querySelector('[data-main][data-state=playing]') && player.element.textContent }`));
  assert.doesNotMatch(String(shown), /1-0|Goal|CC1/);
});

test('the watch page takes hls.js from another door if its own refuses or hangs', async (t) => {
  const cluster = await Cluster.start(t, { flags: ['--packagers=1'] });
  await cluster.send([GAME]);
  for (const hangs of [false, true]) {
    const page = await openPage(t, 'about:blank');
    await page.addInitScript('delete window.RTCPeerConnection');
    await page.route(`${cluster.door}/assets/vendor/*`, (route) => hangs || route.abort());
    await page.goto(`${cluster.door}/watch/cup#token=${cluster.token}`, { waitUntil: 'commit' });
    await plays(page, 'game');
    await page.close();
  }
});

test("HLS takes the layer of the picture's size, and says why a link has ended", async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1'] });
  await cluster.send([GAME]);
  const page = await openPage(t, 'about:blank');
  await page.addInitScript('delete window.RTCPeerConnection');
  await page.goto(`${cluster.door}/watch/cup#token=${cluster.sign('--holder=ann')}`);
  const layerUnder = async (/** @type {string} */ css, /** @type {number} */ layer) => {
    await page.locator('.spillway').evaluate(({ style }, text) => (style.cssText = text), css);
    await page.waitForRequest(new RegExp(`/video${layer}\\.m3u8`), { timeout: 30_000 });
  };
  await plays(page, 'game', 270);
  await layerUnder('width: 320px', 1);
  await layerUnder('display: none', 0);
  await page.locator('.spillway').evaluate(({ style }) => (style.cssText = ''));
  const body = JSON.stringify({ holders: ['ann'] });
  const revoked = await fetch(`${cluster.node('origin-1').admin}/api/v1/revocations`, { method: 'POST', body, headers: { 'Content-Type': 'application/json' } });
  assert.ok(revoked.ok, await revoked.text());
  await says(page, 'This link has been withdrawn');
});
