import { html, setAttributes, setText } from '../common/dom.js';
import { CHANNELS } from './captions.js';
import { Controls } from './controls.js';
import { Figures } from './figures.js';
import { Replay } from './replay.js';
import { Tile } from './tile.js';
import { Viewer } from './viewer.js';
import { describe, describeBehindLive, describeReplay } from './words.js';

/** @import { Picture } from './picture.js' */
/** @import { Overlays } from './tile.js' */
/** @import { ViewerOptions } from './viewer.js' */

const FIGURES_MS = 1000;
const REWIND_S = 30;
const STYLESHEET = new URL('../player/player.css', import.meta.url).href; // pages in other folders bundle this module too
/** HLS brings no timed data, and what WebRTC has brought is out of date. @type {Overlays} */
const HLS_OVERLAYS = { messages: false, captions: 'off' };

/** A whole player: a main picture, thumbnails and controls around a Viewer. */
export class Player {
  #headline = html('strong');
  #explanation = html('span');
  #figures = new Figures();
  #notice = html('div', { class: 'spillway-notice', role: 'status' }, this.#headline, this.#explanation);
  /** The viewer hears every click, so this needs no handler. */
  #start = html('button', { type: 'button', class: 'spillway-start' }, 'Play');
  #grid = html('div', { class: 'spillway-grid' }, this.#notice, this.#start, this.#figures.element);
  /** @type {Map<Picture, Tile>} */
  #tiles = new Map();
  /** @type {Overlays} */
  #overlays;
  #controls;
  #broadcast;
  /** @type {Replay | undefined} */
  #replay;
  #timer;

