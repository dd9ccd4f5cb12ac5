//go:build linux

// Goodput measures the payload that one contact window moves over a packet-level link, through the
// courier binary or through a bare transport. table.sh runs the cases of docs/measurements.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"courier/internal/evaluation/netlab"
)

// experiment is one window between a sender and a receiver.
type experiment struct {
	conditions                 netlab.Conditions
	window                     time.Duration
	congestionControl          string
	connectionCount            int
	executable                 string
	killsReceiver              bool
	minFileBytes, maxFileBytes float64

	sender, receiver *netlab.Namespace
}

// result is what arrived in the window.
type result struct {
	payloadBytes int64
	details      string
}

var transports = map[string]func(*experiment, context.Context) (result, error){
	"courier": (*experiment).measureCourier,
	"tcp":     (*experiment).measureTCP,
}

func main() {
	if err := runExperiment(); err != nil {
		fmt.Fprintln(os.Stderr, "goodput:", err)
		os.Exit(1)
	}
}

func runExperiment() (err error) {
	var e experiment
	transport := flag.String("transport", "courier", "courier or tcp")
	megabits := flag.Float64("mbit", 100, "link rate in Mbit/s")
	flag.DurationVar(&e.conditions.RoundTripTime, "rtt", 30*time.Millisecond, "round-trip time")
	flag.Float64Var(&e.conditions.LossPercent, "loss", 0, "packet loss in percent, in each direction")
	flag.DurationVar(&e.conditions.ExtraRoundTripTime, "extra-rtt", 0, "added to the round-trip time after 5 s")
	flag.Uint64Var(&e.conditions.Seed, "seed", 1, "seed of the packet loss and the file sizes")
	flag.DurationVar(&e.window, "window", 2*time.Minute, "time from link up to the cut")
	flag.StringVar(&e.congestionControl, "congestion", "cubic", "tcp: congestion control algorithm")
	flag.IntVar(&e.connectionCount, "connections", 1, "tcp: number of parallel connections")
	flag.StringVar(&e.executable, "executable", "courier", "courier: path of the binary")
	flag.BoolVar(&e.killsReceiver, "kill", false, "courier: send SIGKILL to the relay at the cut")
	flag.Float64Var(&e.minFileBytes, "min-file-bytes", 1e6, "courier: size of the smallest file")
	flag.Float64Var(&e.maxFileBytes, "max-file-bytes", 256e6, "courier: size of the largest file")
	maxReceiveBytes := flag.Int("max-receive-buffer", 32<<20, "the receiver's limit in net.ipv4.tcp_rmem")
	flag.Parse()
	measure := transports[*transport]
	if measure == nil || *megabits <= 0 || e.window <= 0 {
		return fmt.Errorf("invalid -transport %q, -mbit %g or -window %s", *transport, *megabits, e.window)
	}
	e.conditions.BytesPerSecond = *megabits * 1e6 / 8

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if e.sender, err = netlab.CreateNamespace(); err != nil {
		return err
	}
	if e.receiver, err = netlab.CreateNamespace(); err != nil {
		return err
	}
	if err := e.receiver.Do(func() error {
		return os.WriteFile("/proc/sys/net/ipv4/tcp_rmem", fmt.Append(nil, 4096, 131072, *maxReceiveBytes), 0)
	}); err != nil {
		return err
	}
	measured, err := measure(&e, ctx)
	if err != nil {
		return err
	}
	fmt.Printf("%.2f Mbit/s%s\n", computeMegabitRate(measured.payloadBytes, e.window.Seconds()), measured.details)
	return nil
}

func computeMegabitRate(byteCount int64, seconds float64) float64 {
	return float64(byteCount) * 8 / 1e6 / seconds
}

// openWindow brings the link up. When the returned context ends, the link is silent.
func (e *experiment) openWindow(ctx context.Context) (*netlab.Link, context.Context, error) {
	link, err := netlab.OpenLink(e.sender, e.receiver, e.conditions)
	if err != nil {
		return nil, nil, err
	}
	window, cancel := context.WithCancel(ctx)
	time.AfterFunc(e.window, func() {
		link.SetSilent(true)
		cancel()
	})
	return link, window, nil
}
