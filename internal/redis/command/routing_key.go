package command

// FindRoutingKey returns a key in the shard of a command, unless the command is invalid. words starts with its name.
func (s *Spec) FindRoutingKey(words [][]byte) (key string, found bool) {
	if !s.AcceptsCount(len(words)) {
		return "", false
	}
	if s.opcode == opcodeScan {
		tag, err := findScanShard(words[1:])
		return "{" + string(tag) + "}", err == nil
	}
	keys, _, err := s.FindKeys(words)
	if err != nil || len(keys) == 0 {
		return "", false
	}
	return string(keys[0]), true
}
