// Package mirror keeps the directories of the base equal on all members of a base group.
//
// The leader's base runs on an [FS], which turns each change of a replicated name into an operation of a command. Every
// member's [Mirror], including the leader's, applies the committed commands to its own disk. A disk therefore never has
// a change that the group has not committed, and a new leader opens its store as after a power cut.
//
//	layout.go, operation.go          names, operations and commands
//	leader*.go, committer.go         the leader's file system
//	mirror.go, apply.go, step.go     applying commands, and replaying them after a crash
//	content.go, release.go           the bytes that travel beside the log
//	segment.go, sources.go           receiving and staging the files of a command
//	export.go, import.go             copying the directories to a member that the log cannot bring up to date
//	placement.go                     giving each copied file its name once
//	supplement.go                    what one member's copy lacks, or has damaged
//
// The package has no network and no consensus. docs/formats/group.md describes its files and messages.
package mirror
