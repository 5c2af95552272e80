# A quick run of the tests, and a full one

**Problem.** The README's test command took a core 45 minutes. The aim was 5 minutes on two cores for a user who is not root, with nothing less in CI.

**Decision.** Plain `go test ./...` is the quick run. `testkit.Seeds` gives each random test two seeds, and `testkit.Slow` skips a test that takes several seconds.
`SPILLWAY_TEST_FULL=1`, or choosing tests with `-run`, runs everything. CI makes both runs.

| Option | Verdict |
|---|---|
| `go test -short` | It is Go's own switch, but the command that everyone types would stay the slow one, and would pass Go's limit of 10 minutes. |
| A build tag | Slow and quick tests share files, and each tag compiles the tests again. |
| A flag | `go test ./...` fails in every package that does not define it. |
| **A variable** | Chosen. Go's test cache takes it into account. |

These runs had an empty build cache and two Zen 5 cores of a busy guest, once each.

| Step | Seconds | Core-seconds |
|---|---|---|
| Two seeds, and no long tests in real time | 476 | 910 |
| One build of Go's edited source, and 35 more slow tests | 293 | 561 |

**The wrong guess** was that seeds were nearly all of the cost. Once they were cut, compiling mattered as much. The standard library and the project were compiled plainly, again with the runtime's edits for
virtual time, and a third time with the simulation's shortcuts. Two expected failures each began that third build at the same moment in a process of their own, so the cache did not help them.
The linker now turns the shortcuts on, and one build serves both kinds of test. A seed of `medley` gave the same description before and after. The shortcut of larger stacks was a constant, and had to go.

`TestUpLeavesNoFileBehind` hung under `nohup` because `up` inherited an ignored SIGHUP, and rightly kept ignoring it. The test now handles that signal itself, which resets it in the child. `testkit.Wait` limits the wait.
