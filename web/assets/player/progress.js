// A viewer is promised a picture or a reason within 3 s. The Go client has the same rules, in internal/client/viewer/reason.go.
export const EXPLAIN_MS = 2800;
// Video that has made no frame for this long, while it loses packets, has stalled. See internal/client/viewer/stalled.go.
const STALLED_MS = 2000;
// A link's rate is judged over this long or more, and is too thin below a share of the lowest layers', which vary.
const THIN_SPAN_MS = 1000;
const THIN_SHARE = 0.9;
// A link that is too thin is never idle. After a longer gap it was the sender that had paused.
const IDLE_MS = 1000;
// A browser asks for a keyframe every 200 ms while it has nothing to decode.
const FALSE_START_REQUESTS = 3;

/** Tells from a session's counters why its packets make no picture. */
export class Progress {
  /** What the lowest layers take, in bit/s. */
  minBitrate = 0;
  /** Whether a decoder has thrown away a keyframe that arrived whole, as Firefox's can while it starts. */
  falseStart = false;
  #frames = 0;
  #videoBytes = 0;
  #progressedAt;
  #nacks = 0;
  /** Whether a packet has been asked for again since the last frame. */
  #lossy = false;
  /** The video that has come without a break since the last frame. @type {{since: number, from: number, until: number} | undefined} */
  #backlog;
  /** The rate of the last backlog that was long enough to judge, in bit/s. */
  #rate = Infinity;

  /** @param {number} soughtAt when the viewer began to ask for the session, in ms */
  constructor(soughtAt) {
    this.#progressedAt = soughtAt;
  }

  /**
   * @param {number} now ms
   * @param {any[]} stats the entries of an RTCStatsReport
   */
  sample(now, stats) {
    const inbound = stats.filter((entry) => entry.type === 'inbound-rtp');
    const video = inbound.filter((entry) => entry.kind === 'video');
    const [frames, videoBytes, bytes] = [sum(video, 'framesDecoded'), sum(video, 'bytesReceived'), sum(inbound, 'bytesReceived')];
    if (frames > this.#frames) {
      this.#progressedAt = now;
      this.#backlog = undefined;
      this.#rate = Infinity;
    } else if (videoBytes > this.#videoBytes) {
      const { since, from } = this.#backlog && now - this.#backlog.until <= IDLE_MS ? this.#backlog : { since: now, from: bytes };
      this.#backlog = { since, from, until: now };
      if (now - since >= THIN_SPAN_MS) this.#rate = (8000 * (bytes - from)) / (now - since);
    }
    const nacks = sum(video, 'nackCount');
    this.#lossy = frames === this.#frames && (this.#lossy || nacks > this.#nacks);
    this.#nacks = nacks;
    this.#frames = frames;
    this.#videoBytes = videoBytes;
    // A second's worth of bytes is more than the keyframes, so with no loss they have all arrived.
    this.falseStart = this.minBitrate > 0 && 8 * videoBytes > this.minBitrate &&
      video.some((entry) => entry.packetsReceived > 0 && !entry.framesDecoded && !entry.nackCount && entry.pliCount >= FALSE_START_REQUESTS);
  }

  /**
   * Notes that no video is wanted.
   * @param {number} now ms
   */
  rest(now) {
    [this.#progressedAt, this.#backlog, this.#rate, this.#lossy] = [now, undefined, Infinity, false];
  }

  /**
   * Returns the rate that arrives, in bit/s, if it is too little for a picture and none has come for too long.
   * @param {number} now ms
   */
  tooThin(now) {
    return now - this.#progressedAt >= EXPLAIN_MS && this.#rate < THIN_SHARE * this.minBitrate ? this.#rate : undefined;
  }

  /**
   * Whether video keeps coming, but has lost packets and has made no frame for too long.
   * @param {number} now ms
   */
  tooLossy(now) {
    return this.#lossy && now - this.#progressedAt >= EXPLAIN_MS && now - (this.#backlog?.until ?? -Infinity) <= IDLE_MS;
  }

  /**
   * Whether it is time to ask a door for another edge. A silent sender loses no packets, and so stalls nothing.
   * @param {number} now ms
   */
  stalled(now) {
    return this.#lossy && now - this.#progressedAt >= STALLED_MS;
  }
}

/**
 * @param {any[]} entries
 * @param {string} counter
 * @returns {number}
 */
function sum(entries, counter) {
  return entries.reduce((total, entry) => total + (entry[counter] ?? 0), 0);
}
