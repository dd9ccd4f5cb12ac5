package clitest

import "os/exec"

// StartWithControl is [Node.Start] with the clock of the emulator's control file at controlPath.
func (n *Node) StartWithControl(controlPath string) *Node {
	n.t.Helper()
	command := exec.Command(GetBinary(n.t), "run", "-d", n.Directory, "--listen", NewListenAddress(), "--no-discovery", "--emulator-control", controlPath)
	_, err := command.StdinPipe() // The daemon exits when its input closes.
	n.requireSuccess("open standard input", err)
	return n.startCommand(command)
}
