package loadgen

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"

	"sunkv/internal/tools/history"
)

// RestoreKeys gives the keys of shard with the listed indexes their preloaded values again. It can be repeated.
func (c *Client) RestoreKeys(ctx context.Context, shard uint32, indexes []uint32) error {
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	return c.writeTransactions(ctx, shard, len(indexes), func(codec *codec, position int) error {
		key := history.Key{Shard: shard, Index: indexes[position]}
		if key.Index >= StreamCount {
			codec.addOperation(&history.Operation{Kind: history.Set, Key: key, Value: 1})
			return nil
		}
		ids, err := c.listAppendedIDs(ctx, key)
		if len(ids) > 0 {
			codec.AddCommand("XDEL", 1+len(ids))
			codec.addKey(key)
			codec.AddStrings(ids...)
		}
		return err
	})
}

// listAppendedIDs returns the ids of the entries after the preloaded ones.
func (c *Client) listAppendedIDs(ctx context.Context, key history.Key) (ids []string, err error) {
	codec := acquireCodec(c.Keyspace)
	defer codecPool.Put(codec)
	codec.AddCommand("XRANGE", 3)
	codec.addKey(key)
	codec.AddStrings(strconv.Itoa(c.Keyspace.CountInitialValues(key)+1), "+")
	if _, err := c.sendCall(ctx, key.Shard, codec); err != nil {
		return nil, err
	}
	err = codec.decodeEntries(key)
	for _, entry := range codec.entries {
		ids = append(ids, entry.ID.String())
	}
	return ids, err
}

// Changes describes the writes of Client.WriteChanges.
type Changes struct {
	// SizeShare is their number relative to the shard's preloaded values. StreamShare of them append an entry.
	SizeShare, StreamShare float64
	Keys                   ZipfTable
	Seed                   uint64
}

// WriteChanges writes to shard, but changes no reply: a string gets its preloaded value again, and
// entries go to a stream that no replay reads.
func (c *Client) WriteChanges(ctx context.Context, shard uint32, changes Changes) error {
	layout := &c.Keyspace[shard]
	random := rand.New(rand.NewPCG(changes.Seed, uint64(layout.Number)))
	return c.writeTransactions(ctx, shard, int(changes.SizeShare*float64(layout.StringCount+layout.EntryCount)), func(codec *codec, _ int) error {
		key := history.Key{Shard: shard, Index: StreamCount + changes.Keys.DrawIndex(random, layout.StringCount)}
		if random.Float64() >= changes.StreamShare {
			codec.addOperation(&history.Operation{Kind: history.Set, Key: key, Value: 1})
			return nil
		}
		codec.AddCommand("XADD", 4)
		codec.AddStrings("{"+layout.Name+"}unread", "*", streamField)
		codec.addValue(key, random.Uint64())
		return nil
	})
}

// writeTransactions calls addCommand with each position below commandCount, and sends the commands in batches.
func (c *Client) writeTransactions(ctx context.Context, shard uint32, commandCount int, addCommand func(*codec, int) error) error {
	codec := acquireCodec(c.Keyspace)
	defer codecPool.Put(codec)
	batchLength := c.Keyspace[shard].computeBatchLength()
	for first := 0; first < commandCount; first += batchLength {
		codec.Reset()
		codec.AddCommand("MULTI", 0)
		for position := first; position < min(first+batchLength, commandCount); position++ {
			if err := addCommand(codec, position); err != nil {
				return err
			}
		}
		codec.AddCommand("EXEC", 0)
		if _, err := c.sendCall(ctx, shard, codec); err != nil {
			return err
		}
	}
	return nil
}
