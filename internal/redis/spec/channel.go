package spec

import "bytes"

// FindChannelShard validates a channel's name and returns its shard.
func FindChannelShard(channel []byte) (string, error) {
	if err := CheckLength("channel", len(channel), MaxKeyBytes); err != nil {
		return "", err
	}
	return InternShardName(FindHashTag(channel))
}

// FindPatternShard validates a pattern of channels and returns the one shard that it covers.
func FindPatternShard(pattern []byte) (string, error) {
	if err := CheckLength("pattern", len(pattern), maxPatternBytes); err != nil {
		return "", err
	}
	tag := FindHashTag(pattern)
	if bytes.ContainsAny(tag, globCharacters) {
		return "", Errorf("ERR a pattern covers one shard, but its hash tag %q has a wildcard", tag)
	}
	return InternShardName(tag)
}

// globCharacters have a special meaning in a pattern.
const globCharacters = `*?[\`
