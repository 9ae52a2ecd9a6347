package boundedclock

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/facebook/time/ntp/chrony"

	"sunkv/internal/platform/mono"
	"sunkv/internal/testing/chronytest"
)

const noError = "<nil>"

// waitForCause updates a new clock from address until the error of Read contains expected.
func waitForCause(t *testing.T, address netip.AddrPort, expected string) {
	t.Helper()
	local, clock := mono.NewSystemClock(), &Clock{}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		clock.Update(local, ChronySource{Address: address})
		before := time.Now()
		interval, err := clock.Read(local.Now())
		if after := time.Now(); err == nil && (interval.Latest < before.UnixNano() || interval.Earliest > after.UnixNano()) {
			t.Fatalf("the interval %+v excludes the server's time %d", interval, before.UnixNano())
		}
		if strings.Contains(fmt.Sprint(err), expected) {
			t.Logf("error bound %v, cause %v", time.Duration(interval.Latest-interval.Earliest)/2, err)
			return
		} else if before.After(deadline) {
			t.Fatalf("the cause is %v, expected %q", err, expected)
		}
	}
}

func TestChronyBoundsTheClockUntilItIsStaleOrStopped(t *testing.T) {
	t.Parallel()
	server := chronytest.StartServer(t)
	client := server.StartClient(t, "")
	waitForCause(t, client.CommandAddress, noError)
	server.Stop()
	waitForCause(t, client.CommandAddress, "is stale")
	client.Stop()
	waitForCause(t, client.CommandAddress, "does not answer")
}

// The first update after an outage has the length of that outage as its interval.
func TestChronyIsStaleAfterEightPollsDespiteAnEarlierOutage(t *testing.T) {
	t.Parallel()
	server := chronytest.StartServer(t)
	source := ChronySource{Address: server.StartClient(t, "minpoll 0 maxpoll 0 iburst").CommandAddress}
	waitForCause(t, source.Address, noError)
	server.Stop()
	waitForCause(t, source.Address, "is stale")
	server = server.RestartServer(t)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, err := source.Query(); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("chronyd has made no update after the outage: %v", err)
		}
	}
	server.Stop()
	time.Sleep((maxMissedUpdateCount + 1) * time.Second)
	if report, err := source.Query(); !strings.Contains(fmt.Sprint(err), "is stale") {
		t.Fatalf("the report is %+v with error %v, expected that chronyd is stale", report, err)
	}
}

func TestChronyWithoutUsableBound(t *testing.T) {
	t.Parallel()
	server := chronytest.StartServer(t)
	waitForCause(t, server.CommandAddress, "takes the local clock as its reference")
	waitForCause(t, server.StartClient(t, "noselect").CommandAddress, "is not synchronized")
	waitForCause(t, server.StartClient(t, "offset 0.0205").CommandAddress, "error bound of 20.")
	waitForCause(t, server.StartClient(t, "offset -0.0205").CommandAddress, "error bound of 20.")
}

func TestSilentChronyTimesOut(t *testing.T) {
	t.Parallel()
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	waitForCause(t, netip.MustParseAddrPort(socket.LocalAddr().String()), "timeout")
}

func TestTrackingData(t *testing.T) {
	now := time.Now()
	tracking := chrony.Tracking{RefTime: now.Add(-time.Minute), LastUpdateInterval: 16, CurrentCorrection: -0.001, RootDispersion: 0.002, RootDelay: 0.008}
	if report, err := convertTracking(&tracking, now); err != nil || report.MaxError != 7*time.Millisecond {
		t.Errorf("the report is %+v with error %v, expected a bound of 7ms", report, err)
	}
	tracking.LeapStatus = 1
	if _, err := convertTracking(&tracking, now); err == nil {
		t.Error("an announced leap second has a bound")
	}
}
