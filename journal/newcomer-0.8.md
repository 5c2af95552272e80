# A newcomer follows the manual of 0.8

A model that had not seen the project followed the manual from the README, at aaae88ee. The runbook, and second runs of `/check` and of the viewer on port 443, had the mends of 88723f15.
Each step ran once, on three shared cores of a busy Intel Xeon. A freeze is the time between two pictures that headless Chromium presented. Freezes under 0.6 s were not recorded.

The machines were network namespaces, each with a public and a private address. These things differed from the manual:

- There was no systemd. A script ran the units' commands, the nodes as an unprivileged user with the unit's capabilities, and restarted them. `sysctl.conf` was not installed.
- Pebble stood for Let's Encrypt, which took `SPILLWAY_ACME_DIRECTORY` and `SSL_CERT_FILE`. curl and the gateway verified its certificates, and Chromium was told not to.
- The gateway had ffmpeg 8, and not Debian's. OBS got its server, key and scene from files, as in `e2e/encoders`.

| Step | Result |
|---|---|
| `go build` | 29 s |
| `spillway demo` | Four streams, and a picture 1.4 s after opening the page |
| `go test ./...` | Under 3 minutes. **[One test failed by chance](bugs/libvpx-goes-by-the-clock.md)** |
| The first stream | A picture after 1.6 s |
| Three machines | All were ready when asked, 10 s after the last had started. The first certificate took 1 s. While alone, the first node said clearly what it was waiting for |
| OBS 29 on its defaults | The gateway had sessions 3 s after OBS was started, and converted its B-frames. Chromium showed 720p30 after 0.7 s |
| `spillway check` | **It [passed a lone gateway](bugs/check-passes-a-lone-gateway.md).** With a node down, it failed and named the node |
| The viewer's edge and door is killed | No freeze. The restarted node kept its certificate |
| The origin on air, which is also the edge, is killed | A freeze of 2.4 s |
| The gateway is killed, and restarted after 1 s | OBS reconnected, and the freeze was 3.6 s |
| The npm package in a fresh Vite project with TypeScript | It built and played, and froze for 2.2 and 3.6 s at those last two faults |
| `/check` | Five steps passed. Layers and HLS were not tried, since the fleet had neither. **Its player [had no stylesheet](bugs/device-check-has-no-stylesheet.md)** |
| A viewer who reaches only TCP port 443 | A picture after 2.0 s, and a freeze of 2.4 s when the origin on air was killed. **Its path [was shown as UDP](bugs/relayed-path-is-shown-as-udp.md)** |
| The runbook, as written | 96 s with pauses. The freezes were 4.5 s for the encoder (5.5 allowed), 2.9 for its return (3.5), 4.1 for the origin (5.5) and 0.9 for the edge (2.6). The revocation held, and the three alerts fired |

## Settings on each node

With ACME a node needs four: the secret's file, which the unit sets, `JOIN`, `HTTP` and `ACME`. Behind NAT, `ANNOUNCE` is the fifth.
With a certificate of one's own the manual asks for six, or seven behind NAT. `spillway check` advises three more: `--max-mbit`, `--max-packets` and `--reserve-edges`.

## Mended in the manual

It now says where `cluster.key` comes from, how a gateway trusts a private authority, and that the check fails a lone gateway.

## Field mismatches

Each of A to Q has a row in [Apple's rules](apples-rules.md), and the tests that it names exist. L stays, I is mended in part, and P has no jitter, each with its reason.

## Not tried

systemd, Let's Encrypt, NAT, a node's own certificate, a standby gateway, the loss of a whole machine with its gateway, the death of a relayed viewer's edge or door, and any browser but Chromium.
