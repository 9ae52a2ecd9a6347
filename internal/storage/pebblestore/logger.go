package pebblestore

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"sunkv/internal/storage"
)

type pebbleLogger struct {
	*slog.Logger
	onFatal func(error)
}

func (l *pebbleLogger) Infof(format string, arguments ...any) {
	l.Debug(fmt.Sprintf(format, arguments...))
}

func (l *pebbleLogger) Errorf(format string, arguments ...any) {
	l.Error(fmt.Sprintf(format, arguments...))
}

// handleBackgroundError stops the node after a failure that Pebble would retry for ever, without a pause.
func (l *pebbleLogger) handleBackgroundError(err error) {
	switch err = classifyError(err); {
	case errors.Is(err, storage.ErrCorruptStore):
		l.stop(fmt.Errorf("%w; %s", err, storage.RebuildAdvice))
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT), errors.Is(err, syscall.EROFS), errors.Is(err, syscall.EIO):
		l.Fatalf("%v", err)
	default:
		l.Error("background storage operation failed", "error", err.Error())
	}
}

func (l *pebbleLogger) Fatalf(format string, arguments ...any) {
	l.stop(fmt.Errorf("storage failed, check that the disk is writable and has free space: %s", fmt.Sprintf(format, arguments...)))
}

func (l *pebbleLogger) stop(err error) {
	if l.onFatal != nil {
		l.onFatal(err)
	}
	l.Error("node stopped", "error", err)
	os.Exit(1)
}
