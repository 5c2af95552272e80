import { readAddress } from '../common/address.js';
import { CHANNELS } from './captions.js';
import { Player } from './player.js';

const { server, names: [broadcast], setting, flag } = readAddress(location.href);
const channel = (setting('captions') ?? 'CC1').toUpperCase();
const player = new Player(document.body, {
  server,
  broadcast,
  token: setting('token'),
  streams: setting('streams')?.split(',').filter(Boolean),
  edge: setting('edge'),
  timedData: flag('messages'),
  captions: flag('captions') ? (CHANNELS.find((name) => name === channel) ?? 'off') : undefined,
  playoutDelay: setting('playout-delay'),
  language: setting('language'),
  rewind: flag('rewind') || flag('replay'),
});
if (flag('replay')) player.replay(Number.parseInt(setting('replay') ?? '', 10) || 0);

document.title = `${broadcast} · Spillway`;
if (window.top === window) player.element.focus();
addEventListener('hashchange', () => {
  const pasted = readAddress(location.href);
  const changed = (/** @type {string} */ name) => pasted.setting(name) !== setting(name) || pasted.flag(name) !== flag(name);
  if (['streams', 'edge', 'messages', 'captions', 'playout-delay', 'language', 'rewind', 'replay'].some(changed)) location.reload();
  else player.viewer.token = pasted.setting('token');
});
Object.assign(window, { player }); // for the console
