import { loadLibrary } from './libraries.js';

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

// The second bytes of the commands that turn a channel to its text service, and back to captions.
const TO_TEXT = [0x2a, 0x2b];
const TO_CAPTIONS = [0x20, 0x25, 0x26, 0x27, 0x29, 0x2f];
// Those of the commands that erase captions, which they do in either mode.
const ERASURES = [0x2c, 0x2e];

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

  /** Erases all captions, also those that are being composed. Call it when the next frames do not continue the last ones. */
  reset() {
    this.#waiting = [];
    if (!this.#decoder?.used) return;
    this.#decoder = this.#decoder.fresh();
    this.#report(this.#decoder);
  }

  #load() {
    this.#requested = true;
    loadLibrary('cea608.js', import('../vendor/cea608.js')).then((library) => {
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
  /** Whether it has taken any data. */
  used = false;
  #library;
  /** @type {any[]} */
  #fields;
  #sieves = [new Sieve(), new Sieve()];

  /** @param {typeof import('../vendor/cea608.js')} library */
  constructor(library) {
    this.#library = library;
    this.#fields = [1, 3].map((firstChannel) => new library.Cta608Parser(firstChannel, null, null));
  }

  fresh() {
    return new Decoder(this.#library);
  }

  /**
   * Takes one frame's data, and returns whether it was more than padding.
   * @param {Uint8Array} payload
   */
  add(payload) {
    this.used = true;
    /** @type {number[][]} */
    const fields = this.#library.extractCta608Data(new DataView(payload.buffer), [payload.byteOffset, payload.length]);
    fields.forEach((bytes, index) => this.#fields[index].addData(null, this.#sieves[index].captionsOf(bytes)));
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

/** Takes the other services out of one field's data: XDS and text. The library would show them as captions. */
class Sieve {
  #inXDS = false;
  #inText = [false, false];
  #channel = 0;

  /** @param {number[]} bytes in pairs, with parity */
  captionsOf(bytes) {
    return bytes.flatMap((byte, i) => (i % 2 === 0 && this.#keeps(byte & 0x7f, bytes[i + 1] & 0x7f) ? [byte, bytes[i + 1]] : []));
  }

  /**
   * @param {number} first below 0x10 it is a code of XDS, and from there to 0x1f one of a channel
   * @param {number} second
   */
  #keeps(first, second) {
    if (first > 0 && first < 0x10) this.#inXDS = true;
    if (first >= 0x10 && first < 0x20) [this.#inXDS, this.#channel] = [false, (first >> 3) & 1];
    if ([0x14, 0x15, 0x1c, 0x1d].includes(first)) {
      if (ERASURES.includes(second)) return true;
      if (TO_TEXT.includes(second)) this.#inText[this.#channel] = true;
      if (TO_CAPTIONS.includes(second)) this.#inText[this.#channel] = false;
    }
    return !this.#inXDS && !this.#inText[this.#channel];
  }
}
