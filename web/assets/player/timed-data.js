import { Captions } from './captions.js';

/** @import { FrameSEI, SEI } from './sei.js' */

// An origin writes a message as unregistered user data: this UUID, a serial number in hex, and the text.
const USER_DATA = 5;
const UUID = [0x9b, 0x4f, 0x1c, 0x6e, 0x52, 0xd7, 0x4a, 0x38, 0xa1, 0x6c, 0xe3, 0x27, 0x85, 0xf9, 0x4d, 0xb2];
const SERIAL_DIGITS = 16;
// The key of a post that had one follows its message, under this UUID.
const KEY_UUID = [0x3d, 0xe8, 0x71, 0xa5, 0x9c, 0x46, 0x4b, 0x1f, 0xb7, 0x52, 0x6a, 0xd9, 0x14, 0xc3, 0x8e, 0x67];
// A repeat is known of the last 128 posts, for a minute. Serial numbers count microseconds.
const KEYS_KEPT = 128;
const KEY_LIFE = 60e6;

/** Fires one stream's "sei", "message" and "caption" events. Every keyframe repeats the latest message, and each is fired only once. */
export class TimedData {
  /** The text of the latest message. */
  message = '';
  captions = new Captions((channel, text) => this.#fire('caption', { channel, text }));
  #serial = 0;
  /** Whether the viewer has yet to be shown a keyframe or any data, since it came to the stream. */
  #joining = true;
  /** The last messages that had keys. @type {{serial: number, text: string, key: string}[]} */
  #keyed = [];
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
  show({ timestamp, messages, key }) {
    // A keyframe may repeat more than the latest, for those who were watching before it.
    const joins = key && this.#joining;
    if (joins) this.#serial = Math.max(this.#serial, ...messages.map((sei) => (readMessage(sei)?.serial || 0) - 1));
    this.#joining = false;
    for (const [index, sei] of messages.entries()) {
      this.captions.add(sei);
      const ours = readMessage(sei);
      if (!ours && readUserData(sei, KEY_UUID) === undefined) this.#fire('sei', { timestamp, ...sei });
      else if (ours && this.#isNew(ours, readUserData(messages[index + 1], KEY_UUID))) {
        this.message = ours.text;
        this.#fire('message', { timestamp, text: ours.text });
      } else if (joins && ours?.serial === this.#serial) this.message = ours.text; // it is still the latest, after a return
    }
  }

  /** Notes that the stream is no longer watched. On a return, only the latest message is fired, and not if it has been already. */
  leave() {
    [this.#joining, this.message] = [true, ''];
    this.captions.reset();
  }

  /**
   * Takes note of a message. An origin that never heard of a post gives its repeat a new number, so the key counts too.
   * @param {{serial: number, text: string}} message
   * @param {string} [key]
   */
  #isNew({ serial, text }, key) {
    if (serial <= this.#serial) return false;
    this.#serial = serial;
    const repeats = this.#keyed.some((had) => had.key === key && had.text === text && serial - had.serial < KEY_LIFE);
    if (key) this.#keyed = [...this.#keyed, { serial, text, key }].slice(-KEYS_KEPT);
    return !repeats;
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

/**
 * Returns the text that follows a UUID, if the SEI is user data with that one.
 * @param {SEI | undefined} sei
 * @param {number[]} uuid
 */
function readUserData(sei, uuid) {
  if (sei?.type !== USER_DATA || uuid.some((byte, index) => sei.payload[index] !== byte)) return undefined;
  return new TextDecoder().decode(sei.payload.subarray(uuid.length));
}

/** @param {SEI} sei */
function readMessage(sei) {
  const content = readUserData(sei, UUID);
  return content === undefined ? undefined : { serial: parseInt(content.slice(0, SERIAL_DIGITS), 16), text: content.slice(SERIAL_DIGITS) };
}
