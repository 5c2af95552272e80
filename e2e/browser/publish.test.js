import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { test } from 'node:test';
import { promisify } from 'node:util';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { installed } from './support/programs.js';
import { goLive, openStudio } from './support/studio.js';
import { sleep, until } from './support/wait.js';
import { plays, sounds } from './support/watch-page.js';

test('the publish page previews a chosen device, takes a corrected link and survives a double click', async (t) => {
  const cluster = await Cluster.start(t);
  const address = `${cluster.door}/publish/cup/cam1`;
  const studio = await openStudio(t, `${address}#token=${cluster.publishToken.slice(0, -4)}`);
  await studio.getByRole('button', { name: 'Preview' }).click();
  const microphone = studio.locator('#microphone');
  await until('the microphones to be named', async () => (await microphone.locator('option').count()) > 2);
  await microphone.selectOption({ index: 2 });
  const chosen = await microphone.locator('option').nth(2).innerText();
  await until('a preview of that microphone', () => studio.locator('video').evaluate((/** @type {HTMLVideoElement} */ video, label) =>
    video.videoHeight === 360 && video.srcObject instanceof MediaStream && video.srcObject.getAudioTracks()[0].label === label, chosen));
  await until('the meter to move', () => studio.locator('meter').evaluate((/** @type {HTMLMeterElement} */ meter) => meter.value > 0));

  await goLive(studio).click();
  await studio.getByText('Refused').waitFor();
  await studio.goto(`${address}#token=${cluster.publishToken}`);
  await studio.getByRole('button', { name: 'Preview' }).click();
  let offers = 0;
  studio.on('request', (request) => (offers += Number(request.method() === 'POST')));
  await goLive(studio).dblclick({ delay: 50 });
  await studio.getByText('Live on').waitFor();
  assert.equal(offers, 1);
});

/**
 * Publishes a camera of 320x180 as cam1, and returns its page. The page's `rotation` is the camera's angle.
 * @param {import('node:test').TestContext} t
 * @param {Cluster} cluster
 * @param {number} rotation
 */
async function publishTurned(t, cluster, rotation) {
  const studio = await openPage(t, 'about:blank');
  await studio.addInitScript(`window.rotation = ${rotation}; navigator.mediaDevices.getUserMedia = async () => {
    const track = new MediaStreamTrackGenerator({ kind: 'video' });
    const writer = track.writable.getWriter();
    let shade = 0;
    setInterval(() => writer.write(new VideoFrame(new Uint8Array(320 * 270).fill(shade++ & 255),
      { format: 'I420', codedWidth: 320, codedHeight: 180, timestamp: performance.now() * 1000, rotation: window.rotation })), 50);
    await new Promise((resolve) => setTimeout(resolve, 200));
    return new MediaStream([track]);
  }`);
  await studio.goto(`${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}`);
  await goLive(studio).click();
  await studio.getByText('Live on').waitFor();
  return studio;
}

test('a camera that is turned while it sends is shown upright', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const studio = await publishTurned(t, cluster, 0);
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  for (const [rotation, height] of [[0, 180], [90, 320], [0, 180]]) {
    await studio.evaluate(`window.rotation = ${rotation}`);
    await plays(page, 'cam1', height);
  }
});

