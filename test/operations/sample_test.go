package operations

import (
	"slices"
	"strings"

	"sunkv/internal/adminapi"
)

// The committed files in testdata hold this sample. Do not change it while their format is supported.
const (
	// sampleExpiry is in the year 2200, in Unix milliseconds.
	sampleExpiry = "7258118400000"
	// sampleStreamID is later than any id that a clock generates.
	sampleStreamID = "7258118400000-5"
	// unusualKey is in a shard whose name is no valid file name.
	unusualKey = "{../a b,\"é\"\n}key"
)

var (
	sampleRegions  = []string{"frankfurt", "tokyo", "virginia"}
	sampleLongText = strings.Repeat("long", 2000)
)

// writeSample creates three shards with every type of record.
func (f *fixture) writeSample() {
	f.expectOutput("frankfurt, tokyo, virginia", "shard", "create", "resident", "--regions", strings.Join(sampleRegions, ","))
	for _, words := range [][]any{
		{"SET", "{resident}key", "value"}, {"SET", unusualKey, "\x00\xff"},
		{"SET", "{acme}string", "value"}, {"SET", "{acme}expiring", "value", "PXAT", sampleExpiry},
		{"HSET", "{acme}small", "field", "value"}, {"HSET", "{acme}large", "field", sampleLongText},
		{"XADD", "{acme}stream", "1-1", "text", "first"}, {"XADD", "{acme}stream", sampleStreamID, "text", "second"},
		{"SET", "{acme}deleted", "value"}, {"DEL", "{acme}deleted"},
	} {
		f.runRedis(words...)
	}
}

// checkSample reads the sample, and writes to it.
func (f *fixture) checkSample() {
	f.t.Helper()
	f.expectReply("value", "GET", "{resident}key")
	f.expectReply("\x00\xff", "GET", unusualKey)
	f.expectReply("[value value <nil>]", "MGET", "{acme}string", "{acme}expiring", "{acme}deleted")
	f.expectReply("-1", "TTL", "{acme}string")
	if timeToLive := f.runRedis("TTL", "{acme}expiring"); len(timeToLive) != 10 {
		f.t.Fatalf("seconds until the year 2200 = %s, expected 10 digits", timeToLive)
	}
	f.expectReply("value", "HGET", "{acme}small", "field")
	f.expectReply(sampleLongText, "HGET", "{acme}large", "field")
	f.expectReply("[[1-1 [text first]] ["+sampleStreamID+" [text second]]]", "XRANGE", "{acme}stream", "-", "+")
	f.expectReply("7258118400000-6", "XADD", "{acme}stream", "*", "text", "third")
	var shard adminapi.Shard
	f.decodeOutput(&shard, "shard", "show", "resident")
	if !slices.Equal(shard.AllowedRegions, sampleRegions) {
		f.t.Fatalf("allowed regions = %q, expected %q", shard.AllowedRegions, sampleRegions)
	}
}
