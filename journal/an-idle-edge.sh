#!/bin/bash
# an-idle-edge.sh SPILLWAY SPILLWAY-LAB [EDGES [JOINS]]: the first seconds of scale/breadth on one machine, with 49 edges that get 35 joins a second each.
# It prints what an edge takes before anybody comes, and while it has about 140 to 420 viewers. It needs 32 cores, and nothing else running.
set -eu
edges=${3:-49} dir=$(mktemp -d)
printf '#!/bin/sh\nGOMAXPROCS=4 exec %s "$@"\n' "$(realpath "$1")" >"$dir/spillway"
chmod +x "$dir/spillway"
cat >"$dir/idle.yaml" <<YAML
duration: 30s
viewers: $((edges * ${4:-35} * 13))
stock: 33.4%
offload: false
audience_processes: 6
fleet: {origins: 2, relays: 4, edges: $edges, doors: $(((edges + 5) / 6)), seats: 7500, edge_shards: 3}
senders:
  - {stream: thin, frame_rate: 10, layers: [{rate: 32kbit}, {rate: 48kbit}, {rate: 64kbit}], keyframes: {every: 2s, phase: 250ms, ratio: 3}}
  - {stream: game, frame_rate: 60, layers: [{rate: 600kbit}, {rate: 2Mbit}, {rate: 6Mbit}], audio: 96kbit}
  - {stream: cam1, layers: &caster [{rate: 300kbit}, {rate: 1.5Mbit}, {rate: 6Mbit}], keyframes: {phase: 500ms}}
  - {stream: cam2, layers: *caster, keyframes: {phase: 1s}}
  - {stream: cam3, layers: *caster, keyframes: {phase: 1.5s}}
groups:
  - {name: thin, share: 100%, watch: [{stream: thin, layer: 2}], link: {delay: 20ms, loss: 0.2%}, feedback: 400ms}
arrivals:
  - {from: 11s, to: 24s, share: 100%}
YAML
"$2" run "$dir/idle.yaml" --binary "$dir/spillway" --report "$dir/report" >"$dir/log" 2>&1 &
lab=$!
await() { until grep -qE "^ *$1\.[0-9] s" "$dir/log" || ! kill -0 $lab; do sleep 0.05; done; }
counts() {
	for pid in $(pgrep -P $lab -f -- '--name edge-'); do echo /proc/"$pid"/task/*/schedstat; done | xargs cat | awk '{ns += $1; runs += $3} END {printf "%.0f %.0f ", ns, runs}'
	awk '/^Tcp: [0-9]/ {printf "%d ", $12}' /proc/net/snmp
	date +%s.%N
}
measure() {
	before=$(counts)
	sleep "$2"
	echo "$before $(counts)" | awk -v name="$1" -v edges="$edges" \
		'{d = ($8 - $4) * edges; printf "%s: %.1f ms, %.0f wake-ups and %.0f TCP packets for each edge and second\n", name, ($5 - $1) / d / 1e6, ($6 - $2) / d, ($7 - $3) / d}'
}
await 5 && measure idle 5
await 15 && measure joining 8
await 25 && measure seated 4
wait $lab || true
grep -E '^Clean viewers  |^First frame|^Void|^idle: [A-Z]|error' "$dir/log" | tr -s ' '
