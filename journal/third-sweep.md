# The scenarios that the second sweep left open

These had failed, were void or had not run in [the second sweep](second-sweep.md). They ran on successive builds, on eight cores of a machine whose other cores were heavily loaded.
Scenarios of the Tidewater mix had 1,000 viewers in place of 2,000, unless the table says otherwise.

| Scenario | Runs, in order |
|---|---|
| `faults/drain`, `edge-cold-surge`, `edge-crash-loop`, `edge-kill`, `edge-long-pause`, `edge-short-pause`, `edge-third-lost`, `edge-unfed`, `edge-woken`, `front-door`, `rolling-restart`, `sender-faults` | Each passed once |
| `faults/full-and-cut`, `overload/core-slows` | Each passed once, at full size |
| `faults/thin-links` | Passed once before [its fix](bugs/sudden-fall.md), and at four seeds after it, at full size |
| `faults/bad-viewers` | Void; passed with 500 viewers |
| `faults/edge-cut-from-viewers` | **Failed** with a gap of 3.1 s for 2.5; passed once an edge that reaches nobody withheld keyframes |
| `faults/relay-last-packet`, 800 viewers | **Failed** with two needless moves; passed at three seeds after [the fix](bugs/pause-moves-healthy-viewers.md) |
| `faults/overload-processor` | At full size, passed and then **failed**. With 1,400 viewers, passed twice |
| `overload/processor-2x` | At its 440 viewers, **failed** three times. With 340 and with 300, passed |
| `overload/https-10x` | Void, because the audience needs more cores. No promise was broken, but 4% of the first viewers froze |

## The two scenarios that fill a core

Both ask for `--viewers` to be set by the core, and this core's speed changed within runs. In one, 131 viewers took 95% of it, and it later carried 241.

`processor-2x` at 440 viewers assumes a core that carries 220. In the failed runs the edge was full before its first 154 viewers had all come, so some were refused.
In two of them it also sent viewers away, and one of those runs had a single `full` that the judge found false, which breaks P4. We did not trace that refusal.

In the failed run of `overload-processor`, none of the first viewers froze or was refused. The edge had seated 1,540 while it sent 5.6 Gbit/s, and then managed 4.3 with the same processor time. Half of the first viewers lost a layer.

Neither scenario has been run at full size on a quiet core with this code.
