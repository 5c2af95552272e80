// A stand-in for Safari on an iPhone: Chromium, held to the rules that WebKit and Apple document.

/**
 * Runs in a page before its own scripts.
 * - An element may play aloud only once play() or load() has been called on it, or it has been unmuted, during a gesture. Otherwise unmuting pauses it.
 * - In Low Power Mode that also holds for a muted video, and for autoplay, unless it plays a MediaStream while the page plays audio.
 * - An element's volume stays 1. Only a video can fill the screen, and it pauses when it leaves that.
 * - An AudioContext runs only once it has been made or resumed during a gesture. Receivers have no jitterBufferTarget.
 * @param {{lowPower: boolean}} settings
 */
export function imitateIPhone({ lowPower }) {
  const media = HTMLMediaElement.prototype;
  const { play, load } = media;
  /** @type {WeakSet<HTMLMediaElement>} */
  const permitted = new WeakSet();
  const inGesture = () => !!window.event?.isTrusted && ['click', 'touchend', 'keydown'].includes(window.event.type);
  const note = (/** @type {HTMLMediaElement} */ element) => inGesture() && permitted.add(element);
  const pageSounds = () => [...document.querySelectorAll('audio')].some((audio) => permitted.has(audio) && !audio.paused && !audio.muted);
  /** @param {HTMLMediaElement} element */
  const mayPlay = (element) => {
    if (permitted.has(element)) return true;
    if (!element.muted) return false;
    return !lowPower || !(element instanceof HTMLVideoElement) || (element.srcObject instanceof MediaStream && pageSounds());
  };
  media.play = function () {
    note(this);
    return mayPlay(this) ? play.call(this) : Promise.reject(new DOMException('the request is not allowed', 'NotAllowedError'));
  };
  media.load = function () {
    note(this);
    load.call(this);
  };
  const muted = /** @type {PropertyDescriptor} */ (Object.getOwnPropertyDescriptor(media, 'muted'));
  Object.defineProperty(media, 'muted', {
    get: muted.get,
    set(value) {
      if (this.muted !== value) note(this);
      muted.set?.call(this, value);
      if (!this.paused && !mayPlay(this)) this.pause();
    },
  });
  const source = /** @type {PropertyDescriptor} */ (Object.getOwnPropertyDescriptor(media, 'srcObject'));
  Object.defineProperty(media, 'srcObject', {
    get: source.get,
    set(value) {
      this.autoplay &&= !lowPower;
      source.set?.call(this, value);
    },
  });
  new MutationObserver(() => document.querySelectorAll('video').forEach((video) => (video.autoplay &&= !lowPower))).observe(document, { childList: true, subtree: true });
  Object.defineProperty(media, 'volume', { get: () => 1, set() {} });

  Object.defineProperty(Document.prototype, 'fullscreenEnabled', { value: undefined });
  Reflect.deleteProperty(Element.prototype, 'requestFullscreen');
  Object.assign(HTMLVideoElement.prototype, {
    /** @this {HTMLVideoElement} */
    webkitEnterFullscreen() {
      if (!inGesture() || this.readyState < this.HAVE_METADATA) throw new DOMException('the object is in an invalid state', 'InvalidStateError');
      Object.assign(this, { webkitPresentationMode: 'fullscreen' });
    },
    /** @this {HTMLVideoElement} */
    webkitExitFullscreen() {
      Object.assign(this, { webkitPresentationMode: 'inline' }).dispatchEvent(new Event('webkitendfullscreen'));
      setTimeout(() => this.pause(), 200);
    },
  });

  for (const name of ['jitterBufferTarget', 'playoutDelayHint']) Reflect.deleteProperty(RTCRtpReceiver.prototype, name);
  Object.assign(globalThis, {
    AudioContext: class extends AudioContext {
      #permitted = inGesture();

      get state() {
        return this.#permitted ? super.state : 'suspended';
      }

      resume() {
        this.#permitted ||= inGesture();
        return super.resume();
      }
    },
  });
}
