# Fitting the checks into 15 minutes on two cores

**Problem.** `.ci/run` ran its steps one after another, and took 7 to 9 minutes on 32 cores. On two the browsers alone took 417 s and the encoders 47. The Go tests needed about 700 core-seconds, and the
simulation was about to double. With the linter and two builds for other platforms, that was 18 minutes or more by addition.

The tests of real processes and browsers mostly wait: the browsers used 473 of the 834 core-seconds that they had. The simulations, linters and builds only compute, and no delay can fail them.

| Option | Verdict |
|---|---|
| **The second kind runs beside the first, under `SCHED_IDLE`** | Chosen. It gets 0.8 of a core, and gives way at once. Before, the simulation competed as an equal with the timed Go tests |
| **The browser tests share one build of the programs** | Chosen. Each of 14 files linked both again |
| **`GOGC=400` for the compiler; no optimising or debugging information for other platforms** | Chosen. A cold build for another platform fell from about 115 to 63 core-seconds, the first on busy cores |
| Two browser tests at once | Only with eight cores for each. Simulcast takes 1.6 cores, and their limits are times |
| More Go packages at once than cores | No. The links of `e2e/field` deliver late on full cores |
| The linter from conda-forge | It saves compiling it once, but is three releases older |

Each part on two cores of its own, once, on a busy guest. The timed parts had simulated runs beside them at idle priority, and all passed.

| Timed | Seconds | Core-seconds left over |
|---|---|---|
| Go tests in real time | 222 | 153 |
| Encoders and browsers | 441 | 378 |

| Untimed | Core-seconds |
|---|---|
| 2,069 simulated schedules, and the tree's simulation | 422 |
| With an empty cache: the linters; two other platforms; the simulation's runtime | 83; 2 × 63; 88 |
| With an empty cache, before all else: the programs and the tests | 122 |

By addition that is **about 11.5 minutes with Go's cache warm, and 14 with it empty.** A new machine also downloads the browsers and compiles the linter, which took 250 core-seconds on busy cores, and so needs a few minutes over 15.
The whole was not run on two cores in one piece.

Where cores are a quota and not processors, the idle work would use up the quota too, and the timed tests could fail.

## Every step reports, and the untimed ones run together

The script stopped at its first failure, so one run of over 20 minutes showed one fault. Each step now runs whatever came before it, and the script fails at its end.
The linters, the other platforms and the simulations run side by side, which hides about 80 s. On 32 cores of a Xeon guest a run took 1,324 s: 371 for the simulations, and 946 for the steps in real time, which still run alone.

A first version ran each step as a background job. Bash has such a job ignore SIGINT, and its children would have inherited that, so the steps run in a subshell.

**Review.** A model reviewer who did not write the change compared the form of `.ci/run` that reports every failed step with that of 1483a7da. It runs the same commands with the same settings, and a failure in a step, a function or a pipeline fails the script.

**Review.** A model reviewer who did not write the change read the two lanes of `.ci/run`. They run the same steps, and a failure in either fails the script. The browsers' lane has its own process group, so Ctrl-C does not reach it.
