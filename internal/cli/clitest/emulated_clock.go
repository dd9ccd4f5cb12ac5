package clitest

import "os/exec"

// StartWithControl is [Node.Start] with the clock of the emulator's control file at controlPath.
func (n *Node) StartWithControl(controlPath string) *Node {
	n.t.Helper()
	n.LaunchWithControl(GetBinary(n.t), controlPath)
	return n.waitUntilReady()
}

// LaunchWithControl runs binary as [Node.StartWithControl] does, but does not wait until it is ready.
func (n *Node) LaunchWithControl(binary, controlPath string) {
	n.t.Helper()
	command := exec.Command(binary, "run", "-d", n.Directory, "--listen", NewListenAddress(), "--no-discovery", "--emulator-control", controlPath)
	_, err := command.StdinPipe() // The daemon exits when its input closes.
	n.requireSuccess("open standard input", err)
	n.launchCommand(command)
}
