import { html, table } from '../common/dom.js';
import { Meter } from '../common/meter.js';
import { UNKNOWN, bitrate, count, duration, size } from '../common/units.js';

/** @import { Line } from './line.js' */
/** @import { Viewer } from './viewer.js' */

const HEADINGS = ['Stream', 'Picture', 'fps', 'Rate', 'Codec', 'Buffer', 'Lost', 'Freezes'];

/** The overlay of live figures. */
export class Figures {
  element = html('div', { class: 'spillway-figures', hidden: true });
  #meter = new Meter();

  /** @param {Viewer} viewer */
  render(viewer) {
    if (this.element.hidden) return;
    const session = viewer.behindLive ? undefined : viewer.session;
    const stats = session?.connection.stats ?? [];
    const facts = {
      Edge: session?.edge ?? UNKNOWN,
      Path: viewer.behindLive ? `HLS, ${duration(viewer.behindLive.delayMs)} behind` : describePath(stats),
      'First picture': duration(viewer.firstPictureMs),
      Moves: count(viewer.moves),
    };
    const list = Object.entries(facts).map(([name, value]) => html('div', {}, html('dt', {}, name), html('dd', {}, value)));
    const rows = session?.lines.filter((line) => viewer.pictures.some(({ name }) => name === line.name)).map((line) => this.#row(line, stats)) ?? [];
    this.element.replaceChildren(html('dl', {}, ...list), table(HEADINGS, rows));
  }

  /**
   * @param {Line} line
   * @param {any[]} stats
   */
  #row(line, stats) {
    const video = stats.find((entry) => entry.type === 'inbound-rtp' && entry.trackIdentifier === line.video.track.id) ?? {};
    const codec = stats.find((entry) => entry.id === video.codecId);
    return [
      line.name,
      size(video.frameWidth, video.frameHeight),
      count(video.framesPerSecond),
      bitrate(video.id && this.#meter.rate(line.name, video.timestamp, video.bytesReceived)),
      codec?.mimeType.replace('video/', '') ?? UNKNOWN,
      duration(video.jitterBufferEmittedCount ? (video.jitterBufferDelay / video.jitterBufferEmittedCount) * 1000 : undefined),
      count(video.packetsLost && Math.max(video.packetsLost, 0)), // duplicates count as negative loss
      count(video.freezeCount),
    ];
  }
}

/** @param {any[]} stats */
export function describePath(stats) {
  const selected = stats.find((entry) => entry.type === 'transport')?.selectedCandidatePairId;
  const pair = stats.find((entry) => entry.type === 'candidate-pair' && (entry.id === selected || entry.selected));
  const remote = stats.find((entry) => entry.id === pair?.remoteCandidateId);
  const relayed = stats.find((entry) => entry.id === pair?.localCandidateId)?.candidateType === 'relay';
  return remote ? `${relayed ? 'TURN' : remote.protocol.toUpperCase()}, ${duration((pair.currentRoundTripTime ?? 0) * 1000)}` : UNKNOWN;
}
