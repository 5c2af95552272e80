// A packager has a new part every 0.4 s. One that has not answered after this long may be paused or cut off, so the next is asked too.
const HEDGE_MS = 700;
// These say the same at every packager.
const FINAL_STATUSES = [401, 403, 422];

/** The packagers, or CDNs, that a player may use. Any two give the same bytes for a path, so each request can go to any of them. */
export class Mirrors {
  /** The base URLs, in the order in which to ask them. @type {string[]} */
  #servers = [];

  /**
   * Takes the latest list from a front door. The server that answers stays first, and an empty list changes nothing.
   * @param {string[]} listed
   */
  update(listed) {
    if (listed.length > 0) this.#servers = [...new Set([...this.#servers.slice(0, 1), ...listed])];
  }

  /** The server that is asked first, if any is known. */
  get first() {
    return this.#servers.at(0);
  }

  /** Puts the first server last. */
  rotate() {
    this.#servers = [...this.#servers.slice(1), ...this.#servers.slice(0, 1)];
  }

  /**
   * Resolves with the first good answer, or with the last refusal. It rejects if no server answers.
   * @param {string} path with its leading slash
   * @param {AbortSignal} signal the caller must abort it once it has read the answer, which ends the other requests
   * @returns {Promise<Response>}
   */
  fetch(path, signal) {
    const untried = [...this.#servers];
    let underWay = 0;
    /** @type {Response | undefined} */
    let refusal;
    /** @type {ReturnType<typeof setTimeout> | undefined} */
    let hedge;
    return new Promise((resolve, reject) => {
      const askNext = async () => {
        clearTimeout(hedge);
        const server = signal.aborted ? undefined : untried.shift();
        if (!server) {
          if (underWay === 0 && refusal) resolve(refusal);
          else if (underWay === 0) reject(new Error('no packager answers'));
          return;
        }
        hedge = setTimeout(askNext, HEDGE_MS);
        underWay++;
        const response = await fetch(server + path, { signal }).catch(() => undefined);
        underWay--;
        if (response && (response.ok || FINAL_STATUSES.includes(response.status))) {
          untried.length = 0;
          this.#servers = [...new Set([server, ...this.#servers])];
          resolve(response);
        }
        refusal = response ?? refusal;
        askNext();
      };
      askNext();
    });
  }
}
