import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { join as joinPath } from 'node:path';
import { test } from 'node:test';
import { promisify } from 'node:util';
import { Cluster } from './support/cluster.js';
import { Program, built, installed, scratch } from './support/programs.js';
import { referenceDecode } from './support/reference.js';
import { assertRising, join, moving, survive } from './support/screen.js';
import { openSite } from './support/site.js';
import { until } from './support/wait.js';

const run = promisify(execFile);
// The manual's settings, at the 15 frames a second of the numbered pictures, and fine enough that each number can be read.
const SVT = '-c:v libsvtav1 -preset 8 -g 15 -b:v 600k -qmax 25 -svtav1-params lp=1:rc=2:pred-struct=1:rtc=1:buf-sz=500:buf-initial-sz=300:buf-optimal-sz=300:max-intra-bitrate-pct=700';

/**
 * Encodes a minute of numbered pictures, and returns the file with the fingerprints of ffmpeg's own decoding.
 * @param {number} height
 */
async function encode(height) {
  const [film, file] = ['film.h264', 'film.mkv'].map((name) => joinPath(scratch(), name));
  await run(built('ladders'), [film, String(height)]);
  await run(installed('ffmpeg'), ['-v', 'error', '-threads', '1', '-r', '15', '-i', film, ...SVT.split(' '), file]);
  return { file, pictures: await referenceDecode(file, height) };
}

/** @type {Promise<Awaited<ReturnType<typeof encode>>[]> | undefined} */
let layers;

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

  test(`${browser} shows ffmpeg's AV1 pixel for pixel through loss, a change of layer and an edge's death, and by HLS`, async (t) => {
    const [low, high] = await (layers ??= Promise.all([180, 270].map(encode)));
    const cluster = await Cluster.start(t, { edges: 3, flags: ['--packagers=1'] });
    const [link, call] = await Promise.all([cluster.link('delay: 20ms, loss: 2%'), openSite(t, browser, cluster.door)]);
    const gateway = new Program(t, built('spillway'), ['ingest', cluster.door, '--rtmp=127.0.0.1:0']);
    const address = `${await gateway.prints(/rtmp:[/\d.:]+/)}/cup/game?token=${cluster.publishToken}`;
    new Program(t, installed('ffmpeg'), ['-re', '-i', low.file, '-re', '-i', high.file, ...'-map 0 -map 1 -c copy -f flv'.split(' '), address]);
    await cluster.live('game');
    const reaches = async (/** @type {number} */ height) => {
      await until(`a height of ${height}`, async () => (await call('status')).heights[0] === height, 25_000);
      assertRising((await moving(call, ['game'], 30))[0]);
    };

    await join(call, ['game'], { token: cluster.token, server: link.door });
    await call('startFingerprints');
    await reaches(270);
    await until('a loss', async () => (await call('status')).video[0].nackCount > 0);
    await call('setQuality', 'low');
    await reaches(180);

    await join(call, ['game'], { token: cluster.token });
    await call('startFingerprints');
    await survive(t, cluster, call, ['game'], 'killed', 'migrates');
    const [shown, sent] = [await call('takenFingerprints'), new Set([...low.pictures, ...high.pictures])];
    assert.ok(shown.length > 60);
    assert.deepEqual(shown.filter((picture) => !sent.has(JSON.stringify(picture))), []);

    await call('removeWebRTC');
    await call('join', { token: cluster.token });
    assertRising((await moving(call, ['game'], 30))[0]);
  });
}
