# A viewer got no reason when its stream turned to a codec that it lacked

Ids: connectors-3
State: fixed
Found by: a model tester (clients and connectors)

Firefox without H.264 said "Not live" for good once an H.264 encoder replaced a VP8 one. The edge checked the codec only at the offer, and afterwards dropped the frames.

The edge now hangs up when it plans layers that the line cannot take. That is the only thing that a stock client hears, and its next offer is refused with `unsupported-codec`.
A stream that the page finds by itself is refused while the old session plays on, and its tile now says why.

The cost: a session that named several streams loses all of them, as it would have at its offer, and the player does not start again by itself if the codec turns back.

Tests: `TestAViewerIsHungUpOnWhenItsStreamTurnsToACodecThatItLacks`, and the fourth of `e2e/browser/states.test.js`.
