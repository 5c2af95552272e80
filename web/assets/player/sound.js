import { html } from '../common/dom.js';

/** @import { Line } from './line.js' */

/** Plays the sound of every stream together. */
export class Sound {
  /** Holds the audio elements. It shows nothing. */
  element = html('div', { hidden: true });
  #muted;
  #volume = 1;

  /** @param {boolean} muted */
  constructor(muted) {
    this.#muted = muted;
  }

  /** It turns true by itself when the browser wants a click before it plays any sound. */
  get muted() {
    return this.#muted;
  }

  set muted(muted) {
    this.#muted = muted;
    this.#apply();
  }

  /** From 0 to 1. */
  get volume() {
    return this.#volume;
  }

  set volume(volume) {
    if (Number.isNaN(Number(volume))) throw new RangeError('volume must be a number from 0 to 1');
    this.#volume = Math.min(Math.max(volume, 0), 1);
    this.#apply();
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
      speaker.muted = this.#muted;
      speaker.volume = this.#volume;
      speaker.play().catch((error) => {
        if (error.name === 'NotAllowedError' && !this.#muted) this.muted = true;
      });
    }
  }
}
