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
	// chronyd is stale after maxMissedUpdateCount of its update intervals, which count as at least minUpdateSeconds.
	maxMissedUpdateCount, minUpdateSeconds = 8, 1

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

// fetchTracking uses a new socket, which no late reply to an earlier query reaches. It limits LastUpdateInterval to the
// polling interval if that can decide whether chronyd is stale.
func (s ChronySource) fetchTracking() (*chrony.Tracking, error) {
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(s.Address))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(chronyTimeout)); err != nil {
		return nil, err
	}
	client := &chrony.Client{Connection: connection}
	reply, err := fetchReply[*chrony.ReplyTracking](client, chrony.NewTrackingPacket())
	if err != nil {
		return nil, err
	}
	tracking := &reply.Tracking
	// After an outage of its servers, chronyd reports the length of that outage as the last update interval.
	if time.Since(tracking.RefTime) > maxMissedUpdateCount*minUpdateSeconds*time.Second {
		pollSeconds, err := fetchPollSeconds(client)
		if err != nil {
			return nil, err
		}
		tracking.LastUpdateInterval = min(tracking.LastUpdateInterval, pollSeconds)
	}
	return tracking, nil
}

// fetchPollSeconds returns the polling interval of the selected source, or 0 if none is selected.
func fetchPollSeconds(client *chrony.Client) (float64, error) {
	sources, err := fetchReply[*chrony.ReplySources](client, chrony.NewSourcesPacket())
	if err != nil {
		return 0, err
	}
	for index := range int32(sources.NSources) {
		source, err := fetchReply[*chrony.ReplySourceData](client, chrony.NewSourceDataPacket(index))
		if err != nil {
			return 0, err
		}
		if source.State == chrony.SourceStateSync {
			return math.Ldexp(1, int(source.Poll)), nil
		}
	}
	return 0, nil
}

func fetchReply[Reply chrony.ResponsePacket](client *chrony.Client, request chrony.RequestPacket) (reply Reply, err error) {
	response, err := client.Communicate(request)
	if err != nil {
		return reply, err
	}
	reply, isExpected := response.(Reply)
	if !isExpected {
		return reply, fmt.Errorf("its reply has type %d, expected %T", response.GetType(), reply)
	}
	return reply, nil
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
	case age.Seconds() > maxMissedUpdateCount*max(tracking.LastUpdateInterval, minUpdateSeconds):
		return Report{}, fmt.Errorf("chronyd is stale: its last measurement is %v old", age.Round(time.Second))
	}
	errorSeconds := math.Abs(tracking.CurrentCorrection) + math.Abs(tracking.RootDispersion) + math.Abs(tracking.RootDelay)/2
	maxError := time.Duration(min(errorSeconds, math.MaxInt32) * float64(time.Second))
	return Report{MaxError: maxError, MaxDrift: maxOscillatorDrift, MeasuredAt: tracking.RefTime}, nil
}
