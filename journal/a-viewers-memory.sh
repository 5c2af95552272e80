#!/bin/bash
# Prints by how much edges that back each other up grow for each viewer of the mix. It needs twice the edges' cores.
# Usage: a-viewers-memory.sh DIRECTORY-OF-PROGRAMS [EDGES CORES VIEWERS]
run=$(mktemp -d)
cat > "$run/memory.yaml" <<EOF
about: The mix on edges that back each other up.
duration: 38s
viewers: ${4:-9000}
fleet: {origins: 2, edges: ${2:-2}, seats: 100%, edge_cores: ${3:-7}}
arrivals:
  - {from: 10s, to: 22s, share: 100%}
EOF
"$1/spillway-lab" run "$run/memory.yaml" --report "$run/report" | grep -E 'growth in resident|^Clean viewers  |^Void'
