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
  const remote = stats.find(({ id }) => id === pair?.remoteCandidateId);
  const foundation = answer.match(new RegExp(`^a=candidate:(\\d+) 1 udp ${remote?.priority} `, 'm'))?.[1];
  return location.split('/').at(-2)?.split('+')[Math.floor((Number(foundation) - 1) / FOUNDATIONS_PER_EDGE)];
}
