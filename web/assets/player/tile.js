import { html, setAttributes, setText } from '../common/dom.js';
import { describePicture } from './words.js';

/** @import { Refusal } from '../common/refusal.js' */
/** @import { Channel } from './captions.js' */
/** @import { Picture } from './picture.js' */

/** What is shown over the main picture. @typedef {{messages: boolean, captions: Channel | 'off'}} Overlays */

/** A picture with its name, as the main picture or as a thumbnail that can be chosen. */
export class Tile {
  #picture;
  #note = html('span', { class: 'spillway-note' });
  #message = html('span', { class: 'spillway-message', 'aria-live': 'polite' });
  #caption = html('span', { class: 'spillway-caption' });
  #key = html('kbd');
  #button;

  /**
   * @param {Picture} picture
   * @param {() => void} choose
   */
  constructor(picture, choose) {
    this.#picture = picture;
    const label = html('span', { class: 'spillway-label' }, this.#key, picture.name);
    this.#button = html('button', { type: 'button', 'aria-label': `Watch ${picture.name}` }, label);
    this.#button.onclick = choose;
    this.element = html('div', { class: 'spillway-tile' }, picture.element, this.#message, this.#caption, this.#note, this.#button);
  }

  /**
   * @param {number} number the key that chooses it
   * @param {boolean} main
   * @param {Overlays} overlays
   * @param {Refusal} [refusal] the viewer's
   */
  render(number, main, { messages, captions }, refusal) {
    const state = this.#picture.state(performance.now());
    setAttributes(this.element, { 'data-main': main, 'data-state': state });
    setAttributes(this.#button, { 'aria-pressed': String(main), 'aria-keyshortcuts': number });
    const data = main && state === 'playing' ? this.#picture.timedData : undefined;
    setText(this.#message, (messages && data?.message) || '');
    setText(this.#caption, (captions !== 'off' && data?.captions.texts.get(captions)) || '');
    setText(this.#key, String(number));
    setText(this.#note, describePicture(state, this.#picture.line ? this.#picture.line.refusal : refusal, this.#picture.line?.keyless));
  }
}
