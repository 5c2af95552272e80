/** @import { SEI } from './sei.js' */

/** @typedef {'CC1' | 'CC2' | 'CC3' | 'CC4'} Channel */

/** Each of CEA-608's two fields has two channels. @type {Channel[]} */
export const CHANNELS = ['CC1', 'CC2', 'CC3', 'CC4'];

// ATSC A/53 carries captions as registered user data, which begins with these bytes.
const REGISTERED_USER_DATA = 4;
const A53_CAPTIONS = [0xb5, 0x00, 0x31, 0x47, 0x41, 0x39, 0x34, 0x03];

// A caption that has not changed for this long is erased, since the frame that should have erased it may have been skipped.
const CAPTION_LIFETIME_MS = 16_000;
// This many frames' data is kept while the decoder loads.
const MAX_WAITING = 600;

/** Decodes one stream's CEA-608 captions. The decoder is loaded when the first of them comes. */
export class Captions {
  /** What each channel shows now, in lines. A channel is listed once it has had any text. @type {Map<Channel, string>} */
  texts = new Map();
  /** @type {Uint8Array[]} */
  #waiting = [];
  #requested = false;
  /** @type {Decoder | undefined} */
  #decoder;
  /** @type {Map<Channel, ReturnType<typeof setTimeout>>} */
  #expiries = new Map();
  #listener;

  /** @param {(channel: Channel, text: string) => void} listener hears of each change */
  constructor(listener) {
    this.#listener = listener;
  }

  /** @param {SEI} sei any SEI message of a frame that has just been shown */
  add({ type, payload }) {
    if (type !== REGISTERED_USER_DATA || A53_CAPTIONS.some((byte, index) => payload[index] !== byte)) return;
    if (this.#waiting.push(payload) > MAX_WAITING) [this.#waiting, this.#requested] = [[], false]; // so a failed load is tried again
    if (!this.#requested) this.#load();
    this.#decode();
  }

  #load() {
    this.#requested = true;
    import('../vendor/cea608.js').then((library) => {
      this.#decoder ??= new Decoder(library);
      this.#decode();
    }, () => {});
  }

  #decode() {
    if (!this.#decoder) return;
    for (const payload of this.#waiting.splice(0)) if (this.#decoder.add(payload)) this.#report(this.#decoder);
  }

  /** @param {Decoder} decoder */
  #report(decoder) {
    for (const channel of CHANNELS) {
      const text = decoder.screen(channel).getDisplayText();
      if (text === (this.texts.get(channel) ?? '')) continue;
      this.texts.set(channel, text);
      clearTimeout(this.#expiries.get(channel));
      const erase = () => {
        decoder.screen(channel).reset();
        this.#report(decoder);
      };
      if (text) this.#expiries.set(channel, setTimeout(erase, CAPTION_LIFETIME_MS));
      this.#listener(channel, text);
    }
  }
}

/** Fits the library to a live stream. Its cues come only once they have ended, so this reads its screens instead. */
class Decoder {
  #library;
  /** @type {any[]} */
  #fields;

  /** @param {typeof import('../vendor/cea608.js')} library */
  constructor(library) {
    this.#library = library;
    this.#fields = [1, 3].map((firstChannel) => new library.Cta608Parser(firstChannel, null, null));
  }

  /**
   * Takes one frame's data, and returns whether it was more than padding.
   * @param {Uint8Array} payload
   */
  add(payload) {
    /** @type {number[][]} */
    const fields = this.#library.extractCta608Data(new DataView(payload.buffer), [payload.byteOffset, payload.length]);
    fields.forEach((bytes, index) => this.#fields[index].addData(null, bytes));
    return fields.some((bytes) => bytes.length > 0);
  }

  /**
   * @param {Channel} channel
   * @returns {{getDisplayText(): string, reset(): void}}
   */
  screen(channel) {
    const index = CHANNELS.indexOf(channel);
    return this.#fields[index >> 1].channels[1 + (index % 2)].displayedMemory;
  }
}
