import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { Program, ROOT, installed } from './support/programs.js';
import { plays, sounds } from './support/watch-page.js';

test('video from ffmpeg plays, with sound', async (t) => {
  const cluster = await Cluster.start(t);
  new Program(t, installed('ffmpeg'), [
    ...'-re -f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine=r=48000'.split(' '),
    ...'-c:v libx264 -preset veryfast -tune zerolatency -profile:v high -pix_fmt yuv420p -g 60 -b:v 400k -c:a libopus -ac 2'.split(' '),
    '-f', 'whip', '-authorization', cluster.publishToken, `${cluster.door}/whip/cup/game`,
  ]);
  await cluster.live('game');
  const page = await openPage(t, `${(await cluster.link('delay: 20ms')).door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'game', 180);
  await sounds(page);
});

for (const codec of ['H264', 'VP8']) {
  test(`${codec} simulcast from the publish page plays on each layer, with sound, and outlives its origin`, async (t) => {
    const cluster = await Cluster.start(t);
    const studio = await openPage(t, `${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}`);
    await studio.getByLabel('Codec').selectOption(codec);
    await studio.getByRole('button', { name: 'Go live' }).click();
    await cluster.live('cam1');

    const page = await openPage(t, `${(await cluster.link('delay: 20ms')).door}/watch/cup#token=${cluster.token}`);
    await sounds(page);
    for (const [quality, height] of Object.entries({ Auto: 720, Medium: 360, Low: 180 })) {
      await page.getByLabel('Quality').selectOption({ label: quality });
      await plays(page, 'cam1', height);
    }

    await studio.screenshot({ path: `${ROOT}/reports/browser/publish.png` });
    const [, origin] = (await studio.getByText('Live on').innerText()).split('Live on ');
    const killedAt = Date.now();
    await cluster.inflict(origin, 'killed');
    await studio.getByText(new RegExp(`Live on (?!${origin})`)).waitFor();
    await plays(page, 'cam1');
    t.diagnostic(`origin killed: moving again after ${Date.now() - killedAt} ms`);
    await sounds(page);
  });
}
