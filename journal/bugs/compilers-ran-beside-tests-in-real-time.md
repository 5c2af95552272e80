# Compilers ran beside the tests in real time

State: fixed

Found by: a model, who ran CI's steps on seven busy cores. Six of the tests of migrations and upgrades failed there, and Firefox took up to 58 s of its 60 to start.

**Cause.** Five tests of `e2e/upgrade` each built the previous release in a directory of their own, so the build cache served none of them. One such build took 48 s of processor time.
They ran at once, beside the first tests' viewers, `e2e/migration` and the browser tests. Those seven cores were too few in any case, so this was not the only cause of the failures.

**Fix.** The package builds its three programs once, before any test, and the previous release with `-trimpath`. `.ci/run` does that among the steps that no delay can fail, and also compiles the build with stand-in rings there.
That took 275 s of processor time at first, and 16 s with the warm cache.
