package command

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/kv"
	"sunkv/internal/platform/boundedcache"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/script"
	"sunkv/internal/redis/spec"
	"sunkv/internal/version"
)

// maxRegistryBytes limits a ScriptRegistry, in which each script takes loadedScriptOverheadBytes more than its code.
const maxRegistryBytes, loadedScriptOverheadBytes = 32 << 20, 256

// A node compiles sources, and searches for the shards of scripts, on this many connections at once. Large work has its own
// permits, so that other scripts do not wait for it.
const smallPermitCount, largePermitCount = 8, 2

// ErrScriptsOverloaded reports that a script has waited for a permit until its deadline. It aborts a block.
var ErrScriptsOverloaded = fmt.Errorf("%w: the node is compiling too many scripts, or searching for their shards", kv.ErrUnavailable)

// ScriptRegistry holds the scripts that a node's clients have sent, by their digests. It is safe for concurrent use.
type ScriptRegistry struct {
	scripts                    boundedcache.Cache[loadedScript]
	smallPermits, largePermits chan struct{}
}

// ScriptContext describes the command that brings a script. The zero value has no deadline.
type ScriptContext struct {
	// Clock gives the result of TIME in the search for the shard of a script without keys.
	Clock mono.Clock
	// Timers ends the wait for a permit at Deadline.
	Timers   mono.Timers
	Deadline mono.Time
}

type loadedScript struct {
	code     []byte
	flags    scriptFlags
	mayWrite bool
}

// NewScriptRegistry returns an empty ScriptRegistry.
func NewScriptRegistry() *ScriptRegistry {
	return &ScriptRegistry{
		scripts:      boundedcache.Cache[loadedScript]{MaxBytes: maxRegistryBytes},
		smallPermits: make(chan struct{}, smallPermitCount), largePermits: make(chan struct{}, largePermitCount),
	}
}

// runWithPermit calls work, or returns ErrScriptsOverloaded.
func (r *ScriptRegistry) runWithPermit(context ScriptContext, isLarge bool, work func()) error {
	permits := r.smallPermits
	if isLarge {
		permits = r.largePermits
	}
	select {
	case permits <- struct{}{}:
	default:
		var expired <-chan time.Time
		if context.Timers != nil {
			expired = context.Timers.After(context.Deadline.Sub(context.Clock.Now()))
		}
		select {
		case permits <- struct{}{}:
		case <-expired:
			return ErrScriptsOverloaded
		}
	}
	defer func() { <-permits }()
	work()
	return nil
}

// Load runs SCRIPT LOAD.
func (r *ScriptRegistry) Load(context ScriptContext, source []byte) (digest []byte, err error) {
	digest, _, err = r.loadSource(context, source)
	return digest, err
}

// Contains runs SCRIPT EXISTS.
func (r *ScriptRegistry) Contains(digest []byte) bool {
	_, found := r.scripts.Get(bytes.ToLower(digest))
	return found
}

// Clear runs SCRIPT FLUSH.
func (r *ScriptRegistry) Clear() { r.scripts.Clear() }

func (r *ScriptRegistry) loadSource(context ScriptContext, source []byte) (digest []byte, loaded loadedScript, err error) {
	digest = []byte(script.ComputeDigest(source))
	loaded, found := r.scripts.Get(digest)
	if found {
		return digest, loaded, nil
	}
	permitErr := r.runWithPermit(context, script.IsLargeSource(string(source)), func() {
		// Another connection may have loaded it during the wait.
		if loaded, found = r.scripts.Get(digest); found {
			return
		}
		if loaded, err = compileSource(source); err == nil {
			r.scripts.Put(digest, loaded, loadedScriptOverheadBytes+len(loaded.code))
		}
	})
	return digest, loaded, cmp.Or(permitErr, err)
}

// compileSource applies the limits of version.Max, even while entries have an earlier version. With an error, the code is a
// stand-in that replies with it, since an earlier version might run the refused source.
func compileSource(source []byte) (loaded loadedScript, err error) {
	loaded.code = encodeSource(source)
	if _, err := loadProgram(loaded.code, version.Max, true); err != nil {
		return loadedScript{code: encodeSource(formatFailingSource(err))}, err
	}
	access := script.Analyze(string(source), func(name []byte) *spec.Command {
		if called := findScriptSpec(name); called != nil {
			return &called.Command
		}
		return nil
	})
	if access.MayUseUndeclaredKeys {
		loaded.flags |= scriptMayUseUndeclaredKeys
	}
	if access.MayCallAnyCommand || slices.ContainsFunc(access.Commands, IsPublish) {
		loaded.flags |= scriptMayPublish
	}
	loaded.mayWrite = loaded.flags&scriptMayPublish != 0 || slices.ContainsFunc(access.Commands, func(called *spec.Command) bool { return called.Write })
	return loaded, nil
}

func formatFailingSource(err error) []byte {
	source := []byte("return {err = '")
	for _, character := range []byte(err.Error()) {
		source = fmt.Appendf(source, `\%03d`, character)
	}
	return append(source, "'}"...)
}

// Resolve prepares a script command for Spec.Encode, or for AddCommand if block is not nil. It replaces the source or digest in
// words, and returns the command to use, which is read-only if the script cannot write.
func (r *ScriptRegistry) Resolve(context ScriptContext, sent *Spec, words [][]byte, block *Transaction) (*Spec, error) {
	if !sent.AcceptsCount(len(words)) {
		return nil, spec.NewArityError(sent.Name)
	}
	keys, values, err := spec.CutScriptKeys(words[2:])
	if err != nil {
		return nil, err
	}
	var digest []byte
	var loaded loadedScript
	if strings.HasPrefix(sent.Name, "evalsha") {
		digest = bytes.ToLower(words[1])
		if loaded, _ = r.scripts.Get(digest); loaded.code == nil {
			err = spec.ErrNoScript
		}
	} else {
		digest, loaded, err = r.loadSource(context, words[1])
		loaded.flags |= scriptHasInlineSource
	}
	// In a block, the state machine repeats the error as the command's reply.
	if err != nil && (block == nil || errors.Is(err, ErrScriptsOverloaded)) {
		return nil, err
	}
	// Version 5 requires cluster time only for the opcode of EVAL.
	resolved := specsByOpcode[opcodeEval]
	if !sent.Write || !loaded.mayWrite {
		resolved, loaded.flags = specsByOpcode[opcodeEvalReadOnly], loaded.flags&^scriptMayPublish
	}
	shard, err := r.chooseShard(context, loaded, keys, values, block)
	if err != nil {
		return nil, err
	}
	envelope := scriptEnvelope{flags: loaded.flags, digestHash: xxhash.Sum64(digest), shard: []byte(shard), code: loaded.code}
	if block != nil {
		block.scripts.shareCode(&envelope)
	}
	words[1] = envelope.encode()
	return resolved, nil
}

// declareScript adds what a script can use beyond its keys to request.
func declareScript(request *kv.Request, envelope scriptEnvelope) error {
	if envelope.flags&scriptMayUseUndeclaredKeys != 0 {
		request.Keys = kv.Keys{All: true}
	}
	if len(envelope.shard) == 0 {
		return nil
	}
	return declareShard(request, envelope.shard)
}
