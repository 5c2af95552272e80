import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { TONES, gatewayFor } from './support/gateway.js';
import { ROOT } from './support/programs.js';
import { sleep, until } from './support/wait.js';
import { inbound, plays, says, trackConnections } from './support/watch-page.js';

/** @import { Page } from 'playwright-core' */

const SWITCH_MS = 1000;

/**
 * Waits until the page plays one of the tones and no other.
 * @param {Page} page
 * @param {number} wanted
 */
function hearsOnly(page, wanted) {
  return until(`only ${wanted} Hz`, async () => String(wanted) === await page.evaluate(async (tones) => {
    const context = new AudioContext();
    const analyser = new AnalyserNode(context, { smoothingTimeConstant: 0 });
    for (const { muted, paused, srcObject } of document.querySelectorAll('audio')) {
      if (!muted && !paused && srcObject instanceof MediaStream) context.createMediaStreamSource(srcObject).connect(analyser);
    }
    for (const video of document.querySelectorAll('video')) {
      const captured = !video.muted && !video.paused && video.readyState > video.HAVE_CURRENT_DATA && Reflect.get(video, 'captureStream').call(video);
      if (captured && captured.getAudioTracks().length > 0) context.createMediaStreamSource(captured).connect(analyser);
      if (captured) setTimeout(() => captured.getTracks().forEach((/** @type {MediaStreamTrack} */ track) => track.stop()), 160);
    }
    await new Promise((resolve) => setTimeout(resolve, 150));
    const decibels = new Float32Array(analyser.frequencyBinCount);
    analyser.getFloatFrequencyData(decibels);
    context.close();
    return tones.filter((tone) => decibels[Math.round((tone * analyser.fftSize) / context.sampleRate)] > -50).join();
  }, Object.values(TONES)));
}

/**
 * Returns how many of the page's audio tracks get packets.
 * @param {Page} page
 */
async function flowing(page) {
  const before = await inbound(page, 'audio');
  await sleep(500);
  return (await inbound(page, 'audio')).filter(({ id, packetsReceived }) => packetsReceived !== before.find((track) => track.id === id)?.packetsReceived).length;
}

test('a feed\'s audio tracks are languages, of which the page gets and plays one', async (t) => {
  const cluster = await Cluster.start(t);
  await gatewayFor(t, cluster)();
  const page = await openPage(t, 'about:blank');
  await trackConnections(page);
  await page.addInitScript(() => Object.defineProperty(navigator, 'languages', { value: ['es-MX', 'en'] }));
  await page.goto(`${cluster.door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'game', 180);
  await hearsOnly(page, TONES.Español);
  assert.equal(await page.locator('video').count(), 1);

  const [video] = await inbound(page, 'video');
  for (const label of /** @type {const} */ (['Deutsch', 'Original', 'Español', 'Original', 'Deutsch'])) {
    await page.getByLabel('Language').selectOption({ label });
    const chosenAt = Date.now();
    await hearsOnly(page, TONES[label]);
    const ms = Date.now() - chosenAt;
    t.diagnostic(`${label} is heard within ${ms} ms`);
    assert.ok(ms < SWITCH_MS);
    assert.equal(await flowing(page), 1);
  }
  const [after] = await inbound(page, 'video');
  assert.deepEqual([after.trackIdentifier, after.freezeCount], [video.trackIdentifier, video.freezeCount]);

  await cluster.inflict(await page.evaluate('player.viewer.session.edge'), 'killed');
  await sleep(1000);
  await plays(page, 'game', 180);
  await hearsOnly(page, TONES.Deutsch);

  await page.setViewportSize({ width: 360, height: 640 });
  await page.screenshot({ path: `${ROOT}/reports/browser/languages.png` });
  assert.equal(await page.locator('.spillway-controls').evaluate((bar) => bar.scrollWidth - bar.clientWidth), 0, 'the controls fit a phone');
});

test('a page without WebRTC has the languages too, also after the encoder has been restarted', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1'] });
  const startEncoder = gatewayFor(t, cluster);
  const encoder = await startEncoder();
  const page = await openPage(t, 'about:blank');
  await page.addInitScript('delete window.RTCPeerConnection');
  await page.goto(`${cluster.door}/watch/cup#token=${cluster.token}&language=es`);
  await plays(page, 'game', 180);
  await hearsOnly(page, TONES.Español);
  for (const label of /** @type {const} */ (['Original', 'Deutsch'])) {
    await page.getByLabel('Language').selectOption({ label });
    await hearsOnly(page, TONES[label]);
  }
  await page.screenshot({ path: `${ROOT}/reports/browser/behind-live.png` });

  await encoder.stop();
  await says(page, 'Not live');
  await startEncoder();
  await says(page, 'Behind live');
  await hearsOnly(page, TONES.Deutsch);
});
