/**
 * A stream of audio alone, as a front door lists it.
 * @typedef {object} Commentary
 * @property {string} stream
 * @property {string} language a BCP 47 tag, a track's number, or both, as in "es.3"
 * @property {string} [of] the stream whose audio it replaces; without one, it plays beside the others
 * @property {boolean} [live]
 */

/** The choice of no commentary. */
const ORIGINAL = 'original';

/** Decides which commentary is heard, and so whose audio the edge need not send. */
export class Languages {
  #lineup;
  #chosen;
  #preferred;

  /**
   * @param {{commentaries: Commentary[]}} lineup
   * @param {string | undefined} chosen by the site
   * @param {readonly string[]} preferred the browser's languages, best first
   */
  constructor(lineup, chosen, preferred) {
    this.#lineup = lineup;
    this.#chosen = chosen;
    this.#preferred = preferred;
  }

  get #live() {
    return this.#lineup.commentaries.filter(({ live }) => live);
  }

  /** The languages to choose from: "original", and then those of the commentaries that are live. */
  get all() {
    return [ORIGINAL, ...new Set(this.#live.map(({ language }) => language))];
  }

  /** The language that is heard. One that is set while it has no commentary counts from when it has. */
  get current() {
    const chosen = String(this.#chosen ?? '');
    const hasBegun = closest(this.#lineup.commentaries.map(({ language }) => language), chosen);
    if (hasBegun) return closest(this.all, chosen) ?? ORIGINAL;
    // A stream's own audio may be in the browser's first language, so a later one is no reason to replace it.
    const beside = this.#live.find(({ of }) => !of);
    const wishes = [chosen, ...(beside ? this.#preferred : this.#preferred.slice(0, 1))];
    return wishes.map((wish) => closest(this.all, wish)).find(Boolean) ?? beside?.language ?? ORIGINAL;
  }

  set current(language) {
    this.#chosen = language;
  }

  /**
   * Whether a stream's audio is not to be heard.
   * @param {string} name
   */
  mutes(name) {
    const { current } = this;
    return this.#lineup.commentaries.some(({ stream, language, of, live }) => (language === current ? live && of === name : stream === name));
  }
}

/**
 * Returns the tag that is wished for, or else one of the same language in any region.
 * @param {string[]} tags
 * @param {string} wish
 */
function closest(tags, wish) {
  const base = (/** @type {string} */ tag) => tag.toLowerCase().split(/[-.]/)[0];
  return tags.find((tag) => tag.toLowerCase() === wish.toLowerCase()) ?? tags.find((tag) => base(tag) === base(wish));
}

/**
 * Returns a language's name for the menu, in that language.
 * @param {string} language
 */
export function nameOf(language) {
  if (language === ORIGINAL) return 'Original';
  const [tag, track] = language.split('.');
  try {
    const name = new Intl.DisplayNames([tag], { type: 'language' }).of(tag) ?? tag;
    return name[0].toLocaleUpperCase(tag) + name.slice(1) + (track ? ` (${track})` : '');
  } catch {
    return `Audio ${language}`; // a number is no tag
  }
}
