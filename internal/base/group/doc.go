// Package group replicates the base's commands among the members of a base group, with etcd's Raft.
//
// A [Replica] does no I/O and reads no clock. Its host, which owns the disk, the network and the state that
// the commands change, calls it from one goroutine:
//
//	Tick, Step, Propose, ConfirmContent, ReportProgress    change the replica
//	Flush                                                  saves the log, and then returns what the host must do
//
// Content travels beside the log. The leader's host verifies and fsyncs it, and proposes a command with a description
// of it. Each other host gets a [ContentRequest], and confirms once it has fsynced the content too. The command enters
// the log when a majority of the voters has confirmed. A host exposes and acks nothing before [Output.Commands] has it.
//
// A replica takes every start for a possible loss of its newest writes, and rejoins by the rule in rejoin.go.
//
// The network may lose, repeat, delay and reorder messages, with one exception: once a message of a member's
// later run has arrived, none of an earlier run may. It must authenticate [Message.From].
package group
