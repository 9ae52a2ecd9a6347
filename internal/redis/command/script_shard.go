package command

import (
	"cmp"
	"errors"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/script"
	"sunkv/internal/redis/spec"
	"sunkv/internal/version"
)

const (
	errProbeEnded   = spec.Error("ERR the search for the script's shard has ended")
	errProbeIsLarge = spec.Error("ERR the search for the script's shard needs a permit for large work")
)

// chooseShard returns "" for a script that uses no key, or whose shard Transaction.Finish sets.
func (r *ScriptRegistry) chooseShard(context ScriptContext, loaded loadedScript, keys, values [][]byte, block *Transaction) (string, error) {
	switch {
	case len(keys) > 0:
		return spec.FindShardName(keys[0]), nil
	case loaded.flags&scriptMayUseUndeclaredKeys == 0:
		return "", nil
	case block != nil && block.Shard() != "":
		return block.Shard(), nil
	}
	shard, err := r.findFirstShard(context, loaded, values)
	if shard == "" && block != nil {
		block.scripts.shardlessCount++
		return "", err
	}
	return cmp.Or(shard, spec.DefaultShard), err
}

// findFirstShard runs a script without declared keys up to its first key, and returns the shard of that, or "".
func (r *ScriptRegistry) findFirstShard(context ScriptContext, loaded loadedScript, values [][]byte) (shard string, err error) {
	var timeMs int64
	if context.Clock != nil {
		timeMs = context.Clock.WallTime().UnixMilli()
	}
	for _, isLarge := range []bool{false, true} {
		var probeErr error
		err = r.runWithPermit(context, isLarge, func() { shard, probeErr = probeScript(loaded, values, timeMs, isLarge) })
		if !errors.Is(probeErr, errProbeIsLarge) && !errors.Is(probeErr, script.ErrNoPermit) {
			break
		}
	}
	return shard, err
}

// probeScript ends with errProbeIsLarge after script.ProgressStepCount steps, unless isLarge is set.
func probeScript(loaded loadedScript, values [][]byte, timeMs int64, isLarge bool) (shard string, err error) {
	program, err := loadProgram(loaded.code, version.Max, isLarge)
	if err != nil {
		return "", err
	}
	e := acquireExecution(nil, timeMs, nil)
	defer e.release()
	probe := &shardProbe{scriptHost: scriptHost{execution: e, scriptEnvelope: scriptEnvelope{flags: loaded.flags}}, mayRunLong: isLarge}
	_, _, err = program.Run(script.Invocation{Host: probe, Arguments: values, MustNotWait: !isLarge})
	return probe.foundShard, err
}

// shardProbe is the script.Host of probeScript.
type shardProbe struct {
	scriptHost
	mayRunLong bool
	foundShard string
}

// CheckProgress implements script.Host.
func (p *shardProbe) CheckProgress(int) error {
	if !p.mayRunLong {
		return errProbeIsLarge
	}
	return nil
}

// Call implements script.Host. A command that is refused before its first key gets the same error reply as in the shard.
func (p *shardProbe) Call(words [][]byte, protocol resp.Protocol) ([]byte, error) {
	if called := findScriptSpec(words[0]); called != nil {
		p.request.Shard = ""
		_ = called.declare(&p.request, words)
		if p.foundShard = p.request.Shard; p.foundShard != "" {
			return nil, errProbeEnded
		}
	}
	return p.scriptHost.Call(words, protocol)
}
