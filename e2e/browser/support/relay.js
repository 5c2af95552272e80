import { createSocket } from 'node:dgram';
import { once } from 'node:events';

/** @import { TestContext } from 'node:test' */
/** @import { Socket } from 'node:dgram' */
/** @import { Node } from './cluster.js' */

/** @typedef {(packet: Buffer) => void} Pass */

const DELAY_MS = 20;

/**
 * Relays UDP to an edge's media port, and returns its own.
 * @param {TestContext} t
 * @param {Node} edge
 * @param {(pass: Pass) => Pass} forClient returns what takes the RTP packets for a new client, given what passes one on
 */
export async function relayMedia(t, edge, forClient) {
  const target = Number(/--media[= ]\S*:(\d+)/.exec(edge.argv.join(' '))?.[1]);
  const front = createSocket('udp4');
  await once(front.bind(0, '127.0.0.1'), 'listening');
  /** @type {Map<number, Socket>} */
  const backs = new Map();
  let open = true;
  /** @type {(from: Socket, datagram: Buffer, port: number) => void} */
  const pass = (from, datagram, port) => void setTimeout(() => open && from.send(datagram, port, '127.0.0.1'), DELAY_MS);
  front.on('message', (datagram, { port }) => {
    let back = backs.get(port);
    if (!back) {
      const take = forClient((packet) => pass(front, packet, port));
      back = createSocket('udp4', (reply) => (isRTP(reply) ? take(reply) : pass(front, reply, port)));
      backs.set(port, back);
    }
    pass(back, datagram, target);
  });
  t.after(() => {
    open = false;
    for (const socket of [front, ...backs.values()]) socket.close();
  });
  return front.address().port;
}

/** @param {Buffer} datagram as RFC 5761 and RFC 7983 tell it from RTCP, STUN and DTLS */
function isRTP([first, second]) {
  return first >> 6 === 2 && (second < 192 || second > 223);
}
