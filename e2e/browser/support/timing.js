// Measures what a browser shows and plays of a filmed clock, through a modelled link. site/stopwatch.js is the half in the page.
import { setTimeout as sleep } from 'node:timers/promises';
import { Cluster } from './cluster.js';
import { openSite } from './site.js';

/** A picture that stays for longer than this counts as frozen for the rest. It is three frames. */
const FREEZE_MS = 100;

/**
 * @typedef {object} Trial
 * @property {string} link such as "delay: 20ms, loss: 2%"
 * @property {'chromium' | 'firefox'} [browser]
 * @property {'plain' | 'player' | 'radio'} [page] a plain WHEP page, Spillway's player, or a plain page that takes only audio
 * @property {number} [delay] the playout delay that the page fixes, in ms
 */

/**
 * Starts a fleet, a camera and a viewer. It returns a function that measures the next so many seconds.
 * @param {import('node:test').TestContext} t
 * @param {Trial} trial
 */
export async function startTrial(t, { link, browser = 'chromium', page = 'plain', delay }) {
  const cluster = await Cluster.start(t, { edges: 1 });
  const [camera, screen, { door }] = await Promise.all([openSite(t, 'chromium', cluster.door), openSite(t, browser, cluster.door), cluster.link(link)]);
  await camera('filmClock', cluster.door, cluster.publishToken);
  await cluster.live('game');
  const url = `${door}/whep/cup/game${delay ? `?playout-delay=${delay}ms` : ''}`;
  if (page === 'player') await screen('watchClockInPlayer', { server: door, token: cluster.token, playoutDelay: delay || undefined });
  else await screen('watchClockPlainly', url, cluster.token, page === 'radio' ? ['audio'] : ['video', 'audio']);

  return async (/** @type {number} */ seconds) => {
    const before = await screen('lap');
    await sleep(seconds * 1000);
    const [after, { beeps }] = [await screen('lap'), await camera('lap')];
    const rise = (/** @type {'audio' | 'video'} */ kind, /** @type {string} */ counter) => after[kind][counter] - before[kind][counter];
    const ages = after.pictures.map(({ age }) => age);
    const stays = after.pictures.slice(1).map(({ at }, i) => at - after.pictures[i].at);
    return {
      videoMs: quantile(ages, 0.5),
      videoP99Ms: quantile(ages, 0.99),
      audioMs: quantile(after.beeps.map((heard) => heard - Math.max(...beeps.filter((made) => made <= heard))), 0.5),
      videoBufferMs: (1000 * rise('video', 'jitterBufferDelay')) / rise('video', 'jitterBufferEmittedCount'),
      audioBufferMs: (1000 * rise('audio', 'jitterBufferDelay')) / rise('audio', 'jitterBufferEmittedCount'),
      frozenPercent: stays.reduce((sum, stay) => sum + Math.max(stay - FREEZE_MS, 0), 0) / (10 * seconds),
      concealedPercent: (100 * rise('audio', 'concealedSamples')) / rise('audio', 'totalSamplesReceived'),
      audioKbit: rise('audio', 'bytesReceived') / (125 * seconds),
      videoKbit: rise('video', 'bytesReceived') / (125 * seconds),
    };
  };
}

/**
 * @param {number[]} values
 * @param {number} share
 */
function quantile(values, share) {
  return values.toSorted((a, b) => a - b)[Math.floor(share * values.length)] ?? NaN;
}
