import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { basename, delimiter, join } from 'node:path';
import { fileURLToPath } from 'node:url';
import { until } from './wait.js';

/** @import { TestContext } from 'node:test' */

export const ROOT = fileURLToPath(new URL('../../..', import.meta.url));

const SCRATCH = mkdtempSync(join(tmpdir(), 'spillway-browser-'));
process.on('exit', () => rmSync(SCRATCH, { recursive: true, force: true }));

/** How many of a program's last characters are shown when its test fails. */
const OUTPUT_SHOWN = 3000;

let current = false;

/** Returns a new directory, which goes when this test file ends. */
export function scratch() {
  return mkdtempSync(join(SCRATCH, 'dir-'));
}

/**
 * Returns the path of one of this repository's commands, bringing it up to date at first use.
 * @param {'spillway' | 'spillway-lab' | 'ladders'} name
 */
export function built(name) {
  if (!current) execFileSync('go', ['build', '-buildvcs=false', '-o', 'bin/', './cmd/...', './e2e/browser/ladders'], { cwd: ROOT });
  current = true;
  return join(ROOT, 'bin', name);
}

/**
 * Returns the first of the programs that is on PATH.
 * @param {string[]} names
 */
export function installed(...names) {
  const directories = process.env.PATH?.split(delimiter) ?? [];
  const path = names.flatMap((name) => directories.map((directory) => join(directory, name))).find(existsSync);
  if (!path) throw new Error(`the browser tests need ${names[0]} on PATH`);
  return path;
}

/** @type {WeakMap<TestContext, (() => Promise<unknown>)[]>} */
const firstSteps = new WeakMap();

/**
 * Runs a step at a test's end, before any of its programs is stopped.
 * @param {TestContext} t
 * @param {() => Promise<unknown>} step
 */
export function beforeProgramsStop(t, step) {
  firstSteps.set(t, [...(firstSteps.get(t) ?? []), step]);
}

/** A process that ends with its test. */
export class Program {
  /** Standard output and error so far. */
  output = '';
  #child;
  #closed;

  /**
   * @param {TestContext} t
   * @param {string} path
   * @param {string[]} args
   * @param {Record<string, string>} [env]
   */
  constructor(t, path, args, env = {}) {
    this.#child = spawn(path, args, { env: { ...process.env, XDG_CONFIG_HOME: join(SCRATCH, 'config'), ...env } }); // nodes keep their state there
    this.#closed = once(this.#child, 'close');
    for (const stream of [this.#child.stdout, this.#child.stderr]) stream.on('data', (text) => (this.output += text));
    t.after(async () => {
      if ('error' in t && t.error) t.diagnostic(`${basename(path)} ${args[0]} printed:\n${this.output.slice(-OUTPUT_SHOWN)}`);
      for (const step of firstSteps.get(t)?.splice(0) ?? []) await step();
      return this.stop();
    });
  }

  get pid() {
    return Number(this.#child.pid);
  }

  /**
   * Waits until `check` returns something, and fails with the program's output if it ends first.
   * @template T
   * @param {string} what
   * @param {() => T} check
   */
  until(what, check) {
    return until(what, () => {
      if (this.#child.exitCode !== null) throw new Error(`${this.#child.spawnargs.join(' ')} ended:\n${this.output}`);
      return check();
    }, 30_000);
  }

  /** @param {RegExp} pattern */
  async prints(pattern) {
    return (await this.until(String(pattern), () => pattern.exec(this.output)))[0];
  }

  /** @param {string} line */
  type(line) {
    this.#child.stdin.write(`${line}\n`);
  }

  /** Waits for the output to close, and so for a browser's helpers, which go on writing to its profile after it has gone. */
  async stop() {
    this.#child.kill('SIGTERM');
    this.#child.kill('SIGCONT');
    await this.#closed;
  }
}
