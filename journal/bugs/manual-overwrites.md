# Commands of the manual destroyed a secret and a recording

Ids: operator-12, operator-13

State: fixed

Found by: a model tester (operator)

**How it showed.** Typed twice, the runbook's first block replaced `cluster.key`. Its ffmpeg, in a loop, truncated its recording.

**Cause.** `>` and ffmpeg overwrite without asking. Two other pages, a script and an error's advice had the same command, and `up --state` removed any file.

**Fix.** Each command makes a file only if it is missing. ffmpeg writes to a pipe, which the shell appends to a file named by date and time. `up` replaces only a state file or an empty one.

**Cost.** A second rehearsal keeps the first one's revocations.

**Test.** `cmd/spillway/manual_test.go`, and `TestUpReplacesNoFileButAStateFile`.
