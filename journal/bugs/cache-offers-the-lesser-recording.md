# A replay opens the lesser of two recordings, or denies that there is one

Ids: web-6 and web-9 of f187c207
State: fixed
Found by: a model tester, on the pages

## How it showed

With two recorders, of which one had been down, a replay had only the last 18 s of 83 and lacked a stream. With no packager running, the page said that there was no recording.

## The cause

A packager spoke only of its own recording, and did not say how long that was. Behind one address a player cannot even choose a packager.

## The fix

The list of recordings gives their lengths. Packagers with one `--hls-url` ask each other, list the streams of all, and redirect the index to the one with the most.
The player asks every address, and takes each stream from the one that has most of it. It says that there is no recording only if all have answered so.
Packagers also tell each other which streams they record, and remember that for a week, or [until the recording is deleted](deleted-recording-called-unavailable.md). While such a packager is away, the others call its broadcasts unavailable.
At first that was told only during a broadcast, so a packager that had started since still denied the recording. Packagers now also ask each other for the broadcasts on their disks, as they meet and every 10 s. Gossip says which members record, also of absent ones, and a packager denies nothing while it lacks such a member's list.

## The cost

A list reads the broadcast's playlists. A list or an index waits up to 6 s for a packager that does not answer, and then goes without it. The player waits up to 1.5 s likewise. In a fleet that never had a packager, a replay is now called unavailable.
A packager that never met an absent recorder calls every missing recording unavailable, for the hour until the fleet forgets that node. After that the node's recordings are no longer the fleet's.

## The test

`TestPackagersAtOneAddressReplayTheFullestRecordingAndDoNotMixTheirs` and `TestARecordingIsNotDeniedWhileItsOnlyPackagerIsAway` in `internal/node`, `web/test/recorders.test.js`, and the last test of `e2e/browser/replay.test.js`.
`TestAPackagerThatStartedLaterDoesNotDenyAnAbsentOnesRecording` and `TestAPackagerThatStartedAfterABroadcastDeniesOnlyWhatAnAbsentRecorderLacks` in `internal/node`.
