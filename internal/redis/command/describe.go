package command

import "strings"

const maxDescribedKeyBytes = 128

// DescribePayload returns the name of a payload's command and, if it has a fixed position, a prefix of its first key.
func DescribePayload(payload []byte) []string {
	if len(payload) > 0 && payload[0]&payloadKindMask == payloadBlock {
		return []string{"EXEC"}
	}
	if len(payload) < 2 || payload[0]&payloadKindMask != payloadSingle || specsByOpcode[payload[1]] == nil {
		return []string{"(pipeline)"}
	}
	described, arguments := specsByOpcode[payload[1]], decoder{data: payload[2:]}
	words := []string{strings.ToUpper(described.Name)}
	var key []byte
	for range described.FirstKey {
		key = arguments.readChunk()
	}
	if len(key) > 0 {
		words = append(words, string(key[:min(len(key), maxDescribedKeyBytes)]))
	}
	return words
}
