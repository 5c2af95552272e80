import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { ERASE, ERASE_HIDDEN, LOAD, SHOW, START_OF_ROW, captionPayloads } from '../../web/test/cea608.js';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { Program, ROOT, built, installed, scratch } from './support/programs.js';
import { until } from './support/wait.js';
import { plays } from './support/watch-page.js';

const ENGLISH = '<b>What a goal!</b>';
const SPANISH = 'Golazo';

/** Writes 3 s of H.264 with captions in two languages, and returns its path. */
function captionedClip() {
  const start = [ERASE, LOAD, ERASE_HIDDEN, START_OF_ROW];
  const payloads = [...captionPayloads('CC1', ...start, ENGLISH, SHOW), ...captionPayloads('CC3', ...start, SPANISH, SHOW)];
  const plain = execFileSync(installed('ffmpeg'), '-v error -f lavfi -i testsrc2=s=320x180:r=30 -t 3 -c:v libx264 -bf 0 -threads 1 -f h264 -'.split(' '));
  const units = plain.toString('latin1').split('\0\0\x01').flatMap((unit) => {
    const payload = [1, 5].includes(unit.charCodeAt(0) % 32) && payloads.shift();
    return payload ? [Buffer.of(6, 4, payload.length, ...payload, 0x80).toString('latin1'), unit] : [unit];
  });
  const path = `${scratch()}/captions.h264`;
  writeFileSync(path, units.join('\0\0\x01'), 'latin1');
  return path;
}

test('the page shows a feed\'s CEA-608 captions as text, and has a menu of their channels', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const gateway = new Program(t, built('spillway'), ['ingest', cluster.door, '--ladder', '--rtmp=127.0.0.1:0']);
  const encoder = new Program(t, installed('ffmpeg'), [
    '-re', '-i', `concat:${Array(40).fill(captionedClip()).join('|')}`, ...'-c:v libx264 -threads 1 -preset veryfast -bf 2 -a53cc 1 -g 30 -f flv'.split(' '),
    `${await gateway.prints(/rtmp:[/\d.:]+/)}/cup/game/${cluster.publishToken}`,
  ]);
  await cluster.live('game');
  const page = await openPage(t, `${cluster.door}/watch/cup?captions#token=${cluster.token}`);
  const shown = (/** @type {string} */ text) => page.getByText(text, { exact: true });
  await plays(page, 'game', 180);
  await shown(ENGLISH).waitFor();
  await page.screenshot({ path: `${ROOT}/reports/browser/captions.png` });

  await page.getByLabel('Quality').selectOption('low');
  await plays(page, 'game', 60);
  await page.getByLabel('Captions').selectOption('CC3');
  // The caption is erased for only 0.3 s in every 3 s, which a locator's polling can miss every time.
  await page.waitForFunction(() => document.querySelector('.spillway-caption')?.textContent === '');
  await shown(SPANISH).waitFor();
  assert.equal(await shown(ENGLISH).count(), 0);
  assert.deepEqual(await page.getByLabel('Captions').locator('option').allTextContents(), ['CC off', 'CC1', 'CC3']);

  await page.keyboard.press('c');
  await page.evaluate(`new Promise((resolve) => player.viewer.addEventListener('caption', ({ detail }) => detail.text === '${SPANISH}' && resolve()))`);
  assert.equal(await page.locator('.spillway-caption').textContent(), '');
  await page.keyboard.press('c');
  await shown(ENGLISH).waitFor();

  // The encoder ends just after a caption has appeared, so it never erases that one.
  await page.evaluate(`new Promise((resolve) => player.viewer.addEventListener('caption', ({ detail }) => detail.text === '${SPANISH}' && resolve()))`);
  await encoder.stop();
  const publication = () => page.evaluate('player.viewer.pictures[0].seen.publication');
  const former = await publication();
  await cluster.send([{ stream: 'game' }]);
  await until('the next sender', async () => (await publication()) !== former);
  await plays(page, 'game');
  assert.equal(await page.locator('.spillway-caption').textContent(), '');
});
