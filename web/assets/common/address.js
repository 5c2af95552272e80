/**
 * Reads a page's address. A setting may be in the query or, to keep a token out of the logs of
 * proxies, in the fragment.
 * @param {string} href
 */
export function readAddress(href) {
  const url = new URL(href);
  const fragment = new URLSearchParams(url.hash.slice(1));
  const [, prefix = '', names = ''] = url.pathname.match(/^(.*?)\/(?:(?:watch|check)(?=\/[^/]+$)|publish(?=\/[^/]+\/[^/]+$))\/(.*)$/) ?? [];
  return {
    /** With the prefix that a load balancer may have put before the page's own name. */
    server: url.origin + prefix,
    /** What follows the page's own name in the path. */
    names: names.split('/').map(decodeURIComponent),
    /** @param {string} name */
    setting: (name) => fragment.get(name) || url.searchParams.get(name) || undefined,
    /** @param {string} name of a setting that has no value */
    flag: (name) => fragment.has(name) || url.searchParams.has(name),
    /** A key that seems to be meant for `priority`, or that one without a value. */
    mistypedPriority: [...fragment, ...url.searchParams].find(([key, value]) => (key === 'priority' ? !value : resemblesPriority(key)))?.[0],
  };
}

/**
 * Whether a key is prio, or has the letters of priority but for one slip, as a door judges it. A link out of HTML has `amp;` before it.
 * @param {string} key
 */
function resemblesPriority(key) {
  const letters = key.toLowerCase().replace(/^(amp;)+|\P{L}/gu, '');
  const missing = [...letters].reduce((left, letter) => left.replace(letter, ''), 'priority').length;
  const extra = letters.length - ('priority'.length - missing);
  return letters === 'prio' || Math.max(missing, extra) <= 1;
}
