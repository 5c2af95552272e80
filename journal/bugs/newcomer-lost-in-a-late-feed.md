# A stock client that joins while its edge's feed is late can lose its video for good

Ids: N93 of f187c207

State: open

This happened to one viewer in [the second final run of 400,000](../four-hundred-thousand.md). It connected at 24.2 s, got three frames of its main stream, and got no audio or video after 25.1 s.
Its other stream ran 1.2 s behind live meanwhile. At that time a starved relay was delaying several edges' feeds, and probably this one's. The edge logged nothing, and its other viewers kept every promise.

It was not traced, and no test shows it. The first thing to check is whether the edge ends a session that has not fully started when its feed stalls or changes its parent.

**Tried.** The schedule `join-in-a-late-feed` has 16 stock clients join while relays hold the feed back three times, for up to 1.3 s. None lost its video in 40 seeds, so it is a test that must pass, and there is no expected failure. Its viewers have one stream each, and the real one had two. With two, 40 seeds passed as well.
