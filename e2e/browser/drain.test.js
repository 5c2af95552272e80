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
      const stamp = line.speaker.srcObject && line.audio.getSynchronizationSources()[0]?.rtpTimestamp;
      if (stamp && stamp !== line.listenedTo) heardAt = now;
      line.listenedTo = stamp;
    }
    silence = Math.max(silence, now - heardAt);
  }, 20);
}`;

for (const picture of ['moves', 'stands still', 'is absent']) {
  test(`a drain at a 200 ms round trip costs no sound when the picture ${picture}`, async (t) => {
    const cluster = await Cluster.start(t, { edges: 2 });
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
    await until('the first session to close', () => page.evaluate('first.connection.closed'));
    await sounds(page);
    const silence = Number(await page.evaluate('silence'));
    t.diagnostic(`longest silence: ${Math.round(silence)} ms`);
    assert.equal(await page.evaluate('player.viewer.session.edge'), 'edge-2');
    assert.ok(silence <= LONGEST_SILENCE_MS, `the sound stopped for ${silence} ms`);
  });
}

test('the picture goes on when the next edge drains too', async (t) => {
  const cluster = await Cluster.start(t, { edges: 3 });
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

// The second door is shown the ticket of the edge that failed, which is on its own side.
test('the word that two sides are apart outlasts a session that never brings a picture', async (t) => {
  const cluster = await Cluster.start(t, { edges: 3 });
  await cluster.send([{ stream: 'game' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup?edge=edge-1#token=${cluster.token}`);
  await plays(page, 'game');
  await page.evaluate(`{
    const { fetch } = window;
    window.fetch = async (url, init) => {
      const response = await fetch(url, init);
      if (response.status !== 201 || window.failed) return response;
      window.failed = response.headers.get('Location');
      const answer = (await response.text()).replace(/^a=ice-pwd:.*/gm, 'a=ice-pwd:one-that-no-edge-has-given');
      return new Response(answer, { status: 201, headers: [...response.headers, ['Spillway-Apart', '1']] });
    };
    window.first = player.viewer.session;
  }`);
  await cluster.inflict('edge-1', 'drained');
  await until('a third session', () => page.evaluate('window.failed && player.viewer.session !== first && !failed.endsWith(player.viewer.session.id)'));
  assert.equal(await page.evaluate('player.viewer.session.lines[0].apart'), true);
  await plays(page, 'game');
});
