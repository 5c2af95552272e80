/**
 * Reads a page's address. A setting may be in the query or, to keep a token out of the logs of
 * proxies, in the fragment.
 * @param {string} href
 */
export function readAddress(href) {
  const url = new URL(href);
  const fragment = new URLSearchParams(url.hash.slice(1));
  const [, prefix = '', names = ''] = url.pathname.match(/^(.*?)\/(?:watch(?=\/[^/]+$)|publish(?=\/[^/]+\/[^/]+$))\/(.*)$/) ?? [];
  return {
    /** With the prefix that a load balancer may have put before the page's own name. */
    server: url.origin + prefix,
    /** What follows the page's own name in the path. */
    names: names.split('/').map(decodeURIComponent),
    /** @param {string} name */
    setting: (name) => fragment.get(name) || url.searchParams.get(name) || undefined,
    /** @param {string} name of a setting that has no value */
    flag: (name) => fragment.has(name) || url.searchParams.has(name),
  };
}
