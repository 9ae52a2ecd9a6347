package command

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/kv"
	"sunkv/internal/platform/boundedcache"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/script"
	"sunkv/internal/redis/spec"
)

// maxRegistryBytes limits a ScriptRegistry, in which each script takes loadedScriptOverheadBytes more than its code.
const maxRegistryBytes, loadedScriptOverheadBytes = 32 << 20, 256

// ScriptRegistry holds the scripts that a node's clients have sent, by their digests. It is safe for concurrent use.
type ScriptRegistry struct {
	scripts boundedcache.Cache[loadedScript]
}

type loadedScript struct {
	code     []byte
	flags    scriptFlags
	mayWrite bool
}

// NewScriptRegistry returns an empty ScriptRegistry.
func NewScriptRegistry() *ScriptRegistry {
	return &ScriptRegistry{scripts: boundedcache.Cache[loadedScript]{MaxBytes: maxRegistryBytes}}
}

// Load runs SCRIPT LOAD.
func (r *ScriptRegistry) Load(source []byte) (digest []byte, err error) {
	digest, _, err = r.loadSource(source)
	return digest, err
}

// Contains runs SCRIPT EXISTS.
func (r *ScriptRegistry) Contains(digest []byte) bool {
	_, found := r.scripts.Get(bytes.ToLower(digest))
	return found
}

// Clear runs SCRIPT FLUSH.
func (r *ScriptRegistry) Clear() { r.scripts.Clear() }

func (r *ScriptRegistry) loadSource(source []byte) (digest []byte, loaded loadedScript, err error) {
	digest = []byte(script.ComputeDigest(source))
	loaded, found := r.scripts.Get(digest)
	if found {
		return digest, loaded, nil
	}
	loaded.code = encodeSource(source)
	if _, err := loadProgram(loaded.code); err != nil {
		return digest, loaded, err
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
	r.scripts.Put(digest, loaded, loadedScriptOverheadBytes+len(loaded.code))
	return digest, loaded, nil
}

// Resolve prepares a script command for Spec.Encode, or for AddCommand if block is not nil. It replaces the source or digest in
// words, and returns the command to use, which is read-only if the script cannot write.
func (r *ScriptRegistry) Resolve(sent *Spec, words [][]byte, block *Transaction) (*Spec, error) {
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
		digest, loaded, err = r.loadSource(words[1])
		loaded.flags |= scriptHasInlineSource
	}
	// In a block, the state machine repeats the error as the command's reply.
	if err != nil && block == nil {
		return nil, err
	}
	if !sent.Write || !loaded.mayWrite {
		sent, loaded.flags = specsByOpcode[opcodeEvalReadOnly], loaded.flags&^scriptMayPublish
	}
	shard := ""
	switch {
	case len(keys) > 0:
		shard = spec.FindShardName(keys[0])
	case loaded.flags&scriptMayUseUndeclaredKeys == 0:
	case block != nil && block.Shard() != "":
		shard = block.Shard()
	default:
		shard = findFirstShard(loaded, values)
	}
	words[1] = scriptEnvelope{flags: loaded.flags, digestHash: xxhash.Sum64(digest), shard: []byte(shard), code: loaded.code}.encode()
	return sent, nil
}

// findFirstShard runs a script without declared keys up to its first key, and returns the shard of that.
func findFirstShard(loaded loadedScript, values [][]byte) string {
	e := acquireExecution(nil, 0, nil)
	defer e.release()
	probe := &shardProbe{scriptHost: scriptHost{execution: e, scriptEnvelope: scriptEnvelope{flags: loaded.flags}}}
	if program, err := loadProgram(loaded.code); err == nil {
		_, _, _ = program.Run(script.Invocation{Host: probe, Arguments: values})
	}
	return cmp.Or(probe.request.Shard, spec.DefaultShard)
}

// shardProbe is the script.Host of findFirstShard.
type shardProbe struct{ scriptHost }

const errProbeEnded = spec.Error("ERR the search for the script's shard has ended")

// Call implements script.Host.
func (p *shardProbe) Call(words [][]byte, protocol resp.Protocol) ([]byte, error) {
	if called := findScriptSpec(words[0]); called != nil && (called.declare(&p.request, words) != nil || p.request.Shard != "") {
		return nil, errProbeEnded
	}
	return p.scriptHost.Call(words, protocol)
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
