// The steps of the check of a device. Each returns what it has found, or throws what has failed.
import { sessionPath } from '../common/doors.js';
import { Refusal } from '../common/refusal.js';
import { sleep } from '../common/sleep.js';
import { describePath } from '../player/figures.js';
import { describe } from '../player/words.js';

/** @import { Viewer } from '../player/viewer.js' */

/**
 * @typedef {object} Bench
 * @property {Viewer} viewer
 * @property {string} broadcast
 * @property {HTMLVideoElement} spare a video element for HLS
 * @property {(action: () => void) => Promise<void>} tap asks for a click, and acts within it
 */

const POLL_MS = 50;
const PATIENCE_MS = 15_000;
// A lower layer comes within two keyframes, and a higher one once the link has been probed too.
const LOWERING_MS = 4500;
const RAISING_MS = 12_000;
/** Video counts as playing once it has shown this many pictures. */
const PICTURES = 5;
/** And HLS without video once it has played for this long. */
const AUDIO_S = 0.5;

/** Says that the fleet or the stream gives a step nothing to try. */
export class Untried extends Error {}

/**
 * Waits for something.
 * @param {() => unknown} holds
 * @param {() => Error} otherwise
 */
async function until(holds, otherwise) {
  const began = performance.now();
  while (!(await holds())) {
    if (performance.now() - began > PATIENCE_MS) throw otherwise();
    await sleep(POLL_MS);
  }
}

/**
 * Waits until a video has shown some pictures after something has happened, and returns its longest freeze meanwhile, in ms.
 * @param {HTMLVideoElement} video
 * @param {() => unknown} happened
 * @param {() => Error} otherwise
 */
async function playsAfter(video, happened, otherwise) {
  let [shown, longest, shownAt, over] = [0, 0, performance.now(), false];
  const note = () => {
    const now = performance.now();
    [shown, longest, shownAt] = [happened() ? shown + 1 : 0, Math.max(longest, now - shownAt), now];
    if (!over) onPicture(video, note);
  };
  onPicture(video, note);
  await until(() => shown >= PICTURES, otherwise).finally(() => (over = true));
  return Math.round(longest);
}

/**
 * @param {HTMLVideoElement} video
 * @param {() => void} listener is called once, at the next picture
 */
function onPicture(video, listener) {
  if (video.requestVideoFrameCallback) video.requestVideoFrameCallback(listener);
  else /** @type {HTMLElement} */ (video).addEventListener('timeupdate', listener, { once: true });
}

/** @param {Viewer} viewer */
const mainOf = (viewer) => viewer.pictures.find(({ name }) => name === viewer.main);

/**
 * Says why nothing plays. The player's promise to keep trying is left out, since the check ends it.
 * @param {Viewer} viewer
 */
function excuse({ state, refusal }) {
  const [headline, explanation] = describe(state, refusal);
  const words = [headline, state === 'failed' ? explanation : refusal?.message].filter(Boolean).join(': ');
  return ['full', 'busy', 'not-live'].includes(state) ? new Untried(words) : new Error(words);
}

/** @param {Viewer} viewer */
function isAudioAlone(viewer) {
  const picture = mainOf(viewer);
  return picture?.state(performance.now()) === 'sound' && picture.cursor === undefined && !picture.line?.keyless && !picture.line?.undecodable;
}

/**
 * Does as `playsAfter` for the main picture, or for the audio of a stream that has no video.
 * @param {Viewer} viewer
 * @param {HTMLVideoElement | undefined} video
 * @param {() => unknown} happened
 * @param {() => Error} otherwise
 */
async function goesOnAfter(viewer, video, happened, otherwise) {
  if (video) return playsAfter(video, happened, otherwise);
  let [heard, longest, heardAt] = [0, 0, performance.now()];
  await until(() => {
    const at = viewer.session?.line(viewer.main)?.heardAt ?? -Infinity;
    if (at > heardAt) [heard, longest, heardAt] = [happened() ? heard + 1 : 0, Math.max(longest, at - heardAt), at];
    return heard >= PICTURES;
  }, otherwise);
  return Math.round(longest);
}

