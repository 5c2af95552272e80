# Campaigns of random faults have findings that are not traced

State: open
Found by: a test, ten seeds of the outside campaign on real processes, shortly before 138626ad

Only two of the ten had no finding. There was no time to tell bugs from mistakes of the checker, and none has a test in the project.

| Seeds | Finding |
|---|---|
| 9103, 9109 | The latest timed message is missing |
| 9103, 9105, 9107 | Webhooks come in an impossible order |
| 9109 | The audience's peak falls |
| 9102, 9104 | Stock viewers are dark for good: apparently N33, and with no usable edge |
| 9107, 9108 | Frames are lost, and video is late |
| Not recorded | The session log has two lines for a session |

Model testers also left these leads. A lone origin refused senders for 5 s as having no processor time, after a pause of 7 s. An origin sent `takeover` without `ended` after all three had been down.
7.1 AAC by RTMP ended a feed. One replay lacked 17 stored pictures after both layers had paused. By its code, the player drops a refusal that comes after its search was called off.
