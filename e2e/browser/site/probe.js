// What a test can do in the page. Pictures are judged by their pixels, not by what the player says.
import { drawNumber, fingerprint, readNumber } from './barcode.js';

export * from './stopwatch.js';
export * from './surroundings.js';

/** @import { ViewerOptions, Quality, Player } from '../../../web/assets/player/index.js' */

/** What a stream's part of the screen changed to, and when. @typedef {{at: number, number: number | null}} Sight */

const LOOK_MS = 20;
const server = new URLSearchParams(location.search).get('server') ?? '';

/** @type {typeof import('../../../web/assets/player/index.js')} */
const spillway = await import(`${server}/assets/player/index.js`);
/** @type {typeof import('../../../web/assets/common/sleep.js')} */
const { sleep } = await import(`${server}/assets/common/sleep.js`);

const eye = contextOf(160, 90);
/** @type {Player} */
let player;
/** @type {Record<string, Sight[]>} */
let seen = {};
let interruptions = 0;
let offers = 0;
const { fetch: realFetch } = window;
window.fetch = (url, init) => {
  if (init?.method === 'POST' && String(url).includes('/whep/')) offers++;
  return realFetch(url, init);
};
/** @type {ReturnType<typeof fingerprint>[]} */
const fingerprints = [];

/**
 * Embeds a player in place of any before it, and returns the time.
 * @param {Partial<ViewerOptions>} options
 */
export function join(options) {
  player?.close();
  const at = Date.now();
  player = new spillway.Player(document.body, { server, broadcast: 'cup', ...options });
  seen = {};
  player.viewer.addEventListener('change', () => player.viewer.state === 'reconnecting' && interruptions++);
  keepLooking(player);
  return at;
}

/** @type {import('hls.js').default | undefined} */
let stockHLS;
/** @type {string[]} */
let stockErrors = [];

/**
 * Plays a playlist as the stream "game", with hls.js as it comes and in place of any before it.
 * @param {string} url
 * @param {Partial<import('hls.js').HlsConfig>} [config]
 */
export async function playWithStockHLS(url, config = {}) {
  /** @type {typeof import('hls.js')} */
  const { default: Hls } = await import(`${server}/assets/vendor/hls.js`);
  stockHLS?.destroy();
  const hls = (stockHLS = new Hls(config));
  // A video that has a start plays only once its first picture has been seen, since a timer can miss one that lasts 33 ms.
  const autoplay = config.startPosition === undefined;
  const video = document.body.appendChild(Object.assign(document.createElement('video'), { autoplay }));
  stockErrors = [];
  hls.on(Hls.Events.ERROR, (_, { details, fatal, error }) => stockErrors.push(`${details}${fatal ? ' (fatal)' : ''}: ${error.message}`));
  hls.loadSource(url);
  hls.attachMedia(video);
  seen = {};
  setInterval(() => {
    const waits = !autoplay && video.paused && video.readyState >= video.HAVE_FUTURE_DATA;
    if (hls !== stockHLS || (!waits && video.played.length === 0)) return;
    look('game', video);
    if (waits && seen.game) video.play();
  }, LOOK_MS);
}

export function leave() {
  player.close();
}

/** Returns what each stream has shown since its first numbered picture. */
export function sights() {
  return seen;
}

/** Describes whichever player the page has, for the message of a test that fails. */
export function describe() {
  if (!stockHLS?.media) return status();
  const { currentTime, buffered, paused, readyState } = stockHLS.media;
  const ranges = Array.from({ length: buffered.length }, (_, i) => [buffered.start(i), buffered.end(i)]);
  return { errors: stockErrors, currentTime, ranges, paused, readyState, heights: stockHLS.levels.map(({ height }) => height) };
}

export function status() {
  const { state, refusal, session, moves, sound, behindLive, main } = player.viewer;
  const stats = session?.connection.stats ?? [];
  const pair = stats.find((entry) => entry.type === 'candidate-pair' && entry.nominated);
  return {
    state, main, moves, reason: refusal?.reason, retryAfterMs: refusal?.retryAfterMs, edge: session?.edge ?? '', muted: sound.muted,
    interruptions, offers, silenceMs: session?.connection.silenceMs ?? 0, hidden: document.hidden,
    behindLive, badge: document.querySelector('.spillway-state')?.textContent,
    protocol: stats.find((entry) => entry.id === pair?.remoteCandidateId)?.protocol,
    heights: [...document.querySelectorAll('video')].map((video) => video.videoHeight),
    streams: player.viewer.streams, states: player.viewer.pictures.map((picture) => picture.state(performance.now())),
    audio: stats.filter((entry) => entry.type === 'inbound-rtp' && entry.kind === 'audio'),
    video: stats.filter((entry) => entry.type === 'inbound-rtp' && entry.kind === 'video'),
  };
}

/** @param {Quality} quality */
export function setQuality(quality) {
  player.viewer.quality = quality;
}

/** @param {string[]} streams */
export function setStreams(streams) {
  player.viewer.streams = streams;
}

/**
 * Posts a timed message, and turns to other streams the moment that it is confirmed.
 * @param {string} token
 * @param {string} stream
 * @param {string} body
 * @param {string[]} streams
 */
export async function postAndLeave(token, stream, body, streams) {
  await fetch(`${server}/messages/cup/${stream}`, { method: 'POST', body, headers: { Authorization: `Bearer ${token}` } });
  setStreams(streams);
}

/** Acts as a browser that plays HLS only by itself. The pixels of such a video can be read only with CORS. */
export function removeMediaSource() {
  for (const name of ['MediaSource', 'ManagedMediaSource']) Reflect.deleteProperty(window, name);
  for (const { video } of player.viewer.pictures) video.crossOrigin = 'anonymous';
}