/**
 * Returns the main picture's video, if its stream has any, and its session, which the later steps need.
 * @param {Viewer} viewer
 */
function playing(viewer) {
  const [picture, { session }] = [mainOf(viewer), viewer];
  if (!picture || !session || viewer.state !== 'playing') throw new Untried('nothing plays');
  return { video: picture.cursor === undefined ? undefined : picture.video, session };
}

/**
 * Returns the statistics of the tracks of a kind.
 * @param {Viewer} viewer
 * @param {string} kind
 */
const tracksOf = (viewer, kind) => viewer.session?.connection.stats.filter((entry) => entry.type === 'inbound-rtp' && entry.kind === kind) ?? [];

/** @param {Viewer} viewer */
function isAudible({ sound, session }) {
  return !sound.muted && session?.lines.some((line) => line.audible(performance.now()) && line.speaker?.paused === false);
}

/**
 * Returns the address of an index that a packager does serve, so that only the browser is on trial. It rejects with the reason that there is none.
 * @param {Viewer} viewer
 * @param {string} path the broadcast's part of one
 */
async function findIndex(viewer, path) {
  const list = async (/** @type {string} */ query) => JSON.parse((await viewer.doors.ask(`/streams/${path}${query}`)).body);
  const [server] = (await list('?only=hls')).hls ?? [];
  if (!server) throw new Error('the fleet has no packager');
  const [first] = (await list('')).streams;
  if (!first) throw new Error('nothing is live');
  const src = `${server}/hls/${path}/${encodeURIComponent(viewer.main || first)}/index.m3u8?token=${encodeURIComponent(viewer.doors.bearer)}`;
  const response = await fetch(src, { signal: AbortSignal.timeout(PATIENCE_MS) }).catch(() => Promise.reject(new Error('the packager does not answer')));
  if (!response.ok) throw await Refusal.read(response);
  return { src, hasVideo: (await response.text()).includes('RESOLUTION=') };
}

