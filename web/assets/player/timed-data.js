import { Captions } from './captions.js';

/** @import { FrameSEI, SEI } from './sei.js' */

// An origin writes a message as unregistered user data: this UUID, a serial number in hex, and the text.
const USER_DATA = 5;
const UUID = [0x9b, 0x4f, 0x1c, 0x6e, 0x52, 0xd7, 0x4a, 0x38, 0xa1, 0x6c, 0xe3, 0x27, 0x85, 0xf9, 0x4d, 0xb2];
const SERIAL_DIGITS = 16;

/** Fires one stream's "sei", "message" and "caption" events. Every keyframe repeats the latest message, and each is fired only once. */
export class TimedData {
  /** The text of the latest message. */
  message = '';
  captions = new Captions((channel, text) => this.#fire('caption', { channel, text }));
  #serial = 0;
  #stream;
  #target;

  /**
   * @param {string} stream
   * @param {EventTarget} [target]
   */
  constructor(stream, target) {
    this.#stream = stream;
    this.#target = target;
  }

  /** @param {FrameSEI} frame one that has just been shown */
  show({ timestamp, messages, first }) {
    // A keyframe may repeat more than the latest, for those who were watching before it.
    if (first && this.#serial === 0) this.#serial = Math.max(1, ...messages.map((sei) => readMessage(sei)?.serial || 0)) - 1;
    for (const sei of messages) {
      this.captions.add(sei);
      const ours = readMessage(sei);
      if (!ours) this.#fire('sei', { timestamp, ...sei });
      else if (ours.serial > this.#serial) {
        [this.#serial, this.message] = [ours.serial, ours.text];
        this.#fire('message', { timestamp, text: ours.text });
      }
    }
  }

  /**
   * @param {string} type
   * @param {object} detail
   */
  #fire(type, detail) {
    // A listener may close the viewer, so none runs in the middle of a picture's work.
    queueMicrotask(() => this.#target?.dispatchEvent(new CustomEvent(type, { detail: { stream: this.#stream, ...detail } })));
  }
}

/** @param {SEI} sei */
function readMessage({ type, payload }) {
  if (type !== USER_DATA || UUID.some((byte, index) => payload[index] !== byte)) return undefined;
  const content = new TextDecoder().decode(payload.subarray(UUID.length));
  return { serial: parseInt(content.slice(0, SERIAL_DIGITS), 16), text: content.slice(SERIAL_DIGITS) };
}