/**
 * From now on, the HLS that the page fetches from one server comes from another.
 * @param {string} from
 * @param {string} to
 */
export function divertRequests(from, to) {
  const original = fetch;
  window.fetch = (url, options) => original(String(url).replace(`${from}/hls/`, `${to}/hls/`), options);
}

/** From now on, answers lose their TCP candidates. */
export function blockTCP() {
  editAnswers((answer) => answer.replace(/^a=candidate:\S+ \d+ tcp .*\r\n/gim, ''));
}

/** Acts as a network that blocks UDP: from now on, answers lose their UDP candidates. */
export function blockUDP() {
  editAnswers((answer) => answer.replace(/^a=candidate:\S+ \d+ udp .*\r\n/gim, ''));
}

/**
 * From now on, sessions send their media to another port of the edge's host.
 * @param {number} port
 */
export function divertMedia(port) {
  editAnswers((answer) => answer.replace(/^(a=candidate:(?:\S+ ){5})\d+/gm, `$1${port}`));
}

/** @param {(answer: string) => string} edit */
function editAnswers(edit) {
  const original = fetch;
  window.fetch = async (...args) => {
    const response = await original(...args);
    return response.status === 201 ? new Response(edit(await response.text()), response) : response;
  };
}

/**
 * From now on, a session that has been granted waits before it connects.
 * @param {number} ms
 */
export function delaySetUp(ms) {
  const { setRemoteDescription } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.setRemoteDescription = async function (description) {
    await sleep(ms);
    return Reflect.apply(setRemoteDescription, this, [description]);
  };
}

/**
 * Starts to fingerprint every picture that the first video presents. A late callback reads the next
 * frame, which that frame's own callback then reads again. A picture that was sent twice still counts
 * twice, because the browser gives each frame that it decodes a time of its own.
 */
export function startFingerprints() {
  const [{ video }] = player.viewer.pictures;
  let lastReading = '';
  video.requestVideoFrameCallback(async function take() {
    video.requestVideoFrameCallback(take);
    const frame = new VideoFrame(video);
    const planes = new Uint8Array(frame.allocationSize());
    await frame.copyTo(planes);
    const picture = fingerprint(planes, frame.displayWidth, frame.displayHeight);
    const reading = `${frame.timestamp} ${picture.hash}`;
    if (reading !== lastReading) fingerprints.push(picture);
    lastReading = reading;
    frame.close();
  });
}

export function takenFingerprints() {
  return fingerprints;
}

/** @type {Record<string, import('../../../web/assets/publish/publisher.js').Publisher>} */
const publishers = {};

/** @param {string} stream */
export function unpublish(stream) {
  publishers[stream].close();
}

/**
 * Publishes numbered pictures as VP8, which the lab's senders do not make.
 * @param {string} stream
 * @param {string} token
 */
export async function publishNumbers(stream, token, codec = 'VP8') {
  /** @type {typeof import('../../../web/assets/publish/publisher.js')} */
  const { Publisher } = await import(`${server}/assets/publish/publisher.js`);
  const context = contextOf(320, 180);
  let number = 0;
  setInterval(() => drawNumber(context, ++number), 1000 / 30);
  const { Doors } = await import(`${server}/assets/common/doors.js`);
  publishers[stream] = new Publisher({ doors: new Doors(server, token), broadcast: 'cup', stream, media: context.canvas.captureStream(), codec, simulcast: false });
}

/** @type {string[]} */
const texts = [];

export function noteMessages() {
  player.viewer.addEventListener('message', (event) => texts.push(/** @type {CustomEvent} */ (event).detail.text));
}

/** Returns the timed messages that have been shown since `noteMessages`. */
export function messages() {
  return texts;
}

/** Returns the codec in which the first video is arriving. */
export function codec() {
  const stats = player.viewer.session?.connection.stats ?? [];
  const video = stats.find((entry) => entry.type === 'inbound-rtp' && entry.kind === 'video');
  return stats.find((entry) => entry.id === video?.codecId)?.mimeType;
}

/** @param {Player} watched */
async function keepLooking(watched) {
  for (; watched.viewer.state !== 'closed'; await sleep(LOOK_MS)) {
    for (const { name, element, video } of watched.viewer.pictures) look(name, element.querySelector('canvas:not([hidden])') ?? video);
  }
}

/**
 * @param {string} name of the stream
 * @param {Element} topmost
 */
function look(name, topmost) {
  if (topmost instanceof HTMLVideoElement && topmost.seeking) return; // it keeps its last frame on the screen, but cannot be drawn
  const number = numberOn(topmost);
  const last = seen[name]?.at(-1)?.number ?? null;
  if (number !== last) (seen[name] ??= []).push({ at: Date.now(), number });
}

/** @param {Element} topmost a video, or the canvas that covers it */
function numberOn(topmost) {
  const { width, height } = eye.canvas;
  eye.clearRect(0, 0, width, height);
  // An element learns a new layer's size after its first frame, and would be drawn cropped meanwhile. A frame knows its own.
  const playing = topmost instanceof HTMLVideoElement && topmost.readyState >= topmost.HAVE_CURRENT_DATA;
  const frame = playing ? new VideoFrame(topmost) : null;
  eye.drawImage(frame ?? /** @type {CanvasImageSource} */ (topmost), 0, 0, width, height);
  frame?.close();
  const { data } = eye.getImageData(0, 0, width, height);
  return readNumber(width, height, (x, y) => data[(y * width + x) * 4 + 1]);
}

/**
 * @param {number} width
 * @param {number} height
 */
function contextOf(width, height) {
  const canvas = Object.assign(document.createElement('canvas'), { width, height });
  return /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d', { willReadFrequently: true }));
}
