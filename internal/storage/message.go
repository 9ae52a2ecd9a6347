package storage

import "fmt"

// LoadMessage decodes the value of key into a generated protobuf message, which stays empty if the key is absent.
func LoadMessage(reader Reader, key string, message interface{ UnmarshalVT([]byte) error }) error {
	value, _, err := reader.Get([]byte(key), nil)
	if err == nil {
		err = message.UnmarshalVT(value)
	}
	if err != nil {
		return fmt.Errorf("load key %q: %w", key, err)
	}
	return nil
}
