package gossip

import (
	"bytes"
	"crypto/rand"
	"testing"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/peer"
)

func TestCompressedDifferenceNeedsTheSameBase(t *testing.T) {
	base := &clusterstate.State{Version: 1}
	for id := range uint64(200) {
		base.Members = append(base.Members, &clusterstate.Member{Id: id, Name: rand.Text(), PeerAddress: rand.Text(), Version: 1})
	}
	next := base.CloneVT()
	next.Version++
	for _, member := range next.Members {
		member.Version, member.Status = next.Version, clusterstate.Status_STATUS_LOST
	}
	var c compression
	c.addState(base)
	c.addState(next)
	difference := next.Subtract(base.Version)
	compressed := c.compressDifference(difference)
	decoded, err := decompressDifference(compressed, base)
	if err != nil || !bytes.Equal(peer.Marshal(decoded), peer.Marshal(difference)) || 5*len(compressed) > difference.SizeVT() {
		t.Fatalf("%d bytes were compressed to %d with the error %v, expected an equal result from a fifth", difference.SizeVT(), len(compressed), err)
	}
	base.Members[100].Name = rand.Text()
	if _, err := decompressDifference(compressed, base); err == nil {
		t.Error("another base gave no error")
	}
}
