#!/bin/sh
# Prints a list of machines for scale/event or scale/breadth: list.sh RELAYS EDGES HOST...
# The first two hosts get an origin, and the next RELAYS a relay. Each of the rest gets EDGES edges, a front door and viewers.
set -eu
if [ $# -lt 2 ] || [ $# -le $(($1 + 4)) ]; then
	echo "usage: list.sh RELAYS EDGES HOST..., with hosts for two origins, the relays and at least one more" >&2
	exit 2
fi
relays=$1 edges=$2 number=0
shift 2
for host; do
	number=$((number + 1))
	if [ $number -le 2 ]; then
		echo "- {host: $host, origins: 1}"
	elif [ $number -le $((2 + relays)) ]; then
		echo "- {host: $host, relays: 1}"
	else
		echo "- {host: $host, edges: $edges, doors: 1}"
	fi
done
