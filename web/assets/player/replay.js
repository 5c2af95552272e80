import { Backoff } from '../common/backoff.js';
import { html } from '../common/dom.js';
import { Refusal } from '../common/refusal.js';
import { HLSPlayback } from './hls-playback.js';
import { Mirrors } from './mirrors.js';
import { chooseRecorder, findRecorders } from './recorders.js';

/** @import { Doors } from '../common/doors.js' */

const TICK_MS = 250;
// Video that should move and has not for this long is started again, at another packager if there is one.
const STALL_MS = 8000;

/**
 * Plays one stream of a broadcast's recording, in a video with the browser's own controls.
 * It stays with the packager that has most of it, since two may have recorded different parts. If that one fails, it goes on at another from the same time of day.
 */
export class Replay {
  video = html('video', { class: 'spillway-replay', controls: true, playsinline: true });
  /** The streams that are recorded, the likeliest main picture first. @type {string[]} */
  streams = [];
  /** Why nothing plays. @type {Refusal | undefined} */
  refusal;
  #doors;
  #path;
  #changed;
  #stream;
  /** Where to start, as a RecordingStart of HLSPlayback. */
  #start;
  /** The packager that was chosen last. */
  #server = '';
  /** Those at which the playback has failed, the latest last. @type {string[]} */
  #failed = [];
  #backoff = new Backoff();
  /** @type {HLSPlayback | 'looking' | 'closed' | undefined} */
  #playback;
  #paused = false;
  #mediaTime = 0;
  #movedAt = 0;
  #timer = setInterval(() => this.#tick(performance.now()), TICK_MS);

  /**
   * @param {Doors} doors
   * @param {{broadcast: string, stream?: string, seconds: number}} choice seconds count from the start, or back from the end if negative
   * @param {() => void} changed
   */
  constructor(doors, { broadcast, stream = '', seconds }, changed) {
    this.#doors = doors;
    this.#path = encodeURIComponent(broadcast);
    this.#stream = stream;
    this.#start = /** @type {import('./hls-playback.js').RecordingStart} */ ({ seconds });
    this.#changed = changed;
    this.video.onloadeddata = () => this.#resume();
  }

  get stream() {
    return this.#stream;
  }

  /** Another stream goes on at the same time of day. */
  set stream(name) {
    if (!this.streams.includes(name)) throw new RangeError(`the recorded streams are ${this.streams.join(', ')}`);
    this.#stream = name;
    this.#stop();
  }

  /** @returns {import('./viewer.js').State} */
  get state() {
    if (this.refusal) return this.refusal.passing ? 'reconnecting' : 'failed';
    return this.video.readyState >= this.video.HAVE_METADATA ? 'playing' : 'connecting';
  }

  close() {
    clearInterval(this.#timer);
    this.#stop();
    this.#playback = 'closed';
    this.video.remove();
  }

  /** @param {number} now ms */
  #tick(now) {
    const { video } = this;
    if (this.#playback === undefined && this.#backoff.ready(now)) this.#open();
    if (!(this.#playback instanceof HLSPlayback)) return;
    const moves = video.readyState >= video.HAVE_CURRENT_DATA && !video.seeking && video.currentTime !== this.#mediaTime;
    if (moves || (video.paused && this.#hasPlace)) {
      [this.#mediaTime, this.#movedAt] = [video.currentTime, now];
      this.#backoff.reset();
      this.#failed = [];
    }
    if (this.#playback.failed || now - this.#movedAt > STALL_MS) {
      if (this.#playback.unsupported) this.refusal = new Refusal('unsupported-codec', 'the browser cannot play the recording');
      this.#backoff.failed(now);
      this.#failed = [...this.#failed.filter((server) => server !== this.#server), this.#server];
      this.#stop();
    }
    this.#changed();
  }

  async #open() {
    this.#playback = 'looking';
    const refusal = await this.#look().then(() => undefined, (error) => Refusal.from(error, 'unreachable'));
    if (this.#playback !== 'looking') return;
    [this.refusal, this.#playback, this.#movedAt] = [refusal, undefined, performance.now()];
    if (refusal) this.#backoff.failed(performance.now(), refusal.retryAfterMs);
    else {
      const packager = new Mirrors();
      packager.update([this.#server]);
      const path = `/hls/${this.#path}/${encodeURIComponent(this.#stream)}/recording.m3u8`;
      this.#playback = new HLSPlayback(this.video, path, packager, () => this.#doors.bearer, this.#start);
    }
    this.#changed();
  }

  /** Finds the recorded streams, and chooses one of them and its packager. */
  async #look() {
    const servers = JSON.parse((await this.#doors.ask(`/streams/${this.#path}?only=hls`)).body).hls ?? [];
    const recorders = await findRecorders(servers, `/hls/${this.#path}/recordings?token=${encodeURIComponent(this.#doors.bearer)}`);
    this.streams = [...new Set(recorders.flatMap(({ streams }) => streams))];
    if (!this.streams.includes(this.#stream)) [this.#stream] = this.streams;
    this.#server = chooseRecorder(recorders, this.#stream, this.#failed);
  }

  /** A browser that wants a click before it plays audio gets the video muted. */
  #resume() {
    const { video } = this;
    if (this.#paused) return;
    video.play().catch((error) => {
      if (error.name !== 'NotAllowedError' || video.muted) return;
      video.muted = true;
      this.#resume();
    });
  }

  /** Whether the playback has started, so that the video's time is the viewer's place. */
  get #hasPlace() {
    const { played, readyState, HAVE_METADATA, HAVE_CURRENT_DATA } = this.video;
    return played.length > 0 || readyState >= (this.#paused ? HAVE_METADATA : HAVE_CURRENT_DATA);
  }

  /** Ends the playback, and remembers its place. */
  #stop() {
    if (!(this.#playback instanceof HLSPlayback)) return;
    if (this.#hasPlace) {
      [this.#start, this.#paused] = [{ seconds: this.video.currentTime, date: this.#playback.date }, this.video.paused && !this.video.error];
    }
    this.#playback.close();
    this.#playback = undefined;
  }
}
