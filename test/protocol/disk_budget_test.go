package protocol

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/testing/virtualcluster"
)

// submitOnceBlocks submits 20 blocks that store the reply of a read of key, and adds each success to successCount.
func submitOnceBlocks(t *testing.T, client *virtualcluster.Node, readName, key string, successCount *int) {
	for index := range 20 {
		client.Executor.Submit(encodeBlock(t, client, fmt.Sprint("ONCE ", key, " token", index), readName+" "+key), func(response kv.Response) {
			if response.Err == nil {
				*successCount++
			}
		})
	}
}

func TestStoredRepliesOfASmallShardReserveLittleSpace(t *testing.T) {
	c, successCount := startSmallDisks(t), 0
	c.CreateShard(c.Nodes[0], "s")
	submitOnceBlocks(t, c.Nodes[0], "HGETALL", "{s}hash", &successCount)
	c.RunFor(time.Second)
	if successCount != 20 {
		t.Errorf("%d blocks succeeded within 1s, expected 20", successCount)
	}
}

func TestStoredRepliesOfUnappliedPaddingFillNoDisk(t *testing.T) {
	c, successCount, names := startSmallDisks(t), 0, []string{"a", "b", "c", "d", "e", "f"}
	client := c.Nodes[0]
	for _, name := range names {
		c.CreateShard(client, name)
	}
	for _, name := range names {
		client.Executor.Submit(c.NewRequest(client, "SETRANGE", "{"+name+"}key", "1000000", "x"), func(kv.Response) {})
		submitOnceBlocks(t, client, "GET", "{"+name+"}key", &successCount)
	}
	c.RunFor(10 * time.Second)
	if successCount == 0 || successCount > 40 {
		t.Errorf("%d blocks stored 1 MB each, expected 1 to 40", successCount)
	}
}

func TestSmallDiskDelaysOnlyItsOwnShards(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Configure: func(config *services.Config) {
		usage := diskspace.Usage{AvailableBytes: 100 << 30, SizeBytes: 100 << 30}
		if config.Self.Region == "frankfurt" {
			usage = diskspace.Usage{AvailableBytes: smallDiskBytes, SizeBytes: smallDiskBytes}
		}
		config.MeasureDisk = func() (diskspace.Usage, error) { return usage, nil }
	}})
	client, successCount := c.Node("tokyo"), 0
	c.ReplaceVoter(c.CreateShard(client, "busy"), c.Node("oregon"), c.Node("frankfurt"))
	c.CreateShard(client, "other")
	for _, name := range []string{"busy", "other"} {
		for range 30 {
			client.Executor.Submit(c.NewRequest(client, "SETRANGE", "{"+name+"}key", "1000000", ""), func(response kv.Response) {
				if response.Err == nil && name == "other" {
					successCount++
				}
			})
		}
		c.RunFor(10 * time.Millisecond)
	}
	c.RunFor(300 * time.Millisecond)
	if successCount != 30 {
		t.Errorf("%d writes of the other shard succeeded within 300ms, expected 30", successCount)
	}
}
