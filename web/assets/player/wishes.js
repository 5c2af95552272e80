/** @import { Lineup } from './lineup.js' */
/** @import { ViewerOptions } from './options.js' */
/** @import { StreamChoice } from './request.js' */
/** @import { Session } from './session.js' */
/** @import { Stage } from './stage.js' */
/** @import { Viewer } from './viewer.js' */

// An edge treats a layer as a ceiling, and sends the best one below it that the link carries.
export const LAYERS = { auto: 2, medium: 1, low: 0 };
// A paused session that has had no audio for this long since its offer is given a frame, so that its reports can be read.
const SILENT_MS = 1000;

/** Decides what is wanted of each stream, and keeps a session in step with that. */
export class Wishes {
  #viewer;
  #stage;
  #lineup;
  #options;

  /**
   * @param {Viewer} viewer
   * @param {Stage} stage
   * @param {Lineup} lineup
   * @param {ViewerOptions} options
   */
  constructor(viewer, stage, lineup, options) {
    this.#viewer = viewer;
    this.#stage = stage;
    this.#lineup = lineup;
    this.#options = options;
  }

  /**
   * @param {number} now ms
   * @returns {StreamChoice[]}
   */
  choices(now) {
    const { main, quality, languages, session } = this.#viewer;
    const { timedData, adaptive = true } = this.#options;
    return [...this.#stage.pictures.values()].map((picture) => {
      const { name, voice, line } = picture;
      const commentary = !this.#lineup.shown.includes(name);
      const shown = adaptive && !commentary ? picture.exposure.read(now) : { seen: true, height: 0 };
      const probes = session?.connection.alive && !session.readable && now - (session.line(name)?.askedAt ?? now) > SILENT_MS;
      const paused = !shown.seen && !timedData && picture.pausable && !probes;
      return {
        name, commentary, timedData, paused, muted: languages.mutes(name), layer: name === main && (shown.seen || !probes) ? LAYERS[quality] : 0, height: name === main ? shown.height : 0,
        ...this.#stage.resumePoint(picture), playing: !!line && picture.cursor !== undefined && this.#stage.connected && !(paused && session?.pauses), heard: voice.heard, askedAt: now,
      };
    });
  }

  /**
   * Keeps a session that is alive in step with the broadcast and with the wishes.
   * @param {number} now ms
   * @param {Session} session
   * @param {boolean} stays whether no other is to replace it
   */
  tend(now, session, stays) {
    if (this.#lineup.barred) return this.#stage.close(); // the next offer is told why
    if (this.#lineup.due(now)) this.#lineup.look(now, session.ticket).catch(() => {}); // there is always the next look
    if (stays) this.#stage.arrange(this.#lineup.names);
    const choices = this.choices(now);
    const resting = session.pauses && session.readable ? choices.filter(({ name, paused }) => paused && this.#lineup.mayBeLive(name)) : [];
    for (const { name } of resting) this.#stage.pictures.get(name)?.rest(now);
    session.syncChoices(now, choices, stays);
  }
}
