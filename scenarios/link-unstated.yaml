about: >
  The Tidewater mix through its surge and an edge's death, with the edges' links as the limit.
  The kernel shapes each link, and the edges have to find its rate by themselves. It fits four cores.
duration: 70s
viewers: 252 # 126 for each Gbit/s of the four links that survive

fleet:
  origins: 2
  relays: 2
  edges: 5
  doors: 2
  seats: 100% # so that only the links are a limit
  edge_shards: 1
  edge_link: {rate: 500Mbit}

arrivals:
  - {from: 0s, to: 20s, share: 60%}
  - {from: 32s, to: 42s, share: 40%}

faults:
  - {at: 38s, do: kill, target: the busiest edge}

thresholds:
  clean: 99%
  clean_per_gbit: 124 # 88 parts of the link, where `link` may fill 92
  edge_gap_p99: 2.5s
  delay_p99: 150ms
  wire_ratio: 1.15
