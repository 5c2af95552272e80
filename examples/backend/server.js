// A back end that sells, runs and explains an event. It has no login, and so listens on loopback only. See README.md.
import { createServer } from 'node:http';
import { text } from 'node:stream/consumers';
import { Fleet, Refusal } from './fleet.js';
import { PLANS, Tickets } from './tickets.js';
import { Webhooks } from './webhooks.js';

const { PORT = '3000', ADMINS = 'http://localhost:8081', ADMIN_TOKEN, WEBHOOK_KEY, KEY_FILE = 'tickets.pem' } = process.env;
if (!WEBHOOK_KEY) throw new Error('set WEBHOOK_KEY to what `spillway webhook-key` prints');

// The fleet finds and revokes only accounts with such names.
const HOLDER = /^[\w.@+:|/=-]{1,128}$/;
const PRICE_PER_GB = 0.02;
// Edges are kept this full, which leaves room for a surge while more machines start.
const AIM = 0.7;

const fleet = new Fleet(ADMINS.split(','), ADMIN_TOKEN);
const tickets = new Tickets(KEY_FILE);
const webhooks = new Webhooks(WEBHOOK_KEY);

/** @typedef {{headers: import('node:http').IncomingHttpHeaders, body: string}} Request */

/**
 * Each * matches one part of the path, which its function is given still encoded.
 * @type {Record<string, (request: Request, ...parts: string[]) => unknown>}
 */
const ROUTES = {
  'GET /jwks.json': () => tickets.jwks,
  'POST /webhooks': ({ headers, body }) => webhooks.take(headers, body),

  'POST /events/*/tickets': ({ body }, event) => {
    const { account, plan, seconds } = JSON.parse(body) ?? {};
    if (typeof account !== 'string' || !HOLDER.test(account) || !Object.hasOwn(PLANS, plan) || !Number.isInteger(seconds) || seconds <= 0) {
      throw new Refusal(400, 'give an account of up to 128 letters, digits and _.@+:|/=-, a plan, and whole seconds above zero');
    };
    return { token: tickets.issue(account, event, plan, seconds) };
  },

  'GET /events': () => fleet.list('broadcasts'),
  'GET /events/*': async (_, event) => ({
    streams: await fleet.list('streams', { broadcast: event }),
    quality: await fleet.json('GET', `/broadcasts/${event}/quality`),
    log: webhooks.of(event),
  }),
  'GET /events/*/viewers': (_, event) => fleet.list('sessions', { broadcast: event }),
  'GET /events/*/streams/*/picture': (_, event, stream) => fleet.request('GET', `/broadcasts/${event}/streams/${stream}/picture`),
  'POST /events/*/start': (_, event) => fleet.json('PUT', `/broadcasts/${event}/recording`, { record: true }),
  'POST /events/*/finish': (_, event) => fleet.json('PUT', `/broadcasts/${event}/recording`, { record: false }),
  'PUT /events/*/streams/*/source': ({ body }, event, stream) => fleet.json('PUT', `/broadcasts/${event}/streams/${stream}/on-air`, JSON.parse(body)),
  'DELETE /events/*/streams/*/source': (_, event, stream) => fleet.json('DELETE', `/broadcasts/${event}/streams/${stream}/on-air`),
  'GET /events/*/bill': async (_, event) => {
    const { items: [usage = { bytes: 0, watch_seconds: 0, sessions: 0 }], unreached } = await fleet.list('usage', { broadcast: event });
    return { ...usage, price: (usage.bytes / 1e9) * PRICE_PER_GB, final: unreached.length === 0 };
  },

  'GET /accounts/*/screens': (_, account) => fleet.list('sessions', { holder: decodeURIComponent(account) }),
  'DELETE /screens/*': (_, session) => fleet.request('DELETE', `/sessions/${session}`).then(() => ({})),
  'GET /accounts/*/history': (_, account) => fleet.json('GET', `/history?${new URLSearchParams({ holder: decodeURIComponent(account) })}`),

  'GET /edges-wanted': async () => {
    /** @type {{zones: {name: string, edges: number, demand: number}[]}} */
    const { zones } = await fleet.json('GET', '/zones');
    return Object.fromEntries(zones.map(({ name, edges, demand }) => [name, Math.max(Math.ceil((Math.max(edges, 1) * demand) / AIM), 2)]));
  },
};

/** @param {import('node:http').IncomingMessage} request */
async function answer(request) {
  const line = `${request.method} ${new URL(request.url ?? '', 'http://localhost').pathname}`;
  for (const [pattern, handle] of Object.entries(ROUTES)) {
    const match = line.match(`^${pattern.replaceAll('*', '([^/]+)')}$`);
    if (!match) continue;
    const result = await handle({ headers: request.headers, body: await text(request) }, ...match.slice(1));
    return result instanceof Response ? result : Response.json(result ?? {});
  }
  throw new Refusal(404, 'there is no such address');
}

const server = createServer(async (request, response) => {
  const reply = await answer(request).catch((error) => Response.json({ error: error.message }, { status: error.status ?? (error instanceof SyntaxError ? 400 : 500) }));
  const body = await reply.arrayBuffer().catch(() => undefined);
  response.writeHead(body ? reply.status : 502, { 'Content-Type': reply.headers.get('Content-Type') ?? '' }).end(body && Buffer.from(body));
});
server.listen(Number(PORT), '127.0.0.1', () => console.log(`http://127.0.0.1:${/** @type {import('node:net').AddressInfo} */ (server.address()).port}`));
