import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { assertRising, join, moving } from './support/screen.js';
import { openSite } from './support/site.js';
import { sleep, until } from './support/wait.js';

for (const browser of /** @type {const} */ (['chromium', 'firefox'])) {
  test(`${browser} fires only the latest message on its return to a stream, and none twice`, async (t) => {
    const cluster = await Cluster.start(t, { edges: 1 });
    const [sender, call] = await Promise.all([openSite(t, 'chromium', cluster.door), openSite(t, browser, cluster.door)]);
    await sender('keepSenders');
    for (const stream of ['game', 'cam1']) await sender('publishNumbers', stream, cluster.publishToken, 'AV1');
    await cluster.live('game', 'cam1');
    await join(call, ['game'], { token: cluster.token, streams: ['game'], timedData: true });
    await call('noteMessages');
    const fired = (/** @type {string} */ text) => until(text, async () => (await call('messages')).includes(text));

    await cluster.post('game', 'kick-off');
    await fired('kick-off');
    // The frame that carries this is still in the browser's buffer as the page leaves.
    await call('postAndLeave', cluster.publishToken, 'game', 'corner', ['cam1']);
    await sender('makeKeyframes');
    await cluster.post('game', 'goal');
    await sender('makeKeyframes'); // or the page may return at the last one, and rightly show its message with it
    await moving(call, ['cam1'], 30);
    const before = await call('messages');
    await call('setStreams', ['game']);
    await fired('goal');

    await call('setStreams', ['cam1']);
    await moving(call, ['cam1'], 30);
    await call('setStreams', ['game']);
    await moving(call, ['game'], 30);
    await cluster.post('game', 'full-time');
    await fired('full-time');
    assert.deepEqual(await call('messages'), [...before, 'goal', 'full-time']);
  });
}

test('a page that returns to a stream long after, in a new session, shows no picture of its group again', async (t) => {
  const cluster = await Cluster.start(t, { flags: ['--no-migration'] });
  const call = await openSite(t, 'chromium', cluster.door);
  await cluster.send([{ stream: 'cam1' }]);
  await cluster.send([{ stream: 'game', frame_rate: 5, keyframes: { every: '25s', deaf: true } }]);
  await join(call, ['game'], { token: cluster.token, streams: ['game'] });
  await moving(call, ['game'], 10);
  await call('setStreams', ['cam1']);
  await moving(call, ['cam1'], 10);
  await cluster.inflict((await call('status')).edge, 'drained');
  await until('the move', async () => (await call('status')).moves > 0);
  await sleep(16_000);
  const backAt = Date.now();
  await call('setStreams', ['game']);
  const shown = async () => (await call('sights')).game.filter((/** @type {{number: number | null}} */ { number }) => number !== null);
  await until('the stream to be back', async () => (await shown()).filter((/** @type {{at: number}} */ { at }) => at >= backAt).length > 5, 30_000);
  assertRising(await shown());
});
