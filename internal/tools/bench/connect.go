package bench

import (
	"sync"
	"time"

	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/respclient"
)

// client is a loadgen.Client with the workload and the nodes, by region, that it was connected for.
type client struct {
	*loadgen.Client
	workload *Workload
	nodes    [][]Node
}

func newClient(w *Workload, nodes [][]Node) *client {
	return &client{&loadgen.Client{Keyspace: w.shards, Regions: make([]*respclient.Region, len(nodes))}, w, nodes}
}

func connectClient(w *Workload, target *Target) (*client, error) {
	nodes, err := target.GroupByRegion(w.Regions)
	if err != nil {
		return nil, err
	}
	c := newClient(w, nodes)
	for region, regionNodes := range nodes {
		c.Regions[region] = respclient.Connect(ListClientAddresses(regionNodes), target.ClientCredentials)
	}
	return c, nil
}

// connectShareClient is connectClient for one of many processes. With a node's share, it connects only to the regions
// that are needed, and asks one node of each for the slot map: its own, or one at the same relative position.
func connectShareClient(w *Workload, target *Target, share Share, isNeeded func(region string) bool) (*client, error) {
	if share.Slots == nil {
		return connectClient(w, target)
	}
	nodes, err := target.GroupByRegion(w.Regions)
	if err != nil {
		return nil, err
	}
	c := newClient(w, nodes)
	var connectors sync.WaitGroup
	defer connectors.Wait()
	for region, name := range w.Regions {
		addresses := ListClientAddresses(nodes[region])
		refresh := respclient.Refresh{SourceIndex: share.PartIndex * len(addresses) / share.PartCount, Interval: endOfTime, MinInterval: time.Second}
		if name == share.Region {
			refresh.Interval = nodeRefreshInterval
		}
		if isNeeded(name) {
			connectors.Go(func() { c.Regions[region] = respclient.ConnectWith(addresses, target.ClientCredentials, refresh) })
		}
	}
	return c, nil
}
