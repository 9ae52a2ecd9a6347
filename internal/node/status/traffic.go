package status

import (
	"sunkv/internal/adminapi"
	"sunkv/internal/placement/demand"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
)

// trafficMeter turns the counters of bytes and requests into rates over the last trafficSamplePeriod.
type trafficMeter struct {
	config    Config
	timer     eventloop.Timer
	sampledAt mono.Time
	sentBytes map[string][peer.MeteredClassCount]uint64
	// sentMbitS is replaced and never modified, because reports refer to it.
	sentMbitS    map[string]adminapi.ClassRates
	requests     demand.RequestTotals
	requestRates adminapi.RequestRates
}

func startTrafficMeter(config Config) *trafficMeter {
	meter := &trafficMeter{config: config, sampledAt: config.Loop.Now(), sentBytes: map[string][peer.MeteredClassCount]uint64{}}
	meter.timer = config.Loop.NewTimer(meter.takeSample)
	meter.timer.Reset(trafficSamplePeriod)
	return meter
}

func (m *trafficMeter) takeSample() {
	now := m.config.Loop.Now()
	m.sentMbitS = map[string]adminapi.ClassRates{}
	for _, region := range m.config.Topology.Regions() {
		if region == m.config.Topology.Self().Region {
			continue
		}
		var current [peer.MeteredClassCount]uint64
		rates := adminapi.ClassRates{}
		for class := range peer.MeteredClassCount {
			current[class], _ = m.config.Network.Traffic(region, class)
			rates[ClassNames[class]] = float64(current[class]-m.sentBytes[region][class]) * 8 / 1e6 / now.Sub(m.sampledAt).Seconds()
		}
		m.sentBytes[region], m.sentMbitS[region] = current, rates
	}
	requests, seconds := m.config.ReadRequestTotals(), now.Sub(m.sampledAt).Seconds()
	m.requestRates = adminapi.RequestRates{
		Reads: float64(requests.Reads-m.requests.Reads) / seconds, Writes: float64(requests.Writes-m.requests.Writes) / seconds,
		ForwardedReads: float64(requests.ForwardedReads-m.requests.ForwardedReads) / seconds,
	}
	m.requests, m.sampledAt = requests, now
	m.timer.Reset(trafficSamplePeriod)
}
