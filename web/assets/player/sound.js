import { html } from '../common/dom.js';

/** @import { Line } from './line.js' */

/** Plays the sound of every stream together. */
export class Sound {
  /** Holds the audio elements. It shows nothing. */
  element = html('div', { hidden: true });
  /** A replay's video holds these while it plays, since its own controls change them too. @type {{muted: boolean, volume: number}} */
  #settings;

  /** @param {boolean} muted */
  constructor(muted) {
    this.#settings = { muted, volume: 1 };
  }

  /** It turns true by itself when the browser wants a click before it plays any sound. */
  get muted() {
    return this.#settings.muted;
  }

  set muted(muted) {
    this.#settings.muted = muted;
    this.#apply();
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

  /**
   * Starting an audio element can block the page for 80 ms, so call this once the handshake is under way.
   * @param {Line[]} lines
   */
  add(lines) {
    for (const { speaker, audio } of lines) {
      speaker.srcObject = new MediaStream([audio.track]);
      this.element.append(speaker);
    }
    this.#apply();
  }

  /** Plays again what the browser has paused, as it does when the element leaves the document. */
  resume() {
    if (this.element.isConnected && [...this.element.querySelectorAll('audio')].some((speaker) => speaker.paused)) this.#apply();
  }

  #apply() {
    for (const speaker of this.element.querySelectorAll('audio')) {
      speaker.muted = this.#settings.muted;
      speaker.volume = this.#settings.volume;
      speaker.play().catch((error) => {
        if (error.name === 'NotAllowedError' && !this.#settings.muted) this.muted = true;
      });
    }
  }
}
