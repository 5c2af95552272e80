// What the pages say when packets flow and something else is wrong.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { goLive, openStudio } from './support/studio.js';
import { sleep, until } from './support/wait.js';
import { plays, says } from './support/watch-page.js';

test('a publish page notices that its origin does not hear it, and that its microphone has gone', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const { door, program } = await cluster.link('delay: 10ms');
  const studio = await openStudio(t, `${door}/publish/cup/cam1#token=${cluster.publishToken}`);
  await goLive(studio).click();
  await studio.getByText('Live on').waitFor();
  program.type('cut: up');
  await studio.getByText('Reconnecting').waitFor({ timeout: 5000 });
  program.type('delay: 10ms');
  await studio.getByText('Live on').waitFor();

  await studio.evaluate('preview.srcObject.getAudioTracks()[0].stop()');
  await studio.getByText('No sound is being sent').waitFor();
});

test('a stream is not called off air between its pictures, but is when it has ended', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const sender = await cluster.send([{ stream: 'slides' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}&streams=slides`);
  await plays(page, 'slides');
  await page.evaluate('window.states = []; player.viewer.addEventListener("change", () => states.push(player.viewer.state))');
  process.kill(sender.pid, 'SIGSTOP');
  await says(page, 'Waiting for the picture').finally(() => process.kill(sender.pid, 'SIGCONT'));
  await plays(page, 'slides');
  assert.equal(await page.evaluate('states.includes("not-live")'), false);
  await sender.stop();
  await says(page, 'Not live');
});

test('a stream with no picture does not become the main one in a drain', async (t) => {
  const cluster = await Cluster.start(t);
  const [early] = await Promise.all([cluster.send([{ stream: 'early' }]), cluster.send([{ stream: 'game' }])]);
  const page = await openPage(t, `${cluster.door}/watch/cup?edge=edge-1#token=${cluster.token}&streams=early,game`);
  await plays(page, 'early');
  process.kill(early.pid, 'SIGKILL');
  await until('the game to stand in', () => page.evaluate('player.viewer.main === "game"'));
  await sleep(200);
  await page.evaluate('window.mains = new Set(); player.viewer.addEventListener("change", () => mains.add(player.viewer.main))');
  await cluster.inflict('edge-1', 'drained');
  await until('the new session', () => page.evaluate('player.viewer.pictures.every(({ line }) => player.viewer.session.edge === "edge-2" && player.viewer.session.lines.includes(line))'));
  await sleep(200);
  assert.deepEqual(await page.evaluate('[...mains]'), ['game']);
});

test('a browser is told of a codec that it lacks, in a new stream or in one that it watches', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const studio = await openStudio(t, `${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}`);
  await studio.getByLabel('Codec').selectOption('VP8');
  await goLive(studio).click();
  await cluster.live('cam1');
  const page = await openPage(t, 'about:blank');
  await page.addInitScript(() => {
    const all = RTCRtpReceiver.getCapabilities;
    RTCRtpReceiver.getCapabilities = (kind) => ({ headerExtensions: [], codecs: all(kind)?.codecs.filter(({ mimeType }) => mimeType !== 'video/H264') ?? [] });
  });
  await page.goto(`${cluster.door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'cam1');
  await cluster.send([{ stream: 'game' }]);
  await page.getByText('cannot play one of the new streams').waitFor();
  await plays(page, 'cam1');
  await cluster.send([{ stream: 'cam1' }]);
  await says(page, 'Cannot play');
});

test('a publish page whose offer is held up on its way does not pass for the newer sender', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const studio = await openStudio(t, `${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}`);
  /** @type {Promise<unknown> | undefined} */
  let outage;
  await studio.route('**/session/**', (route) => route.abort());
  await studio.route(/resume=/, async (route) => {
    await (outage ??= sleep(3500));
    await route.continue();
  });
  await goLive(studio).click();
  await cluster.live('cam1');
  await cluster.send([{ stream: 'cam1' }]);
  await studio.getByText('Replaced').waitFor();
});

// Chromium allows a page 500 peer connections that it has not collected, closed or not.
test('a picture lets go of the lines that never brought it a frame', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await page.evaluate(`import('/assets/player/picture.js').then(({ Picture }) => {
    window.picture = new Picture('game');
    window.lines = Array.from({ length: 10 }, () => {
      if (picture.line) picture.line.closed = true; // as when its session is given up
      const peer = new RTCPeerConnection();
      const line = { video: peer.addTransceiver('video').receiver, audio: peer.addTransceiver('audio').receiver, poll() {}, silence() {} };
      picture.follow(performance.now(), line, false);
      if (picture.line !== line) throw new Error('it was not shown');
      return new WeakRef(line);
    });
  })`);
  await page.requestGC();
  assert.equal(await page.evaluate('lines.filter((line) => line.deref()).length'), 1);
});

test('a page whose stream is unavailable finds the next one', async (t) => {
  const cluster = await Cluster.start(t, { flags: ['--no-migration'] });
  const warmUp = await cluster.send([{ stream: 'early' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup?edge=edge-1#token=${cluster.token}`);
  await plays(page, 'early');
  await page.route(/streams=early&/, (route) => route.fulfill({ status: 503, headers: { 'Retry-After': '1' }, json: { reason: 'unavailable' } }));
  await warmUp.stop();
  await cluster.inflict('edge-1', 'killed');
  await until('a refusal', () => page.evaluate('player.viewer.refusal?.reason === "unavailable"'));
  cluster.lab(['send', cluster.door, '--broadcast=cup', '--sender={"stream":"game","layers":[{"rate":"200kbit"}]}'], cluster.publishToken);
  await until('a session for it', () => page.evaluate('player.viewer.session.edge === "edge-2"'));
});
