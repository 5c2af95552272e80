import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Cluster, LAYERS } from './support/cluster.js';
import { FOUR_FAULTS, join, spread, survive } from './support/screen.js';
import { openSite } from './support/site.js';
import { until } from './support/wait.js';

const FAULTS = /** @type {const} */ (['killed', 'paused', 'drained']);
const STREAMS = ['game', 'cam1'];
const SENDERS = [{ stream: 'game', audio: '32kbit' }, { stream: 'cam1', layers: LAYERS.slice(0, 1), keyframes: { phase: '700ms' } }];

test('at a 40 ms round trip the picture comes quickly, and outlives four edges', async (t) => {
  const cluster = await Cluster.start(t, { edges: 5 });
  await cluster.send(SENDERS);
  const call = await openSite(t, 'chromium', (await cluster.link('delay: 20ms')).door);

  const times = [];
  while (times.length < 10) times.push(await join(call, STREAMS, { token: cluster.token, streams: STREAMS }));
  t.diagnostic(`first picture: ${spread(times)}`);
  for (const [fault, way] of FOUR_FAULTS) await survive(t, cluster, call, STREAMS, fault, way);
});

/** @param {import('node:test').TestContext} t @param {'migrates' | 'asks again'} way */
async function outliveOwnDoors(t, way) {
  const cluster = await Cluster.start(t, { edges: 4, flags: way === 'migrates' ? [] : ['--no-migration'] });
  await cluster.send(SENDERS);
  const call = await openSite(t, 'chromium', cluster.door);
  await call('hide');

  for (const [index, fault] of FAULTS.entries()) {
    const edge = cluster.node(`edge-${index + 1}`);
    await join(call, STREAMS, { server: edge.http, edge: edge.name, token: cluster.token, streams: STREAMS, muted: true, adaptive: false }); // or its video would stop
    await until('the tab to be hidden', async () => (await call('status')).hidden);
    assert.equal((await call('status')).edge, edge.name);
    await survive(t, cluster, call, STREAMS, fault, way);
  }
}

for (const way of /** @type {const} */ (['migrates', 'asks again'])) {
  test(`a hidden tab ${way} too, when its edge is also its front door`, (t) => outliveOwnDoors(t, way));
}
