package backup

import (
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/shard"
)

// VerifyMembers makes the members of each of shards scan their records, and then calls done. A damaged one has stopped
// serving by then. It skips a shard without a leader and a member that does not answer, which serve no read either.
func (s *Service) VerifyMembers(shards []*shard.Config, done func()) {
	pendingCount := len(shards) + 1
	finishStep := func() {
		if pendingCount--; pendingCount == 0 {
			done()
		}
	}
	for _, config := range shards {
		barrier := &leadercommand.Command{Action: leadercommand.Command_ACTION_BARRIER}
		s.config.Commands.Run(string(config.Name), barrier, barrierTimeout, func(leader *leadercommand.CommandReply, _ error) {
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
