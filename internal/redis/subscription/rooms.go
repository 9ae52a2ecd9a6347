package subscription

import (
	"cmp"
	"fmt"
	"strings"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/spec"
)

var errPartialRoomMessage = fmt.Errorf("%w: the message was sent in only one of its two shards", kv.ErrOutcomeUnknown)

// isRoomChannel reports whether a channel has the form PREFIX#/NAMESPACE#ROOM#, and a hash tag only after its prefix. Socket.IO's Redis
// adapter subscribes to it with a pattern that can lack the tag.
func isRoomChannel(channel pubsub.Topic) bool {
	prefix, _, found := strings.Cut(channel.Name, "#/")
	return found && channel.Kind == pubsub.Kind_KIND_CHANNEL && channel.Shard != spec.DefaultShard &&
		strings.HasSuffix(channel.Name, "#") && !strings.Contains(prefix, "{")
}

// publish is pubsub.Service.Publish, and also sends the message of a room to the patterns without a hash tag. Such a message
// can yield both subscribers and an error.
func (h *Hub) publish(publisher pubsub.Publisher, channel pubsub.Topic, payload []byte, deadline mono.Time, done func(subscriberCount int, err error)) {
	if !isRoomChannel(channel) {
		h.service.Publish(publisher, channel, payload, deadline, done)
		return
	}
	shards := []string{channel.Shard, spec.DefaultShard}
	missingCount, totalCount, firstErr := len(shards), 0, error(nil)
	for _, channel.Shard = range shards {
		h.service.Publish(publisher, channel, payload, deadline, func(subscriberCount int, err error) {
			totalCount, firstErr = totalCount+subscriberCount, cmp.Or(firstErr, err)
			missingCount--
			if missingCount == 0 {
				done(totalCount, firstErr)
			}
		})
	}
}
