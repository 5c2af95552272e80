import { Backoff } from '../common/backoff.js';
import { Refusal } from '../common/refusal.js';
import { isBefore } from './cursor.js';
import { HLSPlayback, canPlayHLS } from './hls-playback.js';
import { Mirrors } from './mirrors.js';

/** @import { Lineup } from './lineup.js' */
/** @import { ViewerOptions } from './options.js' */
/** @import { Picture } from './picture.js' */
/** @import { Viewer } from './viewer.js' */

/** How long WebRTC must have been refused for a reason before HLS starts, in ms. The later ones usually pass sooner than HLS starts. @type {Record<string, number | undefined>} */
const PATIENCE_MS = { 'no-webrtc': 0, 'unsupported-codec': 0, 'no-connection': 0, full: 0, queued: 3000, measuring: 3000, busy: 3000, 'door-busy': 3000 };
// Video that has not moved for STALL_MS no longer counts as playing. After RESTART_MS the index is read again, since the sender's tracks may have changed.
const STALL_MS = 3000;
const RESTART_MS = 8000;
// How often a viewer in a fleet without packagers asks whether one has come.
const LOOK_AGAIN_MS = 30_000;
// A browser's clock of the video may be a frame or two off the screen, in 90 kHz ticks.
const CLOCK_ERROR_TICKS = 18_000;

/**
 * Plays the main picture by HLS while WebRTC cannot be had. The viewer goes on asking for a seat,
 * and gets its pictures back as soon as a session can carry the main one on.
 */
export class Fallback {
  /** Why WebRTC cannot be had, while HLS has the pictures. */
  #reason = '';
  #viewer;
  #lineup;
  #token;
  #broadcast;
  #enabled;
  #adaptive;
  #mirrors = new Mirrors();
  /** Whether the last frame that was shown came by HLS. A new playback may then have another sender, as across a split. */
  #restarting = false;
  #backoff = new Backoff();
  #refusedSince = Infinity;
  /** When the video last moved, or HLS was last asked for a stream. */
  #activeAt = 0;
  #main = '';
  /** When another stream was chosen while HLS played. */
  #switchedAt = -Infinity;
  #nextLookAt = 0;
  /** Whether a door has been asked for packagers, and has answered or failed. */
  #looked = false;
  /** Whether the last try failed for want of a codec. */
  #unsupported = false;
  /** @type {{playback: HLSPlayback, picture: Picture, startedAt: number, mediaTime: number, movedAt: number, shown: boolean} | undefined} */
  #current;

  /**
   * @param {Viewer} viewer
   * @param {ViewerOptions} options
   * @param {Lineup} lineup
   * @param {() => string} token
   */
  constructor(viewer, options, lineup, token) {
    this.#viewer = viewer;
    this.#lineup = lineup;
    this.#token = token;
    this.#broadcast = options.broadcast;
    this.#enabled = options.fallback !== false && canPlayHLS();
    this.#adaptive = options.adaptive !== false;
  }

