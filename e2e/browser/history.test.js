import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { ROOT } from './support/programs.js';
import { sleep, until } from './support/wait.js';
import { plays } from './support/watch-page.js';

const TIME_FRAMES = `{
  const video = document.querySelector('video');
  let last = performance.now();
  window.longestGap = 0;
  video.requestVideoFrameCallback(function note(now) {
    [longestGap, last] = [Math.max(longestGap, now - last), now];
    video.requestVideoFrameCallback(note);
  });
}`;

test('after a viewer has left, its history has the freeze that its player showed, and another\'s has its failure to start', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, seats: 1 });
  const sender = await cluster.send([{ stream: 'game' }]);
  const { admin } = cluster.node('origin-2');
  /** @param {string} holder @param {string} kind */
  const eventOf = async (holder, kind) => {
    /** @type {{kind: string, seconds: number, reason?: string}[]} */
    let events = [];
    await until(`${holder} to have a ${kind}`, async () => {
      const { sessions } = await (await fetch(`${admin}/api/v1/history?holder=${holder}`)).json();
      events = sessions.flatMap((/** @type {{events: typeof events}} */ session) => session.events).filter((/** @type {{kind: string}} */ event) => event.kind === kind);
      return events.length > 0;
    });
    return events.sort((a, b) => b.seconds - a.seconds)[0];
  };
  const ann = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.sign('--holder=ann')}`);
  await plays(ann, 'game');
  const bob = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.sign('--holder=bob')}`);
  await bob.locator('[data-state="full"]').waitFor();
  await ann.evaluate(TIME_FRAMES);
  await sleep(1500);
  process.kill(sender.pid, 'SIGSTOP');
  await sleep(1500);
  process.kill(sender.pid, 'SIGCONT');
  await sleep(1500);
  const shown = Number(await ann.evaluate('longestGap')) / 1000; // on a busy machine, queued frames fill a part of the pause
  await bob.goto('about:blank');
  await ann.goto('about:blank');

  const { seconds } = await eventOf('ann', 'player-freeze');
  t.diagnostic(`the picture stood for ${shown} s, and the history has ${seconds} s`);
  assert.ok(seconds > Math.min(1, shown - 0.3));
  assert.equal((await eventOf('bob', 'player-no-start')).reason, 'full');
  const fleetPage = await openPage(t, admin);
  await fleetPage.locator('#quality', { hasText: /linux|mac/ }).waitFor();
  await fleetPage.screenshot({ path: `${ROOT}/reports/browser/fleet-quality.png`, fullPage: true });
});
