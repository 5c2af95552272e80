// An edge repeats the list of live streams in the counts of its sender reports. internal/rtc/bulletin has the format.

/** @import { Commentary } from './languages.js' */

/** @typedef {{streams: string[], commentaries: Commentary[], partial?: boolean}} List */

const MARK = 0xc0;
const PART_BYTES = 7;
const MAX_PARTS = 60;
// The part of this index comes just before the edge's goodbye, and its last four bytes choose the reason.
const DISMISSAL = 62;
const DISMISSALS = ['by-operator', 'too-many-screens'];
// Reports come every 4 s at least. A browser that shows none for this long may show none at all.
const SILENT_MS = 15_000;
// An edge repeats a change several times within this long. If its parts still do not add up, a door is asked.
const PATIENCE_MS = 5000;

/** Puts the text together from one session's reports, which may come in any order and with any lost. */
export class Bulletin {
  /** The latest that was whole. @type {string | undefined} */
  text;
  /** Whether a report has had true counts. The session is then at an edge of release 0.7.1, or has been. */
  plain = false;
  /** Why the viewer must ask for no other session, if the edge has said so. @type {string | undefined} */
  dismissal;
  #data = new Uint8Array(MAX_PARTS * PART_BYTES);
  /** The latest report of each track. @type {Map<string, string>} */
  #reports = new Map();
  #heardAt;
  /** Since when the parts have not added up; Infinity while they do. */
  #unsureSince;

  /** @param {number} now ms */
  constructor(now) {
    this.#heardAt = this.#unsureSince = now;
  }

  /**
   * Takes a door's list in place of parts that have not come. It then holds until a part contradicts it.
   * @param {string} text
   */
  assume(text) {
    if (this.#unsureSince === Infinity) return;
    const bytes = new TextEncoder().encode(text);
    const view = new DataView(this.#data.fill(0).buffer);
    view.setUint32(0, bytes.length << 8);
    view.setUint32(3, hash(bytes));
    this.#data.set(bytes.subarray(0, this.#data.length - PART_BYTES), PART_BYTES);
    [this.text, this.#unsureSince] = [text, Infinity];
  }

  /**
   * @param {number} now ms
   * @param {any[]} stats the entries of an RTCStatsReport
   */
  sample(now, stats) {
    for (const { type, id, packetsSent, bytesSent, remoteTimestamp } of stats) {
      const report = `${packetsSent} ${bytesSent} ${remoteTimestamp}`;
      if (type !== 'remote-outbound-rtp' || !packetsSent || this.#reports.get(id) === report) continue;
      this.#reports.set(id, report);
      this.#read(now, packetsSent >>> 0, bytesSent >>> 0);
    }
  }

  /**
   * Whether the page need ask no door which streams are live.
   * @param {number} now ms
   */
  informs(now) {
    return !this.plain && this.text !== '?' && now - this.#heardAt < SILENT_MS && now - this.#unsureSince < PATIENCE_MS;
  }

  /**
   * @param {number} now ms
   * @param {number} packets
   * @param {number} octets
   */
  #read(now, packets, octets) {
    const index = (packets >>> 24) - MARK;
    this.plain ||= index < 0;
    this.#heardAt = now;
    if (index === DISMISSAL) this.dismissal ??= DISMISSALS[octets];
    if (index < 0 || index >= MAX_PARTS) return;
    const part = [packets >>> 16, packets >>> 8, packets, octets >>> 24, octets >>> 16, octets >>> 8, octets].map((byte) => byte & 0xff);
    if (part.every((byte, at) => this.#data[index * PART_BYTES + at] === byte)) return;
    this.#data.set(part, index * PART_BYTES);
    const view = new DataView(this.#data.buffer);
    const bytes = this.#data.subarray(PART_BYTES, PART_BYTES + (view.getUint32(0) >>> 8));
    if (hash(bytes) === view.getUint32(3)) [this.text, this.#unsureSince] = [new TextDecoder().decode(bytes), Infinity];
    else this.#unsureSince = Math.min(this.#unsureSince, now);
  }
}

/**
 * Returns the 32-bit FNV-1a hash.
 * @param {Uint8Array} bytes
 */
function hash(bytes) {
  return bytes.reduce((sum, byte) => Math.imul(sum ^ byte, 0x01000193), 0x811c9dc5) >>> 0;
}

/**
 * Returns a list's text, such as "game,cam1,game.es:es:game". That of a partial list begins with a question mark.
 * @param {List} list
 */
export function textOf({ streams, commentaries, partial }) {
  const items = streams.map((name) => {
    const commentary = commentaries.find(({ stream }) => stream === name);
    return [name, commentary?.language, commentary?.of].filter(Boolean).join(':');
  });
  return (partial ? '?' : '') + items.join();
}

/**
 * Is the reverse of textOf.
 * @param {string} text
 * @returns {List}
 */
export function listOf(text) {
  const items = text.replace(/^\?/, '').split(',').filter(Boolean).map((item) => item.split(':'));
  const commentaries = items.filter(([, language]) => language).map(([stream, language, of]) => ({ stream, language, ...(of && { of }) }));
  return { streams: items.map(([name]) => name), commentaries, partial: text.startsWith('?') };
}
