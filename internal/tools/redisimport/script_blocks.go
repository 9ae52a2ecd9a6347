package redisimport

import (
	"context"
	"strings"
)

// Above maxmemory, Redis 7.0 queues no command in MULTI, but still runs read-only scripts. Those then replace the blocks.

// blockScript runs the commands in ARGV, each of which follows its number of words, and replies as EXEC does.
const blockScript = `local replies, index = {}, 1
while index <= #ARGV do
	local last = index + tonumber(ARGV[index])
	replies[#replies + 1], index = redis.pcall(unpack(ARGV, index + 1, last)), last + 1
end
return replies`

// needsScriptBlocks reports whether the source may refuse MULTI during the run, and accepts scripts. A refusal cannot decide
// that, because checkSince would count it as a refused write.
func (s *source) needsScriptBlocks(ctx context.Context) bool {
	return strings.HasPrefix(s.info["redis_version"], "7.0.") && s.info.hasMemoryLimit() &&
		s.info.parseInteger("used_memory") > s.info.parseInteger("maxmemory")/2 && s.client.Do(ctx, "eval_ro", blockScript, 0).Err() == nil
}

// replaceBlocks returns commands with a script at the index of each EXEC, and nil at those of the rest of its block. All commands
// of a block must have the same key.
func replaceBlocks(commands [][]any) [][]any {
	replaced := make([][]any, len(commands))
	var script []any
	for index, arguments := range commands {
		switch {
		case arguments[0] == "multi":
			script = []any{"eval_ro", blockScript, 1, commands[index+1][1]}
		case arguments[0] == "exec":
			replaced[index], script = script, nil
		case script != nil:
			script = append(append(script, len(arguments)), arguments...)
		default:
			replaced[index] = arguments
		}
	}
	return replaced
}
