/**
 * Reads a page's address. A setting may be in the query or, to keep a token out of the logs of
 * proxies, in the fragment.
 * @param {string} href
 */
export function readAddress(href) {
  const url = new URL(href);
  const fragment = new URLSearchParams(url.hash.slice(1));
  return {
    server: url.origin,
    /** What follows the page's own name in the path. */
    names: url.pathname.split('/').slice(2).map(decodeURIComponent),
    /** @param {string} name */
    setting: (name) => fragment.get(name) || url.searchParams.get(name) || undefined,
  };
}
