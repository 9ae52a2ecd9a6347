package protocol

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
)

// Values of 16 kB reach the work limit with far fewer fields than small ones.
func TestHashIsReadableAfterManyFieldsExpire(t *testing.T) {
	const batchCount, batchSize, valueBytes = 100, 50, 16_000
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}})
	node, value := c.Nodes[0], strings.Repeat("v", valueBytes)
	c.MustRun(node, "HSET", "{s}hash", "live", "value")
	expiry := node.WallTime().Add(time.Minute)
	for batch := range batchCount {
		var fields, pairs []string
		for index := range batchSize {
			field := strconv.Itoa(batch*batchSize + index)
			fields, pairs = append(fields, field), append(pairs, field, value)
		}
		c.MustRun(node, slices.Concat([]string{"HSET", "{s}hash"}, pairs)...)
		c.MustRun(node, slices.Concat([]string{"HPEXPIREAT", "{s}hash", fmt.Sprint(expiry.UnixMilli()), "FIELDS", strconv.Itoa(batchSize)}, fields)...)
	}
	c.RunFor(expiry.Sub(node.WallTime()) + 100*time.Millisecond)
	if reply := c.MustRun(node, "HLEN", "{s}hash"); reply != ":1\r\n" {
		t.Fatalf("HLEN = %q after the expiry, expected 1", reply)
	}
	if reply := c.MustRun(node, "HGETALL", "{s}hash"); reply != "*2\r\n$4\r\nlive\r\n$5\r\nvalue\r\n" {
		t.Errorf("HGETALL = %.200q, expected the live field", reply)
	}
}
