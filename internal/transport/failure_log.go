package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	failureLogPeriod     = 10 * time.Minute
	maxWarningsPerPeriod = 64
)

// failureLog bounds the logging of failures that repeat once a second.
type failureLog struct {
	logger *slog.Logger

	mutex       sync.Mutex
	periodStart time.Time
	reported    map[string]bool // failures logged as warnings in this period
}

func newFailureLog(logger *slog.Logger) *failureLog {
	return &failureLog{logger: logger, reported: map[string]bool{}}
}

// report logs err as a warning once per failureLogPeriod, and otherwise at debug level.
func (l *failureLog) report(message, address string, err error) {
	level := slog.LevelDebug
	if !isRoutineFailure(err) && l.markReported(address+" "+err.Error()) {
		level = slog.LevelWarn
	}
	l.logger.Log(context.Background(), level, message, "address", address, "error", err)
}

func (l *failureLog) markReported(key string) (isNew bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.periodStart) > failureLogPeriod {
		l.periodStart = time.Now()
		clear(l.reported)
	}
	if l.reported[key] || len(l.reported) >= maxWarningsPerPeriod {
		return false
	}
	l.reported[key] = true
	return true
}

// isRoutineFailure reports whether err only means that a peer is out of range or already in contact.
func isRoutineFailure(err error) bool {
	if networkError, ok := errors.AsType[*net.OpError](err); ok {
		// A TLS alert has the operation "remote error".
		return networkError.Op == "dial" || networkError.Op == "read" || networkError.Op == "write"
	}
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.Canceled) ||
		errors.Is(err, errDuplicate) || errors.Is(err, errStopped) || errors.Is(err, errSelf) || errors.Is(err, net.ErrClosed)
}
