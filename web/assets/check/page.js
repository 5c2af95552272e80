import { readAddress } from '../common/address.js';
import { byId } from '../common/dom.js';
import { Player } from '../player/player.js';
import { STEPS, Untried } from './steps.js';

const { server, names: [broadcast], setting } = readAddress(location.href);
const [result, status, tapButton, copyButton] = ['result', 'status', 'tap', 'copy'].map((id) => byId(id, HTMLElement));
const player = new Player(byId('player', HTMLElement), { server, broadcast, token: setting('token'), streams: setting('streams')?.split(','), adaptive: false, fallback: false });

/** @param {() => void} action */
async function tap(action) {
  tapButton.hidden = false;
  tapButton.scrollIntoView({ block: 'nearest' });
  await new Promise((resolve) => (tapButton.onclick = () => resolve(action())));
  tapButton.hidden = true;
}

copyButton.onclick = async () => {
  getSelection()?.selectAllChildren(result); // a page without HTTPS has no clipboard, and its reader copies this
  await navigator.clipboard?.writeText(result.textContent ?? '').then(() => (copyButton.textContent = 'Copied'), () => {});
};

addEventListener('hashchange', () => location.reload()); // as for another token

let wasHidden = document.hidden;
document.addEventListener('visibilitychange', () => (wasHidden ||= document.hidden));
result.append(`Spillway's check of a device, ${new Date().toISOString().slice(0, 16).replace('T', ' ')} UTC\n${navigator.userAgent}\n\n`);
const counts = { passed: 0, FAILED: 0, 'not tried': 0 };
for (const [name, step] of Object.entries(STEPS)) {
  result.append(`${name}: `);
  const [verdict, detail] = await step({ viewer: player.viewer, broadcast, spare: byId('hls', HTMLVideoElement), tap }).then(
    (found) => /** @type {const} */ (['passed', found]),
    (error) => /** @type {const} */ ([error instanceof Untried ? 'not tried' : 'FAILED', error.message]),
  );
  counts[verdict]++;
  result.append(`${verdict} (${detail})\n`);
}
player.close();
if (wasHidden) result.append('\nThe page was out of view for a time, which fails steps. Load it again.\n');
status.textContent = `Finished: ${counts.passed} passed, ${counts.FAILED} failed, ${counts['not tried']} not tried`;
status.dataset.tone = counts.FAILED > 0 ? 'bad' : (counts.passed > counts['not tried'] ? 'good' : 'warn');
tapButton.hidden = true;
copyButton.hidden = false;