test('a turned camera is upright in HLS', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1'] });
  const studio = await publishTurned(t, cluster, 90);
  const index = `${cluster.node('packager-1').http}/hls/cup/cam1/index.m3u8?token=${cluster.token}`;
  await until('a playlist', async () => (await fetch(index)).ok);
  // ffmpeg turns its pictures by the angle that the file states, as a player does.
  const { stdout } = await promisify(execFile)(installed('ffmpeg'), ['-v', 'error', '-i', index, ...'-an -frames:v 1 -f framemd5 -'.split(' ')], { timeout: 30_000 });
  assert.equal(stdout.match(/#dimensions 0: (\S+)/)?.[1], '180x320');
  const page = await openPage(t, 'about:blank');
  await page.addInitScript('delete window.RTCPeerConnection');
  await page.goto(`${cluster.door}/watch/cup#token=${cluster.token}`);
  for (const [rotation, height] of [[90, 320], [0, 180], [270, 320]]) {
    await studio.evaluate(`window.rotation = ${rotation}`);
    await plays(page, 'cam1', height);
  }
});

test('a publish page that is replaced stops, and one with a priority stands by and takes over', async (t) => {
  const cluster = await Cluster.start(t);
  const address = `${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}`;
  const [first, second] = [await openStudio(t, address), await openStudio(t, address)];
  await goLive(first).click();
  await first.getByText('Live on').waitFor();
  await goLive(second).click();
  await first.getByText('Replaced: another sender').waitFor();
  await second.getByText('Live on').waitFor();

  await first.getByLabel('Priority').fill('-1');
  await goLive(first).click();
  await first.getByText('Standing by').waitFor();
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'cam1');
  await second.getByRole('button', { name: 'Stop' }).click();
  await first.getByText('Live on').waitFor();
  await plays(page, 'cam1');

  const choice = { method: 'PUT', body: '{"priority": -1}', headers: { 'Content-Type': 'application/json' } };
  assert.ok((await fetch(`${cluster.node('origin-1').admin}/api/v1/broadcasts/cup/streams/cam1/on-air`, choice)).ok);
  await first.getByText("by an operator's choice").waitFor();
  await second.getByLabel('Priority').fill('100');
  await goLive(second).click();
  await second.getByText('an operator has chosen another sender').waitFor();
});

test("a publish page passes a standby's settings on", async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const studio = await openStudio(t, `${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}&priority=1&origin=origin-1&apart`);
  const offer = studio.waitForRequest((request) => request.method() === 'POST');
  await goLive(studio).click();
  assert.deepEqual([...new URL((await offer).url()).searchParams.keys()], ['trail', 'encoder', 'markers', 'priority', 'origin', 'apart', 'waited']);
});

test('a publish page whose link has a mistyped priority does not go on air without one', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const address = `${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}`;
  const studio = await openStudio(t, address);
  for (const key of ['amp;priority', 'Priority', 'prio', 'priorty', 'priority']) {
    await studio.goto(`${address}&${key}=${key === 'priority' ? '' : -1}`);
    await studio.getByText('Not live').waitFor();
    await goLive(studio).click();
    await studio.getByText(`Refused: "${key}" in the link`).waitFor();
  }
  await studio.goto(`${address}&origin=origin-1&utm_source=mail`);
  await goLive(studio).click();
  await studio.getByText('Live on').waitFor();
});

test('a publish page that hears nothing goes on sending', async (t) => {
  const cluster = await Cluster.start(t);
  const { door, program } = await cluster.link('delay: 10ms');
  const studio = await openStudio(t, `${door}/publish/cup/cam1#token=${cluster.publishToken}`);
  await goLive(studio).click();
  await studio.getByText('Live on').waitFor();
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'cam1');
  program.type('cut: down');
  await studio.getByText('Reconnecting').waitFor();
  await sleep(300);
  await plays(page, 'cam1');
  program.type('delay: 10ms');
  await studio.getByText('Live on').waitFor();
  await plays(page, 'cam1');
});

test('sound alone is published from the page and heard on the watch page, through the loss of an edge', async (t) => {
  const cluster = await Cluster.start(t);
  const studio = await openPage(t, `${cluster.door}/publish/cup/radio#token=${cluster.publishToken}`);
  await studio.getByLabel('Source').selectOption('microphone');
  await goLive(studio).click();
  await studio.getByText('Live on').waitFor();
  const page = await openPage(t, `${cluster.door}/watch/cup?edge=edge-1#token=${cluster.token}`);
  await sounds(page);
  await page.getByText('Sound only').waitFor();
  await cluster.inflict('edge-1', 'killed');
  await sleep(1000);
  await sounds(page);
});
