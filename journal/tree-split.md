# Splitting the tree into parts

## The problem

`tree.Node` was origin, relay and edge at once, and any of its files could touch any of its fields. `Publication` kept its state in flags and zero timestamps. One constant, `silence`,
was the link timeout, the pause detector and several lifetimes in elections. Nobody could add subscriptions to that with confidence.

## What was done

[The protocol's README](../internal/cascade/README.md#packages) lists the parts. These were the choices that mattered.

| Question | Choice | Rejected |
|---|---|---|
| Where does a part keep its state for a stream? | In its own `catalog.Table`, indexed by the record's slot, so it is forgotten with the record | One record with every role's fields, as before. A map in each part, which needs a hook on eviction and has no repeatable order |
| How do the two sides call the rest of the node? | `upstream.Owner` (five methods) and `downstream.Owner` (three) | Passing the node |
| What decides order? | `splice`: `Candidate` at the origin, `Admits` and `Shown` below it. `election` only chooses when a sender tries | Leaving the edge's half beside the assembler |
| A sender's state | An enum of seven, with a struct for off the air and one for on it | "Approaching" and "delayed" as states: each overlaps another state, so they stay deadlines |
| `silence` | `parentSilence`, `childSilence`, `originSilence`, `pauseThreshold`, `togetherWithin`, `reportLife`, `standbyLife`, `periodicSlack` and `chunkLease`, all still 250 ms | |

Where a viewer who fails over may start is still decided in `edge/cache`, from the lead and lag that `splice` works out.

## The proof

`treesim -digests` prints a checksum of every message and its time. All 7,271 runs of the full suite had the same checksum before and after.

## What it cost

The aim was fewer lines, and it was missed: 4,916 became 5,701. Keeping every message the same ruled out deleting any rule, and package boundaries cost constructors, accessors, imports and their comments.
Relays no longer keep the split detector's state, edges no longer review an uplink, and the copies of `wire.Source` are gone, but those were small.
