import { ANY_PACKAGER, loaderFor } from './hls-loader.js';
import { loadLibrary } from './libraries.js';
import { NativeClock } from './native-clock.js';

/** @import Hls from 'hls.js' */
/** @import { Mirrors } from './mirrors.js' */

// A player that is a little late catches up by playing faster, and one that is over MAX_EXTRA_DELAY_S late skips ahead.
const CATCH_UP_RATE = 1.15;
const MAX_EXTRA_DELAY_S = 2;
// Each stall adds this much to the buffer. The default of hls.js, a whole second, would leave a viewer 3 s behind after one change of sender.
const DELAY_PER_STALL_S = 0.2;
// How often the index is read again while it lacks the wanted commentary.
const INDEX_AGAIN_MS = 2000;
const KEPT_BEHIND_S = 10;
// A video that starts at its very end goes back to its first frame, so a recording starts at least this long before.
const LAST_S = 1;
const DENIALS = [401, 403];
const TICKS_PER_MS = 90;
// hls.js takes a growing recording for a live stream, and jumps to its live point if one rendition starts after another. This makes that point the start.
const FOR_RECORDINGS = { startPosition: 0, liveSyncDuration: 1e9, maxLiveSyncPlaybackRate: 1 };

/**
 * Where to start a recording.
 * @typedef {object} RecordingStart
 * @property {number} seconds from its start, or back from its end if negative
 * @property {number} [date] a time of day in ms, which goes first where the browser tells of such times
 */

/** The highest layer that is wanted, and the height at which it is shown, in pixels, or 0 for any. @typedef {{layer: number, height: number}} Ceiling */

/**
 * Returns the place in a recording, in seconds.
 * @param {RecordingStart} start
 * @param {number} duration
 * @param {{start: number, duration: number, programDateTime: number | null}[]} segments
 */
export function placeOf({ seconds, date }, duration, segments) {
  if (date === undefined || segments.length === 0) return Math.max(seconds < 0 ? duration + seconds : Math.min(seconds, duration - LAST_S), 0);
  const segment = segments.find((each) => date < Number(each.programDateTime) + 1000 * each.duration);
  return segment ? segment.start + Math.max(date - Number(segment.programDateTime), 0) / 1000 : segments[segments.length - 1].start;
}

/**
 * Makes a video ignore every seek into its past, until the signal. hls.js has no setting for that: when a live playlist
 * stops growing, it goes back to the live point, and plays the last second again.
 * @param {HTMLVideoElement} video
 * @param {AbortSignal} signal
 */
function forbidSeekingBack(video, signal) {
  const { prototype } = HTMLMediaElement;
  Object.defineProperty(video, 'currentTime', {
    configurable: true,
    get: () => Reflect.get(prototype, 'currentTime', video),
    set(seconds) {
      if (seconds >= video.currentTime || video.played.length === 0) Reflect.set(prototype, 'currentTime', seconds, video);
    },
  });
  signal.addEventListener('abort', () => Reflect.deleteProperty(video, 'currentTime'));
}

/**
 * Returns by how many right angles a segment's pictures are to be turned. The name of its initialisation section says so.
 * @param {import('hls.js').Fragment} segment
 */
function angleOf(segment) {
  return (segment.initSegment ?? segment).relurl?.match(/(?:init|inband)-(?:av1-|h265-)?turn(\d)-/)?.[1] ?? '0';
}

/**
 * Returns the highest layer to play: the lowest that has the wanted height, unless a lower one is wanted.
 * @param {{height: number}[]} layers the lowest first
 * @param {Ceiling} ceiling
 */
export function layerWithin(layers, { layer, height }) {
  const enough = height > 0 ? layers.findIndex((each) => each.height >= height) : -1;
  return enough < 0 ? layer : Math.min(enough, layer);
}

function hasMediaSource() {
  return 'MediaSource' in globalThis || 'ManagedMediaSource' in globalThis;
}

