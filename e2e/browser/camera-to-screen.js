// Reports a browser's delay, freezes and concealed audio on some links. See docs/reference/client-figures.md.
import { test } from 'node:test';
import { startTrial } from './support/timing.js';

const {
  LINKS = 'delay: 5ms|delay: 75ms|delay: 5ms, loss: 5%|delay: 5ms, loss: 2%, burst: 4|delay: 75ms, loss: 5%|delay: 75ms, loss: 2%, burst: 4',
  VIEWER = 'chromium', PAGE = 'plain', DELAY = '0', SETTLE = '15', MEASURE = '30',
} = process.env;

for (const link of LINKS.split('|')) {
  test(`${VIEWER}, ${PAGE}, ${link}`, async (t) => {
    const measure = await startTrial(t, /** @type {import('./support/timing.js').Trial} */ ({ link, browser: VIEWER, page: PAGE, delay: Number(DELAY) }));
    await measure(Number(SETTLE));
    const figures = Object.entries(await measure(Number(MEASURE)));
    t.diagnostic(figures.map(([name, value]) => `${name} ${value.toFixed(name.endsWith('Percent') ? 2 : 0)}`).join(', '));
  });
}
