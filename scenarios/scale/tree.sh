#!/bin/sh
# Runs a tree scenario on one machine, as if on fourteen: tree.sh scale/tree-100
# Each is a network namespace with its own process of the lab, since one could not hold the proxies of 1,000 nodes.
# It needs Linux, ip, curl, and spillway and spillway-lab on PATH. It writes to the current directory.
set -eu
scenario=$1
warm_up=${WARM_UP:-20} # seconds from the nodes' start to the sender's

if [ "${2-}" != inside ]; then
	exec unshare --map-root-user --net --pid --kill-child --mount-proc "$0" "$scenario" inside
fi
mount -t tmpfs none /run
ip link set lo up
ip link add name hub up type bridge
ip address add 10.9.0.100/24 dev hub

# Nodes are dealt in turn both to machines and to zones, so a machine's nodes are all of one zone.
origins='1 2' relays='11 12 13' edges='21 22 23 24 25 26 27 28 29'
[ "$scenario" != scale/tree-10 ] || edges='21 22 23'
for machine in $origins $relays $edges; do
	ip netns add "m$machine"
	ip link add name "port$machine" master hub up type veth peer name wire netns "m$machine"
	ip -n "m$machine" address add "10.9.0.$machine/24" dev wire
	ip -n "m$machine" link set wire up
	ip -n "m$machine" link set lo up
done

list() { for machine in $2; do printf "$1\n" "$machine"; done | paste -sd,; }
token() { spillway token --action "$1" --broadcast lab --secret-file cluster.key; }
spillway secret >cluster.key
start=$(($(date +%s) + warm_up))
set -- "$scenario" --start "$start"
fleet="--secret-file cluster.key --origins $(list 10.9.0.%s "$origins") --relays $(list 10.9.0.%s "$relays") --edges $(list 10.9.0.%s "$edges")"
for machine in $origins $relays $edges; do
	# The few origins and relays go before the many edges, as they would on machines of their own.
	# shellcheck disable=SC2086 # the flags are to be split
	GOMAXPROCS=2 GOGC=400 ip netns exec "m$machine" nice -n $((machine > 20 ? 15 : 0)) \
		spillway-lab nodes "$@" $fleet --machine "10.9.0.$machine" &
done

# sample waits for a second of the scenario, and saves the metrics of the first origin, relay and edge.
sample() {
	while [ "$(date +%s)" -lt $((start + $1)) ]; do sleep 0.05; done
	for machine in 1 11 21; do
		ip netns exec "m$machine" curl -s -o "metrics-$machine-at$1.txt" 127.0.0.1:8081/metrics
	done
}
sample -8
sample -3
spillway-lab senders "$@" --door "$(list http://10.9.0.%s:8080 "$origins")" --token "$(token publish)" &
for zone in 0 1 2; do
	spillway-lab audience "$@" --shard $zone --shards 3 --door "http://10.9.0.2$((zone + 1)):8080" --token "$(token watch)" &
done
sample 14
sample 34
wait
spillway-lab check "$scenario" ./*.json.gz
