package pubsub

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// A node with usageNoticeBytes of messages in flight to a region tells the nodes of its own, once per usageNoticeInterval.
	usageNoticeBytes    = 32 << 10
	usageNoticeInterval = time.Second
)

// linkUsers tracks the nodes of this region that share the window of a link.
type linkUsers struct {
	*Config
	// noticeTimes holds the time of each node's last notice about each region.
	noticeTimes map[string]map[topology.NodeID]mono.Time
}

func newLinkUsers(config *Config) *linkUsers {
	u := &linkUsers{Config: config, noticeTimes: make(map[string]map[topology.NodeID]mono.Time)}
	config.Network.Handle(kindUsageNotice, func(notice peer.Message) {
		if region := string(notice.Payload); slices.Contains(u.Topology.Regions(), region) {
			u.recordNotice(region, notice.From)
		}
	})
	return u
}

func (u *linkUsers) recordNotice(region string, node topology.NodeID) {
	if u.noticeTimes[region] == nil {
		u.noticeTimes[region] = make(map[topology.NodeID]mono.Time)
	}
	u.noticeTimes[region][node] = u.Loop.Now()
}

// countUsers returns the number of nodes that use the link to region, on which this one has queuedBytes. It is at least 1.
func (u *linkUsers) countUsers(region string, queuedBytes int) int {
	self, now := u.Topology.Self(), u.Loop.Now()
	// A share of the window can be below usageNoticeBytes.
	isUser := queuedBytes >= usageNoticeBytes || queuedBytes >= minSharedWindowBytes && len(u.noticeTimes[region]) > 1
	if isUser && now.Sub(u.noticeTimes[region][self.ID]) >= usageNoticeInterval {
		u.recordNotice(region, self.ID)
		maps.DeleteFunc(u.noticeTimes[region], func(_ topology.NodeID, noticeTime mono.Time) bool { return now.Sub(noticeTime) > 2*usageNoticeInterval })
		for _, node := range topology.ListRegionNodes(u.Topology, self.Region) {
			if node.ID != self.ID && u.isWorking(node.ID) {
				u.Network.Send(node.ID, peer.ClassReplication, kindUsageNotice, []byte(region))
			}
		}
	}
	return max(len(u.noticeTimes[region]), 1)
}
