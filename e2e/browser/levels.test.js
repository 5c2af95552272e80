// What browsers make of a stream whose upper temporal levels are left out, or lost for good.
import assert from 'node:assert/strict';
import { join as joinPath } from 'node:path';
import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { scratch } from './support/programs.js';
import { referenceDecode } from './support/reference.js';
import { relayMedia } from './support/relay.js';
import { assertRising, join, longestGap, moving } from './support/screen.js';
import { openSite } from './support/site.js';
import { until } from './support/wait.js';

/** @import { TestContext } from 'node:test' */
/** @import { Call } from './support/site.js' */

const EMPTY_REPAIR_BYTES = 60;
// No keyframe comes to the rescue, so a frame that is not skipped stops the picture for longer than this.
const STOPPED_MS = 1500;
// An edge sends empty repairs from 250 ms on, and real ones for a second.
const SKIPPED_WITHIN_MS = 600;
const MOST_FRAMES_TRIED = 8;
const LEVELS = { stream: 'game', disposable: 0.3, middle: 0.25, slices: 3, layers: [{ height: 270, rate: '1200kbit' }], keyframes: { every: '60s', deaf: true } };

/**
 * Has a site watch through a relay that can lose part of a frame for good. It returns the function that does so to a disposable one.
 * The relay cannot read a frame, and a busy encoder breaks its pattern. So it takes the next frame, and knows a disposable one by the edge's
 * empty repairs. If none come, it lets the real ones through and takes a frame of the other parity.
 * @param {TestContext} t
 * @param {Cluster} cluster
 * @param {Call} call
 */
async function watchThroughHoles(t, cluster, call) {
  /** @type {{takes: (place: number) => boolean, parity: number, timestamp?: number, at?: number, skipped?: boolean} | undefined} */
  let hole;
  const port = await relayMedia(t, cluster.node('edge-1'), (pass) => {
    let [ssrc, newest, frames, place] = [0, 0, 0, 0];
    return (packet) => {
      const timestamp = packet.readUInt32BE(4);
      const original = packet.readUInt32BE(8) === (ssrc ||= packet.readUInt32BE(8));
      if (original && timestamp !== newest) {
        [newest, place] = [timestamp, 0];
        if (frames++ % 2 === hole?.parity && !hole.at) Object.assign(hole, { timestamp, at: Date.now() });
      }
      if (timestamp !== hole?.timestamp) return pass(packet);
      const empty = !original && packet.length <= EMPTY_REPAIR_BYTES;
      hole.skipped ||= empty;
      if (original ? !hole.takes(place++) : empty) pass(packet);
    };
  });
  await call('blockTCP');
  await call('divertMedia', port);
  await join(call, ['game'], { token: cluster.token });
  await moving(call, ['game'], 45);
  const keyframeRequests = async () => (await until('statistics of the video', async () => (await call('status')).video[0])).pliCount;
  let parity = 1;
  return async (/** @type {(place: number) => boolean} */ takes) => {
    for (let tried = 0; tried < MOST_FRAMES_TRIED; tried++, parity ^= 1) {
      const [asked, since] = [await keyframeRequests(), Date.now()];
      hole = { takes, parity };
      await until('the edge to skip the frame, or not to', () => hole?.skipped || Date.now() - (hole?.at ?? Infinity) > SKIPPED_WITHIN_MS);
      const { skipped } = hole;
      if (!skipped) hole = undefined;
      const [shown] = await moving(call, ['game'], 30);
      const gap = longestGap(shown, since).ms;
      t.diagnostic(`${takes}: ${skipped ? 'skipped' : 'repaired'}, with a longest gap of ${gap} ms`);
      assertRising(shown);
      if (!skipped) continue;
      assert.ok(gap < STOPPED_MS, `the picture stood for ${gap} ms`);
      return assert.equal(await keyframeRequests(), asked, 'it has asked for a keyframe');
    }
    assert.fail('the edge has sent no empty repair');
  };
}

/**
 * Requires every picture that a site has shown to be one that the sender made, and returns their numbers.
 * @param {Call} call
 * @param {{stop: () => Promise<unknown>}} sender
 * @param {string} dump its folder
 */
async function assertTrue(call, sender, dump) {
  const shown = await call('takenFingerprints');
  await sender.stop();
  const reference = new Set(await referenceDecode(joinPath(dump, 'game-270.h264'), 270));
  assert.ok(shown.length > 60);
  assert.deepEqual(shown.filter((picture) => !reference.has(JSON.stringify(picture))), []);
  return shown.map(({ number }) => Number(number));
}

test('Chromium goes on past a disposable frame that is lost for good, whichever of its slices it has', async (t) => {
  const [cluster, dump] = [await Cluster.start(t, { edges: 1 }), scratch()];
  const call = await openSite(t, 'chromium', cluster.door);
  const sender = await cluster.send([LEVELS], `--dump=${dump}`);
  const lose = await watchThroughHoles(t, cluster, call);
  await call('startFingerprints');
  await lose(() => true);
  await lose((place) => place === 0);
  await lose((place) => place === 1);
  await lose((place) => place > 0);
  const [{ nackCount, keyFramesDecoded }] = (await call('status')).video;
  assert.ok(nackCount >= 4 && keyFramesDecoded === 1, `${nackCount} requests, and ${keyFramesDecoded} keyframes`);
  await assertTrue(call, sender, dump);
});

test("Firefox goes on past such a frame of the publish page's VP8", async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const [sender, call] = await Promise.all([openSite(t, 'chromium', cluster.door), openSite(t, 'firefox', cluster.door)]);
  await sender('publishNumbers', 'game', cluster.publishToken);
  await cluster.live('game');
  const lose = await watchThroughHoles(t, cluster, call);
  await lose(() => true);
  await lose(() => true);
  const [{ nackCount }] = (await call('status')).video;
  assert.ok(nackCount >= 2, `${nackCount} requests for packets`);
});

test('on a link that carries only the base level, Chromium shows true pictures with no keyframe', async (t) => {
  const [cluster, dump] = [await Cluster.start(t, { edges: 1 }), scratch()];
  const link = await cluster.link('delay: 20ms, rate: 2Mbit');
  const call = await openSite(t, 'chromium', link.door);
  const sender = await cluster.send([LEVELS], `--dump=${dump}`);
  await join(call, ['game'], { token: cluster.token });
  await moving(call, ['game'], 90);
  await call('startFingerprints');
  const since = Date.now();
  link.program.type('delay: 20ms, rate: 800kbit');
  const [shown] = await moving(call, ['game'], 75);
  const [{ keyFramesDecoded }] = (await call('status')).video;
  const gap = longestGap(shown, since).ms;
  const numbers = await assertTrue(call, sender, dump);
  const passedOver = numbers.filter((number, i) => number - numbers[i - 1] === 4).length;
  t.diagnostic(`longest gap ${gap} ms; ${passedOver} middle frames passed over`);
  assert.ok(gap < STOPPED_MS && keyFramesDecoded === 1 && passedOver > 5);
});
