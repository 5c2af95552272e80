#!/bin/bash
# Prints the processor time of a join at its door and at its edge, in a fleet of N edges and N doors that each take 60 joins a second.
# Usage: separate-doors.sh SPILLWAY-LAB SPILLWAY [N]. The steady use before and after the second wave is taken away, as a straight line.
set -eu
n=${3:-12} work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cat >"$work/joins.yaml" <<END
duration: 38s
viewers: $((n * 1200))
stock: 33.4%
offload: false
fleet: {origins: 1, relays: 1, edges: $n, doors: $n, seats: 7500}
senders: [{stream: thin, frame_rate: 2, layers: [{rate: 16kbit}], keyframes: {every: 2s, ratio: 2}}]
groups: [{name: thin, share: 100%, watch: [{stream: thin}], link: {delay: 20ms}, feedback: 1s}]
arrivals: [{from: 0s, to: 4s, share: 20%}, {from: 12s, to: 28s, share: 80%}]
END
"$1" run "$work/joins.yaml" --binary "$2" --report "$work" | grep -E '^P4|First frame.*p99' || true
python3 - "$work/report.json" $((n * 960)) <<'END'
import json, sys
nodes, joins = json.load(open(sys.argv[1]))["timeline"]["nodes"], int(sys.argv[2])
for role in "door", "edge":
    some = [n for n in nodes if n["role"] == role]
    used = lambda a, b: sum(sum(n["cpu"][a:b]) for n in some)
    before, after = used(6, 12) / 6, used(30, 36) / 6
    steady = 16 * (before + after) / 2 + 2 * after
    print(f"{role}: {(used(12, 30) - steady) / joins:.2f} ms a join, {used(12, 28) / joins:.2f} with all else; "
          f"steady {before / len(some):.1f} and {after / len(some):.1f} ms/s; {max(max(n['memory']) for n in some) >> 20} MB")
END
