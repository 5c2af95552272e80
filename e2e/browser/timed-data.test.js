import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { Program, ROOT, built, installed } from './support/programs.js';
import { sleep } from './support/wait.js';
import { plays } from './support/watch-page.js';

// Frames arrive at least 160 ms before they are shown, so an event that was fired on arrival would miss this.
const IN_STEP_MS = 100;
const SCORE = '<b>Zürich</b> 1–0 東京 🏆';

// Notes each event, and when each frame is presented.
const RECORDER = `
  window.events = [];
  window.shown = [];
  for (const type of ['message', 'sei']) player.viewer.addEventListener(type, ({ detail }) =>
    events.push({ type, at: performance.now(), timestamp: detail.timestamp, text: detail.text ?? new TextDecoder().decode(detail.payload.subarray(16)) }));
  const { video } = player.viewer.pictures[0];
  const note = (_, { rtpTimestamp }) => shown.push({ timestamp: rtpTimestamp, at: performance.now() }) && video.requestVideoFrameCallback(note);
  video.requestVideoFrameCallback(note);`;

test('messages and SEI come with their frames, once each, and a late joiner gets the latest', async (t) => {
  const cluster = await Cluster.start(t);
  const gateway = new Program(t, built('spillway'), ['ingest', cluster.door, '--rtmp=127.0.0.1:0']);
  new Program(t, installed('ffmpeg'), [
    ...'-re -f lavfi -i testsrc2=s=320x180:r=30 -c:v libx264 -preset veryfast -tune zerolatency -pix_fmt yuv420p -g 30 -x264-params repeat-headers=1'.split(' '),
    '-bsf:v', 'h264_metadata=sei_user_data=086f3693-b7b3-4f2c-9653-21492feee5b8+from the encoder',
    '-f', 'flv', `${await gateway.prints(/rtmp:[/\d.:]+/)}/cup/game/${cluster.publishToken}`,
  ]);
  await cluster.live('game');
  const page = await openPage(t, `${cluster.door}/watch/cup?messages#token=${cluster.token}`);
  await plays(page, 'game');
  await page.evaluate(RECORDER);
  const posted = ['kick-off', 'corner', 'corner', SCORE];
  for (const text of posted) await cluster.post('game', text);
  await page.getByText(SCORE, { exact: true }).waitFor();
  await sleep(2000);

  /** @type {[{type: string, text: string, at: number, timestamp: number}[], {at: number, timestamp: number}[]]} */
  const [events, shown] = await page.evaluate('[events.filter(({ at }) => at < performance.now() - 300), shown]');
  const lags = events.map((event) => Math.round(event.at - Number(shown.find(({ timestamp }) => ((timestamp - event.timestamp) | 0) >= 0)?.at)));
  t.diagnostic(`events came ${lags} ms after their frames`);
  assert.ok(lags.every((ms) => Math.abs(ms) < IN_STEP_MS));
  assert.ok(events.some(({ type, text }) => type === 'sei' && text.startsWith('from the encoder')));
  assert.ok(!events.some(({ type, text }) => type === 'sei' && /^[0-9a-f]{16}$/.test(text)), 'the key of a post was taken for SEI of the encoder');

  await cluster.send([{ stream: 'cam1' }]); // for which the page opens a second session, beside its first
  await plays(page, 'cam1');
  await cluster.inflict(await page.evaluate('player.viewer.session.edge'), 'killed');
  await cluster.post('game', 'half-time');
  await page.getByText('half-time').waitFor();
  await sleep(1500);
  /** @type {typeof events} */
  const all = await page.evaluate('events');
  assert.deepEqual(all.filter(({ type }) => type === 'message').map(({ text }) => text), [...posted, 'half-time']);
  const stamps = all.filter(({ text }) => text.startsWith('from the encoder')).map(({ timestamp }) => timestamp);
  assert.equal(new Set(stamps).size, stamps.length);

  await cluster.post('game', SCORE);
  await page.goto(`${cluster.door}/watch/cup?streams=game&messages#token=${cluster.token}`);
  await page.getByText(SCORE, { exact: true }).waitFor();
  await page.screenshot({ path: `${ROOT}/reports/browser/message.png` });
});

test('the data of frames that a drained session has buffered is not dropped with them', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await page.route('**/source/**', (route) => route.fulfill({ path: `${ROOT}/web/assets/${route.request().url().split('/source/')[1]}` }));
  const shown = await page.evaluate(`import('/source/player/picture.js').then(({ Picture }) => {
    const [picture, shown] = [new Picture('game'), []];
    picture.timedData.show = ({ timestamp }) => shown.push(timestamp);
    picture.voice.follow = () => {};
    const line = (stamps, fields) => ({
      ...fields, poll() {}, reach() {}, movedAt: performance.now(), video: { track: document.createElement('canvas').captureStream().getTracks()[0] },
      takeSEI: (upTo = fields.cursor) => stamps.splice(0, stamps.filter((stamp) => stamp <= upTo).length).map((timestamp) => ({ timestamp })),
    });
    const [old, next] = [line([10, 20, 30, 40], { cursor: 10, handover: 30 }), line([40, 50], { after: 30, first: 40, cursor: 40 })];
    for (const newest of [old, old, next, next]) picture.follow(performance.now(), newest, true);
    return shown;
  })`);
  assert.deepEqual(shown, [10, 20, 30, 40]);
});
