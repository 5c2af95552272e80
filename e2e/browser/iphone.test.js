import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { gatewayFor } from './support/gateway.js';
import { imitateIPhone } from './support/iphone.js';
import { until } from './support/wait.js';
import { plays, sounds } from './support/watch-page.js';

/** @import { TestContext } from 'node:test' */
/** @import { Page } from 'playwright-core' */

const GAME = { stream: 'game', audio: '32kbit' };

/**
 * @param {TestContext} t
 * @param {Cluster} cluster
 * @param {{lowPower?: boolean, webRTC?: boolean, settings?: string}} options
 */
async function openPhone(t, cluster, { lowPower = false, webRTC = true, settings = '' }) {
  const page = await openPage(t, 'about:blank');
  await page.addInitScript(imitateIPhone, { lowPower });
  if (!webRTC) await page.addInitScript(() => Reflect.deleteProperty(globalThis, 'RTCPeerConnection'));
  await page.goto(`${cluster.door}/watch/cup#token=${cluster.token}${settings}`);
  return page;
}

/**
 * Returns the loudest sample that the page's unmuted elements play within a second.
 * @param {Page} page
 */
function loudness(page) {
  return page.evaluate(async () => {
    const context = new AudioContext();
    const analyser = new AnalyserNode(context, { fftSize: 32768 });
    for (const { muted, paused, srcObject } of document.querySelectorAll('audio')) {
      if (!muted && !paused && srcObject instanceof MediaStream) context.createMediaStreamSource(srcObject).connect(analyser);
    }
    await new Promise((resolve) => setTimeout(resolve, 1000));
    const samples = new Float32Array(analyser.fftSize);
    analyser.getFloatTimeDomainData(samples);
    await context.close();
    return Math.max(...samples);
  });
}

test('in Low Power Mode the page asks for a click, and any click starts the video', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1'] });
  await cluster.send([GAME]);
  for (const { webRTC, button } of [{ webRTC: true, button: 'Play' }, { webRTC: true, button: 'Sound' }, { webRTC: false, button: 'Play' }]) {
    const page = await openPhone(t, cluster, { lowPower: true, webRTC });
    const play = page.getByRole('button', { name: 'Play', exact: true });
    await play.waitFor();
    assert.equal(await page.locator('.spillway-state').textContent(), 'Paused');
    await page.getByRole('button', { name: button, exact: true }).click();
    await plays(page, 'game');
    await play.waitFor({ state: 'hidden' });
    assert.equal(await page.locator('video').evaluate((/** @type {HTMLVideoElement} */ video) => video.paused), false);
    await page.close();
  }
});

test('an iPhone keeps its audio through new sessions, and has a volume and a full screen', async (t) => {
  const cluster = await Cluster.start(t, { edges: 3, flags: ['--no-migration'] });
  await gatewayFor(t, cluster)();
  const page = await openPhone(t, cluster, { settings: '&streams=game' });
  await plays(page, 'game');
  await until('the browser to refuse audio', () => page.evaluate('player.viewer.sound.muted'));
  await page.getByRole('button', { name: 'Sound' }).click();
  await sounds(page);
  for (const [moves, fault] of /** @type {const} */ ([[1, 'killed'], [2, 'drained']])) {
    await cluster.inflict(await page.evaluate('player.viewer.session.edge'), fault);
    await until('a new session', () => page.evaluate(`player.viewer.moves >= ${moves} && player.viewer.session.lines[0].sounding`));
    await sounds(page);
    assert.equal(await page.evaluate('player.viewer.sound.muted'), false);
  }

  const full = await loudness(page);
  await page.getByRole('slider', { name: 'Volume' }).click({ position: { x: 22, y: 20 } });
  await until('a lower volume', () => loudness(page).then((peak) => peak > full / 20 && peak < full / 2));

  const video = page.locator('video');
  await page.getByRole('button', { name: 'Full screen' }).click();
  assert.equal(await video.evaluate((element) => Reflect.get(element, 'webkitPresentationMode')), 'fullscreen');
  await video.evaluate((element) => new Promise((resolve) => {
    element.addEventListener('pause', resolve);
    Reflect.get(element, 'webkitExitFullscreen').call(element);
  }));
  await plays(page, 'game');
});

test('without a jitterBufferTarget, a commentary is held back for as long as the video', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await gatewayFor(t, cluster)();
  const page = await openPhone(t, cluster, { settings: '&playout-delay=1000&language=es' });
  await until('the browser to refuse audio', () => page.evaluate('player.viewer.sound.muted'));
  await page.getByRole('button', { name: 'Sound' }).click();
  await sounds(page);
  // The track is switched off, and its element goes on for as long as it is behind.
  const lag = () => page.evaluate(async () => {
    const { audio, speaker } = Reflect.get(globalThis, 'player').viewer.session.line('game.es');
    const context = new AudioContext();
    const analyser = new AnalyserNode(context, { fftSize: 1024 });
    context.createMediaStreamSource(speaker.srcObject).connect(analyser);
    const [samples, began] = [new Float32Array(analyser.fftSize), performance.now()];
    let heardAt = began;
    for (audio.track.enabled = false; performance.now() < began + 2000; await new Promise((resolve) => setTimeout(resolve, 10))) {
      analyser.getFloatTimeDomainData(samples);
      if (samples.some((sample) => Math.abs(sample) > 0.005)) heardAt = performance.now();
    }
    audio.track.enabled = true;
    await Promise.all([context.close(), new Promise((resolve) => setTimeout(resolve, 1500))]);
    return heardAt - began;
  });
  await until('the commentary to be about a second behind', () => lag().then((ms) => ms > 600 && ms < 1400), 30_000);
});
