package liveness

import (
	"time"

	"sunkv/internal/platform/mono"
)

const (
	// A list about third nodes gets one byte per listByteInterval to each peer, which is half of what healthy heartbeats
	// and beacons take. An unchanged list uses half of that, so that the burst refills.
	listByteInterval = time.Second / 160
	listBurstBytes   = 1200
)

// ListPacer limits the bytes that periodic messages to one peer spend on one list about third nodes. Such lists grow with
// the number of silent or slow peers, so unpaced they would sustain the congestion that makes peers silent.
type ListPacer struct {
	// refillTime is when the whole burst is available again, and repeatTime when an unchanged list is due.
	refillTime, repeatTime mono.Time
}

// IsDue reports whether the list may be sent at now.
func (p *ListPacer) IsDue(now mono.Time, isChanged bool) bool {
	return (isChanged || now >= p.repeatTime) && p.refillTime.Sub(now) < listBurstBytes*listByteInterval
}

// RecordSend charges a list of byteCount bytes that was sent at now.
func (p *ListPacer) RecordSend(now mono.Time, byteCount int) {
	cost := time.Duration(byteCount) * listByteInterval
	p.refillTime, p.repeatTime = max(p.refillTime, now).Add(cost), now.Add(2*cost)
}
