import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { join, spread, survive } from './support/screen.js';
import { openSite } from './support/site.js';
import { sleep } from './support/wait.js';

const IDLE_OFFER = [
  'v=0', 'o=- 1 1 IN IP4 0.0.0.0', 's=-', 't=0 0', 'a=group:BUNDLE 0', 'm=video 9 UDP/TLS/RTP/SAVPF 96', 'c=IN IP4 0.0.0.0', 'a=mid:0', 'a=recvonly', 'a=rtcp-mux',
  'a=setup:actpass', 'a=ice-ufrag:abcd', 'a=ice-pwd:abcdefghijklmnopqrstuvwx', `a=fingerprint:sha-256 ${'AB:'.repeat(31)}AB`, 'a=rtpmap:96 VP8/90000', '',
].join('\r\n');

/**
 * Starts a fleet with a stream that both browsers can play.
 * @param {import('node:test').TestContext} t
 * @param {{edges: number, seats?: number, flags?: string[]}} size
 */
async function liveCluster(t, size) {
  const cluster = await Cluster.start(t, size);
  const sender = await openSite(t, 'chromium', cluster.door);
  await sender('publishNumbers', 'game', cluster.publishToken);
  await cluster.live('game');
  return cluster;
}

for (const browser of /** @type {const} */ (['chromium', 'firefox'])) {
  test(`${browser} keeps its certificate, and so fails over twice on an expired token`, async (t) => {
    const cluster = await liveCluster(t, { edges: 3, flags: ['--no-migration'] });
    const call = await openSite(t, browser, cluster.door);
    const expiry = sleep(6000);
    await join(call, ['game'], { token: cluster.sign('--ttl=5s') });
    await expiry;
    for (const fault of /** @type {const} */ (['killed', 'drained'])) await survive(t, cluster, call, ['game'], fault, 'asks again');
  });

  test(`${browser} gets a seat through a flood of offers that never connect`, async (t) => {
    const cluster = await liveCluster(t, { edges: 1, seats: 3 });
    const call = await openSite(t, browser, cluster.door);
    const init = { method: 'POST', body: IDLE_OFFER, headers: { 'Content-Type': 'application/sdp', Authorization: `Bearer ${cluster.token}` } };
    const reasons = new Set();
    const offer = async () => {
      const response = await fetch(`${cluster.door}/whep/cup/game`, init);
      const body = await response.text();
      if (!response.ok) reasons.add(JSON.parse(body).reason);
    };
    const flood = setInterval(() => offer().catch(() => {}), 50); // the last ones outlive the fleet
    try {
      await sleep(2500);
      const times = [];
      while (times.length < 4) times.push(await join(call, ['game'], { token: cluster.token }));
      t.diagnostic(`first picture: ${spread(times)}`);
    } finally {
      clearInterval(flood);
    }
    assert.deepEqual([...reasons], ['busy']);
  });
}
