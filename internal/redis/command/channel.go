package command

import "bytes"

// FindChannelShard validates a channel's name and returns its shard.
func FindChannelShard(channel []byte) (string, error) {
	if err := checkLength("channel", len(channel), MaxKeyBytes); err != nil {
		return "", err
	}
	return internShardName(findHashTag(channel))
}

// FindPatternShard validates a pattern of channels and returns the one shard that it covers.
func FindPatternShard(pattern []byte) (string, error) {
	if err := checkLength("pattern", len(pattern), maxPatternBytes); err != nil {
		return "", err
	}
	tag := findHashTag(pattern)
	if bytes.ContainsAny(tag, globCharacters) {
		return "", Errorf("ERR a pattern covers one shard, but its hash tag %q has a wildcard", tag)
	}
	return internShardName(tag)
}
