import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { assertRising, join, moving, survive } from './support/screen.js';
import { openSite } from './support/site.js';
import { until } from './support/wait.js';

for (const browser of /** @type {const} */ (['chromium', 'firefox'])) {
  test(`${browser} plays a browser's AV1 with its timed messages, through an edge's death`, async (t) => {
    const cluster = await Cluster.start(t, { edges: 3 });
    const [sender, call] = await Promise.all([openSite(t, 'chromium', cluster.door), openSite(t, browser, cluster.door)]);
    await sender('publishNumbers', 'game', cluster.publishToken, 'AV1');
    await cluster.live('game');
    await join(call, ['game'], { token: cluster.token, timedData: true });
    assertRising((await moving(call, ['game'], 45))[0]);
    assert.equal(await call('codec'), 'video/AV1');
    await call('noteMessages');
    await cluster.post('game', 'goal');
    await until('the message', async () => (await call('messages')).length > 0);
    await survive(t, cluster, call, ['game'], 'killed', 'migrates');
    assert.deepEqual(await call('messages'), ['goal']);
  });
}
