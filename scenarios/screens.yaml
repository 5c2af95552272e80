about: >
  Large players, small ones and hidden ones ask for only what they show, and 60% take AV1, through a surge and an edge's death.
  The report compares their bytes with what the same audience would take at H.264's top layer. It fits four cores.
duration: 60s
viewers: 400

fleet: {origins: 2, relays: 2, edges: 3, seats: 60%}

senders:
  - stream: game
    frame_rate: 60
    layers: [{rate: 600kbit, height: 180}, {rate: 2Mbit, height: 360}, {rate: 6Mbit, height: 720}]
    av1: 0.7 # SVT-AV1 against x264 at equal quality, as journal/av1.md has measured it
    audio: 96kbit

groups:
  - {name: witnesses, share: 10%, witness: true, av1: 60%, watch: [{stream: game, layer: 2, height: 720}], link: {delay: 20ms}}
  - {name: large, share: 30%, av1: 60%, watch: [{stream: game, layer: 2, height: 720}], link: &fast {delay: 20ms, loss: 0.2%}}
  # Half of the small players are 640 pixels wide, and half are 240.
  - {name: embedded, share: 22.5%, av1: 60%, watch: [{stream: game, layer: 2, height: 360}], link: *fast}
  - {name: tiles, share: 22.5%, av1: 60%, watch: [{stream: game, layer: 2, height: 135}], link: *fast}
  - {name: hidden, share: 15%, av1: 60%, watch: [{stream: game, layer: 2, paused: true}], link: *fast}

arrivals:
  - {from: 0s, to: 12s, share: 60%}
  - {from: 24s, to: 34s, share: 40%}

faults:
  - {at: 30s, do: kill, target: the busiest edge}

thresholds:
  bytes_of_full: 43% # by the layers' rates, sizes and pauses make it 50.5%, and AV1 41.7%
  edge_gap_p99: 2.5s
