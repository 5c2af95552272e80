import { spawn } from 'node:child_process';
import { randomInt } from 'node:crypto';
import { once } from 'node:events';
import { mkdirSync, readFileSync, readdirSync, writeFileSync } from 'node:fs';
import { delimiter, dirname, join } from 'node:path';
import { ROOT, built, scratch } from './programs.js';
import { until } from './wait.js';

/** @import { TestContext } from 'node:test' */

/** Types the commands of docs/runbook.md into one bash. Only their loopback addresses differ, so that runs cannot meet. */
export class Runbook {
  /** The first three numbers of its addresses, with their dots. */
  network = `127.${randomInt(100, 255)}.${randomInt(255)}.`;
  #home = scratch();
  /** Where the runbook keeps its files. */
  directory = join(this.#home, 'night');
  #blocks;
  #shell;
  #output = '';

  /** @param {TestContext} t */
  constructor(t) {
    const read = (/** @type {string[]} */ ...path) => readFileSync(join(ROOT, ...path), 'utf8').replaceAll('127.0.10.', this.network);
    mkdirSync(join(this.#home, 'deploy'));
    const files = readdirSync(join(ROOT, 'deploy'), { withFileTypes: true }).filter((entry) => entry.isFile());
    for (const { name } of files) writeFileSync(join(this.#home, 'deploy', name), read('deploy', name));
    this.#blocks = read('docs', 'runbook.md').split(/^## /m).flatMap((section) =>
      [...section.matchAll(/^```sh\n(.*?)^```/gms)].map(([, commands]) => ({ heading: section.split('\n')[0], commands })));

    const PATH = dirname(built('spillway')) + delimiter + process.env.PATH;
    this.#shell = spawn('bash', { cwd: this.#home, env: { ...process.env, PATH, XDG_CONFIG_HOME: this.#home }, detached: true });
    for (const stream of [this.#shell.stdout, this.#shell.stderr]) stream.on('data', (text) => (this.#output += text));
    const closed = once(this.#shell, 'close');
    t.after(() => {
      process.kill(-Number(this.#shell.pid), 'SIGKILL'); // the shell's own group: whatever a failure has left running
      return closed;
    });
  }

  /** How many blocks of commands have not been run. */
  get left() {
    return this.#blocks.length;
  }

  /**
   * Runs the next block, which must stand under the heading, and returns what it printed.
   * @param {string} heading
   */
  async follow(heading) {
    const block = this.#blocks.shift();
    if (!block?.heading.includes(heading)) throw new Error(`the runbook's next step is "${block?.heading}", not "${heading}"`);
    return this.type(block.commands, heading);
  }

  /**
   * Runs lines of bash, and returns what they printed.
   * @param {string} commands
   * @param {string} heading names them in an error
   */
  async type(commands, heading = commands) {
    this.#output = '';
    this.#shell.stdin.write(`${commands}echo "[exit $?]"\n`);
    const [, status] = await until(`"${heading}"`, () => this.#output.match(/\[exit (\d+)\]/), 60_000).catch(() => [undefined, 'a timeout']);
    if (status !== '0') throw new Error(`"${heading}" ended with ${status}:\n${this.#output}\n${this.#logs()}`);
    return this.#output;
  }

  #logs() {
    const logs = readdirSync(this.directory).filter((name) => name.endsWith('.log'));
    return logs.map((name) => `${name}:\n${readFileSync(join(this.directory, name), 'utf8').slice(-1500)}`).join('\n');
  }
}
