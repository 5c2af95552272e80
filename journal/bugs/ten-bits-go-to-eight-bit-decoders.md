# Video with 10 bits goes to viewers who decode only 8

Ids: reports-1 and S11 of 46529776
State: fixed
Found by: a model tester, who tried the triggers of bugs that have been reported of other software

**How it showed.** Chromium got about 480 frames of AV1 with 10 bits, and showed none, even with H.264 beside it. By reading, a viewer that offered only H.265's Main profile got Main 10.

**Cause.** Nothing looked at the depth. AV1's Main profile has both, so an offer cannot say which it decodes.

**Fix.** An edge reads the depth from each keyframe of a stream with several codecs. Such a layer goes only to the Go client, to an offer with Main 10, and in AV1 to programs that are not browsers, unless the viewer has no other codec.
A gateway converts AV1 with 10 bits to H.264 beside itself, as it does HEVC.

**Cost.** A browser that could decode such AV1 gets the H.264. The gateway's conversion takes cores, and HLS and the recording then have its H.264.

**Limit.** A WHIP sender with only such AV1 is still black in Chromium. Its origin warns with `pixel-format`, but the page does not say why. H.265's level is still ignored.

**Tests.** `TestTenBitsGoOnlyToThoseWhoDecodeThemOrHaveNothingElse`, `TestWhoIsKnownToDecodeTenBits`, `TestIngestAddsH264ToAV1WithTenBits` and `TestAnOriginWarnsOfAV1WithTenBitsAlone`.
