import { Refusal } from '../common/refusal.js';

const LOOK_TIMEOUT_MS = 5000;
// Once one packager has a recording, the others get this long to answer. A packager may itself wait 1 s for another at its address.
const STRAGGLER_MS = 1500;

/**
 * What a packager, or a CDN, has of a broadcast. Release 0.7.0 gives no lengths.
 * @typedef {{server: string, streams: string[], seconds?: Record<string, number>}} Recorder
 */

/**
 * Asks every packager for its recordings, and resolves with those that have any, the one with the most streams first.
 * It rejects with `not-found` only if all have answered so.
 * @param {string[]} servers their base URLs
 * @param {string} path of the list, with its leading slash
 * @returns {Promise<Recorder[]>}
 */
export async function findRecorders(servers, path) {
  const enough = new AbortController();
  const timers = [setTimeout(() => enough.abort(), LOOK_TIMEOUT_MS)];
  const answers = await Promise.allSettled(servers.map(async (server) => {
    const response = await fetch(server + path, { signal: enough.signal });
    if (!response.ok) throw await Refusal.read(response);
    const { streams, seconds } = await response.json();
    timers.push(setTimeout(() => enough.abort(), STRAGGLER_MS));
    return { server, streams, seconds };
  }));
  timers.forEach(clearTimeout);
  const recorders = answers.flatMap((answer) => (answer.status === 'fulfilled' ? [answer.value] : []));
  if (recorders.length > 0) return recorders.sort((a, b) => b.streams.length - a.streams.length);
  const refusals = answers.flatMap((answer) => (answer.status === 'rejected' ? [Refusal.from(answer.reason, 'unreachable')] : []));
  throw refusals.find(({ denied }) => denied) ?? refusals.find(({ reason }) => reason !== 'not-found') ?? refusals[0] ?? new Refusal('unavailable', 'no packager is running');
}

/**
 * Returns the server that has most of a stream. One that has failed is chosen only if all have, and then the one that failed first.
 * @param {Recorder[]} recorders of which one has the stream
 * @param {string} stream
 * @param {string[]} failed servers, in the order in which they failed
 */
export function chooseRecorder(recorders, stream, failed) {
  /** @param {Recorder} recorder */
  const length = (recorder) => recorder.seconds?.[stream] ?? 0;
  const having = recorders.filter(({ streams }) => streams.includes(stream));
  return having.sort((a, b) => failed.indexOf(a.server) - failed.indexOf(b.server) || length(b) - length(a))[0].server;
}
