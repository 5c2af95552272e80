import { Program, built, installed } from './programs.js';

/** @import { Cluster } from './cluster.js' */

/** Each language is a tone of its own, in Hz. */
export const TONES = { Original: 500, Español: 1000, Deutsch: 2000 };

/**
 * Starts a gateway, and returns a function that starts an encoder with three audio tracks.
 * @param {import('node:test').TestContext} t
 * @param {Cluster} cluster
 */
export function gatewayFor(t, cluster) {
  const gateway = new Program(t, built('spillway'), ['ingest', cluster.door, '--rtmp=127.0.0.1:0']);
  return async () => {
    const encoder = new Program(t, installed('ffmpeg'), [
      ...['testsrc2=s=320x180:r=30', ...Object.values(TONES).map((tone) => `sine=${tone}:r=48000`)].flatMap((source) => ['-re', '-f', 'lavfi', '-i', source]),
      ...'-map 0 -map 1 -map 2 -map 3 -c:v libx264 -threads 1 -preset veryfast -tune zerolatency -pix_fmt yuv420p -g 30 -c:a aac -f flv'.split(' '),
      `${await gateway.prints(/rtmp:[/\d.:]+/)}/cup/game?token=${cluster.publishToken}&languages=en,spa,de`,
    ]);
    await cluster.live('game', 'game.es', 'game.de');
    return encoder;
  };
}
