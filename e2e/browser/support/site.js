import { EventEmitter, once } from 'node:events';
import { readFile } from 'node:fs/promises';
import { createServer } from 'node:http';
import { basename } from 'node:path';
import { json } from 'node:stream/consumers';
import { STOCK } from './browsers.js';

/** @import { TestContext } from 'node:test' */
/** @import { AddressInfo } from 'node:net' */
/** @import * as Probe from '../site/probe.js' */

/**
 * Calls a function of site/probe.js in the browser. One call runs at a time.
 * @typedef {<Name extends keyof typeof Probe>(name: Name, ...args: Parameters<(typeof Probe)[Name]>)
 *   => Promise<Awaited<ReturnType<(typeof Probe)[Name]>>>} Call
 */

const CALL_TIMEOUT_MS = 60_000;

/**
 * Opens somebody else's web site in a stock browser. The site imports the player from `server`, so
 * all that it does is cross-origin. Its page posts each result and gets the next call in reply.
 * @param {TestContext} t
 * @param {keyof typeof STOCK} browser
 * @param {string} server base URL of a node
 * @returns {Promise<Call>}
 */
export async function openSite(t, browser, server) {
  const posts = new EventEmitter();
  const site = createServer(async (request, response) => {
    if (request.method === 'POST') return void posts.emit('post', await json(request), response);
    const name = basename(new URL(request.url ?? '', server).pathname);
    response.setHeader('Content-Type', name.endsWith('.js') ? 'text/javascript' : 'text/html');
    response.end(await readFile(new URL(`../site/${name}`, import.meta.url)).catch(() => ''));
  });
  await once(site.listen(0, '127.0.0.1'), 'listening');
  t.after(() => site.close().closeAllConnections());
  STOCK[browser](t, `http://127.0.0.1:${/** @type {AddressInfo} */ (site.address()).port}/index.html?server=${server}`);

  const nextPost = () => once(posts, 'post', { signal: AbortSignal.timeout(CALL_TIMEOUT_MS) });
  let [, waiting] = await nextPost();
  return async (name, ...args) => {
    waiting.end(JSON.stringify({ name, args }));
    const [{ value, errors }, response] = await nextPost();
    waiting = response;
    if (errors.length > 0) throw new Error(`in the page: ${errors.join('; ')}`);
    return value;
  };
}
