// Package netemu emulates a wide area network between processes on loopback. It is an HTTP CONNECT proxy that adds
// each link's delay, holds all connections of a link to one rate behind one queue, and drops partitioned traffic.
package netemu

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Host is a process that the network connects.
type Host struct {
	// Name identifies the host as a source: it is the user name in the host's proxy URL.
	Name   string
	Region string
	// Address is where the host listens. Connections to its Aliases go there too.
	Address string
	Aliases []string
}

// Filter reports whether a partition drops the traffic from one host to another.
type Filter func(from, to *Host) bool

type regionPair struct{ from, to string }

// Network holds the hosts, links and partitions. It is safe for concurrent use.
type Network struct {
	hostsByName    map[string]*Host
	hostsByAddress map[string]*Host
	// links has no entry for the traffic inside a region, which is neither delayed, capped nor counted.
	links map[regionPair]*link

	filterMutex sync.Mutex // serializes updates of filters
	filters     atomic.Pointer[[]*Filter]
}

// New returns a network of uncapped links.
func New(hosts []Host, getRoundTrip func(fromRegion, toRegion string) time.Duration) *Network {
	network := &Network{hostsByName: map[string]*Host{}, hostsByAddress: map[string]*Host{}, links: map[regionPair]*link{}}
	network.filters.Store(new([]*Filter))
	regions := map[string]bool{}
	for _, host := range hosts {
		regions[host.Region] = true
		network.hostsByName[host.Name] = &host
		for _, alias := range host.Aliases {
			network.hostsByAddress[alias] = &host
		}
	}
	for _, host := range network.hostsByName {
		network.hostsByAddress[host.Address] = host
	}
	for from := range regions {
		for to := range regions {
			if from != to {
				network.links[regionPair{from, to}] = newLink(getRoundTrip(from, to))
			}
		}
	}
	return network
}

// SetRate caps the link from one region to a different one. A rate of 0 removes the cap.
func (n *Network) SetRate(fromRegion, toRegion string, mbitPerSecond float64) {
	n.links[regionPair{fromRegion, toRegion}].setRate(mbitPerSecond)
}

// LinkBytes returns the TCP payload bytes that entered the link from one region to a different one.
func (n *Network) LinkBytes(fromRegion, toRegion string) uint64 {
	return n.links[regionPair{fromRegion, toRegion}].byteCount.Load()
}

// TotalBytes returns the sum of LinkBytes over all links.
func (n *Network) TotalBytes() (byteCount uint64) {
	for _, link := range n.links {
		byteCount += link.byteCount.Load()
	}
	return byteCount
}

// Partition drops the traffic that filter selects until heal is called. Partitions may overlap.
//
// Neither end is notified. A direction of a connection that lost bytes stays silent after heal, like TCP in a long
// retransmission backoff, so hosts must detect that and reconnect.
func (n *Network) Partition(filter Filter) (heal func()) {
	n.updateFilters(func(filters []*Filter) []*Filter { return append(filters, &filter) })
	return func() {
		n.updateFilters(func(filters []*Filter) []*Filter {
			return slices.DeleteFunc(filters, func(other *Filter) bool { return other == &filter })
		})
	}
}

func (n *Network) updateFilters(update func([]*Filter) []*Filter) {
	n.filterMutex.Lock()
	defer n.filterMutex.Unlock()
	filters := update(slices.Clone(*n.filters.Load()))
	n.filters.Store(&filters)
}

// route is the path from one host to another.
type route struct {
	network  *Network
	from, to *Host
	link     *link // nil inside a region
}

func (n *Network) findRoute(from, to *Host) route {
	return route{network: n, from: from, to: to, link: n.links[regionPair{from.Region, to.Region}]}
}

func (r route) isPartitioned() bool {
	return slices.ContainsFunc(*r.network.filters.Load(), func(filter *Filter) bool { return (*filter)(r.from, r.to) })
}

func (r route) delay() time.Duration {
	if r.link == nil {
		return 0
	}
	return r.link.delay
}

func (r route) enqueue(now time.Time, availableBytes int) reservation {
	if r.link == nil {
		return reservation{byteCount: availableBytes, arrival: now, resumeAt: now}
	}
	return r.link.enqueue(now, availableBytes)
}