/** Whether the browser can play HLS, through hls.js or by itself. */
export function canPlayHLS() {
  return hasMediaSource() || document.createElement('video').canPlayType('application/vnd.apple.mpegurl') !== '';
}

/** Plays one stream's HLS in a video element, until it fails or is closed. */
export class HLSPlayback {
  /** Whether it has met an error that only a new start can mend. */
  failed = false;
  /** Whether that error says that the stream or the browser has no codec for HLS. */
  unsupported = false;
  /** Whether a packager has refused the token. Its owner may reset this. */
  denied = false;
  /** How much later its sender may place a picture than that of an earlier playback, in 90 kHz ticks. The index states it. */
  restartSkipTicks = 0;
  /** Whether the index, which hls.js reads only once, has gained the commentary that the viewer wants, or the camera has been turned. */
  outdated = false;
  #video;
  /** @type {(() => Promise<Response>) | undefined} */
  #fetchIndex;
  #nextIndexAt = 0;
  /** @type {Hls | undefined} */
  #hls;
  /** @type {NativeClock | undefined} */
  #nativeClock;
  #closing = new AbortController();

  /**
   * @param {HTMLVideoElement} video
   * @param {string} path of the stream's index
   * @param {Mirrors} mirrors
   * @param {() => string} token
   * @param {RecordingStart} [from] only for a recording
   */
  constructor(video, path, mirrors, token, from) {
    this.#video = video;
    if (from) video.addEventListener('loadedmetadata', () => this.#seek(from), { once: true, signal: this.#closing.signal });
    else forbidSeekingBack(video, this.#closing.signal);
    video.addEventListener('error', () => (this.failed = true), { signal: this.#closing.signal });
    const started = hasMediaSource() ? this.#start(path, mirrors, token, from) : this.#startNatively(`${path}?audio=aac&token=${encodeURIComponent(token())}`, mirrors, !from);
    started.catch((error) => ([this.failed, this.unsupported, this.denied] = [true, error?.status === 422, DENIALS.includes(error?.status)]));
  }

  /**
   * @param {string} path with its query
   * @param {Mirrors} mirrors
   * @param {boolean} live
   */
  async #startNatively(path, mirrors, live) {
    if (live) {
      this.#nativeClock = await NativeClock.read(mirrors, path, this.#closing.signal);
      this.restartSkipTicks = this.#nativeClock.restartSkipMs * TICKS_PER_MS;
    }
    if (!this.#closing.signal.aborted) this.#video.src = mirrors.first + path;
  }

  /**
   * @param {string} path
   * @param {Mirrors} mirrors
   * @param {() => string} token
   * @param {RecordingStart} [from]
   */
  async #start(path, mirrors, token, from) {
    const library = /** @type {unknown} */ (await loadLibrary('hls.js', import('../vendor/hls.js')));
    const { default: Hls, LoadStats } = /** @type {typeof import('hls.js')} */ (library);
    if (this.#closing.signal.aborted) return;
    const loader = loaderFor(mirrors, token, LoadStats);
    const hls = (this.#hls = new Hls({
      loader, enableWorker: false, backBufferLength: KEPT_BEHIND_S,
      maxLiveSyncPlaybackRate: CATCH_UP_RATE, liveSyncOnStallIncrease: DELAY_PER_STALL_S, ...(from && FOR_RECORDINGS),
    }));
    hls.on(Hls.Events.ERROR, (_, { fatal, details, response }) => {
      // A playlist that no packager can continue needs a new index.
      const ofPlaylist = details === Hls.ErrorDetails.LEVEL_LOAD_ERROR || details === Hls.ErrorDetails.AUDIO_TRACK_LOAD_ERROR;
      this.failed ||= fatal || (ofPlaylist && response?.code === 404);
      this.denied ||= DENIALS.includes(response?.code ?? 0);
      this.unsupported ||= response?.code === 422 || details === Hls.ErrorDetails.MANIFEST_INCOMPATIBLE_CODECS_ERROR;
    });
    hls.on(Hls.Events.MANIFEST_LOADED, (_, { sessionData }) => {
      this.restartSkipTicks = Number(sessionData?.['spillway.restart-skip-ms']?.VALUE ?? 0) * TICKS_PER_MS;
    });
    // Chromium keeps the angle of a video's first initialisation section.
    /** @type {string | undefined} */
    let firstAngle;
    hls.on(Hls.Events.FRAG_BUFFERED, (_, { frag }) => {
      if (frag.type === 'main') firstAngle ??= angleOf(frag);
    });
    hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => {
      this.outdated ||= firstAngle !== undefined && angleOf(frag) !== firstAngle;
    });
    // Opus is the sender's own audio, and the same at every packager.
    const audio = Hls.getMediaSource()?.isTypeSupported('audio/mp4; codecs="opus"') ? 'opus' : 'aac';
    // hls.js can stall for good if a discontinuity's audio is loaded before its video, and it needs no mark at a change of sender.
    hls.loadSource(`${ANY_PACKAGER}${path}?audio=${audio}&continuous=1${from ? '&stills=1' : ''}`);
    this.#fetchIndex = () => mirrors.fetch(`${path}?audio=${audio}&token=${encodeURIComponent(token())}`, AbortSignal.timeout(INDEX_AGAIN_MS));
    hls.attachMedia(this.#video);
  }

  /** @param {RecordingStart} from */
  #seek(from) {
    const { seekable } = this.#video;
    const playlist = this.#hls?.latestLevelDetails;
    const place = placeOf(from, playlist?.edge ?? (seekable.length > 0 ? seekable.end(0) : 0), playlist?.fragments ?? []);
    if (place > 0 || !playlist) this.#video.currentTime = place;
  }

  /** The time of day of the frame on the screen, in ms, if it is known. */
  get date() {
    return this.#hls?.playingDate?.getTime();
  }

  /**
   * Returns the least and the greatest RTP timestamp that the frame on the screen may have, if that is known. A playlist's dates are the stream's timeline.
   * @param {number} now ms
   */
  timestamps(now) {
    const { earliest, latest } = this.#nativeClock?.dates(now, this.#video) ?? { earliest: this.date, latest: this.date };
    const stamp = (/** @type {number} */ ms) => (Math.round(ms) * TICKS_PER_MS) % 2 ** 32;
    return earliest && latest ? { least: stamp(earliest), greatest: stamp(latest) } : undefined;
  }

  /** How far it plays behind the packager, if that is known. */
  get delayMs() {
    return this.#hls?.latency ? Math.round(this.#hls.latency * 1000) : undefined;
  }

  /**
   * Applies the viewer's choices, and keeps up with the stream.
   * @param {Ceiling} ceiling
   * @param {string} language
   */
  steer(ceiling, language) {
    const hls = this.#hls;
    if (!hls?.latestLevelDetails) return;
    const layer = layerWithin(hls.levels, ceiling);
    if (hls.autoLevelCapping !== layer) hls.autoLevelCapping = layer;
    const live = hls.liveSyncPosition ?? 0;
    if (this.#video.played.length > 0 && !this.#video.paused && live - this.#video.currentTime > MAX_EXTRA_DELAY_S) this.#video.currentTime = live;
    const track = hls.audioTracks.findIndex(({ name }) => name === language);
    if (track >= 0 && track !== hls.audioTrack) hls.audioTrack = track;
    if (track < 0 && language !== 'original') this.#lookFor(language).catch(() => {}); // there is always the next look
  }

  /** @param {string} language */
  async #lookFor(language) {
    if (performance.now() < this.#nextIndexAt) return;
    this.#nextIndexAt = performance.now() + INDEX_AGAIN_MS;
    const index = await (await this.#fetchIndex?.())?.text();
    this.outdated ||= !!index?.includes(`NAME="${language}"`);
  }

  close() {
    this.#closing.abort();
    this.#hls?.destroy();
    this.#video.removeAttribute('src');
    this.#video.load();
  }
}
