import { Player, type State } from 'spillway-player';

const settings = new URLSearchParams(location.search);
const player = new Player(document.getElementById('cup')!, { server: settings.get('server')!, broadcast: 'cup', token: settings.get('token')!, timedData: true });
player.viewer.addEventListener('change', () => (document.title = player.viewer.state satisfies State));
Object.assign(window, { player });

// @ts-expect-error: the types know the qualities
export const mistake = () => (player.viewer.quality = 'best');
