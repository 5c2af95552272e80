// Reads the watch page through Playwright.
import { until } from './wait.js';

/** @import { Page } from 'playwright-core' */

/**
 * Waits until a stream's video presents new frames, at a given height if one is named.
 * @param {Page} page
 * @param {string} stream
 * @param {number} [height]
 */
export async function plays(page, stream, height) {
  const video = page.locator(`video[data-stream="${stream}"]`);
  const lines = () => video.evaluate((/** @type {HTMLVideoElement} */ element) => element.videoHeight);
  await until(`${stream} at ${height ?? 'any'} lines`, async () => (height ? (await lines()) === height : (await lines()) > 0), 30_000);
  const pictures = new Set();
  await until(`${stream} to move`, async () => pictures.add(await video.evaluate(snapshot)).size > 5);
}

/** @param {HTMLVideoElement} video */
function snapshot(video) {
  const canvas = Object.assign(document.createElement('canvas'), { width: 160, height: 90 });
  canvas.getContext('2d')?.drawImage(video, 0, 0, canvas.width, canvas.height);
  return canvas.toDataURL();
}

/**
 * Waits until one of the page's unmuted audio elements is playing something other than silence.
 * @param {Page} page
 */
export function sounds(page) {
  return until('sound', () => page.evaluate(async () => {
    const context = new AudioContext();
    const analyser = new AnalyserNode(context, { fftSize: 32768 });
    for (const { muted, paused, srcObject } of document.querySelectorAll('audio')) {
      if (!muted && !paused && srcObject instanceof MediaStream) context.createMediaStreamSource(srcObject).connect(analyser);
    }
    await new Promise((resolve) => setTimeout(resolve, 700));
    const samples = new Float32Array(analyser.fftSize);
    analyser.getFloatTimeDomainData(samples);
    await context.close();
    return samples.some((sample) => Math.abs(sample) > 0.01);
  }));
}

/**
 * Waits for the player to say something.
 * @param {Page} page
 * @param {string} words
 */
export function says(page, words) {
  return page.getByRole('status').getByText(new RegExp(`^${words}`)).waitFor();
}

/**
 * Has a page that is yet to load keep its peer connections, for `inbound`.
 * @param {Page} page
 */
export async function trackConnections(page) {
  await page.addInitScript(() => {
    /** @type {RTCPeerConnection[]} */
    const connections = [];
    const construct = (/** @type {typeof RTCPeerConnection} */ Real, /** @type {RTCConfiguration[]} */ args) => connections[connections.push(new Real(...args)) - 1];
    Object.assign(globalThis, { connections, RTCPeerConnection: new Proxy(RTCPeerConnection, { construct }) });
  });
}

/**
 * Returns the statistics of the tracks of a kind that the page's open connections receive.
 * @param {Page} page
 * @param {'audio' | 'video'} kind
 * @returns {Promise<RTCInboundRtpStreamStats[]>}
 */
export function inbound(page, kind) {
  return page.evaluate(async (wanted) => {
    const connections = /** @type {RTCPeerConnection[]} */ (Reflect.get(globalThis, 'connections'));
    const reports = await Promise.all(connections.filter(({ connectionState }) => connectionState === 'connected').map((connection) => connection.getStats()));
    return reports.flatMap((report) => [...report.values()]).filter((entry) => entry.type === 'inbound-rtp' && entry.kind === wanted);
  }, kind);
}
