// The longest gap that the service promises viewers. No camera's frames are that far apart.
const FROZEN_MS = 3000;

/** Notices that a camera has stopped giving frames, which ends no track and fires no event. */
export class FrameWatch {
  /** @type {number | undefined} */
  #frames;
  #movedAt = 0;

  /**
   * Takes a sample of the stats, and returns whether the camera is frozen.
   * @param {number} now ms
   * @param {any[]} stats of a connection that is alive, or none
   */
  frozen(now, stats) {
    const frames = stats.find((entry) => entry.type === 'media-source' && entry.kind === 'video')?.frames;
    if (frames === undefined || frames !== this.#frames) this.#movedAt = now;
    this.#frames = frames;
    return now - this.#movedAt >= FROZEN_MS;
  }
}
