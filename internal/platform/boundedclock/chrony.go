package boundedclock

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"time"

	"github.com/facebook/time/ntp/chrony"
)

const (
	// DefaultChronyAddress is where chronyd answers monitoring commands unless it is configured otherwise.
	DefaultChronyAddress = "127.0.0.1:323"

	chronyTimeout = 200 * time.Millisecond
	// maxOscillatorDrift bounds the rate error that chronyd has not corrected.
	maxOscillatorDrift = 200e-6
	// chronyd is stale after maxMissedUpdateCount of its update intervals, which count as at least a second.
	maxMissedUpdateCount = 8

	// These values are part of chronyd's protocol.
	leapNormal, leapUnsynchronized = 0, 3
	localReferenceID               = 0x7f7f0101
)

// ChronySource reads the tracking data of the chronyd that controls this machine's clock.
type ChronySource struct {
	// Address is its UDP command port.
	Address netip.AddrPort
}

// Query implements Source.
func (s ChronySource) Query() (Report, error) {
	tracking, err := s.fetchTracking()
	if err != nil {
		return Report{}, fmt.Errorf("chronyd at %s does not answer: %w", s.Address, err)
	}
	return convertTracking(tracking, time.Now())
}

// QueryInterval implements Source.
func (ChronySource) QueryInterval() time.Duration { return 250 * time.Millisecond }

// fetchTracking uses a new socket, which no late reply to an earlier query reaches.
func (s ChronySource) fetchTracking() (*chrony.Tracking, error) {
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(s.Address))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(chronyTimeout)); err != nil {
		return nil, err
	}
	client := chrony.Client{Connection: connection}
	response, err := client.Communicate(chrony.NewTrackingPacket())
	if err != nil {
		return nil, err
	}
	reply, isTracking := response.(*chrony.ReplyTracking)
	if !isTracking {
		return nil, fmt.Errorf("its reply has type %d, expected tracking data", response.GetType())
	}
	return &reply.Tracking, nil
}

// convertTracking counts the correction that chronyd has yet to make as an error, because slewing changes the monotonic clock too.
func convertTracking(tracking *chrony.Tracking, now time.Time) (Report, error) {
	age := now.Sub(tracking.RefTime)
	switch {
	case tracking.LeapStatus == leapUnsynchronized:
		return Report{}, errors.New("chronyd is not synchronized")
	case tracking.RefID == localReferenceID:
		return Report{}, errors.New("chronyd is not synchronized, and takes the local clock as its reference")
	case tracking.LeapStatus != leapNormal:
		return Report{}, errors.New("chronyd announces a leap second")
	case age.Seconds() > maxMissedUpdateCount*max(tracking.LastUpdateInterval, 1):
		return Report{}, fmt.Errorf("chronyd is stale: its last measurement is %v old", age.Round(time.Second))
	}
	errorSeconds := math.Abs(tracking.CurrentCorrection) + math.Abs(tracking.RootDispersion) + math.Abs(tracking.RootDelay)/2
	maxError := time.Duration(min(errorSeconds, math.MaxInt32) * float64(time.Second))
	return Report{MaxError: maxError, MaxDrift: maxOscillatorDrift, MeasuredAt: tracking.RefTime}, nil
}
