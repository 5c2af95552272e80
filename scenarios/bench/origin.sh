#!/bin/bash
# Runs SENDERS senders of 8 Mbit/s to one origin on CORES cores, with two relays that each take every stream, and four judged viewers for each.
# Everything else runs on the machine's other cores. Build first: go build -o bin/ ./cmd/...
set -euo pipefail
senders=${1:?usage: origin.sh SENDERS CORES} cores=${2:?usage: origin.sh SENDERS CORES}
bin=$(realpath "${BIN:-bin}") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
allowed=$(taskset -cp $$ | sed 's/.*: //') # one range, such as 0-15
first=${allowed%-*} last=${allowed#*-}

cat >"$work/spillway" <<END
#!/bin/bash
[[ "\$*" == *role?origin* ]] && echo \$\$ >"$work/origin" && exec taskset -c $first-$((first + cores - 1)) "$bin/spillway" "\$@" --shards $cores
[[ "\$*" == *name?relay-1* ]] && echo \$\$ >"$work/relay"
exec "$bin/spillway" "\$@"
END
chmod +x "$work/spillway"
{
	printf 'duration: 24s\nviewers: 8\nfleet: {origins: 1, relays: 2, edges: 4, edge_shards: 1}\nsenders:\n'
	for i in $(seq "$senders"); do
		echo "  - {stream: s$i, layers: [{rate: 400kbit}, {rate: 1500kbit}, {rate: 6Mbit}], audio: 96kbit, keyframes: {phase: $((RANDOM % 2000))ms}}"
	done
	printf 'groups:\n  - {name: crowd, share: 100%%, watch: [{stream: s1, layer: 0}]}\n'
	for i in $(seq "$senders"); do
		echo "  - {name: g$i, count: 4, edge: each, watch: [{stream: s$i, layer: $((i % 3))}]}"
	done
} >"$work/origin.yaml"

ticks() { local pid; pid=$(cat "$work/$1") && awk '{print $14 + $15}' "/proc/$pid/stat"; }
for node in origin relay; do
	(sleep 14 && before=$(ticks $node) && sleep 10 && echo "The $node used $((($(ticks $node) - before) / 10))% of a core.") &
done
taskset -c $((first + cores))-"$last" "$bin/spillway-lab" run "$work/origin.yaml" --binary "$work/spillway" --report "${REPORT:-$work/report}"
