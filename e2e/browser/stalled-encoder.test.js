import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { Program, installed } from './support/programs.js';
import { plays, sounds } from './support/watch-page.js';

const STALL_MS = 4000;

// ffmpeg goes on with its next timestamp, and the origin moves the timeline on by the stall. Otherwise Chromium shows only three frames in four for a long time.
test('video and audio go on after ffmpeg has stalled', async (t) => {
  const cluster = await Cluster.start(t);
  const ffmpeg = new Program(t, installed('ffmpeg'), [
    ...'-re -f lavfi -i testsrc2=s=320x180:r=30 -re -f lavfi -i sine=r=48000'.split(' '),
    ...'-c:v libx264 -preset veryfast -tune zerolatency -pix_fmt yuv420p -g 60 -b:v 400k -c:a libopus -ac 2'.split(' '),
    '-f', 'whip', '-authorization', cluster.publishToken, `${cluster.door}/whip/cup/game`,
  ]);
  await cluster.live('game');
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'game');
  await sounds(page);
  await sleep(2000);
  await page.evaluate(`{
    const { video } = player.viewer.pictures[0];
    window.shownAt = [];
    const note = (now) => {
      shownAt.push(now);
      video.requestVideoFrameCallback(note);
    };
    note(performance.now());
  }`);
  process.kill(ffmpeg.pid, 'SIGSTOP');
  await sleep(STALL_MS);
  process.kill(ffmpeg.pid, 'SIGCONT');
  await sleep(12_000); // two of ffmpeg's sender reports
  await sounds(page);
  const times = /** @type {number[]} */ (await page.evaluate('[...shownAt, performance.now()]'));
  const [longest, next] = times.slice(1).map((at, i) => Math.round(at - times[i])).sort((a, b) => b - a);
  t.diagnostic(`the video froze for ${longest} ms, and otherwise for ${next} ms at most; ${times.length} frames`);
  assert.ok(longest < STALL_MS + 2500 && next < 1000, `the video froze for ${longest} and ${next} ms`);
  assert.ok(times.length > 310, `${times.length} frames of 360 were shown`);
});
