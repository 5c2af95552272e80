// Package treesim runs whole fleets in virtual time, and holds nothing but tests.
//
// The tree, the origin's keyframe gate and the edge's cache and cursors are the real
// ones. Senders, viewers, handshakes and the network are models. A run depends on its
// seed alone, so a failure can be replayed, with the nodes' logs:
//
//	go test ./internal/sim/treesim -run TestRandomFaults -seed 1234 -v
//
// Each test tries two seeds, or all of them with -run or SPILLWAY_TEST_FULL=1.
// -schedules sets how many seeds TestRandomFaults tries.
package treesim
