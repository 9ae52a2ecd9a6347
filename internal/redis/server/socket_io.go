package server

import (
	"bytes"
	"cmp"
	"strings"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
)

// maxPollGap is the time after an empty XREAD BLOCK within which the same command of a shared connection continues it. It is
// shorter than a commit between regions, so the client cannot have completed a write meanwhile.
const maxPollGap = 50 * time.Millisecond

// streamPoll is an XREAD BLOCK that has returned no entry. The Streams adapter repeats it from "$" until its first entry, and
// would miss those of one round trip to the lease holder each time.
type streamPoll struct {
	digest payloadDigest
	// resumedPayloads has one element per shard, which is nil if no read of it has succeeded.
	resumedPayloads [][]byte
	endedAt         mono.Time
}

// recordPoll takes the digest of a read that ends without an entry, and its payloads with "$" resolved.
func (c *connection) recordPoll(digest payloadDigest, resumedPayloads ...[]byte) {
	byteCount := 0
	for _, payload := range resumedPayloads {
		byteCount += len(payload)
	}
	if c.isShared() && byteCount <= smallItemBytes {
		c.lastPoll = streamPoll{digest: digest, resumedPayloads: resumedPayloads, endedAt: c.server.config.Clock.Now()}
	}
}

// takePoll returns the resumed payloads of the read that the current XREAD BLOCK repeats at once, or shardCount nils.
func (c *connection) takePoll(digest payloadDigest, shardCount int) [][]byte {
	last := c.lastPoll
	c.lastPoll = streamPoll{}
	if last.digest == digest && c.receiptTime.Sub(last.endedAt) < maxPollGap && c.isAlone() {
		return last.resumedPayloads
	}
	return make([][]byte, shardCount)
}

// readSincePoll is readNow for an XREAD BLOCK. If that resolves "$" to other ids than polledPayload has, it returns the
// entries since those. polledPayload may be nil.
func (c *connection) readSincePoll(request kv.Request, polledPayload []byte) kv.Response {
	response := c.readNow(request)
	if polledPayload == nil {
		return response
	}
	if resumed, isBlocked := command.ResumeBlockedRead(request.Payload, response.Result); !isBlocked || bytes.Equal(resumed, polledPayload) {
		return response
	}
	request.Payload = polledPayload
	missed := c.readNow(request)
	if _, reply := command.SplitBlockedResult(missed.Result); missed.Err != nil || reply != nil {
		return missed
	}
	return response
}

// isRoomChannel reports whether a channel has the form PREFIX#/NAMESPACE#ROOM#, and a hash tag only after its prefix. The Redis
// adapter subscribes to it with a pattern that can lack the tag.
func isRoomChannel(channel pubsub.Topic) bool {
	prefix, _, found := strings.Cut(channel.Name, "#/")
	return found && channel.Kind == pubsub.Kind_KIND_CHANNEL && channel.Shard != command.DefaultShard &&
		strings.HasSuffix(channel.Name, "#") && !strings.Contains(prefix, "{")
}

// publish is pubsub.Service.Publish, and also sends the message of a room to the patterns without a hash tag.
func (s *Server) publish(publisher pubsub.Publisher, channel pubsub.Topic, payload []byte, deadline mono.Time, done func(subscriberCount int, err error)) {
	if !isRoomChannel(channel) {
		s.config.PubSub.Publish(publisher, channel, payload, deadline, done)
		return
	}
	shards := []string{channel.Shard, command.DefaultShard}
	missingCount, totalCount, firstErr := len(shards), 0, error(nil)
	for _, channel.Shard = range shards {
		s.config.PubSub.Publish(publisher, channel, payload, deadline, func(subscriberCount int, err error) {
			if totalCount, firstErr = totalCount+subscriberCount, cmp.Or(firstErr, err); totalCount > 0 {
				firstErr = nil // An error would mean that no subscriber gets the message.
			}
			if missingCount--; missingCount == 0 {
				done(totalCount, firstErr)
			}
		})
	}
}
