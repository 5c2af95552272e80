// A browser never asks for the packets before the first that it saw, so the edge sends them again unasked.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { relayMedia } from './support/relay.js';
import { assertRising, join, longestGap, moving } from './support/screen.js';
import { openSite } from './support/site.js';

/** @import { TestContext } from 'node:test' */

const LOST = [12, 16, 20, 24];

/**
 * Loses the first `lose` RTP packets that an edge sends to each client.
 * If `lateMs` is set, they come together after all, that long after the first.
 * The lab's link goes by sizes, and so cannot tell the end of a handshake from the start of a stream.
 * @param {TestContext} t
 * @param {Cluster} cluster
 */
async function startRelay(t, cluster) {
  const relay = { port: 0, lose: 0, lateMs: 0 };
  relay.port = await relayMedia(t, cluster.node('edge-1'), (pass) => {
    let { lose } = relay;
    let dueAt = 0;
    return (packet) => {
      if (lose-- <= 0) return pass(packet);
      dueAt ||= Date.now() + relay.lateMs;
      if (relay.lateMs) setTimeout(() => pass(packet), dueAt - Date.now());
    };
  });
  return relay;
}

/**
 * @param {TestContext} t
 * @param {number} lateMs
 */
async function playsOnWithoutItsFirstPackets(t, lateMs) {
  const cluster = await Cluster.start(t, { edges: 1 });
  // No keyframe comes to the rescue. Each frame is one packet, so the loss takes many.
  await cluster.send([{ stream: 'game', layers: [{ height: 180, rate: '100kbit' }], frame_rate: 30, keyframes: { every: '10s', ratio: 2, deaf: true } }]);
  const relay = await startRelay(t, cluster);
  const call = await openSite(t, 'chromium', cluster.door);
  await call('divertMedia', relay.port);
  relay.lateMs = lateMs;
  for (relay.lose of LOST) {
    const ms = await join(call, ['game'], { token: cluster.token });
    // The last plays on until it has its buffer again.
    const [shown] = await moving(call, ['game'], relay.lose === LOST.at(-1) ? 200 : 30);
    const gap = longestGap(shown, 0).ms;
    t.diagnostic(`${relay.lose} packets: picture after ${ms} ms, longest gap ${gap} ms`);
    assertRising(shown);
    assert.ok(gap < 1000, `the picture stood for ${gap} ms`);
  }
  const [{ pliCount }] = (await call('status')).video;
  assert.ok(lateMs > 0 || pliCount > 0, 'no start was lost');
}

test('a session whose first packets are lost plays on, and shows nothing twice', (t) => playsOnWithoutItsFirstPackets(t, 0));
test('a session whose first packets are overtaken plays on, and shows nothing twice', (t) => playsOnWithoutItsFirstPackets(t, 300));
