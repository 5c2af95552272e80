import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { assertRising, join, longestGap, moving, survive } from './support/screen.js';
import { openSite } from './support/site.js';
import { sleep, until } from './support/wait.js';

/** @import { TestContext } from 'node:test' */
/** @import { Call } from './support/site.js' */

// The video is back within 0.5 s. The rest is for a busy machine.
const RETURN_MS = 1500;

/**
 * Returns the bytes of each kind that come in a second.
 * @param {Call} call
 */
async function bytesInASecond(call) {
  const before = await call('status');
  await sleep(1000);
  const after = await call('status');
  const sum = (/** @type {any[]} */ tracks) => tracks.reduce((total, track) => total + track.bytesReceived, 0);
  return { video: sum(after.video) - sum(before.video), audio: sum(after.audio) - sum(before.audio) };
}

/** @param {Call} call */
function paused(call) {
  return until('the video to stop', async () => (await bytesInASecond(call)).video === 0);
}

/**
 * Shows the player again, and checks that its video is soon back with no picture twice.
 * @param {TestContext} t
 * @param {Call} call
 */
async function returns(t, call) {
  const shownAt = await call('restyle', 'width: 640px');
  const [sights] = await moving(call, ['game'], 10);
  const ms = Number(sights.find(({ at }) => at >= shownAt)?.at) - shownAt;
  t.diagnostic(`back after ${ms} ms`);
  assertRising(sights);
  assert.ok(ms <= RETURN_MS, `it was back after ${ms} ms`);
}

test('the player takes the layer of its size, and only audio while it is hidden', async (t) => {
  const cluster = await Cluster.start(t);
  await cluster.send([{ stream: 'game', audio: '32kbit' }]);
  const call = await openSite(t, 'chromium', cluster.door);
  await join(call, ['game'], { token: cluster.token });
  const lists = await call('fetched', '/streams/');
  const shows = (/** @type {number} */ height) => until(`${height} lines`, async () => (await call('status')).heights[0] === height);
  await shows(270);
  await call('restyle', 'width: 160px');
  await shows(90);

  await call('restyle', 'width: 640px; margin-top: 400vh');
  await paused(call);
  await returns(t, call);
  await shows(270);

  await call('restyle', 'display: none');
  await paused(call);
  const { edge } = await call('status');
  await cluster.covered(edge);
  await cluster.inflict(edge, 'killed');
  await sleep(3500); // for which a picture may stand before it counts as stalled
  const { video, audio } = await bytesInASecond(call);
  const { state, offers, interruptions } = await call('status');
  assert.deepEqual({ video, audible: audio > 0, state, offers, interruptions }, { video: 0, audible: true, state: 'playing', offers: 1, interruptions: 0 });
  await returns(t, call);

  await call('hide');
  await paused(call);
  assert.deepEqual(await call('fetched', '/streams/'), lists, 'a playing page asked for the list');
});

for (const browser of /** @type {const} */ (['chromium', 'firefox'])) {
  test(`${browser} adds, drops and pauses streams with no new offer, and asks for no list while it plays`, async (t) => {
    const cluster = await Cluster.start(t);
    const sender = await openSite(t, 'chromium', cluster.door);
    await sender('publishNumbers', 'game', cluster.publishToken);
    await cluster.live('game');
    const call = await openSite(t, browser, cluster.door);
    await join(call, ['game'], { token: cluster.token });
    const lists = await call('fetched', '/streams/');
    const { offers } = await call('status'); // a join rightly asks a second door if the first is slow

    const addedAt = Date.now();
    await sender('publishNumbers', 'cam1', cluster.publishToken);
    const [game] = await moving(call, ['game', 'cam1'], 10);
    t.diagnostic(`the new stream came after ${(await call('sights')).cam1[0].at - addedAt} ms, and the other's longest gap was ${longestGap(game, addedAt).ms} ms`);
    await survive(t, cluster, call, ['game', 'cam1'], 'killed', 'migrates');

    await call('restyle', 'display: none');
    await paused(call);
    await sender('unpublish', 'cam1');
    await until('the hidden page to hear of the end', async () => (await call('status')).states.join() === 'playing,stalled');
    await returns(t, call);

    await call('setStreams', ['cam1']);
    await paused(call);
    await call('setStreams', ['game']);
    await moving(call, ['game'], 10);
    assert.equal((await call('status')).offers, offers);
    assert.deepEqual(await call('fetched', '/streams/'), lists, 'a playing page asked for the list');
  });
}

test('a hidden player without audio hears of its stream\'s end after it has asked again', async (t) => {
  const cluster = await Cluster.start(t, { flags: ['--no-migration'] });
  const sender = await cluster.send([{ stream: 'game' }]);
  const call = await openSite(t, 'chromium', cluster.door);
  await join(call, ['game'], { token: cluster.token });
  await call('restyle', 'display: none');
  await paused(call);
  const { edge } = await call('status');
  await cluster.inflict(edge, 'killed');
  await until('the new session', async () => (await call('status')).edge !== edge);
  await sleep(3500); // for which a picture may stand before it counts as stalled
  await paused(call);
  assert.deepEqual((await call('status')).states, ['playing']);

  const lists = await call('fetched', '/streams/');
  await sender.stop();
  await until('the page to hear of the end', async () => (await call('status')).states.join() === 'stalled');
  assert.deepEqual(await call('fetched', '/streams/'), lists, 'it took a door to say so');
});
