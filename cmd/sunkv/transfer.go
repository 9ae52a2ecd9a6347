package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
)

const (
	transferProgressInterval = 2 * time.Second
	maxAttemptCount          = 4
	attemptDelay             = 500 * time.Millisecond
	// maxParallelCount is a node's limit of concurrent transfers.
	maxParallelCount = 64
)

// retryTemporary repeats an idempotent request a few times while the cluster reports a temporary failure.
func retryTemporary(ctx context.Context, request func() error) error {
	for attempt := 1; ; attempt++ {
		err := request()
		if isTemporary := adminapi.HasStatus(err, http.StatusServiceUnavailable) || errors.Is(err, backupfile.ErrAborted); !isTemporary || attempt == maxAttemptCount {
			return err
		}
		select {
		case <-time.After(attemptDelay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// startProgress prints the result of describe to standard error at intervals, until stop is called.
func startProgress(command *cobra.Command, describe func(context.Context) string) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancel(command.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-time.After(transferProgressInterval):
			case <-ctx.Done():
				return
			}
			if text := describe(ctx); ctx.Err() == nil {
				fmt.Fprintln(command.ErrOrStderr(), text)
			}
		}
	}()
	return ctx, func() { cancel(); <-stopped }
}

// transferCounter counts finished shards, and the bytes that are written to it. It is safe for concurrent use.
type transferCounter struct {
	shardCount atomic.Int64
	byteCount  atomic.Uint64
}

func (c *transferCounter) Write(data []byte) (int, error) {
	c.byteCount.Add(uint64(len(data)))
	return len(data), nil
}

// count returns a reader of input that adds to the bytes.
func (c *transferCounter) count(input io.Reader) io.Reader { return io.TeeReader(input, c) }

func (c *transferCounter) describe(activity string, totalCount int) func(context.Context) string {
	return func(context.Context) string {
		return fmt.Sprintf("%s: %d of %d shards, %s", activity, c.shardCount.Load(), totalCount, humanize.Bytes(c.byteCount.Load()))
	}
}

// addParallelFlag adds --parallel to command. The result returns a group with that limit.
func addParallelFlag(command *cobra.Command) (newGroup func(context.Context) (*errgroup.Group, context.Context, error)) {
	parallelCount := command.Flags().Int("parallel", 16, "`number` of shards, or batches of small ones, to transfer at a time")
	return func(ctx context.Context) (*errgroup.Group, context.Context, error) {
		if *parallelCount < 1 || *parallelCount > maxParallelCount {
			return nil, nil, fmt.Errorf("--parallel is %d: expected 1 to %d", *parallelCount, maxParallelCount)
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(*parallelCount)
		return group, ctx, nil
	}
}