  /**
   * Starts to play inside `container`, whose width it fills.
   * @param {Element | ShadowRoot} container
   * @param {ViewerOptions & {title?: string, captions?: Overlays['captions'], rewind?: boolean}} options the title is the broadcast's name by default
   */
  constructor(container, options) {
    if (typeof container?.append !== 'function') throw new TypeError('the container must be an element');
    this.#overlays = { messages: options?.timedData ?? false, captions: checkCaptions(options?.captions ?? 'off') };
    this.viewer = new Viewer({ ...options, timedData: this.#overlays.messages || options?.captions !== undefined });
    const title = options.title ?? options.broadcast;
    this.#broadcast = options.broadcast;
    /** Whether the controls offer the recording. It is off by default, since that takes a packager with --record, and a CDN for a crowd (journal/recording.md). */
    this.rewinds = options.rewind ?? false;
    this.#controls = new Controls(this.viewer, title, this);
    this.element = html('section', { class: 'spillway', tabindex: -1, 'aria-label': title },
      html('link', { rel: 'stylesheet', href: STYLESHEET }), this.#grid, this.#controls.element, this.viewer.sound.element);
    this.element.onkeydown = (event) => this.#press(event);
    for (const type of ['change', 'message', 'caption']) this.viewer.addEventListener(type, () => this.#render());
    this.#timer = setInterval(() => this.#figures.render(this.viewer), FIGURES_MS);
    this.#render();
    container.append(this.element);
  }

  /** The channel of captions that is shown, or "off". */
  get captions() {
    return this.#overlays.captions;
  }

  set captions(channel) {
    this.#overlays.captions = checkCaptions(channel);
    this.#render();
  }

  /** The channels on which the main picture has had captions. */
  get captionChannels() {
    if (this.viewer.behindLive) return [];
    const main = this.viewer.pictures.find(({ name }) => name === this.viewer.main);
    return CHANNELS.filter((channel) => main?.timedData.captions.texts.has(channel));
  }

  /** The replay that is shown in place of the live pictures, if one is. */
  get recording() {
    return this.#replay;
  }

  /**
   * Gives up the seat, and plays the recording of the main picture.
   * @param {number} [seconds] from its start, or back from its end if negative
   */
  replay(seconds = 0) {
    if (!Number.isFinite(seconds)) throw new RangeError('seconds must be a number');
    const { viewer } = this;
    if (viewer.state === 'closed') return;
    const stream = this.#replay?.stream ?? viewer.main;
    this.#endReplay();
    this.#replay = new Replay(viewer.doors, { broadcast: this.#broadcast, stream, seconds }, () => this.#render());
    viewer.sound.playThrough(this.#replay.video);
    this.#notice.before(this.#replay.video);
    viewer.yieldTo(this.#replay);
    this.#figures.element.hidden = true;
    this.#render();
  }

  goLive() {
    this.#endReplay();
    this.viewer.yieldTo(undefined);
    this.#render();
  }

  toggleReplay() {
    if (this.#replay) this.goLive();
    else if (this.rewinds) this.replay(-REWIND_S);
    this.element.focus({ preventScroll: true }); // what had the focus is hidden now
  }

  #endReplay() {
    if (!this.#replay) return;
    this.viewer.sound.playThrough(undefined);
    this.#replay.close();
    this.#replay = undefined;
  }

  toggleCaptions() {
    const channels = this.captionChannels;
    if (channels.length > 0) this.captions = channels.some((channel) => channel === this.captions) ? 'off' : channels[0];
  }

  toggleSound() {
    const { sound } = this.viewer;
    sound.muted = !sound.muted;
    this.#render();
  }

  toggleFigures() {
    if (this.#replay) return; // they are of the live session
    this.#figures.element.hidden = !this.#figures.element.hidden;
    this.#figures.render(this.viewer);
    this.#render();
  }

  /** An iPhone gives the whole screen only to a video, and not to the player around it. */
  toggleFullScreen() {
    const video = this.#replay?.video ?? this.viewer.pictures.find(({ name }) => name === this.viewer.main)?.video;
    if (this.element.matches(':fullscreen')) document.exitFullscreen(); // in a shadow root, the document's own element is the host
    else if (document.fullscreenEnabled) this.element.requestFullscreen();
    else if (video && video.readyState >= video.HAVE_METADATA) Reflect.get(video, 'webkitEnterFullscreen')?.call(video);
  }

  /** Leaves the broadcast and takes the player off the page. */
  close() {
    clearInterval(this.#timer);
    this.#endReplay();
    this.viewer.close();
    this.element.remove();
  }

  /** @param {Picture} picture */
  #choose(picture) {
    this.viewer.main = picture.name;
    this.#render();
  }

  /** @param {KeyboardEvent} event */
  #press(event) {
    if (event.ctrlKey || event.metaKey || event.altKey) return;
    const key = event.key.toLowerCase();
    const [replay, index] = [this.#replay, Number(key) - 1];
    if (replay?.streams[index]) replay.stream = replay.streams[index];
    else if (!replay && this.viewer.pictures[index]) this.#choose(this.viewer.pictures[index]);
    else if (key === 'm') this.toggleSound();
    else if (key === 'c') this.toggleCaptions();
    else if (key === 's') this.toggleFigures();
    else if (key === 'f') this.toggleFullScreen();
    else if (key === 'r') this.toggleReplay();
    else return;
    event.preventDefault(); // or the quality menu, which keeps the focus, would take M for Medium
  }

  #render() {
    const { state, refusal, pictures, behindLive } = this.viewer;
    const replay = this.#replay;
    const live = behindLive ? describeBehindLive(behindLive.reason) : describe(state, refusal);
    const [headline, explanation] = replay ? describeReplay(replay) : live;
    this.#start.hidden = !pictures.some(({ needsClick }) => needsClick) || !!replay;
    setText(this.#headline, headline);
    setText(this.#explanation, explanation);
    setAttributes(this.element, { 'data-state': replay?.state ?? state, 'data-behind': !!(replay ?? behindLive), 'data-replay': !!replay, 'data-paused': !this.#start.hidden, 'data-single': pictures.length < 2 || !!replay });
    this.element.style.setProperty('--thumbnails', String(Math.max(pictures.length - 1, 3)));
    this.#renderTiles(pictures);
    this.#controls.render(this.viewer, !this.#figures.element.hidden);
  }

  /**
   * Tiles change places by style alone, because moving a video in the document pauses it.
   * @param {Picture[]} pictures
   */
  #renderTiles(pictures) {
    for (const [picture, tile] of this.#tiles) {
      if (pictures.includes(picture)) continue;
      tile.element.remove();
      this.#tiles.delete(picture);
    }
    pictures.forEach((picture, index) => {
      let tile = this.#tiles.get(picture);
      if (!tile) {
        tile = new Tile(picture, () => this.#choose(picture));
        this.#tiles.set(picture, tile);
        this.#notice.before(tile.element);
      }
      tile.render(index + 1, picture.name === this.viewer.main, this.viewer.behindLive ? HLS_OVERLAYS : this.#overlays, this.viewer.refusal);
    });
  }
}

/** @param {Overlays['captions']} value */
function checkCaptions(value) {
  if (value !== 'off' && !CHANNELS.includes(value)) throw new RangeError(`captions must be off or one of ${CHANNELS.join(', ')}`);
  return value;
}