  /** Why the viewer watches by HLS, and how far behind the packager. It is undefined unless HLS is playing. */
  get status() {
    const current = this.#current;
    return current?.shown && performance.now() - current.movedAt < STALL_MS ? { reason: this.#reason, delayMs: current.playback.delayMs } : undefined;
  }

  /**
   * Returns the state by which a stream is chosen as the main picture. HLS plays only that one, so a door's list speaks for the others.
   * @param {number} now ms
   * @param {Picture | undefined} picture
   */
  prospect(now, picture) {
    if (!picture) return 'starting';
    const state = picture.state(now);
    if (!this.#reason || state === 'playing') return state;
    return this.#lineup.live.includes(picture.name) ? 'playing' : 'not-live';
  }

  /**
   * Returns why there is no picture. A lack of WebRTC is no reason while HLS may still bring one.
   * @param {Refusal | undefined} refusal of WebRTC
   */
  explain(refusal) {
    if (this.status) return undefined;
    if (this.#reason && !this.#lineup.denial && !this.#lineup.live.includes(this.#main)) return new Refusal('not-live', 'the chosen stream is not live');
    if (this.#reason && performance.now() - this.#switchedAt < STALL_MS) return undefined;
    const mayPlay = this.#enabled && !this.#unsupported && (this.#mirrors.first || !this.#looked);
    if (!mayPlay || !refusal || refusal.passing || this.#patienceWith(refusal) === undefined) return refusal;
    return this.#lineup.denial ?? (this.#lineup.offAir ? this.#lineup.excuse : undefined);
  }

  /**
   * @param {number} now ms
   * @param {Refusal | undefined} refusal of WebRTC
   * @param {number} layer the highest that is wanted of the main picture
   */
  tick(now, refusal, layer) {
    const { pictures, main, session } = this.#viewer;
    // A picture that has shown nothing starts at once, but the one that HLS plays must wait for a later keyframe.
    const awaited = this.status ? pictures.filter((picture) => picture === this.#current?.picture) : pictures;
    const seated = this.#reason && session?.connection.alive && awaited.some((picture) => picture.canShow(session.line(picture.name)));
    if (!this.#enabled || seated || refusal?.denied || this.#lineup.denial) return this.close();
    const patience = this.#patienceWith(refusal);
    this.#refusedSince = patience === undefined ? Infinity : Math.min(this.#refusedSince, now);
    this.#mirrors.update(this.#lineup.hlsServers);
    const due = refusal && now - this.#refusedSince >= (patience ?? 0);
    if (due || this.#reason) this.#look(now);
    if (due && this.#mirrors.first) this.#reason = refusal.reason;
    if (!this.#reason) return;
    if (main !== this.#main && this.#main) this.#nextLookAt = 0; // the chosen stream may have ended since the last look
    if (main !== this.#main && this.status) this.#switchedAt = now;
    if (main !== this.#main) [this.#main, this.#activeAt, this.#restarting] = [main, now, false];
    for (const picture of pictures) picture.lend(picture.name === main ? this.#stateOf(now, picture) : 'idle');
    this.#play(now, pictures.find(({ name }) => name === main), layer);
  }

  /**
   * Returns how long a refusal must last before HLS starts, or undefined if it never does. A session that still plays some streams is kept.
   * @param {Refusal | undefined} refusal
   */
  #patienceWith(refusal) {
    return this.#viewer.session?.connection.alive ? undefined : PATIENCE_MS[refusal?.reason ?? ''];
  }

  /**
   * @param {number} now ms
   * @param {Picture} picture the main one
   */
  #stateOf(now, picture) {
    if (this.status && picture === this.#current?.picture) return picture.video.videoWidth > 0 ? 'playing' : 'sound';
    return now - this.#activeAt < STALL_MS ? 'starting' : 'stalled';
  }

  /** Stops HLS, and gives the pictures back to WebRTC. */
  close() {
    this.#stop();
    this.#reason = this.#main = '';
    this.#refusedSince = Infinity;
    for (const picture of this.#viewer.pictures) picture.giveBack();
  }

  /** @param {number} now ms */
  #look(now) {
    if (now < this.#nextLookAt && !(this.#mirrors.first && this.#lineup.due(now))) return;
    this.#nextLookAt = now + LOOK_AGAIN_MS;
    this.#lineup.look(now, this.#viewer.session?.ticket).then(() => (this.#looked = true), (/** @type {Refusal} */ refusal) => {
      this.#looked ||= !refusal.denied;
      this.#nextLookAt = refusal.denied ? 0 : now + STALL_MS;
    }).then(() => this.#mirrors.update(this.#lineup.hlsServers));
  }

  /**
   * @param {number} now ms
   * @param {Picture | undefined} picture the main one
   * @param {number} layer
   */
  #play(now, picture, layer) {
    const current = this.#current;
    if (current?.playback.denied) { // only a door's verdict counts, and says why
      [current.playback.denied, this.#nextLookAt] = [false, 0];
      this.#lineup.showToken();
    }
    if (!current) {
      if (!picture || this.#lineup.offAir || !this.#backoff.ready(now)) return;
      const path = `/hls/${encodeURIComponent(this.#broadcast)}/${encodeURIComponent(picture.name)}/index.m3u8`;
      const playback = new HLSPlayback(picture.video, path, this.#mirrors, this.#token);
      this.#current = { playback, picture, startedAt: now, mediaTime: 0, movedAt: -Infinity, shown: false };
    } else if (current.playback.failed || now - Math.max(current.startedAt, current.movedAt) > RESTART_MS) {
      this.#unsupported = current.playback.unsupported;
      this.#backoff.failed(now);
      this.#mirrors.rotate();
      this.#stop();
    } else if (current.picture !== picture || current.playback.outdated) this.#stop();
    else {
      const { seen, height } = this.#adaptive ? current.picture.exposure.read(now) : { seen: true, height: 0 };
      current.playback.steer({ layer: seen ? layer : 0, height }, this.#viewer.languages.current);
      this.#follow(now);
    }
  }

  /**
   * Notes the video's progress. HLS starts in the past, so it stays covered and silent until it has passed the last frame that was shown.
   * @param {number} now ms
   */
  #follow(now) {
    if (!this.#current) return;
    const current = this.#current;
    const { picture, picture: { video }, playback } = current;
    const skipTicks = CLOCK_ERROR_TICKS + (this.#restarting ? playback.restartSkipTicks : 0);
    const { sound } = this.#viewer;
    if (picture.needsClick) current.startedAt = now;
    if (video.currentTime !== current.mediaTime && !video.seeking && video.readyState >= video.HAVE_CURRENT_DATA) {
      [current.mediaTime, current.movedAt, this.#activeAt] = [video.currentTime, now, now];
      const timestamps = playback.timestamps(now);
      current.shown ||= picture.cursor === undefined || (!!timestamps && !isBefore(timestamps.least, picture.cursor + skipTicks));
      if (current.shown) {
        picture.reveal(timestamps?.greatest);
        this.#restarting = true;
      }
      this.#unsupported = false;
      this.#backoff.reset();
    }
    video.muted = sound.silent || !current.shown;
    video.volume = sound.volume;
    // A browser that wants a click before it plays sound pauses a video that is unmuted without one.
    if (video.paused && !video.ended) picture.starter.play(() => (sound.muted = true));
  }

  #stop() {
    if (!this.#current) return;
    const { playback, picture, shown } = this.#current;
    if (shown) picture.cover();
    picture.video.muted = true;
    playback.close();
    this.#current = undefined;
  }
}
