// Package sim runs whole fleets and their audiences in virtual time, and checks what the audience saw.
//
// The nodes are the real ones, from node.Start down, and so are the sender and the viewers. Only the machines are
// simulated (package simnet): they charge processor time at the sockets, and their paths pass so many bits and packets.
//
// A run is one process, inside a testing/synctest bubble. It is built with a few lines of Go's runtime changed
// (package virtual), so that goroutines run one at a time in a fixed order, and a seed gives the same run every time.
// docs/contributing/architecture.md has the commands.
package sim
