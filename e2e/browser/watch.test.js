import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { Program, ROOT, built, installed } from './support/programs.js';
import { plays, says } from './support/watch-page.js';

test('the demo shows four moving streams, and takes another by RTMP', async (t) => {
  const demo = new Program(t, built('spillway'), ['demo']);
  const page = await openPage(t, 'about:blank');
  // The demo names this machine's network address, for Firefox's sake. Its ports are on loopback too.
  await page.route('**/whep/**', async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: (await response.text()).replace(/^(?<before>a=candidate:(?:\S+ ){4})\S+/gm, '$<before>127.0.0.1') });
  });
  await page.goto(await demo.prints(/http:\S+\/watch\/\S+/));
  await page.getByLabel('Quality').selectOption('low');
  for (const stream of ['game', 'cam1', 'cam2', 'cam3']) await plays(page, stream);
  assert.equal(await page.locator('[data-main] video').getAttribute('data-stream'), 'game');
  await page.screenshot({ path: `${ROOT}/reports/browser/demo.png` });

  const address = `${await demo.prints(/rtmp:\S+/)}/${await demo.prints(/(?<=Stream key: +)\S+/)}`;
  const encoding = '-re -f lavfi -i testsrc2=s=320x180:r=30 -re -f lavfi -i sine -c:v libx264 -tune zerolatency -pix_fmt yuv420p -g 30 -c:a aac -f flv';
  new Program(t, installed('ffmpeg'), [...encoding.split(' '), address]);
  await plays(page, 'obs', 180);
});

test('the page works by mouse, by keyboard and at phone width', async (t) => {
  const cluster = await Cluster.start(t);
  await cluster.send([{ stream: 'game', audio: '32kbit' }, { stream: 'cam1' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup?streams=game,cam1,cam2&token=${cluster.token}`);
  await plays(page, 'game', 270);
  await page.getByText('Not live yet').waitFor();

  await page.getByRole('button', { name: 'Watch cam1' }).click();
  await plays(page, 'cam1', 270);
  await plays(page, 'game', 90);
  await page.keyboard.press('1');
  await page.getByRole('button', { name: 'Watch game', pressed: true }).waitFor();
  await page.getByLabel('Quality').focus(); // as it is once it has been used
  await page.keyboard.press('m');
  assert.ok(await page.locator('audio').evaluateAll((all) => all.every((audio) => Reflect.get(audio, 'muted'))));
  assert.equal(await page.getByLabel('Quality').inputValue(), 'auto');
  await page.keyboard.press('s');
  await page.getByRole('row', { name: /game 480×270 \d+ \d+ kbit\/s H264/ }).waitFor();
  await page.screenshot({ path: `${ROOT}/reports/browser/figures.png` });

  await page.setViewportSize({ width: 360, height: 640 });
  const [main, thumbnail] = await Promise.all(['game', 'cam1'].map((name) => page.getByRole('button', { name: `Watch ${name}` }).boundingBox()));
  assert.ok(main && thumbnail && main.width > 330 && thumbnail.y >= main.y + main.height);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  await page.screenshot({ path: `${ROOT}/reports/browser/phone.png` });
});

test('the page says why it is not playing, and retries by itself', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, seats: 1 });
  const first = await openPage(t, `${cluster.door}/watch/cup`);
  await says(first, 'This link is incomplete');
  await first.goto(`${cluster.door}/watch/cup#token=${cluster.token}`);
  await says(first, 'Not live');
  const senders = await cluster.send([{ stream: 'game' }]);
  await plays(first, 'game');

  const second = await openPage(t, first.url());
  await says(second, 'The broadcast is full');
  await second.screenshot({ path: `${ROOT}/reports/browser/full.png` });
  await first.goto('about:blank');
  await plays(second, 'game');

  await cluster.inflict('edge-1', 'paused');
  await says(second, 'Reconnecting');
  process.kill(cluster.node('edge-1').pid, 'SIGCONT');
  await plays(second, 'game');
  await says(second, 'Live');

  await senders.stop();
  await says(second, 'Not live');
});
