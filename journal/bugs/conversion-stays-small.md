# A conversion that was made smaller stayed so

State: fixed

Found by: a model tester

**How it showed.** Nine busy loops shared the gateway's three cores for 3 s while it converted 1080p30. The video lost 63 pictures, and had 720 lines for the rest of the feed. All that time `status` said that the gateway "cannot keep up".

**Cause.** A route's `mostLines` only fell. Neither did a conversion that `--convert-cores` had made smaller claim the cores that another gave back.

| Option | Verdict |
|---|---|
| Go back to the full size after a while | No. Each try that fails freezes the video for 2 s |
| Read the machine's idle time | No. It differs between systems and containers, and does not say what this video costs |
| **Run the larger job beside the real one, at niceness 19, and throw its pictures away** | Chosen. A trial that fails costs the viewers nothing |

**Fix.** A trial passes if it is within 0.3 s of the real conversion after 4 s. A new ffmpeg then decodes from the latest keyframe, and encodes from an agreed picture on. The old one yields all before that, so none is lost. The pause before a trial doubles, up to 2 minutes.

**Tried once** with 720p30 and B-frames on two cores, which eight busy loops shared for 4 s. The video went to 480 lines, and had 720 again 12 s later.

**Cost.** The machine needs room for both sizes at once, which is about half as much again as the full size takes.

**Also found.** An ffmpeg that took over from untouched video put the captions of the second before its first picture into that picture, although they had gone out already. It now leaves them out.

**Tests.** `TestIngestReturnsToTheFullSize` in `e2e/encoders` was the expected failure. It allowed 10 s, and now has the usual patience of those tests, since a pause, a trial and the change take about that long. `TestAChangeOfJobLosesAndRepeatsNoPictureOrCaption` covers the change and the captions.
