import assert from 'node:assert/strict';
import { join as joinPath } from 'node:path';
import { test } from 'node:test';
import { Cluster, LAYERS } from './support/cluster.js';
import { scratch } from './support/programs.js';
import { referenceDecode } from './support/reference.js';
import { assertRising, join } from './support/screen.js';
import { openSite } from './support/site.js';
import { sleep, until } from './support/wait.js';

const QUALITIES = /** @type {const} */ (['low', 'medium', 'auto']);
// Up and down, by one layer and by two.
const ROUND = [1, 2, 0, 2, 1, 0];
const SWITCHES = 50;

test('through 2% loss, a late join and 50 layer switches, every picture matches a reference decode', async (t) => {
  const cluster = await Cluster.start(t);
  const dump = scratch();
  // A switch waits for a keyframe, so frequent ones keep the test short.
  const senders = await cluster.send([{ stream: 'game', keyframes: { every: '500ms' } }], `--dump=${dump}`);
  const link = await cluster.link('delay: 20ms, loss: 2%');
  const call = await openSite(t, 'chromium', link.door);
  await sleep(1250);

  await join(call, ['game'], { token: cluster.token, quality: 'low' });
  await call('startFingerprints');
  for (let made = 0; made < SWITCHES; made++) {
    const layer = ROUND[made % ROUND.length];
    await call('setQuality', QUALITIES[layer]);
    await until(`switch ${made + 1}, to layer ${layer}`, async () => (await call('status')).heights[0] === LAYERS[layer].height, 25_000);
  }
  const shown = await call('takenFingerprints');
  const [{ nackCount, freezeCount, totalFreezesDuration }] = (await call('status')).video;
  await senders.stop();

  t.diagnostic(`${shown.length} pictures compared; ${nackCount} NACKs; ${freezeCount} freezes, ${totalFreezesDuration} s in all`);
  const decodes = await Promise.all(LAYERS.map(({ height }) => referenceDecode(joinPath(dump, `game-${height}.h264`), height)));
  const reference = new Set(decodes.flat());
  assert.ok(shown.length > 5 * SWITCHES && nackCount > 0);
  assert.deepEqual(shown.filter((picture) => !reference.has(JSON.stringify(picture))), []);
  assertRising(shown);
});
