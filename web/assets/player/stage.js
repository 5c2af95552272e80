import { onGesture } from './gestures.js';
import { Picture } from './picture.js';
import { TimedData } from './timed-data.js';

/** @import { Sighting } from './request.js' */
/** @import { Session } from './session.js' */
/** @import { Sound } from './sound.js' */

/**
 * Feeds the pictures and the sound from the newest session. An older session stays open, and on the
 * screen, until the newest has taken over each of its lines.
 */
export class Stage {
  /** @type {Map<string, Picture>} */
  pictures = new Map();
  /** @type {Session | undefined} */
  newest;
  /** @type {Session[]} */
  #older = [];
  /**
   * What has been shown of streams that have been dropped. It is kept for good, since an edge may keep a group for hours.
   * @type {Map<string, {after?: number, seen?: Sighting, timedData: TimedData}>}
   */
  #dropped = new Map();
  #sound;
  #events;

  /**
   * @param {Sound} sound
   * @param {EventTarget} events hears of the pictures' timed data
   * @param {AbortSignal} closing
   */
  constructor(sound, events, closing) {
    this.#events = events;
    this.#sound = sound;
    closing.addEventListener('abort', () => sound.close());
    onGesture(() => {
      sound.unlock();
      for (const { starter } of this.pictures.values()) starter.unlock();
    }, closing);
  }

  /** Whether any edge is being heard. In a hand-over that is the old one, until the new one connects. */
  get connected() {
    return this.#sessions.some((session) => session.connection.alive);
  }

  /**
   * Whether any picture will count as on air at a time, if nothing more comes.
   * @param {number} at ms
   */
  onAir(at) {
    return [...this.pictures.values()].some((picture) => picture.onAir(at));
  }

  get #sessions() {
    return this.newest ? [...this.#older, this.newest] : [];
  }

  /**
   * Makes a picture for each name, and drops the others.
   * @param {string[]} names
   */
  arrange(names) {
    for (const picture of this.pictures.values()) {
      if (names.includes(picture.name)) continue;
      picture.hold();
      picture.timedData.leave();
      this.#dropped.set(picture.name, { ...this.resumePoint(picture), timedData: picture.timedData });
    }
    const create = (/** @type {string} */ name) => new Picture(name, this.#dropped.get(name)?.timedData ?? new TimedData(name, this.#events));
    this.pictures = new Map(names.map((name) => [name, this.pictures.get(name) ?? create(name)]));
  }

  /**
   * Returns the cursor after which a new line should start, and the last frame shown, also for a stream that was dropped meanwhile.
   * @param {Picture} picture
   */
  resumePoint({ name, resumePoint, seen }) {
    const dropped = this.#dropped.get(name);
    return resumePoint === undefined ? { after: dropped?.after, seen: dropped?.seen } : { after: resumePoint, seen };
  }

  /**
   * Whether the newest session's line will do for a stream.
   * @param {string} name
   */
  serves(name) {
    return this.pictures.get(name)?.accepts(this.newest?.line(name)) ?? true;
  }

  /** @param {Session} session one that has been started */
  add(session) {
    if (this.newest) this.#older.push(this.newest);
    this.newest = session;
    this.#follow(performance.now());
  }

  /** @param {number} now ms */
  async poll(now) {
    await Promise.all(this.#sessions.map((session) => session.poll(now)));
    this.#follow(now);
  }

  /**
   * Closes a session, leaving its last pictures up.
   * @param {Session} session
   */
  retire(session) {
    for (const picture of this.#fedBy(session)) picture.hold();
    session.close();
    this.#older = this.#older.filter((other) => other !== session);
  }

  /** Gives the seat up. */
  close() {
    if (this.newest) this.newest.left = true;
    for (const session of this.#sessions) this.retire(session);
  }

  /** Closes its sessions, and keeps no frame for the viewer's return. */
  clear() {
    this.close();
    for (const picture of this.pictures.values()) picture.coverInBlack();
  }

  /** @param {number} now ms */
  #follow(now) {
    for (const picture of this.pictures.values()) picture.follow(now, this.newest?.line(picture.name), this.connected);
    for (const line of this.#sessions.flatMap((session) => session.lines)) if (!this.pictures.has(line.name)) line.idle();
    const unheard = this.newest?.lines.filter((line) => this.pictures.has(line.name) && !line.closed && !line.speaker) ?? [];
    if (unheard.length > 0) this.#sound.add(unheard);
    this.#sound.resume();
    // An edge ends a session that it cannot put in order after one that still plays. The next offer must name the very last frames.
    const overlapRefused = this.newest?.connection.ended;
    for (const session of this.#older) {
      for (const line of session.lines) if (this.newest?.line(line.name)?.sounding) line.silence();
      const heard = session.lines.some((line) => line.audible(now) && this.newest?.line(line.name));
      if (overlapRefused || session.connection.lost || (this.#fedBy(session).length === 0 && !heard)) this.retire(session);
    }
  }

  /** @param {Session} session */
  #fedBy(session) {
    return [...this.pictures.values()].filter(({ line }) => line && session.lines.includes(line));
  }
}
