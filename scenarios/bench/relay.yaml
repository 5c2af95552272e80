about: >
  One relay feeds the four Tidewater streams to 24 edges, each of which has a viewer of them all.
duration: 16s
viewers: 1
fleet: {origins: 1, relays: 1, edges: 24}

groups:
  - {name: anywhere, share: 100%, watch: &all [{stream: game}, {stream: cam1}, {stream: cam2}, {stream: cam3}]}
  - {name: witnesses, count: 24, edge: each, witness: true, watch: *all}
