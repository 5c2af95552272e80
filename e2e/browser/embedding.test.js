import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Cluster, LAYERS } from './support/cluster.js';
import { assertRising, join, longestGap, moving } from './support/screen.js';
import { openSite } from './support/site.js';
import { until } from './support/wait.js';

test('another origin can read refusals, and POST, PATCH and DELETE with a token', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, seats: 1 });
  const { token } = cluster;
  const call = await openSite(t, 'chromium', cluster.door);
  const refusal = async () => {
    await until('a refusal', async () => (await call('status')).reason);
    const { state, reason, retryAfterMs } = await call('status');
    return [state, reason, retryAfterMs];
  };

  await call('join', { token: 'wrong', streams: ['game'] });
  assert.deepEqual(await refusal(), ['failed', 'unauthorized', 0]);
  await call('join', { token, streams: ['game'] });
  assert.deepEqual(await refusal(), ['not-live', 'not-live', 1000]);

  await cluster.send([{ stream: 'game' }]);
  await moving(call, ['game'], 5);
  for (const [quality, layer] of /** @type {const} */ ([['medium', 1], ['low', 0]])) {
    await call('setQuality', quality);
    await until(`${quality} quality`, async () => (await call('status')).heights[0] === LAYERS[layer].height);
  }
  await call('leave');
  await join(call, ['game'], { token }); // on the only seat
});

test('a viewer without UDP plays over TCP', async (t) => {
  const cluster = await Cluster.start(t);
  await cluster.send([{ stream: 'game' }]);
  const call = await openSite(t, 'chromium', cluster.door);
  await call('blockUDP');
  await join(call, ['game'], { token: cluster.token });
  (await moving(call, ['game'], 60)).forEach(assertRising);
  assert.equal((await call('status')).protocol, 'tcp');
});

for (const [how, streams] of /** @type {[string, string[]?][]} */ ([['named', ['game', 'cam1']], ['found']])) {
  test(`a stream that comes later starts unaided, when streams are ${how}`, async (t) => {
    const cluster = await Cluster.start(t);
    await cluster.send([{ stream: 'game' }]);
    const call = await openSite(t, 'chromium', cluster.door);
    await join(call, ['game'], { token: cluster.token, streams });

    const since = Date.now();
    await cluster.send([{ stream: 'cam1' }]);
    const [game] = await moving(call, ['game', 'cam1'], 75);
    assertRising(game);
    const { ms } = longestGap(game, since);
    t.diagnostic(`longest gap in the stream that was playing: ${ms} ms`);
    assert.ok(ms < 1000);
  });
}

test('the picture does not step back when the session for a later stream is slow to connect', async (t) => {
  const cluster = await Cluster.start(t);
  await cluster.send([{ stream: 'game' }]);
  const call = await openSite(t, 'chromium', cluster.door);
  await join(call, ['game'], { token: cluster.token });
  await call('delaySetUp', 2700); // the old session plays past a keyframe meanwhile, whatever its phase

  await cluster.send([{ stream: 'cam1' }]);
  await moving(call, ['cam1'], 1);
  await until('the old session to close', async () => (await cluster.viewers()) === 1);
  const [game] = await moving(call, ['game'], 30);
  assertRising(game);
  t.diagnostic(`longest gap in the stream that was playing: ${longestGap(game, 0).ms} ms`);
});
