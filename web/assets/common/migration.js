// A session's URL names its first edge and then its backups, with "+" between them. The first edge's candidates
// have foundations up to FOUNDATIONS_PER_EDGE, the first backup's up to twice that, and so on.
const FOUNDATIONS_PER_EDGE = 100;

/**
 * Returns the name of the edge that the browser's selected ICE pair leads to, or nothing while there is no such pair.
 * @param {string} location the session's URL
 * @param {string} answer its SDP
 * @param {any[]} stats the entries of an RTCStatsReport
 */
export function selectedEdge(location, answer, stats) {
  const pairId = stats.find(({ type }) => type === 'transport')?.selectedCandidatePairId;
  const pair = stats.find(({ id, selected }) => id === pairId || (pairId === undefined && selected));
  return edgeOfPair(location, answer, stats, pair?.id);
}

/**
 * Is selectedEdge for any pair.
 * @param {string} location
 * @param {string} answer
 * @param {any[]} stats
 * @param {string} [pairId]
 */
export function edgeOfPair(location, answer, stats, pairId) {
  const pair = stats.find(({ id }) => id === pairId);
  const remote = stats.find(({ id }) => id === pair?.remoteCandidateId);
  const foundation = answer.match(new RegExp(`^a=candidate:(\\d+) 1 udp ${remote?.priority} `, 'm'))?.[1];
  return location.split('/').at(-2)?.split('+')[Math.floor((Number(foundation) - 1) / FOUNDATIONS_PER_EDGE)];
}

/**
 * Returns an answer without its backup edges, and gives those to the peer once ICE has connected. Chromium checks one
 * candidate every 48 ms, and the backups first. Other browsers get the whole answer, since they may check none that comes later.
 * @param {RTCPeerConnection} peer
 * @param {string} answer
 */
export function deferBackups(peer, answer) {
  const lines = answer.split('\r\n');
  const backups = lines.filter((line) => Number(line.match(/^a=candidate:(\d+) /)?.[1]) > FOUNDATIONS_PER_EDGE);
  if (backups.length === 0 || !navigator.userAgent.includes('Chrome/')) return answer;
  const rest = lines.filter((line) => !backups.includes(line) && line !== 'a=end-of-candidates');
  peer.addEventListener('iceconnectionstatechange', () => {
    if (peer.iceConnectionState !== 'connected') return;
    // That fails only if the peer has been closed meanwhile.
    for (const line of backups.splice(0)) peer.addIceCandidate({ candidate: line.slice('a='.length), sdpMLineIndex: 0 }).catch(() => {});
  });
  return rest.join('\r\n');
}
