# A node bundles the player

**Problem.** The player was over 30 modules, each fetched uncompressed and checked again at every visit. A crowd pays that at the front doors, just when they are busiest.

| Option | Why, or why not |
|---|---|
| Commit a bundle that npm builds | Every change to the player also changes a generated file, which conflicts in every merge and can be stale. Not built |
| Join the modules with a few regular expressions | A JavaScript parser of our own, in effect. Not built |
| **Call esbuild, which is a Go library, at the first request** | Chosen. `go build` stays the only build step, and the bundle cannot be stale. The binary grows from 37.1 to 43.0 MB |

The player's 162 kB of modules become one script of 56 kB, or 21 kB with gzip. The first request for it took 125 ms on an overloaded machine, and later ones 1 ms. hls.js is 184 kB with gzip.

Pages link to their scripts with a hash of the content, and those addresses are cached for a year. A node gives that lifetime only if the hash is its own, so a door of another release cannot poison a cache.
The address that other sites import has no hash, and is cached for ten minutes. The single modules are still served, and the libraries in `assets/vendor` stay separate, since most viewers never need them.
