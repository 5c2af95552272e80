# Packagers on two sides of a split give two senders the same numbers

State: partly fixed

**What happens.** The fleet splits, and each side has a sender on air and a packager. Both packagers go on serving. Their file names differ, but their playlists give the same media sequence numbers to different senders' segments,
until those have left the playlists about 18 s after the split has healed. A player that changes packager then can get a delta frame without its keyframe, or go back by the sender's trail. A test player that chose a packager at random for each request went back 42 frames.

**Why the packager cannot prevent it.** A blocking reload names only a number, and neither packager knows what the other has listed. Stopping one side would take the video from viewers who can reach only that side.

**What is fixed.** Our player notes when each publication was on air. If a playlist has one that overlaps another, it starts again, and shows nothing until it is 3 s past its last frame. That covers the default trail.
`deploy/varnish.vcl` takes playlists from one packager for as long as that one is healthy and fed.

**What is left.** Other players, when their cache does change sides; and our player with a trail of over 2.5 s, which playlists do not state. `TestPackagersAgreeAcrossASplit` is the expected failure.
