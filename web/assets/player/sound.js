import { html } from '../common/dom.js';
import { Detour } from './detour.js';
import { unlock } from './gestures.js';
import { MAX_LINES } from './late-lines.js';

/** @import { Line } from './line.js' */

/** Plays the sound of every stream together. */
export class Sound {
  /** Holds the audio elements. It shows nothing. */
  element = html('div', { hidden: true });
  /** A replay's video holds these while it plays, since its own controls change them too. @type {{muted: boolean, volume: number}} */
  #settings;
  /** WebKit permits audio for each element separately, so these serve every session. There are enough for two that overlap. */
  #speakers = Array.from({ length: MAX_LINES }, () => html('audio'));
  #probe = Object.assign(html('audio'), { volume: 0.5 });
  /** Has every line that plays. @type {Map<Line, Detour | undefined>} */
  #detours = new Map();
  /** @type {AudioContext | undefined} */
  #context;

  /** @param {boolean} muted */
  constructor(muted) {
    this.#settings = { muted, volume: 1 };
    this.#speakers.forEach(unlock); // a site may make its player in a click
  }

  /** It turns true by itself when the browser wants a click before it plays any sound. */
  get muted() {
    return this.#settings.muted;
  }

  set muted(muted) {
    this.#settings.muted = muted;
    this.#apply();
  }

  /** Whether its elements are to be muted, which works where their volume does not. */
  get silent() {
    return this.muted || (this.volume === 0 && !this.elementsHaveVolume);
  }

  /** From 0 to 1. */
  get volume() {
    return this.#settings.volume;
  }

  set volume(volume) {
    if (!(volume >= 0 && volume <= 1)) throw new RangeError('volume must be a number from 0 to 1');
    this.#settings.volume = Number(volume);
    this.#apply();
  }

  /** @param {HTMLVideoElement | undefined} video one that plays in place of the streams from now on, or none */
  playThrough(video) {
    this.#settings = Object.assign(video ?? {}, { muted: this.muted, volume: this.volume });
  }

  /** Whether the browser heeds an element's volume. An iPhone does not, and plays HLS at the volume of its own buttons. */
  get elementsHaveVolume() {
    return this.#probe.volume < 1;
  }

  /**
   * Starting an audio element can block the page for 80 ms, so call this once the handshake is under way.
   * @param {Line[]} lines
   */
  add(lines) {
    for (const line of lines) {
      line.speaker = this.#speakers.find(({ srcObject }) => !srcObject) ?? html('audio');
      line.speaker.srcObject = new MediaStream([line.audio.track]);
      this.element.append(line.speaker);
      this.#detours.get(line)?.close();
      this.#detours.set(line, undefined);
    }
    this.#apply();
  }

  /** Follows the lines, and plays again what the browser has paused, as it does when the element leaves the document. */
  resume() {
    const rerouted = this.#route();
    if (rerouted || (this.element.isConnected && [...this.element.querySelectorAll('audio')].some((speaker) => speaker.paused))) this.#apply();
  }

  /** Within a gesture, this gets the browser's leave for all that may play later. */
  unlock() {
    this.#speakers.forEach(unlock);
    this.resume(); // which starts Web Audio if a line needs it
    if (this.#context && this.#context.state !== 'running') this.#context.resume().catch(() => {}); // the audio goes on without it
  }

  close() {
    for (const detour of this.#detours.values()) detour?.close();
    this.#detours.clear();
    this.#context?.close();
    this.#context = undefined;
  }

  /** Gives each line a detour if it needs one, and Web Audio is running. It reports whether any element has a new source. */
  #route() {
    const gain = this.elementsHaveVolume ? 1 : this.volume;
    let changed = false;
    for (const [line, before] of this.#detours) {
      const needed = !!line.speaker && (!!before || gain < 1 || line.leadMs > 0);
      const context = needed ? (this.#context ??= new AudioContext()) : undefined;
      const detour = context?.state === 'running' ? (before ?? new Detour(context, line.audio.track, line.leadMs)) : undefined;
      detour?.set(gain, line.leadMs);
      if (detour !== before) before?.close();
      if (!line.speaker) this.#detours.delete(line);
      else if (detour !== before) {
        this.#detours.set(line, detour);
        line.speaker.srcObject = detour?.stream ?? new MediaStream([line.audio.track]);
        changed = true;
      }
    }
    return changed;
  }

  #apply() {
    for (const speaker of this.element.querySelectorAll('audio')) {
      speaker.muted = this.silent;
      speaker.volume = this.#settings.volume;
      speaker.play().catch((error) => {
        if (error.name === 'NotAllowedError' && !this.#settings.muted) this.muted = true;
      });
    }
  }
}
