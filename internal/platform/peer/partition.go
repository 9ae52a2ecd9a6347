package peer

import "sunkv/internal/platform/eventloop"

// Splitter divides a message among the partitions. It runs on any goroutine.
type Splitter func(message Message, deliver func(partition int, handle func()))

// PartitionedNetwork is a Network that partitions use too.
type PartitionedNetwork interface {
	// NewPort returns the Network of the next partition.
	NewPort(loop eventloop.Partition) Network
	// Split makes the messages of kind bypass the node loop.
	Split(kind Kind, split Splitter)
	// Select chooses the port whose handler the node loop calls for a message of kind, or -1 for all, which is the default.
	Select(kind Kind, choose func(Message) int)
}

// DecodeCallRequest returns the body of a request of a Method, or false for any other message.
func DecodeCallRequest(payload []byte) (body []byte, isRequest bool) {
	if len(payload) < callHeaderBytes || payload[0] != callRequest && payload[0] != callRepeat {
		return nil, false
	}
	body, _, _, err := DecodeRequest(payload[callHeaderBytes:])
	return body, err == nil
}
