// A stream is added to a session with no new offer: the page extends the edge's answer by itself, since it knows what the edge would say.

// As in sdp.LateSSRCs.
const SSRC_STEP = 2 ** 24;

/** The most streams that a session can have had. */
export const MAX_LINES = 16;

/**
 * Returns whether an answer's edge tells which streams are live, and the base of the SSRCs of added streams if it allows any.
 * @param {string} answer
 */
export function readLines(answer) {
  const match = answer.match(/^a=spillway-lines(?::(\d+))?\r?$/m);
  return { tells: !!match, base: Number(match?.[1] ?? 0) };
}

/**
 * Returns the edge's answer with a section for each further one of a later offer. Each is like the answer's last of its kind.
 * @param {string} answer
 * @param {string} offer
 */
export function extendAnswer(answer, offer) {
  const [[head, ...answered], [, ...offered]] = [answer, offer].map((sdp) => sdp.split(/^(?=m=)/m));
  const mids = offered.map((section) => section.match(/^a=mid:(\S+)/m)?.[1]).slice(answered.length);
  const added = mids.map((mid, index) => {
    const at = answered.length + index;
    const kind = offered[at].slice('m='.length, offered[at].indexOf(' '));
    const isLike = (/** @type {string} */ section) => section.startsWith(`m=${kind} `);
    const place = offered.slice(0, at).filter(isLike).length;
    const like = answered.findLast(isLike) ?? '';
    const ssrc = (/** @type {number} */ which) => (readLines(answer).base + (3 * place + which) * SSRC_STEP) % 2 ** 32;
    const ssrcs = kind === 'audio' ? [ssrc(2)] : like.includes('a=ssrc-group:FID') ? [ssrc(0), ssrc(1)] : [ssrc(0)];
    const msid = `~${place} ${kind}-${mid}`;
    const lines = [`a=msid:${msid}`, ...(ssrcs.length > 1 ? [`a=ssrc-group:FID ${ssrcs.join(' ')}`] : []), ...ssrcs.flatMap((id) => [`a=ssrc:${id} cname:~${place}`, `a=ssrc:${id} msid:${msid}`])];
    return `${like.replace(/^a=(candidate|end-of-candidates|msid|ssrc).*\r\n/gm, '').replace(/^a=mid:\S+/m, `a=mid:${mid}`)}${lines.join('\r\n')}\r\n`;
  });
  return [head.replace(/^a=group:BUNDLE.*/m, (group) => [group, ...mids].join(' ')), ...answered, ...added].join('');
}
