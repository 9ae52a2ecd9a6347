package peer

import "slices"

// AppendMarshal is Marshal, but appends to buffer.
func AppendMarshal(buffer []byte, message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
},
) []byte {
	start, sizeBytes := len(buffer), message.SizeVT()
	buffer = slices.Grow(buffer, sizeBytes)[:start+sizeBytes]
	if _, err := message.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		panic(err)
	}
	return buffer
}

// Marshal encodes a generated protobuf message. Their encoders have no failure case for proto3 messages.
func Marshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}
