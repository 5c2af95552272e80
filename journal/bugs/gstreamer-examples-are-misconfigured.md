# Our GStreamer programs send a layer late, and ask for no repairs

Ids: decoders-5 of 202fe6f4, and probably K116
State: fixed
Found by: a model tester, who judged the clients by real decoders

**How it showed.** The simulcast example's top layer trailed the others by up to 1.1 s. The viewer in our tests left 99 of about 10,800 packets unrepaired at 1% loss, and showed 31 damaged pictures.

**Cause.** The example's layers met in a funnel with no queue behind it. The viewer set `do-nack` on its video alone, but GStreamer 1.22 gives every track of a bundle the last one's setting.
That is probably why GStreamer once [decoded a frame without a slice](seen-once.md), though that viewer's settings are not recorded.

**Fix.** The example has the queue, and the manual tells viewers to set both tracks.

**The tests' viewer is unchanged,** since its links lose nothing. With both tracks set it passed the test of a kill and a drain alone, but had gaps of up to 5 s when seven such fleets shared three cores.
That fits [its freeze after any silence](gstreamer-gives-a-number-up.md), though the same load was not tried without the setting.

**Cost.** None.

**Test.** None of its own, since the delay is a matter of timing. The tester's script passes.
