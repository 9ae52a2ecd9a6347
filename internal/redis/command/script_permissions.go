package command

import (
	"cmp"
	"slices"

	"sunkv/internal/platform/boundedcache"
	"sunkv/internal/redis/acl"
	"sunkv/internal/redis/spec"
)

// decodedUserSizeFactor bounds the memory of an acl.User relative to its encoding.
const decodedUserSizeFactor = 16

// scriptUsers holds users by their encoded permissions. It changes no result.
var scriptUsers = boundedcache.Cache[*acl.User]{MaxBytes: 16 << 20}

// RestrictScript limits a script command, after ScriptRegistry.Resolve, to the permissions of user.
func RestrictScript(words [][]byte, userName string, user *acl.User) {
	envelope := decodeScriptEnvelope(words[1])
	envelope.flags, envelope.userName, envelope.permissions = envelope.flags|scriptHasUser, []byte(userName), user.EncodedPermissions()
	words[1] = envelope.encode()
}

// checkPermissions returns the error reply to a command that the script's user may not run.
func (h *scriptHost) checkPermissions(called *Spec, words [][]byte) (err error) {
	if h.flags&scriptHasUser == 0 {
		return nil
	}
	if h.user == nil {
		if h.user, _ = scriptUsers.Get(h.permissions); h.user == nil {
			if h.user, err = acl.Decode(string(h.permissions)); err != nil {
				return err
			}
			scriptUsers.Put(h.permissions, h.user, decodedUserSizeFactor*len(h.permissions))
		}
	}
	decision := h.user.Check(&called.Command, words)
	h.charge(decision.StepCount)
	if h.exceedsWorkLimit() {
		return errTooMuchWork
	} else if decision.Reason != acl.Allowed {
		h.denial = cmp.Or(h.denial, decision)
		return spec.Error("ERR ACL failure in script: " + decision.Describe(string(h.userName), false))
	}
	return nil
}

// insertDenial moves e.denial in front of the result that begins at start, so that the client's node can log it.
func (e *execution) insertDenial(start int) {
	encoded := append([]byte{byte(e.denial.Reason)}, e.denial.Object[:min(len(e.denial.Object), acl.MaxLoggedBytes)]...)
	e.reply, e.denial = slices.Insert(e.reply, start, appendChunk([]byte{denialResultMarker}, encoded)...), acl.Decision{}
}

// CutDenial splits the result of a request that has passed RestrictScript. denial.Reason is acl.Allowed if it has none.
func CutDenial(result []byte) (denial acl.Decision, rest []byte) {
	if len(result) == 0 || result[0] != denialResultMarker {
		return denial, result
	}
	input := decoder{data: result[1:]}
	encoded := input.readChunk()
	return acl.Decision{Reason: acl.Reason(encoded[0]), Object: string(encoded[1:])}, input.data
}
