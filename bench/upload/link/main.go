// Link runs a command in a network namespace that a shaped link connects to a second one. It needs root.
//
//	link MBIT_PER_S ROUND_TRIP_MS COMMAND...
//
// The command gets the far end's address in FAR_ADDRESS, and the arguments that run a program there in FAR_PREFIX.
// SIGUSR1 to its parent makes the link drop every packet, and SIGUSR2 restores it.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"courier/internal/evaluation/netlab"
)

func main() {
	if len(os.Args) < 4 {
		log.Fatal("usage: link MBIT_PER_S ROUND_TRIP_MS COMMAND...")
	}
	if err := runCommand(os.Args[1], os.Args[2], exec.Command(os.Args[3], os.Args[4:]...)); err != nil {
		log.Fatal(err)
	}
}

func runCommand(rateText, roundTripText string, command *exec.Cmd) error {
	megabitsPerSecond, rateErr := strconv.ParseFloat(rateText, 64)
	roundTripTime, timeErr := time.ParseDuration(roundTripText + "ms")
	near, nearErr := netlab.CreateNamespace()
	far, farErr := netlab.CreateNamespace()
	if err := errors.Join(rateErr, timeErr, nearErr, farErr); err != nil {
		return err
	}
	link, err := netlab.OpenLink(near, far, netlab.Conditions{BytesPerSecond: megabitsPerSecond * 1e6 / 8, RoundTripTime: roundTripTime})
	farCommand := exec.Command("env")
	if err := errors.Join(err, near.WrapCommand(command), far.WrapCommand(farCommand)); err != nil {
		return err
	}
	defer link.Close()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		for received := range signals {
			link.SetSilent(received == syscall.SIGUSR1)
		}
	}()
	command.Env = append(os.Environ(), fmt.Sprint("FAR_ADDRESS=", link.Addresses[1]), "FAR_PREFIX="+strings.Join(farCommand.Args, " "))
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}
