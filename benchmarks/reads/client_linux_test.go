package reads_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"

	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/respclient"
)

const (
	pageLength, preloadedEntryCount = 10, 12
	// An entry of XREVRANGE has an array, its id, an array, a field and its value.
	tokensPerEntry             = 5
	shardExponent, keyExponent = 0.8, 0.99
)

// commandKind selects GET, XREVRANGE, SET or XADD.
type commandKind struct{ isStream, isWrite bool }

// dataset describes shards whose strings have the indexes below stringCount, and whose streams follow.
type dataset struct {
	prefix                               string
	shardCount, stringCount, streamCount int
	shards, keys                         loadgen.ZipfTable
	// A stream's version is its number of entries, and each entry is the value of its version.
	versions []loadgen.KeyVersions
}

func newDataset(prefix string, shardCount, stringCount, streamCount int) *dataset {
	d := &dataset{prefix: prefix, shardCount: shardCount, stringCount: stringCount, streamCount: streamCount}
	d.versions = make([]loadgen.KeyVersions, d.computeKey(shardCount, 0))
	for rank := range shardCount {
		d.shards.AddRank(rank, shardExponent)
	}
	for rank := range max(stringCount, streamCount) {
		d.keys.AddRank(rank, keyExponent)
	}
	return d
}

func (d *dataset) computeKey(shard, index int) int {
	return shard*(d.stringCount+d.streamCount) + index
}

func (d *dataset) formatShard(shard int) string { return d.prefix + strconv.Itoa(shard) }

func (d *dataset) appendKeyName(buffer []byte, key int) []byte {
	buffer = strconv.AppendInt(append(append(buffer, '{'), d.prefix...), int64(key/d.computeKey(1, 0)), 10)
	return strconv.AppendInt(append(buffer, "}k"...), int64(key%d.computeKey(1, 0)), 10)
}

func (d *dataset) drawKey(random *rand.Rand, isStream bool) int {
	first, count := 0, d.stringCount
	if isStream {
		first, count = d.stringCount, d.streamCount
	}
	return d.computeKey(int(d.shards.DrawIndex(random, d.shardCount)), first+int(d.keys.DrawIndex(random, count)))
}

// request is a write of version, or a read that must return at least version.
type request struct {
	commandKind
	key     int
	version uint32
}

// client is one connection, which checks every reply.
type client struct {
	*respclient.Conn
	data     *dataset
	random   *rand.Rand
	requests []request
	call     respclient.Call
	keyName  []byte
	value    loadgen.Value
}

// addRandomRequest adds a request to the next exchange. A write avoids the keys that have one in flight.
func (c *client) addRandomRequest(kind commandKind) {
	for isAdded := false; !isAdded; {
		isAdded = c.tryAddRequest(kind, c.data.drawKey(c.random, kind.isStream))
	}
}

func (c *client) tryAddRequest(kind commandKind, key int) bool {
	versions := &c.data.versions[key]
	version, ok := versions.Acknowledged(), true
	if kind.isWrite {
		if version, ok = versions.TryStartWrite(); !ok {
			return false
		}
	}
	c.requests = append(c.requests, request{kind, key, version})
	switch kind {
	case commandKind{}:
		c.addCommand("GET", key, nil)
	case commandKind{isStream: true}:
		c.addCommand("XREVRANGE", key, nil, "+", "-", "COUNT", strconv.Itoa(pageLength))
	case commandKind{isWrite: true}:
		c.addCommand("SET", key, c.value.Fill(key, version))
	default:
		c.addCommand("XADD", key, c.value.Fill(key, version), "*", "v")
	}
	return ok
}

// addCommand omits value if it is nil.
func (c *client) addCommand(name string, key int, value []byte, options ...string) {
	c.keyName = c.data.appendKeyName(c.keyName[:0], key)
	c.call.AddCommand(name, 1+len(options)+min(len(value), 1))
	c.call.AddBytes(c.keyName)
	c.call.AddStrings(options...)
	if value != nil {
		c.call.AddBytes(value)
	}
}

// exchangeRequests returns the error replies in refusals. err is a broken connection or a wrong reply.
func (c *client) exchangeRequests() (refusals []error, err error) {
	err = c.Exchange(&c.call)
	for tokens, index := c.call.Tokens, 0; err == nil && index < len(c.requests); index++ {
		rest := respclient.SkipElement(tokens)
		if tokens[0].Type == '-' {
			refusals = append(refusals, respclient.ServerError(tokens[0].Text))
		} else {
			err = c.checkReply(c.requests[index], tokens[:len(tokens)-len(rest)])
		}
		tokens = rest
	}
	c.call.Reset()
	c.requests = c.requests[:0]
	return refusals, err
}

// checkReply fails unless a read is linearizable, and a page has consecutive entries.
func (c *client) checkReply(r request, reply []respclient.Token) error {
	versions := &c.data.versions[r.key]
	switch {
	case r.isWrite && (r.isStream && reply[0].Type == '$' && reply[0].Number > 0 || !r.isStream && string(reply[0].Text) == "OK"):
		versions.AcknowledgeWrite(r.version)
		return nil
	case r.isWrite || r.isStream && len(reply) != 1+pageLength*tokensPerEntry:
		return fmt.Errorf("request %+v got a reply of %d tokens that starts with %+v", r, len(reply), reply[0])
	case !r.isStream:
		return loadgen.CheckValue(r.key, reply[0].Text, r.version, versions.Sent())
	}
	minVersion, maxVersion := r.version, versions.Sent()
	for index := tokensPerEntry; index < len(reply); index += tokensPerEntry {
		if err := loadgen.CheckValue(r.key, reply[index].Text, minVersion, maxVersion); err != nil {
			return err
		}
		minVersion = binary.LittleEndian.Uint32(reply[index].Text) - 1
		maxVersion = minVersion
	}
	return nil
}

// preloadShard repeats the commands that fail. An entry has a fixed id, so it is added once.
func (c *client) preloadShard(shard int, retry func(attempt func() error) error) (err error) {
	const batchLength = 250
	d := c.data
	send := func(isComplete func(last respclient.Token) bool) error {
		defer c.call.Reset()
		return retry(func() error {
			err := c.Exchange(&c.call)
			if err == nil && !isComplete(c.call.Tokens[len(c.call.Tokens)-1]) {
				err = fmt.Errorf("preload of shard %s is incomplete after the first reply %q", d.formatShard(shard), c.call.Tokens[0].Text)
			}
			return err
		})
	}
	for first := 0; first < d.stringCount && err == nil; first += batchLength {
		count := min(batchLength, d.stringCount-first)
		c.call.AddCommand("MSET", 2*count)
		for key := d.computeKey(shard, first); key < d.computeKey(shard, first+count); key++ {
			c.call.AddBytes(d.appendKeyName(nil, key))
			c.call.AddBytes(c.value.Fill(key, 0))
		}
		err = send(func(last respclient.Token) bool { return last.Type == '+' })
	}
	for key := d.computeKey(shard, d.stringCount); key < d.computeKey(shard+1, 0) && err == nil; key++ {
		c.call.AddWords("MULTI")
		for range preloadedEntryCount {
			version, _ := d.versions[key].TryStartWrite()
			c.addCommand("XADD", key, c.value.Fill(key, version), fmt.Sprint("1700000000000-", version), "v")
			d.versions[key].AcknowledgeWrite(version)
		}
		c.addCommand("XLEN", key, nil)
		c.call.AddWords("EXEC")
		err = send(func(last respclient.Token) bool { return last.Number == preloadedEntryCount })
	}
	return err
}
