import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { FOUR_FAULTS, join, spread, survive } from './support/screen.js';
import { openSite } from './support/site.js';

test('Firefox gets a picture in 30 joins of 30, and outlives four edges', async (t) => {
  const cluster = await Cluster.start(t, { edges: 5 });
  const sender = await openSite(t, 'chromium', cluster.door);
  await sender('publishNumbers', 'game', cluster.publishToken);
  await cluster.live('game');
  const call = await openSite(t, 'firefox', cluster.door);

  const times = [];
  while (times.length < 30) times.push(await join(call, ['game'], { token: cluster.token }));
  t.diagnostic(`first picture: ${spread(times)}`);
  for (const [fault, way] of FOUR_FAULTS) await survive(t, cluster, call, ['game'], fault, way);
});
