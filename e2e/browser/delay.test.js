// What the edge's choices do in real browsers. camera-to-screen.js reports the figures.
import { describe, test } from 'node:test';
import { startTrial } from './support/timing.js';
import { until } from './support/wait.js';

/**
 * Measures again and again until the figures are as wanted. A busy machine spoils some measurements, and improves none.
 * @param {import('node:test').TestContext} t
 * @param {import('./support/timing.js').Trial} trial
 * @param {number} seconds of each measurement
 * @param {(figures: Record<string, number>) => boolean} wanted
 */
async function reaches(t, trial, seconds, wanted) {
  const measure = await startTrial(t, trial);
  await until(String(wanted), async () => {
    const figures = await measure(seconds);
    t.diagnostic(JSON.stringify(figures));
    return wanted(figures);
  }, 90_000);
}

describe('audio and playout delay', () => {
  for (const [browser, page] of /** @type {const} */ ([['chromium', 'player'], ['firefox', 'plain']])) {
    test(`${browser} conceals under 1% of the audio at 8% loss, in the ${page} page`, (t) =>
      reaches(t, { browser, page, link: 'delay: 5ms, loss: 8%' }, 4, ({ concealedPercent, audioKbit }) => concealedPercent < 1 && audioKbit > 30));
  }

  test('a site fixes the playout delay', (t) =>
    reaches(t, { page: 'player', link: 'delay: 5ms', delay: 700 }, 1, ({ videoMs, videoBufferMs }) => videoMs > 650 && videoBufferMs > 600 && videoBufferMs < 750));
});
