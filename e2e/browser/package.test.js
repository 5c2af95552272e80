import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { cpSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { Program, ROOT, scratch } from './support/programs.js';
import { until } from './support/wait.js';
import { plays } from './support/watch-page.js';

test('the packed player has its types, and plays in a fresh Vite project, in development and once built', async (t) => {
  const site = scratch();
  const run = (/** @type {string} */ program, /** @type {string[]} */ ...args) => execFileSync(program, args, { cwd: site, encoding: 'utf8' }).trim();
  cpSync(join(ROOT, 'e2e/browser/vite'), site, { recursive: true });
  run('npm', 'install', '--no-audit', '--no-fund', run('node', join(ROOT, 'web/npm/pack.js'), scratch()));
  run(join(ROOT, 'node_modules/.bin/tsc'), ...'main.ts --ignoreConfig --noEmit --strict --target es2023 --module preserve'.split(' '));
  const vite = join(site, 'node_modules/.bin/vite');
  run(vite, 'build', '--logLevel=error');

  const cluster = await Cluster.start(t, { edges: 1, flags: ['--packagers=1'] });
  await cluster.send([{ stream: 'game' }]);
  for (const command of ['dev', 'preview']) {
    const address = await new Program(t, vite, [command, site, '--host=127.0.0.1', '--port=0'], { NO_COLOR: '1' }).prints(/http:[/\d.:]+/);
    const page = await openPage(t, `${address}?server=${cluster.door}&token=${cluster.token}`);
    await plays(page, 'game');
    await page.evaluate('player.viewer.addEventListener("message", ({ detail }) => (window.message = detail.text))');
    await cluster.post('game', command);
    await until('the message', () => page.evaluate(`window.message === '${command}'`));
    assert.equal(await page.locator('.spillway-grid').evaluate((grid) => getComputedStyle(grid).display), 'grid', 'it has its stylesheet');

    await page.addInitScript('delete window.RTCPeerConnection');
    await page.reload();
    await plays(page, 'game');
    await page.close();
  }
});
