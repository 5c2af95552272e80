// A browser never asks for the packets before the first that it saw, so the edge sends them again unasked.
import assert from 'node:assert/strict';
import { createSocket } from 'node:dgram';
import { once } from 'node:events';
import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { assertRising, join, longestGap, moving } from './support/screen.js';
import { openSite } from './support/site.js';

/** @import { TestContext } from 'node:test' */
/** @import { Socket } from 'node:dgram' */

const LOST = [12, 16, 20, 24];
const DELAY_MS = 20;

/**
 * Relays UDP to a port, and loses the first `lose` RTP packets that come back to each client.
 * If `lateMs` is set, they come together after all, that long after the first.
 * The lab's link goes by sizes, and so cannot tell the end of a handshake from the start of a stream.
 * @param {TestContext} t
 * @param {number} target
 */
async function startRelay(t, target) {
  const front = createSocket('udp4');
  await once(front.bind(0, '127.0.0.1'), 'listening');
  const relay = { port: front.address().port, lose: 0, lateMs: 0 };
  /** @type {Map<number, Socket>} */
  const backs = new Map();
  let open = true;
  /** @type {(from: Socket, datagram: Buffer, port: number) => void} */
  const pass = (from, datagram, port) => void setTimeout(() => open && from.send(datagram, port, '127.0.0.1'), DELAY_MS);
  front.on('message', (datagram, { port }) => {
    let { lose } = relay;
    let dueAt = 0;
    /** @param {Buffer} reply */
    const passBack = (reply) => {
      if (!isRTP(reply) || lose-- <= 0) return pass(front, reply, port);
      dueAt ||= Date.now() + relay.lateMs;
      if (relay.lateMs) setTimeout(() => pass(front, reply, port), dueAt - Date.now());
    };
    const back = backs.get(port) ?? createSocket('udp4', passBack);
    backs.set(port, back);
    pass(back, datagram, target);
  });
  t.after(() => {
    open = false;
    for (const socket of [front, ...backs.values()]) socket.close();
  });
  return relay;
}

/** @param {Buffer} datagram as RFC 5761 and RFC 7983 tell it from RTCP, STUN and DTLS */
function isRTP([first, second]) {
  return first >> 6 === 2 && (second < 192 || second > 223);
}

/**
 * @param {TestContext} t
 * @param {number} lateMs
 */
async function playsOnWithoutItsFirstPackets(t, lateMs) {
  const cluster = await Cluster.start(t, { edges: 1 });
  // No keyframe comes to the rescue. Each frame is one packet, so the loss takes many.
  await cluster.send([{ stream: 'game', layers: [{ height: 180, rate: '100kbit' }], frame_rate: 30, keyframes: { every: '10s', ratio: 2, deaf: true } }]);
  const relay = await startRelay(t, Number(/--media[= ]\S*:(\d+)/.exec(cluster.node('edge-1').argv.join(' '))?.[1]));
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
