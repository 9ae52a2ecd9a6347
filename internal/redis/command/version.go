package command

import (
	"sunkv/internal/kv"
	"sunkv/internal/version"
)

var _ kv.VersionChecker = Machine{}

// FindMinVersion implements kv.VersionChecker.
func (m Machine) FindMinVersion(payload []byte) version.Number {
	if len(payload) == 0 {
		return 0
	}
	switch kind := payload[0] & payloadKindMask; {
	case kind == payloadSingle:
		return findCommandVersion(payload[1:])
	case kind == payloadBlock:
		return findMaxChunkVersion(payload[1:], findCommandVersion)
	case kind == payloadBatch:
		_, chunks := splitBatch(payload)
		return findMaxChunkVersion(chunks, func(chunk []byte) version.Number { return m.FindMinVersion(dropNestedBatch(chunk)) })
	case kind == payloadTokenImport:
		return 6
	case kind > payloadTimeReset:
		return version.Unknown
	}
	return 0
}

func findCommandVersion(encoded []byte) version.Number {
	if len(encoded) == 0 {
		return 0
	}
	switch spec := specsByOpcode[encoded[0]]; {
	case spec == nil:
		return version.Unknown
	case spec.IsScript() && findScriptEnvelope(encoded).flags&scriptHasSharedCode != 0, findDigestsHash(encoded) != nil:
		return 6
	default:
		return spec.MinVersion
	}
}

func findMaxChunkVersion(data []byte, findVersion func(chunk []byte) version.Number) (highest version.Number) {
	for input := (decoder{data: data}); input.hasMore(); {
		highest = max(highest, findVersion(input.readChunk()))
	}
	return highest
}

// decodeVersion returns the version whose effects and replies a payload has. Versions 2 to 4 logged an entryVersion of 0,
// and differ in the payload's header.
func decodeVersion(header byte, entryVersion version.Number) version.Number {
	switch {
	case header&payloadSinceVersion3 == 0:
		return 2
	case header&payloadSinceVersion4 == 0:
		return 3
	}
	return max(entryVersion, 4)
}
