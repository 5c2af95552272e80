#!/bin/sh
# Plays a scenario on one machine as if on a list of them: rehearse.sh LIST SCENARIO [FLAGS]
# Each host is a network namespace that sends 400 Mbit/s at most, and runs `spillway-lab together` with the flags.
# Hosts without edges share the first core, or the first OTHER_CORES. Those with edges share out the rest.
# It needs Linux, iproute2, spillway and spillway-lab on PATH, and a list with one machine on a line. It writes to ./rehearsal.
set -eu
if [ "${REHEARSAL-}" != inside ]; then
	REHEARSAL=inside exec unshare --map-root-user --net --pid --kill-child --mount-proc "$0" "$@"
fi
list=$1
shift
hosts() { sed -n "/^ *#/d; /$1/s/.*host: *\([^,} ]*\).*/\1/p" "$list"; }

mount -t tmpfs none /run
ip link add name hub up type bridge
number=0
for host in $(hosts host:); do
	number=$((number + 1))
	echo "10.9.0.$number $host" >>/run/hosts
	ip netns add "$host"
	ip link add name "port$number" master hub up type veth peer name wire netns "$host"
	ip -n "$host" address add "10.9.0.$number/24" dev wire
	ip -n "$host" link set wire up
	ip -n "$host" link set lo up
	tc -n "$host" qdisc add dev wire root tbf rate 400mbit burst 256k latency 50ms
done
mount --bind /run/hosts /etc/hosts

# Does the faults on whole machines, when the first host's progress says that they are due.
strike() {
	grep --line-buffered 'due from outside' | while read -r _ _ _ _ _ action host _ seconds _; do
		port=port$(sed -n "s/^10.9.0.\(.*\) $host\$/\1/p" /run/hosts)
		if [ "$action" = power-off ]; then
			ip netns pids "$host" | xargs kill -KILL
		else
			ip link set "$port" nomaster
			[ -z "$seconds" ] || { sleep "$seconds" && ip link set "$port" master hub; } &
		fi
	done
}

cores=$(taskset -pc $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done)
others=${OTHER_CORES:-1}
each=$((($(nproc) - others) / $(hosts edges: | wc -l)))
next=$((others + 1))
first=$(hosts host: | head -n 1)
mkdir -p rehearsal
spillway secret >/run/key
play() {
	ip netns exec "$host" taskset -c "$own" spillway-lab together "$@" --machines "$list" --host "$host" --secret-file /run/key
}
for host in $(hosts host:); do
	if [ "$others" -ge "$(nproc)" ] || ! hosts edges: | grep -qx "$host"; then
		own=$(echo "$cores" | head -n "$others" | paste -sd,)
	elif [ "$each" = 0 ]; then
		own=$(echo "$cores" | tail -n +"$next" | paste -sd,)
	else
		own=$(echo "$cores" | sed -n "$next,$((next + each - 1))p" | paste -sd,)
		next=$((next + each))
	fi
	if [ "$host" = "$first" ]; then
		{ { play "$@" --out rehearsal 2>&1 >&3 || echo $? >/run/status; } | tee "rehearsal/$host.txt" | strike; } 3>&1 &
	else
		play "$@" --out "/run/out/$host" >"rehearsal/$host.txt" 2>&1 &
	fi
done
wait
[ -e /run/status ] || exit 0
[ -e rehearsal/report.json ] || tail -n 3 "rehearsal/$first.txt" >&2
exit "$(cat /run/status)"
