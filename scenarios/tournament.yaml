about: >
  A whole tournament on one fleet. Viewers choose among 2,000 thin matches by Zipf's law, beside the Tidewater final.
  Matches start and end, viewers change matches, one match that nobody watched fills 15% of the seats in 10 s, and two edges, a relay and an origin fail.
duration: 110s
viewers: 20000
audience_processes: 5

fleet:
  origins: 6
  relays: 4
  edges: 15
  idle_edge: true
  seats: 12%
  edge_shards: 2

matches:
  count: 10% # of the viewers
  sender: {frame_rate: 5, layers: [{rate: 24kbit}]}
  starting: 5%
  ending: 5%
  surge: {group: upset, from: 30s, to: 40s}

groups:
  - {name: final, share: 2%, watch: &everything [{stream: game, layer: 2}, {stream: cam1}, {stream: cam2}, {stream: cam3}], link: {delay: 20ms, loss: 0.2%}}
  - {name: final-witnesses, share: 0.5%, witness: true, watch: *everything, link: &clean {delay: 20ms}}
  - {name: casters, share: 0.5%, watch: [{stream: cam1, layer: 2}, {stream: game}], link: *clean}
  - {name: matches, share: 63%, matches: true, link: *clean}
  - {name: stock, share: 5%, matches: true, conduct: stock, link: *clean}
  - {name: witnesses, share: 2%, matches: true, witness: true, link: *clean}
  - {name: upset, share: 27%, matches: true, link: *clean}

arrivals:
  - {from: 0s, to: 27s, share: 100%}
churn: {share: 20%, stay: 30s}

faults:
  - {at: 48s, do: kill, target: edge-3, for: 10s}
  - {at: 64s, do: kill, target: the busiest relay, for: 8s}
  - {at: 78s, do: kill, target: the active origin}
  - {at: 94s, do: pause, target: edge-8}

thresholds:
  clean: 99%
  first_viewer_max: 1s
  stream_reach: 3
  idle_edge_mbit: 1
  sender_outage_max: 5s
