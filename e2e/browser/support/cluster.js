import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { existsSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { Program, built, scratch } from './programs.js';
import { until } from './wait.js';

/** @import { TestContext } from 'node:test' */

/** @typedef {{name: string, role: string, pid: number, http: string, admin: string, argv: string[]}} Node */
/** @typedef {keyof typeof SIGNALS | 'drained'} Fault */

const SIGNALS = { killed: 'SIGKILL', paused: 'SIGSTOP', terminated: 'SIGTERM' };

/** Small pictures keep two cores free for the browser. */
export const LAYERS = [{ height: 90, rate: '100kbit' }, { height: 180, rate: '250kbit' }, { height: 270, rate: '500kbit' }];

/** A three-tier fleet, a process to a node, that carries the broadcast "cup". */
export class Cluster {
  #t;
  #secretFile;

  /**
   * @param {TestContext} t
   * @param {{edges?: number, seats?: number, flags?: string[]}} [options]
   */
  static async start(t, { edges = 2, seats = 100, flags = [] } = {}) {
    const file = join(scratch(), 'state.json');
    const up = new Program(t, built('spillway'), ['up', '--origins=2', '--relays=2', `--edges=${edges}`, `--seats=${seats}`, `--state=${file}`, ...flags]);
    await up.until('the fleet', () => existsSync(file));
    return new Cluster(t, JSON.parse(readFileSync(file, 'utf8')));
  }

  /**
   * @param {TestContext} t
   * @param {{nodes: Node[], publish_token: string, view_token: string, secret_file: string}} state
   */
  constructor(t, state) {
    this.#t = t;
    this.#secretFile = state.secret_file;
    this.nodes = state.nodes;
    this.publishToken = state.publish_token;
    this.token = state.view_token;
    /** A front door that no test kills. */
    this.door = this.node('relay-1').http;
  }

  /**
   * Signs a token to watch.
   * @param {string[]} flags
   */
  sign(...flags) {
    return execFileSync(built('spillway'), ['token', `--secret-file=${this.#secretFile}`, '--broadcast=cup', ...flags], { encoding: 'utf8' }).trim();
  }

  /** @param {string} name */
  node(name) {
    const node = this.nodes.find((candidate) => candidate.name === name);
    assert.ok(node, `no node is called "${name}"`);
    return node;
  }

  /**
   * @param {string} name
   * @param {Fault} fault
   */
  async inflict(name, fault) {
    const { pid, admin } = this.node(name);
    if (fault === 'drained') assert.ok((await fetch(`${admin}/nodes/${name}/drain`, { method: 'POST' })).ok);
    else process.kill(pid, SIGNALS[fault]);
  }

  /**
   * Wakes a paused node, or starts an ended one again, and waits until it is ready.
   * @param {string} name
   * @param {keyof typeof SIGNALS} fault
   */
  async revive(name, fault) {
    const node = this.node(name);
    if (fault === 'paused') process.kill(node.pid, 'SIGCONT');
    else {
      await until(`${name} to end`, () => !existsSync(`/proc/${node.pid}`), 60_000);
      node.pid = new Program(this.#t, node.argv[0], node.argv.slice(1)).pid;
    }
    await until(`${name} to be ready`, () => fetch(`${node.admin}/readyz`).then(({ ok }) => ok, () => false), 10_000);
  }

  /**
   * Posts a timed message, as a back end does.
   * @param {string} stream
   * @param {string} body
   */
  async post(stream, body) {
    const headers = { Authorization: `Bearer ${this.publishToken}`, 'Idempotency-Key': crypto.randomUUID() };
    const response = await fetch(`${this.door}/messages/cup/${stream}`, { method: 'POST', body, headers });
    assert.equal(response.status, 204, await response.text());
  }

  /**
   * Waits until backups could take over all of an edge's viewers.
   * @param {string} name
   */
  async covered(name) {
    let metrics = '';
    await until(`the viewers of ${name} to be covered`, async () => {
      metrics = await (await fetch(`${this.node(name).admin}/metrics`)).text();
      const [viewers, covered] = ['viewers', 'viewers_covered'].map((gauge) => Number(metrics.match(new RegExp(`^spillway_${gauge} (\\d+)`, 'm'))?.[1]));
      return covered > 0 && covered >= viewers;
    }).catch((error) => assert.fail(`${error.message}: ${metrics.match(/^spillway_\S*(viewers|backup|migrat).*/gm)}`));
  }

  /** @returns {Promise<number>} how many viewers the fleet has */
  async viewers() {
    return (await (await fetch(`${this.nodes[0].admin}/fleet.json`)).json()).totals.viewers;
  }

  /**
   * Starts the lab's senders, and waits until they are live.
   * @param {({stream: string} & Record<string, unknown>)[]} senders as in a scenario
   * @param {string[]} flags
   */
  async send(senders, ...flags) {
    const described = senders.map((sender) => `--sender=${JSON.stringify({ layers: LAYERS, ...sender })}`);
    const program = this.lab(['send', this.door, '--broadcast=cup', ...described, ...flags], this.publishToken);
    await this.live(...senders.map((sender) => sender.stream));
    return program;
  }

  /**
   * Waits until every edge has the streams.
   * @param {string[]} names
   */
  async live(...names) {
    for (const edge of this.nodes.filter((node) => node.role === 'edge')) {
      await until(`${names} on ${edge.name}`, async () => {
        const response = await fetch(`${edge.http}/streams/cup`, { headers: { Authorization: `Bearer ${this.token}` } });
        const { streams } = await response.json();
        return names.every((name) => streams?.includes(name));
      });
    }
  }

  /**
   * Puts the link proxy in front of the door, for both HTTP and media.
   * @param {string} settings such as "delay: 20ms, loss: 2%"
   */
  async link(settings) {
    const program = this.lab(['link', this.door, settings]);
    return { program, door: await program.prints(/http:\S+/) };
  }

  /**
   * @param {string[]} args
   * @param {string} [token]
   */
  lab(args, token = this.token) {
    return new Program(this.#t, built('spillway-lab'), args, { SPILLWAY_TOKEN: token });
  }
}
