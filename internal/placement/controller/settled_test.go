package controller_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func TestPinIsNotSettledWhileAReaderLacksItsState(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 1, Settings: `{"policy": "static"}`})
	f.pin("tokyo", "singapore", "oregon", "frankfurt")
	f.waitForPlacement(30*time.Second, "tokyo [frankfurt oregon singapore] [oregon singapore tokyo]")
	f.pin("tokyo", "singapore", "oregon")
	f.waitForPlacement(30*time.Second, "tokyo [oregon singapore] [oregon singapore tokyo]")
	for index := range 10 {
		f.MustRun(f.Node("tokyo"), "SET", fmt.Sprint("{acme}", index), strings.Repeat("x", 10_000))
	}
	// The final pass of the copy, which follows the addition of the learner, never arrives.
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		status, _ := f.Node("tokyo").Host.Status(f.id)
		return packet.Class != peer.ClassBulk || status.Config.FindNode(f.Node("frankfurt").ID()) == nil
	})
	f.pin("tokyo", "singapore", "oregon", "frankfurt")
	for range 500 {
		f.Node("tokyo").Placement.DescribeShard("acme", func(description adminapi.Shard, _ error) {
			if description.IsSettled {
				t.Fatalf("the shard is settled before frankfurt has its state: %+v", description)
			}
		})
		f.RunFor(10 * time.Millisecond)
	}
}
