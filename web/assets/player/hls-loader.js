/** @import { Loader, LoaderCallbacks, LoaderConfiguration, LoaderContext, LoadStats } from 'hls.js' */
/** @import { Mirrors } from './mirrors.js' */

/** hls.js is given addresses at this origin, which the loader replaces with a packager's. Nothing is ever sent to it. */
export const ANY_PACKAGER = 'https://packager.invalid';

/**
 * Returns a loader for hls.js that asks whichever packager answers, and shows the viewer's current token.
 * hls.js then never notices that a packager has died.
 * @param {Mirrors} mirrors
 * @param {() => string} token
 * @param {typeof LoadStats} Stats
 * @returns {new () => Loader<LoaderContext>}
 */
export function loaderFor(mirrors, token, Stats) {
  return class {
    /** @type {LoaderContext | null} */
    context = null;
    stats = new Stats();
    /** Unset once the load has ended. @type {LoaderCallbacks<LoaderContext> | undefined} */
    #callbacks;
    #requests = new AbortController();
    #age = 0;

    /**
     * @param {LoaderContext} context
     * @param {LoaderConfiguration} config
     * @param {LoaderCallbacks<LoaderContext>} callbacks
     */
    load(context, config, callbacks) {
      this.context = context;
      this.#callbacks = callbacks;
      const timer = setTimeout(() => this.#end()?.onTimeout(this.stats, context, null), config.loadPolicy.maxLoadTimeMs);
      this.#read(context).finally(() => clearTimeout(timer)).then(
        (data) => this.#end()?.onSuccess({ url: context.url, data, code: 200 }, this.stats, context, null),
        (error) => this.#end()?.onError({ code: error.status ?? 503, text: error.message }, context, null, this.stats), // hls.js tries again after a 503
      );
    }

    /** @param {LoaderContext} context */
    async #read({ url, responseType }) {
      const { stats } = this;
      const address = new URL(url);
      if (address.pathname.endsWith('.m3u8') && token()) address.searchParams.set('token', token());
      stats.loading.start = performance.now();
      const response = await mirrors.fetch(address.pathname + address.search, this.#requests.signal);
      if (!response.ok) throw Object.assign(new Error(`HTTP ${response.status}`), { status: response.status });
      stats.loading.first = performance.now();
      stats.total = Number(response.headers.get('Content-Length'));
      this.#age = Number(response.headers.get('Age'));
      // hls.js follows the count of bytes, and gives a segment up for a lower layer's if it comes too slowly.
      const chunks = [];
      const reader = response.body?.getReader();
      for (let chunk; (chunk = (await reader?.read())?.value); stats.loaded += chunk.length) chunks.push(chunk);
      stats.loading.end = performance.now();
      stats.total = stats.loaded;
      const data = new Uint8Array(stats.loaded);
      chunks.reduce((offset, chunk) => (data.set(chunk, offset), offset + chunk.length), 0);
      return responseType === 'arraybuffer' ? data.buffer : new TextDecoder().decode(data);
    }

    /** Ends the requests, and returns the callbacks unless the load had ended already. */
    #end() {
      const callbacks = this.#callbacks;
      this.#callbacks = undefined;
      this.#requests.abort();
      return callbacks;
    }

    abort() {
      this.stats.aborted ||= this.#callbacks !== undefined;
      if (this.context) this.#end()?.onAbort?.(this.stats, this.context, null);
    }

    destroy() {
      this.#end();
    }

    getCacheAge() {
      return this.#age;
    }
  };
}
