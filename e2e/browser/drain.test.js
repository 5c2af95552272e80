import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { goLive } from './support/studio.js';
import { until } from './support/wait.js';
import { plays, sounds } from './support/watch-page.js';

// Two jitter buffers may differ by a little, and the page looks only now and then.
const LONGEST_SILENCE_MS = 300;

/** Notes the longest time for which no line that is on a speaker has played a packet. */
const LISTEN = `{
  const lines = new Set();
  let heardAt = performance.now();
  window.silence = 0;
  setInterval(() => {
    for (const line of player.viewer.session.lines) lines.add(line);
    const now = performance.now();
    for (const line of lines) {
      const stamp = line.speaker?.srcObject && line.audio.getSynchronizationSources()[0]?.rtpTimestamp;
      if (stamp && stamp !== line.listenedTo) heardAt = now;
      line.listenedTo = stamp;
    }
    silence = Math.max(silence, now - heardAt);
  }, 20);
}`;

for (const [picture, way] of [['moves', 'migrates'], ['moves', 'asks again'], ['stands still', 'asks again'], ['is absent', 'asks again']]) {
  test(`a drain at a 200 ms round trip costs no sound when the picture ${picture} and the player ${way}`, async (t) => {
    const cluster = await Cluster.start(t, { edges: 2, flags: way === 'migrates' ? [] : ['--no-migration'] });
    const studio = await openPage(t, 'about:blank');
    await studio.addInitScript(`{
      const { addTransceiver } = RTCPeerConnection.prototype;
      RTCPeerConnection.prototype.addTransceiver = function (...args) { window.peer = this; return addTransceiver.apply(this, args); };
    }`);
    await studio.goto(`${cluster.door}/publish/cup/game#token=${cluster.publishToken}`);
    if (picture === 'is absent') await studio.getByLabel('Source').selectOption('microphone');
    await goLive(studio).click();
    await studio.getByText('Live on').waitFor();
    const page = await openPage(t, `${(await cluster.link('delay: 100ms')).door}/watch/cup?edge=edge-1#token=${cluster.token}`);
    if (picture !== 'is absent') await plays(page, 'game');
    if (picture === 'stands still') await studio.evaluate('peer.getSenders().find(({ track }) => track?.kind === "video").replaceTrack(null)');
    await sounds(page);

    await page.evaluate('window.first = player.viewer.session');
    await page.evaluate(LISTEN);
    await cluster.inflict('edge-1', 'drained');
    await until('the viewer to leave', () => page.evaluate('first.connection.closed || first.edge === "edge-2"'));
    await sounds(page);
    const silence = Number(await page.evaluate('silence'));
    t.diagnostic(`longest silence: ${Math.round(silence)} ms`);
    assert.equal(await page.evaluate('player.viewer.session.edge'), 'edge-2');
    assert.equal(await page.evaluate('player.viewer.session === first'), way === 'migrates');
    assert.ok(silence <= LONGEST_SILENCE_MS, `the sound stopped for ${silence} ms`);
  });
}

test('the picture goes on when the next edge drains too', async (t) => {
  const cluster = await Cluster.start(t, { edges: 3, flags: ['--no-migration'] });
  const studio = await openPage(t, `${cluster.door}/publish/cup/game#token=${cluster.publishToken}`);
  await goLive(studio).click();
  await studio.getByText('Live on').waitFor();
  const page = await openPage(t, `${cluster.door}/watch/cup?edge=edge-1#token=${cluster.token}`);
  await plays(page, 'game');
  await sounds(page);

  await page.evaluate(`{
    window.first = player.viewer.session;
    window.stood = 0;
    let last, movedAt;
    setInterval(() => {
      const { cursor } = player.viewer.pictures[0];
      if (cursor !== last) [last, movedAt] = [cursor, performance.now()];
      stood = Math.max(stood, performance.now() - movedAt);
    }, 20);
  }`);
  const drained = cluster.inflict('edge-1', 'drained');
  await until('the second session', () => page.evaluate('player.viewer.session !== first && player.viewer.session.connection.alive'));
  const early = await page.evaluate('(window.second = player.viewer.session).lines[0].cursor === undefined');
  await Promise.all([drained, cluster.inflict(String(await page.evaluate('second.edge')), 'drained')]);
  await until('both sessions to close', () => page.evaluate('first.connection.closed && second.connection.closed'));
  await plays(page, 'game');
  const stood = Number(await page.evaluate('stood'));
  t.diagnostic(`the picture stood for ${Math.round(stood)} ms; the second drain came ${early ? 'before' : 'after'} the keyframe`);
  assert.ok(stood <= 1000, `the picture stood for ${stood} ms`);
});

// The page is told other names in its first session, as if that were on the far side of a split.
test('a drain into another publication asks again with the very last frames, and plays nothing of the session between', async (t) => {
  const cluster = await Cluster.start(t, { edges: 2, flags: ['--no-migration'] });
  await cluster.send([{ stream: 'game', audio: '32kbit' }]);
  const page = await openPage(t, 'about:blank');
  await page.addInitScript(`{
    const { fetch } = window;
    const { getContributingSources } = RTCRtpReceiver.prototype;
    const { addTransceiver } = RTCPeerConnection.prototype;
    window.offers = [];
    window.fetch = (url, init) => {
      if (init?.method === 'POST' && String(url).includes('/whep/')) offers.push(Object.fromEntries(new URL(url).searchParams));
      return fetch(url, init);
    };
    RTCPeerConnection.prototype.addTransceiver = function (...args) {
      const transceiver = addTransceiver.apply(this, args);
      transceiver.receiver.far = !window.sessions;
      return transceiver;
    };
    RTCRtpReceiver.prototype.getContributingSources = function () {
      return getContributingSources.call(this).map((mark) => ({ ...mark, source: this.far && mark.source % 2 ? 7 : mark.source }));
    };
  }`);
  const heard = () => until('audio', () => page.evaluate('performance.now() - player.viewer.pictures[0].voice.heard?.at < 200'));
  await page.goto(`${cluster.door}/watch/cup?edge=edge-1#token=${cluster.token}`);
  await plays(page, 'game');
  await heard();
  await page.evaluate(`{
    window.sessions = new Set();
    window.used = new Set();
    setInterval(() => {
      const { session, pictures } = player.viewer;
      sessions.add(session);
      if (session.lines.some((line) => line.audio.track.enabled || pictures.some((picture) => picture.line === line))) used.add(session);
    }, 5);
  }`);
  await cluster.inflict('edge-1', 'drained');
  await until('a later session to play', () => page.evaluate('used.size > 1'));
  await plays(page, 'game');
  await heard();
  assert.deepEqual(await page.evaluate('[...sessions].map((session) => used.has(session))'), [true, false, true]);
  assert.match(String(await page.evaluate('offers.find(({ seen }) => seen).seen')), /^7:\d+:playing$/);
  assert.match(String(await page.evaluate('offers.at(-1).seen')), /^7:\d+:\d+$/);
  assert.match(String(await page.evaluate('offers.at(-1).heard')), /^7:\d+:\d+/);
});
