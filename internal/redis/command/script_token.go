package command

import "sunkv/internal/redis/spec"

// requireScripts reports whether a block can run for the first time with its ONCE token. If not, it replies with NOSCRIPT.
//
// A block whose node lacks a script still reaches the shard, since an earlier attempt may have run at another node. If none
// has, the shard remembers the refusal, so that a delayed attempt cannot take effect after the client was told that the
// block failed. Only a block that brings all its sources can then use the token.
func (e *execution) requireScripts(commands [][]byte, token []byte) bool {
	hasDigest, lacksCode := false, false
	for _, encoded := range commands {
		if specsByOpcode[encoded[0]].IsScript() {
			envelope := findScriptEnvelope(encoded)
			hasDigest, lacksCode = hasDigest || envelope.flags&scriptHasInlineSource == 0, lacksCode || len(e.findScriptCode(envelope)) == 0
		}
	}
	if !hasDigest {
		return true
	}
	// The refusal has a token of its own, which is longer than any client's.
	refusal := append(make([]byte, spec.MaxTokenBytes), token...)
	if _, wasRefused := e.getRecord(encodeTokenKey(refusal)); !wasRefused {
		if !lacksCode {
			return true
		}
		e.insertRecord(encodeTokenKey(refusal), nil)
		e.retainToken(refusal)
	}
	e.replyError(spec.ErrNoScript)
	return false
}
