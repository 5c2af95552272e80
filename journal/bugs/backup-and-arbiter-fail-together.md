# A backup and its arbiter that fail together stop a healthy edge's viewers

State: open

Open, and only with `--migrate`. The owner cannot tell this from being cut off while the backup takes over, so it stops when its lease ends. That is the price of never repeating a frame or an index.
Our clients ask again. A stock client gets STUN error 403 after 2 s. The known issue `a-backup-and-its-arbiter-stop-a-healthy-edge` in `internal/sim` shows it, and so does `side-stops` with `-migrate`, in about half of its seeds.

Arbiters are already chosen on other machines, and among origins and relays first. Neither of these was tried:

| Remedy | Gain | Cost |
|---|---|---|
| A majority of three arbiters | Survives a backup and any one other node | Does not help when half of a small fleet stops |
| Take a cleanly closed connection as proof that the backup's process ended before it could claim | Covers all kills on machines that stay up | The keys' safety would then rest on a clock and on TCP |
