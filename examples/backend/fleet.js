// A client of the API that outlasts any one node.
import { setTimeout as sleep } from 'node:timers/promises';

const ATTEMPTS = 8;
const TIMEOUT_MS = 15_000;
const PAUSE_MS = 500;

/** What the fleet or this back end says in place of an answer. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export class Fleet {
  #nodes;
  #token;

  /**
   * @param {string[]} nodes the admin listeners of a few nodes
   * @param {string} [token] an admin token
   */
  constructor(nodes, token) {
    this.#nodes = nodes;
    this.#token = token;
  }

  /**
   * Every change is safe to repeat, so a request goes to the next node until one has a final answer.
   * @param {string} method
   * @param {string} path below /api/v1
   * @param {unknown} [body]
   */
  async request(method, path, body) {
    let failure = '';
    for (let attempt = 0; attempt < ATTEMPTS; attempt++) {
      const node = this.#nodes[0];
      const response = await fetch(`${node}/api/v1${path}`, {
        method, body: JSON.stringify(body), headers: this.#token ? { Authorization: `Bearer ${this.#token}` } : {}, signal: AbortSignal.timeout(TIMEOUT_MS),
      }).catch(() => undefined);
      if (response?.ok) return response;
      failure = await response?.json().then(({ detail }) => detail, () => undefined) ?? `${node} does not answer`;
      if (response && response.status < 500) throw new Refusal(response.status, failure);
      this.#nodes = [...this.#nodes.filter((other) => other !== node), node];
      await sleep(attempt * PAUSE_MS);
    }
    throw new Refusal(503, failure);
  }

  /**
   * @param {Parameters<Fleet['request']>} args
   * @returns {Promise<any>}
   */
  async json(...args) {
    return (await this.request(...args)).json();
  }

  /**
   * Reads all pages of a list. Its `unreached` names the nodes that were silent for any of them.
   * @param {string} name such as "sessions"
   * @param {Record<string, string>} [filter]
   */
  async list(name, filter = {}) {
    /** @type {any[]} */
    const items = [];
    const unreached = new Set();
    for (let after = ''; ;) {
      const page = await this.json('GET', `/${name}?${new URLSearchParams({ ...filter, limit: '1000', after })}`);
      items.push(...page[name]);
      for (const node of page.unreached) unreached.add(node);
      if (!(after = page.next)) return { items, unreached: [...unreached] };
    }
  }
}
