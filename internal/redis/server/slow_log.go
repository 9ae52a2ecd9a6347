package server

import (
	"sunkv/internal/adminapi"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

const defaultSlowLogCount = 10

// RankShards returns the shards with the most slow reads and writes of this node's clients.
func (s *Server) RankShards() adminapi.Rankings {
	return s.backend.SlowLog.RankShards(s.backend.Clock.Now())
}

func runSlowLog(c *connection, arguments [][]byte) error {
	switch {
	case command.IsSubcommand(arguments, "len", 0):
		c.replies = resp.AppendInteger(c.replies, int64(len(c.backend.SlowLog.ListEntries())))
	case command.IsSubcommand(arguments, "reset", 0):
		c.backend.SlowLog.ResetEntries()
		return c.replyOK()
	case command.IsSubcommand(arguments, "get", 0):
		c.replySlowLog(defaultSlowLogCount)
	case command.IsSubcommand(arguments, "get", 1):
		count, err := spec.ParseInteger(arguments[1])
		if err != nil || count < -1 {
			return spec.Error("ERR count should be greater than or equal to -1")
		}
		c.replySlowLog(count)
	default:
		return command.NewSubcommandError("slowlog", arguments)
	}
	return nil
}

// replySlowLog replies with the newest maxCount entries, or all for -1. Shard and cause replace the client's address and name.
func (c *connection) replySlowLog(maxCount int64) {
	entries := c.backend.SlowLog.ListEntries()
	if maxCount >= 0 {
		entries = entries[:min(int64(len(entries)), maxCount)]
	}
	c.replies = resp.AppendArray(c.replies, len(entries))
	for _, entry := range entries {
		c.replies = resp.AppendInteger(resp.AppendArray(c.replies, 6), entry.ID)
		c.replies = resp.AppendInteger(c.replies, c.backend.Clock.WallTime().Add(entry.EndTime.Sub(c.backend.Clock.Now())).Unix())
		c.replies = resp.AppendInteger(c.replies, entry.Latency.Microseconds())
		c.replies = resp.AppendStrings(c.replies, entry.Words...)
		c.replies = resp.AppendBulk(resp.AppendBulk(c.replies, "shard="+entry.Shard), "cause="+entry.Cause)
	}
}
