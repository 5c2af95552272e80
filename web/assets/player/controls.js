import { html, setAttributes, setText, svg } from '../common/dom.js';
import { nameOf } from './languages.js';
import { describe, describeBehindLive } from './words.js';

/** @import { Quality, State, Viewer } from './viewer.js' */

const SPEAKER = 'M4 9.5v5h3.5L12 18.5v-13L7.5 9.5z';
const ICONS = {
  sound: `${SPEAKER}M15.5 9a4.5 4.5 0 0 1 0 6M18.2 6.5a8.2 8.2 0 0 1 0 11`,
  muted: `${SPEAKER}M16 9.5l5 5m0-5l-5 5`,
  rewind: 'M11 6l-8 6 8 6zM20 6l-8 6 8 6z',
  figures: 'M5 19v-6M12 19V5M19 19V9',
  fullScreen: 'M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5',
};
const QUALITIES = { auto: 'Auto', medium: 'Medium', low: 'Low' };
/** For the states whose headline would not fit on a phone. @type {Partial<Record<State, string>>} */
const BADGES = { full: 'Full', busy: 'Busy', 'too-thin': 'Too slow' };

/**
 * @typedef {{toggleSound(): void, toggleFigures(): void, toggleFullScreen(): void, captions: string, readonly captionChannels: string[],
 *   toggleReplay(): void, rewinds: boolean, readonly recording?: import('./replay.js').Replay}} Actions
 */

/** The bar under the pictures. */
export class Controls {
  #state = html('span', { class: 'spillway-state' });
  #sound = button('Sound', 'M', ICONS.sound);
  #volume = html('input', { type: 'range', min: 0, max: 1, step: 0.05, 'aria-label': 'Volume' });
  #language = html('select', { 'aria-label': 'Language', title: 'Language' });
  #captions = html('select', { 'aria-label': 'Captions', 'aria-keyshortcuts': 'C', title: 'Captions (C)' });
  #quality = html('select', { 'aria-label': 'Quality', title: 'Quality' });
  #figures = button('Figures', 'S', ICONS.figures);
  #rewind = button('Rewind', 'R', ICONS.rewind);
  #goLive = html('button', { type: 'button', class: 'spillway-invite', 'aria-keyshortcuts': 'R' }, 'Go live');
  #recorded = html('select', { 'aria-label': 'Recorded stream', title: 'Recorded stream' });
  #actions;

  /**
   * @param {Viewer} viewer
   * @param {string} title
   * @param {Actions} actions
   */
  constructor(viewer, title, actions) {
    this.#actions = actions;
    const fullScreen = button('Full screen', 'F', ICONS.fullScreen);
    fullScreen.hidden = !document.fullscreenEnabled && !('webkitEnterFullscreen' in HTMLVideoElement.prototype);
    this.#quality.append(...Object.entries(QUALITIES).map(([value, label]) => html('option', { value }, label)));
    this.element = html('div', { class: 'spillway-controls' },
      this.#state, html('span', { class: 'spillway-title' }, title),
      this.#rewind, this.#recorded, this.#goLive, this.#sound, this.#volume, this.#language, this.#captions, this.#quality, this.#figures, fullScreen);

    this.#sound.onclick = () => actions.toggleSound();
    this.#figures.onclick = () => actions.toggleFigures();
    this.#rewind.onclick = this.#goLive.onclick = () => actions.toggleReplay();
    this.#recorded.onchange = () => actions.recording && (actions.recording.stream = this.#recorded.value);
    fullScreen.onclick = () => actions.toggleFullScreen();
    this.#language.onchange = () => (viewer.languages.current = this.#language.value);
    this.#captions.onchange = () => (actions.captions = this.#captions.value);
    this.#quality.onchange = () => (viewer.quality = /** @type {Quality} */ (this.#quality.value));
    this.#volume.oninput = () => {
      viewer.sound.volume = this.#volume.valueAsNumber;
      viewer.sound.muted = false;
    };
  }

  /**
   * @param {Viewer} viewer
   * @param {boolean} figuresShown
   */
  render(viewer, figuresShown) {
    const { muted, volume } = viewer.sound;
    const [behind, why] = viewer.behindLive ? describeBehindLive(viewer.behindLive.reason) : [];
    setText(this.#state, (this.#actions.recording && 'Replay') ?? (viewer.pictures.some(({ needsClick }) => needsClick) ? 'Paused' : behind) ?? (viewer.refusal?.reason === 'offline' ? 'Offline' : (BADGES[viewer.state] ?? describe(viewer.state)[0])));
    this.#state.title = why ?? '';
    setAttributes(this.#sound, { 'aria-pressed': String(!muted), class: muted && 'spillway-invite' });
    setAttributes(this.#figures, { 'aria-pressed': String(figuresShown) });
    this.#sound.querySelector('path')?.setAttribute('d', muted ? ICONS.muted : ICONS.sound);
    this.#volume.valueAsNumber = muted ? 0 : volume;
    this.#quality.value = viewer.quality;
    renderMenu(this.#language, viewer.languages.all, viewer.languages.current, nameOf);
    const { captions, captionChannels } = this.#actions;
    renderMenu(this.#captions, ['off', ...captionChannels], captionChannels.includes(captions) ? captions : 'off', (value) => (value === 'off' ? 'CC off' : value));
    this.#renderReplay();
    this.#volume.hidden ||= !!viewer.behindLive && !viewer.sound.elementsHaveVolume;
  }

  /** A replay's video has controls of its own, which take the place of the live ones. */
  #renderReplay() {
    const { recording, rewinds } = this.#actions;
    for (const control of [this.#sound, this.#volume, this.#quality, this.#figures]) control.hidden = !!recording;
    this.#rewind.hidden = !rewinds || !!recording;
    this.#goLive.hidden = !recording;
    renderMenu(this.#recorded, recording?.streams ?? [], recording?.stream ?? '', String);
    if (recording) this.#language.hidden = this.#captions.hidden = true;
  }
}

/**
 * Shows a menu if it has a choice. Its options are replaced only when they have changed, since that closes an open menu.
 * @param {HTMLSelectElement} menu
 * @param {string[]} values
 * @param {string} current
 * @param {(value: string) => string} labelOf
 */
function renderMenu(menu, values, current, labelOf) {
  if ([...menu.options].map(({ value }) => value).join() !== values.join()) menu.replaceChildren(...values.map((value) => html('option', { value }, labelOf(value))));
  menu.hidden = values.length < 2;
  if (menu.value !== current) menu.value = current;
}

/**
 * @param {string} label
 * @param {string} key
 * @param {string} icon an SVG path
 */
function button(label, key, icon) {
  return html('button', { type: 'button', 'aria-label': label, 'aria-keyshortcuts': key, title: `${label} (${key})` },
    svg('svg', { viewBox: '0 0 24 24', 'aria-hidden': 'true' }, svg('path', { d: icon })));
}
