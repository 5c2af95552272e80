import { spawn } from 'node:child_process';
import { fingerprint } from '../site/barcode.js';
import { installed } from './programs.js';

/**
 * Decodes a layer with ffmpeg, and returns a key for each of its pictures.
 * @param {string} file the video, as the sender sent it
 * @param {number} height
 */
export async function referenceDecode(file, height) {
  const width = (height * 16) / 9;
  const frameBytes = (width * height * 3) / 2;
  const ffmpeg = spawn(installed('ffmpeg'), ['-v', 'error', '-i', file, '-fps_mode', 'passthrough', '-f', 'rawvideo', '-']);
  const keys = [];
  let pending = Buffer.alloc(0);
  for await (const chunk of ffmpeg.stdout) {
    for (pending = Buffer.concat([pending, chunk]); pending.length >= frameBytes; pending = pending.subarray(frameBytes)) {
      keys.push(JSON.stringify(fingerprint(pending, width, height)));
    }
  }
  return keys;
}
