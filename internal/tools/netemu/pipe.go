package netemu

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"sunkv/internal/platform/mono"

	"golang.org/x/sync/semaphore"
)

const (
	// windowBytes bounds a pipe's undelivered bytes, like a TCP window. It allows 2 Gbit/s at a delay of 125 ms.
	windowBytes = 32 << 20
	// A pipe's read buffer starts small, because most connections carry only heartbeats.
	initialReadBytes = 4 << 10
	// maxUninterruptibleSleep is the last part of a delay, which is precise but delays a shutdown.
	maxUninterruptibleSleep = 250 * time.Millisecond
)

type segment struct {
	data    []byte // nil marks the end of the stream
	arrival time.Time
}

// pipe carries one direction of a connection.
type pipe struct {
	route  route
	window *semaphore.Weighted
	wake   chan struct{}

	mutex    sync.Mutex
	segments []segment // in order of arrival
}

// runPipe copies from source to destination until source ends.
func runPipe(ctx context.Context, route route, source, destination net.Conn) {
	p := &pipe{route: route, window: semaphore.NewWeighted(windowBytes), wake: make(chan struct{}, 1)}
	var receiver sync.WaitGroup
	receiver.Go(func() { p.receive(ctx, source) })
	p.deliver(ctx, destination)
	receiver.Wait()
}

// receive moves bytes from source into the link's queue. It stops reading while that queue or the window is full.
func (p *pipe) receive(ctx context.Context, source net.Conn) {
	buffer := make([]byte, initialReadBytes)
	hasLostBytes := false
	for {
		byteCount, err := source.Read(buffer)
		if err != nil {
			p.push(segment{arrival: time.Now().Add(p.route.delay())})
			return
		}
		if hasLostBytes = hasLostBytes || p.route.isPartitioned(); hasLostBytes {
			continue
		}
		if p.window.Acquire(ctx, int64(byteCount)) != nil {
			return
		}
		for data := slices.Clone(buffer[:byteCount]); len(data) > 0; {
			reserved := p.route.enqueue(time.Now(), len(data))
			p.push(segment{data: data[:reserved.byteCount], arrival: reserved.arrival})
			data = data[reserved.byteCount:]
			sleepUntil(ctx, reserved.resumeAt)
		}
		if byteCount == len(buffer) && len(buffer) < maxSegmentBytes {
			buffer = make([]byte, 4*len(buffer))
		}
	}
}

func (p *pipe) push(next segment) {
	p.mutex.Lock()
	p.segments = append(p.segments, next)
	p.mutex.Unlock()
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// deliver writes each segment to destination at its arrival time.
func (p *pipe) deliver(ctx context.Context, destination net.Conn) {
	hasLostBytes := false
	for {
		due, byteCount, hasEnded := p.waitForDue(ctx)
		isPartitioned := p.route.isPartitioned()
		if hasLostBytes = hasLostBytes || isPartitioned; !hasLostBytes {
			_, err := due.WriteTo(destination)
			hasLostBytes = err != nil
		}
		p.window.Release(byteCount)
		if hasEnded {
			if !isPartitioned {
				destination.Close()
			}
			return
		}
	}
}

// waitForDue waits for the first segment's arrival, then removes all segments that have arrived.
func (p *pipe) waitForDue(ctx context.Context) (due net.Buffers, byteCount int64, hasEnded bool) {
	p.mutex.Lock()
	for len(p.segments) == 0 {
		p.mutex.Unlock()
		select {
		case <-p.wake:
		case <-ctx.Done():
			return nil, 0, true
		}
		p.mutex.Lock()
	}
	arrival := p.segments[0].arrival
	p.mutex.Unlock()
	sleepUntil(ctx, arrival.Add(-maxUninterruptibleSleep))
	if remaining := time.Until(arrival); remaining > 0 && ctx.Err() == nil {
		mono.Sleep(remaining)
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	for now := time.Now(); len(p.segments) > 0 && !p.segments[0].arrival.After(now); p.segments = p.segments[1:] {
		data := p.segments[0].data
		if data == nil {
			return due, byteCount, true
		}
		due, byteCount = append(due, data), byteCount+int64(len(data))
		p.segments[0].data = nil
	}
	return due, byteCount, ctx.Err() != nil
}

func sleepUntil(ctx context.Context, deadline time.Time) {
	if duration := time.Until(deadline); duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
}
