// Heights are asked for in these steps, so that a window that is being resized makes few requests.
const HEIGHTS = [90, 135, 180, 240, 270, 360, 480, 540, 720, 1080, 1440, 2160];
// Nobody sees that a picture has been stretched by this much.
const STRETCH = 10 / 9;
// Less is asked for only once it has been enough for this long. More is asked for at once.
const SETTLE_MS = 1000;
// Video starts again this far before it is scrolled into view.
const LEAD = '25%';

// A browser stops drawing another site's hidden frame. This many readings without a drawing show that, where a busy page delays both.
const UNDRAWN_READINGS = 20;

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
  /** How many readings have been made since a drawing was asked for. */
  #undrawn = 0;
  #tellsOfWindow;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
    // Some browsers do not tell a page of their picture-in-picture, for which a viewer may well scroll away.
    this.#tellsOfWindow = 'requestPictureInPicture' in video || 'webkitPresentationMode' in video;
    if (this.#tellsOfWindow) {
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
    if (scrolledAway || width * height === 0 || isHidden(video) || this.#frameIsUndrawn(page)) return UNSEEN;
    if (video.clientWidth !== this.#width) this.#natural = takesOwnSize(video);
    this.#width = video.clientWidth;
    if (this.#natural) return UNKNOWN;
    const fitted = width * (video.videoHeight / video.videoWidth || 9 / 16);
    const shown = getComputedStyle(video).objectFit === 'contain' ? Math.min(height, fitted) : Math.max(height, fitted);
    return stepFor(shown * devicePixelRatio * (visualViewport?.scale ?? 1));
  }

  /** @param {Document} page the video's */
  #frameIsUndrawn(page) {
    if (!this.#tellsOfWindow || page !== document || window.top === window) return false;
    if (this.#undrawn++ === 0) requestAnimationFrame(() => (this.#undrawn = 0));
    return this.#undrawn > UNDRAWN_READINGS;
  }
}

/**
 * Whether a style hides an element, or a frame around it in a page of the same origin.
 * @param {Element | null | undefined} element
 * @returns {boolean}
 */
function isHidden(element) {
  return !!element && (element.checkVisibility?.({ visibilityProperty: true }) === false || isHidden(element.ownerDocument.defaultView?.frameElement));
}

/**
 * Whether a video's size comes from its pictures. A style may give it the very same size, so it is tried as if they were larger.
 * @param {HTMLVideoElement} video
 */
function takesOwnSize(video) {
  const { clientWidth: width, clientHeight: height, style } = video;
  if (width !== (video.videoWidth || 300) || height !== (video.videoHeight || 150)) return false;
  const { contain, containIntrinsicSize } = style;
  Object.assign(style, { contain: 'size', containIntrinsicSize: `${width + 2}px ${height + 2}px` });
  const follows = video.clientWidth !== width && video.clientHeight !== height;
  Object.assign(style, { contain, containIntrinsicSize });
  return follows;
}

/** @param {number} pixels */
function stepFor(pixels) {
  return HEIGHTS.find((height) => height * STRETCH >= pixels) ?? UNKNOWN;
}
