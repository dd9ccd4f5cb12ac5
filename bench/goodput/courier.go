//go:build linux

package main

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"courier/internal/api"
	"courier/internal/evaluation/netlab"
)

const (
	// Upper bounds of the metadata in a relay's used_bytes: a manifest and a signature per piece,
	// and a 4-byte checksum per block of at least 64 KiB.
	pieceMetadataBytes  = 1024
	checksumShare       = 4.0 / (64 << 10)
	handshakeRoundTrips = 3 // TCP, TLS and the handshake message precede a contact
	pollInterval        = 5 * time.Millisecond
	startTimeout        = time.Minute
)

// measureCourier lets a station with a backlog and an empty relay discover each other, cuts the link,
// and counts the payload that the relay still has after SIGKILL and a restart.
func (e *experiment) measureCourier(ctx context.Context) (result, error) {
	directory, err := os.MkdirTemp("", "courier-goodput-")
	if err != nil {
		return result{}, err
	}
	defer os.RemoveAll(directory)
	station, relay := e.newDaemon(directory, "station", e.sender), e.newDaemon(directory, "relay", e.receiver)
	defer station.kill()
	defer relay.kill()
	if err := e.prepareFleet(ctx, directory, station, relay); err != nil {
		return result{}, err
	}

	linkUpTime := time.Now()
	_, window, err := e.openWindow(ctx)
	if err != nil {
		return result{}, err
	}
	if err := relay.waitForStatus(window, func(s api.Status) bool { return len(s.Contacts) > 0 }); err != nil {
		return result{}, fmt.Errorf("wait for the contact: %w", err)
	}
	contactSeconds := time.Since(linkUpTime).Seconds()
	if err := relay.waitForStatus(window, func(s api.Status) bool { return s.Totals.ReceivedPayloadBytes > 0 }); err != nil {
		return result{}, fmt.Errorf("wait for the first block: %w", err)
	}
	firstBlockSeconds := time.Since(linkUpTime).Seconds()
	<-window.Done()

	durableBytes, err := e.measureDurableBytes(ctx, relay)
	if err != nil {
		return result{}, err
	}
	sender, err := station.client.GetStatus(ctx)
	// This includes what the station had buffered and not yet transmitted.
	lostSeconds := float64(sender.Totals.SentPayloadBytes-durableBytes) / e.conditions.BytesPerSecond
	connectedSeconds := (e.window + handshakeRoundTrips*e.conditions.RoundTripTime).Seconds() - contactSeconds
	return result{durableBytes, fmt.Sprintf(", %.2f from the connection opening, contact %.2f s, first block %.2f s, lost %.2f s",
		computeMegabitRate(durableBytes, connectedSeconds), contactSeconds, firstBlockSeconds, lostSeconds)}, err
}

func (e *experiment) measureDurableBytes(ctx context.Context, relay *daemon) (int64, error) {
	if !e.killsReceiver {
		if err := relay.waitForStatus(ctx, func(s api.Status) bool { return len(s.Contacts) == 0 }); err != nil {
			return 0, err
		}
	}
	relay.kill()
	if err := relay.start(ctx); err != nil {
		return 0, err
	}
	status, err := relay.client.GetStatus(ctx)
	return int64(float64(status.UsedBytes)*(1-checksumShare)) - int64(status.PieceCount)*pieceMetadataBytes, err
}

// prepareFleet starts both daemons, and gives the station as much data as the link could carry.
func (e *experiment) prepareFleet(ctx context.Context, directory string, station, relay *daemon) error {
	fleetDirectory, sourceDirectory := filepath.Join(directory, "fleet"), filepath.Join(directory, "source")
	if err := e.runCourier(ctx, "init", "fleet", fleetDirectory); err != nil {
		return err
	}
	for _, node := range []*daemon{station, relay} {
		if err := e.runCourier(ctx, "init", "node", node.directory, "--fleet", fleetDirectory, "--name", node.role, "--role", node.role); err != nil {
			return err
		}
		if err := node.start(ctx); err != nil {
			return err
		}
	}
	if err := e.createSources(sourceDirectory); err != nil {
		return err
	}
	return e.runCourier(ctx, "send", "-d", station.directory, sourceDirectory)
}

// createSources creates files of log-uniform sizes. They are random, so that they do not compress.
func (e *experiment) createSources(directory string) error {
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(e.conditions.Seed, 1))
	for index, totalBytes := 0, 0.0; totalBytes < e.conditions.BytesPerSecond*e.window.Seconds(); index++ {
		path := filepath.Join(directory, strconv.Itoa(index))
		sizeBytes := e.minFileBytes * math.Pow(e.maxFileBytes/e.minFileBytes, random.Float64())
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		_, err = io.CopyN(file, cryptorand.Reader, int64(sizeBytes))
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		totalBytes += sizeBytes
	}
	return nil
}

// runCourier runs a command in the station's namespace, where its local API is.
func (e *experiment) runCourier(ctx context.Context, arguments ...string) error {
	command := exec.CommandContext(ctx, e.executable, arguments...)
	if err := e.sender.WrapCommand(command); err != nil {
		return err
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("courier %q: %w: %s", arguments, err, output)
	}
	return nil
}

// daemon is a "courier run" process with the default configuration in its own namespace.
type daemon struct {
	executable, role, directory string
	namespace                   *netlab.Namespace
	client                      *api.Client
	process                     *os.Process
}

func (e *experiment) newDaemon(parentDirectory, role string, namespace *netlab.Namespace) *daemon {
	directory := filepath.Join(parentDirectory, role)
	return &daemon{
		executable: e.executable, role: role, directory: directory,
		namespace: namespace, client: api.NewClient(directory).WithDialer(namespace.DialContext),
	}
}

func (d *daemon) start(ctx context.Context) error {
	command := exec.Command(d.executable, "run", "-d", d.directory)
	if err := d.namespace.WrapCommand(command); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	d.process = command.Process
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return d.client.Wait(ctx, api.ConditionReady)
}

func (d *daemon) kill() {
	if d.process != nil && d.process.Kill() == nil {
		_, _ = d.process.Wait() // the exit status is that of SIGKILL
	}
}

func (d *daemon) waitForStatus(ctx context.Context, isMet func(api.Status) bool) error {
	for ; ; time.Sleep(pollInterval) {
		if status, err := d.client.GetStatus(ctx); err != nil || isMet(status) {
			return err
		}
	}
}
