# `check` asks the edges for their room

Code: `edge/forecast.go`, `edge/overload/forecast.go`, `ops/status/room.go`.

**Problem.** `check --viewers` divided links by a bitrate, and [passed audiences of which half were refused](bugs/check-counted-room-that-edges-refuse.md).

| Option | Verdict |
|---|---|
| Add the missing terms to the check's own sum | A second model, which would drift again |
| Read each edge's present room | An empty edge knows no price, and with many streams it does not even carry them |
| **Send the senders' rates to each edge, which applies its own tariff and marks** | Chosen |

An empty edge has not measured its overheads, so the forecast allows for them. With none, it promised 5 viewers where 4 got in, in two of the test's six cases. Five per cent of the path mended one.
I took the other for redundant audio, wrongly. Its packets are so small that each is charged the least charge, and so are a session's reports and checks. The price now has five of those a second. A browser's feedback is taken as 20 packets a second.

These are from the test in virtual time, with its links seven times as wide. Each is one run with Go clients.

| Case | Promised | Admitted |
|---|---|---|
| Packets | 39 | 47 |
| A reserve | 63 | 74 |
| Best layers | 26 | 28 |
| Three streams | 28 | 30 |
| Audio | 32 | 35 |
| `--when-full lower` | 42 | 45 |

The processor is not forecast. The seats stand for it, as they do in admission until an audience has been measured.
