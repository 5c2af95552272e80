import { unlock } from './gestures.js';
import { onLeaving } from './presence.js';

// A video that the browser has refused is tried this often, since WebKit permits it once the page plays audio.
const RETRY_MS = 500;
// An iPhone pauses a video within this time after it has left full screen.
const LEAVING_MS = 2000;

/** Plays a video again when the browser has paused or refused it, and leaves one alone that its site has paused. */
export class Starter {
  #video;
  /** Whether the video was paused by leaving the document. */
  #displaced = false;
  /** When the browser last refused to play the video without a click. @type {number | undefined} */
  #refusedAt;
  #leftFullScreenAt = -Infinity;

  /**
   * @param {HTMLVideoElement} video
   * @param {Element} parent
   */
  constructor(video, parent) {
    this.#video = video;
    parent.append(onLeaving(() => queueMicrotask(() => (this.#displaced ||= !video.isConnected && !video.paused))));
    video.addEventListener('pause', () => (this.#displaced ||= !video.isConnected));
    video.addEventListener('play', () => (this.#refusedAt = undefined));
    video.addEventListener('webkitendfullscreen', () => (this.#leftFullScreenAt = performance.now()));
  }

  /** Whether the browser will play the video only after a click, as an iPhone does in Low Power Mode. */
  get needsClick() {
    return this.#refusedAt !== undefined && this.#video.networkState !== this.#video.NETWORK_EMPTY;
  }

  /** @param {() => void} [refusedAloud] hears that the browser wants a click before it plays the video's audio */
  play(refusedAloud) {
    const { muted } = this.#video;
    this.#video.play().catch((error) => {
      if (error.name !== 'NotAllowedError') return; // its source has changed again first
      if (muted) this.#refusedAt = performance.now();
      else refusedAloud?.();
    });
  }

  /** Within a gesture, this starts a video that was refused, or gets leave for one that has yet to come. */
  unlock() {
    if (this.needsClick) this.play();
    else unlock(this.#video);
  }

  /** @param {number} now ms */
  follow(now) {
    // A browser pauses a video that leaves the document, and never plays it again by itself.
    const back = this.#displaced && this.#video.isConnected;
    this.#displaced &&= !back;
    const due = now - (this.#refusedAt ?? now) > RETRY_MS || now - this.#leftFullScreenAt < LEAVING_MS;
    if (back || (due && this.#video.paused && this.#video.srcObject)) this.play();
  }
}
