import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { readdirSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { ROOT } from './support/programs.js';
import { Runbook } from './support/runbook.js';
import { RESUME_MS, STALL_MS } from './support/screen.js';
import { until } from './support/wait.js';
import { plays, sounds } from './support/watch-page.js';

/** A picture that was presented. @typedef {{at: number, sender: string}} Sight */

// The two encoders state this trail, which each takeover skips.
const TRAIL_MS = 2500;
const REVOKED_MS = 2000;
const SILENT_DOOR_MS = 1000;

/** Times as many of the player's requests as the balancer has doors, before it can miss one. Runs in the page. */
async function askEveryDoor() {
  /** @type {typeof import('../../web/assets/common/doors.js')} */
  const { Doors } = await import(new URL('../assets/common/doors.js', location.href).href);
  const doors = new Doors(new URL('..', location.href).href, location.hash.slice('#token='.length));
  const times = [];
  while (times.length < 5) {
    const began = performance.now();
    await doors.ask('/streams/cup');
    times.push(Math.round(performance.now() - began));
  }
  return times;
}

/**
 * Notes each picture of the game, and tells the encoders apart by the top right of their test patterns.
 * A coloured line of the primary's crosses any one spot there, so it takes the median of three. Runs in the page.
 * @param {HTMLVideoElement} video
 */
function keepLooking(video) {
  /** @type {Sight[]} */
  const sights = [];
  Object.assign(window, { sights });
  const eye = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(1, 1).getContext('2d', { willReadFrequently: true }));
  video.requestVideoFrameCallback(function look() {
    video.requestVideoFrameCallback(look);
    const spots = [0, 32, 64].map((top) => {
      eye.drawImage(video, video.videoWidth - 8, top, 8, 8, 0, 0, 1, 1);
      return eye.getImageData(0, 0, 1, 1).data;
    });
    const [red, green] = [0, 1].map((colour) => spots.map((spot) => spot[colour]).sort((a, b) => a - b)[1]);
    sights.push({ at: Date.now(), sender: green < 128 ? 'neither' : ['primary', 'backup'][Number(red > 128)] });
  });
}

test('the runbook: behind haproxy, Chromium keeps its picture through a dead encoder, a frozen origin, a dead edge and a revocation', async (t) => {
  const runbook = new Runbook(t);
  await runbook.follow('Make the files');
  await runbook.follow('Start the fleet');
  const onAir = await runbook.follow('Go on air');
  assert.match(onAir, /cup\/cam1 +ann +127\.[\d.]+:\d+ +origin-2 +on-air/);
  const page = await openPage(t, String(onAir.match(/https:\S+#token=\S+/)), ['--ignore-certificate-errors']);
  /** @type {Set<string>} */
  const doors = new Set();
  page.on('request', (request) => request.url().startsWith('blob:') || doors.add(request.url().split('/').slice(0, 4).join('/')));
  await plays(page, 'game');
  await plays(page, 'cam1');
  await page.locator('video[data-stream="game"]').evaluate(keepLooking);
  const viewer = () => page.evaluate('({edge: player.viewer.session.edge, moves: player.viewer.moves})');
  /** @returns {Promise<Sight[]>} */
  const sights = () => page.evaluate('sights');

  /**
   * Takes a step, and waits until the sender's pictures have run for half a second without a break.
   * @param {string} heading
   * @param {string} sender
   * @param {number} limitMs for the longest that the picture stands still
   * @param {() => Promise<unknown>} [effect] of the step, to be awaited first
   */
  async function survive(heading, sender, limitMs, effect) {
    const from = (await sights()).length - 1;
    await runbook.follow(heading);
    await effect?.();
    const since = Date.now();
    const shown = await until(`the ${sender}'s picture`, async () => {
      const all = (await sights()).slice(from);
      return all.filter((sight) => sight.at > since && sight.sender === sender).length >= 15 ? all : undefined;
    });
    const gap = Math.max(...shown.slice(1).map(({ at }, index) => at - shown[index].at));
    t.diagnostic(`${heading}, to the ${sender}: longest gap ${gap} ms`);
    assert.ok(gap <= limitMs, `the picture stood still for ${gap} ms`);
  }

  await until('a picture', async () => (await sights()).length > 0);
  await survive('The primary encoder dies', 'backup', STALL_MS + TRAIL_MS);
  await survive('The primary encoder dies', 'primary', STALL_MS + TRAIL_MS);
  await survive('An origin freezes', 'backup', STALL_MS + TRAIL_MS, async () => {
    const times = await page.evaluate(askEveryDoor);
    t.diagnostic(`requests beside a silent door: ${times.join(', ')} ms`);
    assert.ok(Math.max(...times) < SILENT_DOOR_MS);
  });
  assert.deepEqual(await viewer(), { edge: 'edge-1', moves: 0 });
  await survive('An edge dies', 'backup', RESUME_MS, () => until('a migration', async () => (await viewer()).edge !== 'edge-1'));
  await plays(page, 'cam1');

  const revokedAt = Date.now();
  await survive('A caster is revoked', 'backup', STALL_MS, () => page.locator('[data-state="stalled"] [data-stream="cam1"]').waitFor());
  const lastOfHers = Number(await page.evaluate('performance.timeOrigin + player.viewer.pictures[1].line.movedAt'));
  t.diagnostic(`the caster's last picture came ${Math.round(lastOfHers - revokedAt)} ms after her revocation`);
  assert.ok(lastOfHers - revokedAt <= REVOKED_MS);
  assert.equal(await page.locator('[data-state="stalled"] .spillway-picture').evaluate((picture) => getComputedStyle(picture).opacity), '0');
  await sounds(page);

  const senders = (await sights()).map(({ sender }) => sender).filter((sender, index, all) => sender !== all[index - 1]);
  assert.deepEqual(senders, ['primary', 'backup', 'primary', 'backup']);
  assert.deepEqual([(await viewer()).moves, [...doors]], [0, [`https://${runbook.network}1:8443/live`]]);
  await page.screenshot({ path: `${ROOT}/reports/browser/runbook.png` });

  // deploy/alerts_test.yml tests how long an alert waits before it fires.
  await until('Prometheus to miss the stream', async () => {
    const { data } = await (await fetch(`http://${runbook.network}1:9190/api/v1/alerts`)).json();
    const offAir = data.alerts.filter((/** @type {any} */ { labels }) => labels.alertname === 'SpillwayStreamOffAir');
    return offAir.map((/** @type {any} */ { labels }) => labels.stream).join() === 'cup/cam1';
  }, 30_000);

  await page.goto('about:blank');
  await runbook.follow('End');
  assert.equal(runbook.left, 0);
  const recordings = readdirSync(runbook.directory).filter((name) => name.endsWith('.ts'));
  assert.equal(recordings.length, 4);
  for (const name of recordings) execFileSync('ffmpeg', ['-v', 'error', '-xerror', '-t', '1', '-i', join(runbook.directory, name), '-map', '0:v', '-map', '0:a', '-f', 'null', '-']);
});

test('the runbook: behind haproxy, a viewer is told why while no door is ready', async (t) => {
  const runbook = new Runbook(t);
  await runbook.follow('Make the files');
  await runbook.follow('Start the fleet');
  await runbook.type('kill -KILL $(cat origin-1.pid origin-2.pid); until grep -q "backend .*doors.* has no server" haproxy.log; do sleep 0.2; done\n');
  const watch = 'spillway watch $SPILLWAY_URL/whep/cup/game --token $(spillway token --broadcast cup) --wait --duration 3s; true\n';
  assert.match(await runbook.type(watch), /No picture.*\(unfed\)/);
});
