// The pages' libraries are kept in assets/vendor, so that `go build` needs no npm. `npm run vendor` copies them from node_modules.
import { readFileSync, writeFileSync } from 'node:fs';
import { argv } from 'node:process';

/** Each library's package, and its module in that package. */
const LIBRARIES = {
  cea608: ['@svta/cml-608', 'dist/index.js'],
  hls: ['hls.js', 'dist/hls.min.mjs'],
};

export const VENDOR = new URL('assets/vendor/', import.meta.url);

/**
 * Returns the names and contents of the files that assets/vendor should hold.
 * @returns {[string, string][]}
 */
export function vendorFiles() {
  return Object.entries(LIBRARIES).flatMap(([name, [library, module]]) => {
    const read = (/** @type {string} */ file) => readFileSync(new URL(`../node_modules/${library}/${file}`, import.meta.url), 'utf8');
    const { version, license } = JSON.parse(read('package.json'));
    const header = `// @ts-nocheck\n/*! ${library} ${version}, under ${license}: see ${name}.LICENSE.txt */\n`;
    return [[`${name}.js`, header + read(module).replace(/^\/\/# sourceMappingURL=.*/m, '')], [`${name}.LICENSE.txt`, read('LICENSE')]];
  });
}

if (argv[1] === import.meta.filename) for (const [name, content] of vendorFiles()) writeFileSync(new URL(name, VENDOR), content);
