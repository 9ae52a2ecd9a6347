package backup

import (
	"fmt"

	"sunkv/internal/control/leadercommand"
	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

// VerifyMembers makes the members of each of shards scan their records, and then calls done. A damaged one has stopped
// serving by then. It skips a member that does not answer. A shard without a leader is an error, since it can elect one before the next read.
func (s *Service) VerifyMembers(shards []*shard.Config, done func(error)) {
	var lastErr error
	pendingCount := len(shards) + 1
	finishStep := func() {
		if pendingCount--; pendingCount == 0 {
			done(lastErr)
		}
	}
	for _, config := range shards {
		barrier := &leadercommand.Command{Action: leadercommand.Command_ACTION_BARRIER}
		s.config.Commands.Run(string(config.Name), barrier, barrierTimeout, func(leader *leadercommand.CommandReply, err error) {
			if err != nil {
				lastErr = fmt.Errorf("%w: verify catalog shard %q: %s", kv.ErrUnavailable, config.Name, err.Error())
			}
			for _, member := range leader.GetConfig().GetMembers() {
				if !s.config.Topology.Health(member.Node()).IsSilent() {
					pendingCount++
					request := &SumRequest{SummationId: s.config.Loop.Rand().Uint64(), ShardId: leader.Config.Id}
					s.pollSum(member.Node(), request, func(*SumReply, error) { finishStep() })
				}
			}
			finishStep()
		})
	}
	finishStep()
}
