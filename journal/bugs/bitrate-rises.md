# A rise of the bitrate froze most viewers of a full link

Ids: record-18

State: fixed

Found by: a model tester (record)

**How it showed.** The sender's bitrate doubled at edges that were filled to their `--max-mbit`. 41 of 60 pictures stood for over 3 s, the longest for 8.8 s.

**Causes.** Demand was a mean over 4 s, smoothed again over 2.4 s, so layers fell late and too little. And a surplus viewer was sent nothing, not even the keyframe that would have taken it to a lower layer, so it stayed surplus.

**Fix.** `cache/rise.go` compares the last half second's delta frames with the usual ones, and a rise of over a fifth enters demand at once. A surplus viewer waits a second at most, and then gets the next keyframe.

**Cost.** A scene that raises the bitrate for a second can now lower layers on a full edge.

**Tests.** The schedule `bitrate-rises`, of which 28 seeds of 30 failed before, and `TestARiseOfTheBitrateShowsWithinASecondAndKeyframesAreNone`. In the script, the longest gap is 1.2, 2.4 and 2.3 s for a rise of 1.5, 2 and 4 times.
