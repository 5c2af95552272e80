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

/** @import { TestContext } from 'node:test' */
/** @import { Call } from './support/site.js' */

const EMPTY_REPAIR_BYTES = 60;
// No keyframe comes to the rescue, so a frame that is not skipped stops the picture for longer than this.
const STOPPED_MS = 1500;
const LEVELS = { stream: 'game', disposable: 0.3, middle: 0.25, slices: 3, layers: [{ height: 270, rate: '1200kbit' }], keyframes: { every: '60s', deaf: true } };

/**
 * Has a site watch through a relay that can lose part of a frame for good. It returns the function that does so to the next disposable one.
 * Those are every second frame after a keyframe, which names its publication in a CSRC.
 * @param {TestContext} t
 * @param {Cluster} cluster
 * @param {Call} call
 */
async function watchThroughHoles(t, cluster, call) {
  /** @type {((place: number) => boolean) | undefined} */
  let armed;
  const port = await relayMedia(t, cluster.node('edge-1'), (pass) => {
    let [ssrc, name, newest, frames, place] = [0, 0, 0, 0, 0];
    /** @type {{timestamp: number, takes: (place: number) => boolean} | undefined} */
    let hole;
    return (packet) => {
      const timestamp = packet.readUInt32BE(4);
      const original = packet.readUInt32BE(8) === (ssrc ||= packet.readUInt32BE(8));
      if (original && timestamp !== newest) {
        const lastCSRC = packet.readUInt32BE(8 + 4 * (packet[0] & 0x0f));
        [newest, place, frames] = [timestamp, 0, lastCSRC === (name ||= lastCSRC) ? 0 : frames];
        if (frames++ % 2 === 1 && armed) [hole, armed] = [{ timestamp, takes: armed }, undefined];
      }
      const lost = timestamp === hole?.timestamp && (original ? hole.takes(place++) : packet.length > EMPTY_REPAIR_BYTES);
      if (!lost) pass(packet);
    };
  });
  await call('blockTCP');
  await call('divertMedia', port);
  await join(call, ['game'], { token: cluster.token });
  await moving(call, ['game'], 45);
  return async (/** @type {(place: number) => boolean} */ takes) => {
    const since = Date.now();
    armed = takes;
    const [shown] = await moving(call, ['game'], 30);
    const gap = longestGap(shown, since).ms;
    t.diagnostic(`${takes}: longest gap ${gap} ms`);
    assertRising(shown);
    assert.ok(gap < STOPPED_MS, `the picture stood for ${gap} ms`);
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
  const [{ nackCount, pliCount }] = (await call('status')).video;
  assert.ok(nackCount >= 2 && pliCount === 0, `${nackCount} requests for packets, and ${pliCount} for keyframes`);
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
