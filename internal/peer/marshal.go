package peer

// Marshal encodes a generated protobuf message. Their encoders have no failure case for proto3 messages.
func Marshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}