/** @type {Record<string, (bench: Bench) => Promise<string>>} */
export const STEPS = {
  async Codecs() {
    const named = (/** @type {string} */ kind) => globalThis.RTCRtpReceiver?.getCapabilities(kind)?.codecs.map(({ mimeType }) => mimeType.split('/')[1]) ?? [];
    const had = ['H264', 'VP8', 'AV1', 'H265', 'opus'].filter((codec) => [...named('video'), ...named('audio')].includes(codec));
    if (!had.includes('opus')) throw new Error('the browser has no WebRTC');
    return had.join(', ');
  },

  async Start({ viewer, tap }) {
    await until(() => viewer.state === 'failed' || viewer.firstPictureMs !== undefined || mainOf(viewer)?.needsClick || isAudioAlone(viewer), () => excuse(viewer));
    await sleep(2 * POLL_MS); // a refusal to play comes just after the first picture may
    const picture = mainOf(viewer);
    if (!picture || viewer.state === 'failed') throw excuse(viewer);
    const path = describePath(viewer.session?.connection.stats ?? []);
    const detour = /^(TCP|TURN)/.test(path) ? `, over ${path.split(',')[0]}: UDP may be blocked` : '';
    if (isAudioAlone(viewer)) {
      if (tracksOf(viewer, 'video').some(({ packetsReceived }) => packetsReceived > 0)) throw new Error('video arrives, and is not shown');
      return `audio alone, since no video is being sent${detour}`;
    }
    const clicked = picture.needsClick;
    if (clicked) await tap(() => (viewer.sound.muted = false));
    await playsAfter(picture.video, () => true, () => new Error('video arrives, and is not shown'));
    const codec = viewer.session?.connection.stats.find(({ id }) => id === tracksOf(viewer, 'video')[0]?.codecId)?.mimeType.replace('video/', '');
    return `${codec ?? 'video'} ${clicked ? 'after a click' : `after ${Math.round(viewer.firstPictureMs ?? 0)} ms`}${detour}`;
  },

  async Audio({ viewer, tap }) {
    playing(viewer);
    if (!tracksOf(viewer, 'audio').some(({ packetsReceived }) => packetsReceived > 0)) throw new Untried('the stream has no audio');
    const clicked = viewer.sound.muted;
    if (clicked) await tap(() => (viewer.sound.muted = false));
    await until(() => isAudible(viewer), () => new Error('audio arrives, and is not played'));
    return clicked ? 'plays after a click' : 'plays';
  },

  async 'Change of layer'({ viewer }) {
    const { video } = playing(viewer);
    if (!video) throw new Untried('the stream has no video');
    /** @type {(quality: 'low' | 'auto', settled: (ms: number) => boolean) => Promise<number>} */
    const heightAt = async (quality, settled) => {
      const began = performance.now();
      viewer.quality = quality;
      await playsAfter(video, () => settled(performance.now() - began), () => new Error(`the video froze on the way to ${quality} quality`));
      return video.videoHeight;
    };
    // It may be on the lowest layer already, or on its way up, so no change of height shows that it has arrived there.
    const low = await heightAt('low', (ms) => ms > LOWERING_MS);
    const high = await heightAt('auto', (ms) => video.videoHeight > low || ms > RAISING_MS);
    if (high <= low) throw new Untried(`only ${high} lines came: the stream has one layer, the token allows no more, or the link is slow`);
    return `from ${low} to ${high} lines`;
  },

  async Migration({ viewer }) {
    const { video, session, session: { edge, connection: { reply } } } = playing(viewer);
    let refusal = new Refusal('no-better-edge', '');
    const ask = () => viewer.doors.ask((reply && sessionPath(reply)) ?? '', { method: 'PATCH', type: 'application/json', body: '{"migrate":true}' });
    await until(() => ask().catch((error) => ((refusal = Refusal.from(error, 'browser')), sleep(10 * POLL_MS))), () => new Untried(refusal.message));
    const freeze = await goesOnAfter(viewer, video, () => session.edge !== edge || viewer.session !== session, () => new Error(`the stream did not go on at another edge than ${edge}`));
    if (viewer.session !== session) throw new Error('the browser did not follow its session, and needed a new one');
    return `from ${edge} to ${session.edge}, with at most ${freeze} ms between ${video ? 'pictures' : 'audio frames'}`;
  },

  async Reconnection({ viewer }) {
    const { video, session } = playing(viewer);
    const heard = isAudible(viewer);
    await viewer.doors.ask((session.connection.reply && sessionPath(session.connection.reply)) ?? '', { method: 'DELETE' });
    const freeze = await goesOnAfter(viewer, video, () => viewer.session !== session, () => excuse(viewer));
    if (heard) await until(() => isAudible(viewer), () => new Error('the video came back without its audio'));
    return `after a freeze of ${freeze} ms`;
  },

  async "The browser's own HLS"({ viewer, broadcast, spare, tap }) {
    if (!spare.canPlayType('application/vnd.apple.mpegurl')) throw new Untried('the browser has none');
    const path = encodeURIComponent(broadcast);
    const { src, hasVideo } = await findIndex(viewer, path).catch((error) => Promise.reject(new Untried(error.message)));
    Object.assign(spare, { hidden: false, muted: true, src });
    spare.scrollIntoView(); // Safari plays no muted video that is out of view
    spare.play().catch((error) => (error.name === 'NotAllowedError' ? tap(() => spare.play().catch(() => {})) : undefined));
    try {
      const failure = () => new Error(`it did not play (error ${spare.error?.code ?? 'none'})`);
      if (hasVideo) await playsAfter(spare, () => true, failure);
      else await until(() => spare.played.length > 0 && spare.played.end(0) - spare.played.start(0) > AUDIO_S, failure);
      return hasVideo ? `${spare.videoHeight} lines` : 'audio alone';
    } finally {
      spare.hidden = true;
      spare.removeAttribute('src');
      spare.load();
    }
  },
};
