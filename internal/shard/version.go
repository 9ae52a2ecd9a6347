package shard

// HasUnknownFields reports whether a later version has set a field that this binary lacks.
func (x *Write) HasUnknownFields() bool { return len(x.unknownFields) > 0 }
