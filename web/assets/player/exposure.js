// Heights are asked for in these steps, so that a window that is being resized makes few requests.
const HEIGHTS = [90, 135, 180, 240, 270, 360, 480, 540, 720, 1080, 1440, 2160];
// Nobody sees that a picture has been stretched by this much.
const STRETCH = 10 / 9;
// Less is asked for only once it has been enough for this long. More is asked for at once.
const SETTLE_MS = 1000;
// Video starts again this far before it is scrolled into view.
const LEAD = '25%';

const UNSEEN = 0;
/** The height of a video that is seen, at a size that cannot be known. */
const UNKNOWN = Infinity;

/** Tells how much of a video can be seen. What is not known counts as seen, at any size. */
export class Exposure {
  #video;
  #inView = true;
  /** Whether it has ever been in a document. One that has not may be drawn somewhere else. */
  #placed = false;
  /** Whether the element takes its size from the video, and so says nothing of what is wanted. */
  #natural = false;
  #width = 0;
  /** @type {PictureInPictureWindow | undefined} */
  #window;
  /** @type {number | undefined} */
  #height;
  #neededAt = 0;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
    // Some browsers do not tell a page of their picture-in-picture, for which a viewer may well scroll away.
    if ('requestPictureInPicture' in video || 'webkitPresentationMode' in video) {
      new IntersectionObserver((entries) => (this.#inView = entries.at(-1)?.isIntersecting ?? true), { rootMargin: LEAD }).observe(video);
    }
    video.addEventListener('enterpictureinpicture', (event) => (this.#window = /** @type {PictureInPictureEvent} */ (event).pictureInPictureWindow));
    video.addEventListener('leavepictureinpicture', () => (this.#window = undefined));
  }

  /**
   * Returns whether the video is seen, and the height in pixels to ask for, which is 0 for any.
   * @param {number} now ms
   */
  read(now) {
    const needed = this.#measure();
    if (this.#height === undefined || needed >= this.#height || now - this.#neededAt >= SETTLE_MS) [this.#height, this.#neededAt] = [needed, now];
    return { seen: this.#height !== UNSEEN, height: this.#height === UNKNOWN ? 0 : Math.max(this.#height, HEIGHTS[0]) };
  }

  #measure() {
    const video = this.#video;
    if (this.#window) return stepFor(this.#window.height * devicePixelRatio);
    if ((Reflect.get(video, 'webkitPresentationMode') ?? 'inline') !== 'inline') return UNKNOWN;
    const page = video.ownerDocument; // another than ours in a window of document picture-in-picture
    this.#placed ||= video.isConnected;
    if (page.hidden) return UNSEEN;
    if (!this.#placed) return UNKNOWN;
    const { width, height } = video.getBoundingClientRect();
    const scrolledAway = !this.#inView && page === document && !video.matches(':fullscreen, :fullscreen *');
    if (scrolledAway || width * height === 0 || video.checkVisibility?.({ visibilityProperty: true }) === false) return UNSEEN;
    if (video.clientWidth !== this.#width) this.#natural = video.clientWidth === (video.videoWidth || 300) && video.clientHeight === (video.videoHeight || 150);
    this.#width = video.clientWidth;
    if (this.#natural) return UNKNOWN;
    const fitted = width * (video.videoHeight / video.videoWidth || 9 / 16);
    const shown = getComputedStyle(video).objectFit === 'contain' ? Math.min(height, fitted) : Math.max(height, fitted);
    return stepFor(shown * devicePixelRatio * (visualViewport?.scale ?? 1));
  }
}

/** @param {number} pixels */
function stepFor(pixels) {
  return HEIGHTS.find((height) => height * STRETCH >= pixels) ?? UNKNOWN;
}
