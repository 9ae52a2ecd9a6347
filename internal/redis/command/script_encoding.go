package command

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
)

// scriptFlags describe a script in a payload. The state machine enforces each permission, so it does not rely on the analysis.
type scriptFlags uint64

const (
	scriptMayUseUndeclaredKeys scriptFlags = 1 << iota
	scriptMayPublish
	// scriptHasInlineSource reports that the client sent the source, and not a digest.
	scriptHasInlineSource
	// scriptHasUser reports that the envelope has a user name and permissions.
	scriptHasUser
	// scriptHasSharedCode, since version 6, stands for the block's first code with the same digestHash.
	scriptHasSharedCode
)

// The first byte of a script's code tells how the source follows.
const codePlain, codeDeflated = 0, 1

// minDeflatedBytes is the shortest source that is compressed.
const minDeflatedBytes = 256

// scriptEnvelope is the first argument of a script command in a payload. Each entry carries its script, so that shards store none.
type scriptEnvelope struct {
	flags scriptFlags
	// digestHash identifies the script to ONCE.
	digestHash uint64
	// shard is empty if the script uses no key, and code if its node does not know it.
	shard, code []byte
	// permissions is the result of acl.User.EncodedPermissions.
	userName, permissions []byte
}

func (s scriptEnvelope) encode() []byte {
	encoded := binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64+len(s.shard)+len(s.code)), uint64(s.flags))
	encoded = appendChunk(binary.AppendUvarint(encoded, s.digestHash), s.shard)
	if s.flags&scriptHasUser != 0 {
		encoded = appendChunk(appendChunk(encoded, s.userName), s.permissions)
	}
	return append(encoded, s.code...)
}

// decodeScriptEnvelope returns one without code for malformed input.
func decodeScriptEnvelope(encoded []byte) scriptEnvelope {
	input := decoder{data: encoded}
	envelope := scriptEnvelope{flags: scriptFlags(input.readUvarint()), digestHash: input.readUvarint(), shard: input.readChunk()}
	if envelope.flags&scriptHasUser != 0 {
		envelope.userName, envelope.permissions = input.readChunk(), input.readChunk()
	}
	envelope.code = input.data
	return envelope
}

// findScriptEnvelope takes an encoded script command.
func findScriptEnvelope(encoded []byte) scriptEnvelope {
	input := decoder{data: encoded[1:]}
	return decodeScriptEnvelope(input.readChunk())
}

// mayChangeAnyKey reports whether the command is a script that can write undeclared keys. arguments satisfies its arity.
func (s *Spec) mayChangeAnyKey(arguments [][]byte) bool {
	return s.IsScript() && s.Write && decodeScriptEnvelope(arguments[0]).flags&scriptMayUseUndeclaredKeys != 0
}

func encodeSource(source []byte) (code []byte) {
	if len(source) < minDeflatedBytes {
		return append([]byte{codePlain}, source...)
	}
	output := bytes.NewBuffer([]byte{codeDeflated})
	writer, _ := flate.NewWriter(output, flate.DefaultCompression)
	_, _ = writer.Write(source)
	_ = writer.Close()
	return output.Bytes()
}

// decodeSource takes code that is not empty, and inflates at most maxBytes.
func decodeSource(code []byte, maxBytes int) ([]byte, error) {
	if code[0] != codeDeflated {
		return code[1:], nil
	}
	return io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(code[1:])), int64(maxBytes)))
}
