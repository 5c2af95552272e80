# A Kubernetes update takes the standby's origin too soon

State: fixed

Found by: a model tester of the runbook (night-8)

**How it showed.** Behind a firewall that drops ICMP, an update stopped the standby's origin 15 s after the primary's. Viewers had no video for 10 to 12 s.

**Cause.** `minReadySeconds` was 10, and ffmpeg takes 30 s to notice that its session has ended.

**Fix.** It is 45. A draining origin cannot wait for the other sender instead, since a drain has 25 s.

**Cost.** An update takes 35 s longer for each node of the largest role.

**Test.** None in the project, which runs no cluster. The tester's script runs the manifests' settings as processes.
