package respclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"sunkv/internal/platform/certs"
	"sunkv/internal/topology"
)

const (
	// RequestTimeout is how long a request waits for its reply. It is twice a node's default deadline.
	RequestTimeout = 5 * time.Second

	refreshTimeout = time.Second
)

// Refresh tells a Region when and where to fetch the slot map.
type Refresh struct {
	// Interval applies while all requests succeed. MinInterval applies after a failure, and until the first map arrives.
	Interval, MinInterval time.Duration
	// SourceIndex is the node that is asked first. The next one is asked if it does not answer, or if Rotates is set.
	SourceIndex int
	Rotates     bool
}

type slotRange struct {
	first, last int64
	pool        *Pool
}

// Region routes requests to the nodes of one region by their slot map. It is safe for concurrent use.
type Region struct {
	addresses   []string
	credentials *certs.Caller
	// pools is used by one goroutine at a time: Connect, then refreshUntilDone, then Close.
	pools     map[string]*Pool
	seedPools []*Pool
	// ranges is sorted and covers every slot.
	ranges        atomic.Pointer[[]slotRange]
	refreshSignal chan struct{}
	stop          context.CancelFunc
	refresher     sync.WaitGroup
}

// Connect returns a client for the nodes with the given client addresses. Until one of them answers CLUSTER SLOTS,
// it sends all requests to the first. It refreshes the slot map every second and after failures, until Close.
// credentials is nil for nodes without TLS.
func Connect(addresses []string, credentials *certs.Caller) *Region {
	return ConnectWith(addresses, credentials, Refresh{Interval: time.Second, MinInterval: 50 * time.Millisecond, Rotates: true})
}

// ConnectWith is Connect with another schedule for the slot map.
func ConnectWith(addresses []string, credentials *certs.Caller, refresh Refresh) *Region {
	r := &Region{addresses: addresses, credentials: credentials, pools: map[string]*Pool{}, refreshSignal: make(chan struct{}, 1)}
	for _, address := range addresses {
		r.seedPools = append(r.seedPools, r.findPool(address))
	}
	r.ranges.Store(&[]slotRange{{0, topology.SlotCount - 1, r.seedPools[refresh.SourceIndex]}})
	hasMap := r.refreshSlots(r.seedPools[refresh.SourceIndex])
	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	r.refresher.Go(func() { r.refreshUntilDone(ctx, refresh, hasMap) })
	return r
}

// Close closes all connections. No call may be in flight.
func (r *Region) Close() {
	r.stop()
	r.refresher.Wait()
	for _, nodePool := range r.pools {
		nodePool.CloseIdle()
	}
}

// OpenConnections opens count connections to one of the addresses given to Connect, so that a burst of requests does
// not wait for handshakes.
func (r *Region) OpenConnections(address string, count int) error {
	if err := r.seedPools[slices.Index(r.addresses, address)].OpenConnections(count); err != nil {
		return fmt.Errorf("open %d connections to %s: %w", count, address, err)
	}
	return nil
}

// Do sends call once to the node that serves slot. It returns that node's index in the addresses given to Connect,
// or -1 for another node. The error is a ServerError, wraps ErrNotSent, or leaves the outcome unknown.
func (r *Region) Do(slot uint16, call *Call) (nodeIndex int, err error) {
	nodePool := r.findSlotPool(slot)
	if err = nodePool.Do(call); err != nil {
		select {
		case r.refreshSignal <- struct{}{}:
		default:
		}
	}
	return nodePool.nodeIndex, err
}

// DoAtNode is Do for the node with nodeIndex in the addresses given to Connect, whatever its slots.
func (r *Region) DoAtNode(nodeIndex int, call *Call) error { return r.seedPools[nodeIndex].Do(call) }

// NodeCount returns the number of addresses given to Connect.
func (r *Region) NodeCount() int { return len(r.addresses) }

// FindAddress returns the address of the node that serves slot.
func (r *Region) FindAddress(slot uint16) string { return r.findSlotPool(slot).address }

func (r *Region) findSlotPool(slot uint16) *Pool {
	ranges := *r.ranges.Load()
	return ranges[sort.Search(len(ranges), func(index int) bool { return ranges[index].last >= int64(slot) })].pool
}

func (r *Region) findPool(address string) *Pool {
	if r.pools[address] == nil {
		pool := NewPool(address)
		pool.nodeIndex, pool.credentials = slices.Index(r.addresses, address), r.credentials
		r.pools[address] = pool
	}
	return r.pools[address]
}

func (r *Region) refreshUntilDone(ctx context.Context, refresh Refresh, hasMap bool) {
	for index, hasAnswered := refresh.SourceIndex, hasMap; ; {
		interval := refresh.Interval
		if !hasMap {
			interval = refresh.MinInterval
		}
		select {
		case <-ctx.Done():
			return
		case <-r.refreshSignal:
			time.Sleep(refresh.MinInterval)
		case <-time.After(interval):
		}
		if refresh.Rotates || !hasAnswered {
			index = (index + 1) % len(r.seedPools)
		} else {
			index = refresh.SourceIndex
		}
		hasAnswered = r.refreshSlots(r.seedPools[index])
		hasMap = hasMap || hasAnswered
	}
}

// refreshSlots keeps the current map and returns false if the node does not answer. It uses a new connection, because a
// node redirects with MOVED only on connections that fetched the map, and forwards on all others.
func (r *Region) refreshSlots(source *Pool) bool {
	deadline := time.Now().Add(refreshTimeout)
	var call Call
	call.AddCommand("CLUSTER", 1)
	call.AddStrings("SLOTS")
	fetcher, err := source.dialNode(deadline)
	if err == nil {
		defer fetcher.close()
		err = fetcher.exchange(&call, deadline)
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		source.handleFailure(err)
	}
	if err != nil {
		return false
	}
	ranges, ok := r.parseSlots(call.Tokens)
	if ok {
		r.ranges.Store(&ranges)
	}
	return ok
}

// parseSlots returns false unless the reply to CLUSTER SLOTS assigns every slot once.
func (r *Region) parseSlots(tokens []Token) ([]slotRange, bool) {
	var ranges []slotRange
	// Each element is [first, last, [host, port, ...], ...].
	for tokens = tokens[1:]; len(tokens) >= 6; tokens = SkipElement(tokens) {
		address := net.JoinHostPort(string(tokens[4].Text), strconv.FormatInt(tokens[5].Number, 10))
		ranges = append(ranges, slotRange{tokens[1].Number, tokens[2].Number, r.findPool(address)})
	}
	slices.SortFunc(ranges, func(a, b slotRange) int { return cmp.Compare(a.first, b.first) })
	var nextSlot int64
	for _, assigned := range ranges {
		if assigned.first != nextSlot {
			return nil, false
		}
		nextSlot = assigned.last + 1
	}
	return ranges, nextSlot == topology.SlotCount
}
