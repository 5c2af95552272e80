# The last checks of 0.7.1

These ran on 21062215, unless they name another commit. Fixes to migration, overload, recordings, webhooks and the gateway have followed.

## The finds' scripts

Of 340 scripts, 319 pass. The finds in the pages and those of `load` have no script with a verdict in that set.

| Scripts | Result |
|---|---|
| history-10, 15, 17, 18, 24 | They show open bugs: [a death in a handshake](bugs/edge-dies-in-a-handshake.md), [a lost zone](bugs/a-lost-zone-is-not-covered.md), [a death in a takeover](bugs/edge-and-first-backup-fail-together.md), [a backup that fails with its arbiters](bugs/backup-and-arbiter-fail-together.md) and [a tied panel](bugs/tied-panel-elects-no-backup.md) |
| crowd-7 | It reported a loss of up to 0.4 s in that run, and in one of three more. [Its own senders leave pictures out](bugs/busy-node-could-not-catch-up.md) |
| access-13, packager-18 | They fail on verdicts that their bugs' files dispute |
| operator-2, migrate-16, night-5 | They no longer reach their verdicts, because of fixes. operator-2 passed at f187c207 |
| K29; clients-3, 4, 5, 6, 12, 22; operator-11, 18, 30 | They did not pass at f187c207 either |

operator-2 waits for a node to be ready in a fleet of cb59949, where it now stays out of service. migrate-16 needs a viewer to count as covered, which is now covered in the interim. night-5 waits for a rolling update to end, and did not finish.
Copies with one line changed for each of those pass. Nobody but their author has read the changes.

## A record with fresh seeds

Ten campaigns ran side by side on three cores each, with 2,749 viewers and 9.6 million frames. None had a damaged, repeated or reordered frame, a keyframe request too soon, a lost message or a missed revocation.
Seeds 27010 to 27012 and 27015 to 27018 had no finding, but for one session with two lines in the log. The other three failed.

| Seed and fleet | Findings |
|---|---|
| 27013, three combined nodes | A stock viewer that was 6 s old lost its session in a node's restart. The session log called a vanished viewer `closed` |
| 27014, an origin and two edges | 13 stock viewers' gaps of about 8 s, while one edge was without power and the other cut from the origin |
| 27019, the same | One edge was deaf while the other was stopped. There were 42 cases of a stock viewer and 8 of a Go viewer losing its video for good, 33 long gaps, and 253 refusals as `draining`. The peak fell twice at a restart of the only origin. One session had two lines in the log, and some frames came late after an outage |

We ran those three again at 7c3d1276, and traced them.

| Finding | Cause |
|---|---|
| 27013, the lost session | [A drain did not wait for a restarted backup](bugs/drain-does-not-await-a-first-recall.md). Fixed |
| 27013, `closed` | [A drain hid the viewer's silence](bugs/vanished-viewer-logged-as-closed.md). Fixed |
| 27014, the gaps | The only backup was cut from the only origin, which is its feed and its arbiter. It took the sessions over 0.8 s after the heal. That is [a stated limit](../docs/contributing/backups.md#limits) |
| 27019, the stock viewers | [A drain does not outwait a cut](bugs/drain-does-not-outwait-a-cut.md). Open |
| 27019, the Go viewers, gaps and refusals | No edge could take a viewer for 7 s, so `draining` was true. The Go viewers who seemed lost for good had left before the heal |
| 27019, the peak | [Only the origin had it](bugs/only-origin-loses-the-peak.md). Fixed |
| Two lines for a session | In the two cases that recurred, the session ended just as its edge was cut off. The manual allows two lines then |
| Stock sessions without a backup, in all three | The checker reads only `viewers_covered`. Those that it missed were covered in the interim |

The frames that came late after an outage were not traced. Nor was one refusal as `measuring`, in each new run of 27019, while an edge and the origin were cut one way.

At c6a0413a, with the checker also counting sessions that are covered in the interim, 27013 had no finding, and 27019 kept its peak.
Twenty rolling restarts of three nodes, with about 2,250 viewers, lost no session and logged no false end. Before the fixes they had one of each. One viewer was told `full` for want of processor time, on a busy machine.

At ea74a3f7, the fresh seeds 69000 to 69003 had no finding, with 1,076 viewers and 3.9 million frames. Only fixes to `export` have followed.

## The headline

`spillway-lab run tidewater --viewers 3750` alternated with f187c207, three times on one idle Zen 3 guest and five times on another. Every run kept every promise, and refused nobody. Times are p99s in ms.

| Commit | Seed | Delay | First frame in the surge | Video gap | Audio gap | Viewers for each core used |
|---|---|---|---|---|---|---|
| f187c207 | 32185 | 70 | 416 | 670 | 499 | 1,431 |
| 21062215 | 32627 | 81 | 413 | 669 | 504 | 1,294 |
| f187c207 | 1472 | 70 | 413 | 647 | 585 | 1,460 |
| 21062215 | 20280 | 96 | 413 | 667 | 516 | 1,170 |
| f187c207 | 2579 | 77 | 407 | 698 | 529 | 1,236 |
| 21062215 | 27736 | 74 | 402 | 642 | 477 | 1,272 |
| f187c207 | 5471 | 79 | 396 | 1,221 | 492 | 1,264 |
| 21062215 | 23316 | 80 | 403 | 678 | 512 | 1,282 |
| f187c207 | 25544 | 75 | 410 | 658 | 493 | 1,317 |
| 21062215 | 24785 | 76 | **531** | 914 | 829 | 1,300 |
| f187c207 | 6539 | 78 | 471 | 679 | 611 | 1,375 |
| 21062215 | 30489 | 72 | 449 | 774 | 707 | 1,364 |
| f187c207 | 28356 | 85 | 429 | 651 | 527 | 1,609 |
| 21062215 | 3731 | 77 | 420 | 1,211 | 530 | 1,298 |
| f187c207 | 25235 | 74 | 448 | 684 | 491 | 1,426 |
| 21062215 | 28223 | 71 | 440 | 722 | 631 | 1,803 |

The bold figure misses its limit of 500. The medians differ by 8% in processor time for a viewer, which is well within the spread. Three earlier pairs at bee984ae gave 1,391 against 1,378.
